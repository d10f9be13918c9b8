// Nodes' clients and a sequencer's service, connected by a log that the test advances.

#include "locking/lock_service.h"

#include <deque>
#include <functional>
#include <map>

#include <gtest/gtest.h>

#include "locking/lock_client.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using Ticket = std::shared_ptr<const LockTicket>;

class LockServiceTest : public testing::Test {
 protected:
  LockServiceTest() { open_epoch(); }

  void open_epoch(std::vector<QueuedLock> logged_locks = {}) {
    service.emplace(stored_locks);
    service->set_members({{BootId{1}, "east"}, {BootId{2}, "west"}});
    service->inherit_locks(std::move(logged_locks));
    service->set_epoch(epoch = epoch + 1);
    apply_effects();
    order_commands();
  }
  void apply_effects() {
    const LockEffects effects = service->take_effects();
    for (const Mutation& mutation : MutationReader(effects.mutations)) {
      stored_locks.erase(std::string(mutation.key));
      if (mutation.kind == MutationKind::put) {
        stored_locks.emplace(mutation.key, decode_stored_lock(mutation.value));
      }
    }
    EXPECT_TRUE(east.handle_marker(effects.report) && west.handle_marker(effects.report));
  }
  void order_commands() {
    for (; !commands.empty(); commands.pop_front()) {
      service->execute_command(commands.front().payload, commands.front().boot, conflict_index);
      apply_effects();
      commands.front().completion(true);
    }
  }
  void refuse_commands() {
    for (; !commands.empty(); commands.pop_front()) {
      commands.front().completion(false);
    }
  }
  void advance_clock(Duration duration) {
    service->advance_clock(current_time += duration);
    apply_effects();
  }
  Ticket acquire_keys(LockClient& client, std::string_view keys, LockAcquisition acquisition = {}) {
    for (const char key : keys) {
      acquisition.request.intervals.push_back({{key}, {key, '\0'}});
    }
    Ticket ticket = client.acquire_lock(std::move(acquisition), [](LockState) {});
    order_commands();
    return ticket;
  }
  VerdictKind check_write(const Mutation& mutation, const LockClaim& claim = {}) {
    std::string mutations;
    append_mutation(mutations, mutation);
    std::string read_set = begin_read_set({});
    attach_lock_claim(read_set, claim);
    return service->decide_commit(conflict_index, read_set, mutations, {}, {}).kind;
  }
  // Returns the ticket after the sequencer's notice, if any, but before its report.
  Ticket request_early_grant(LockClient& client, LockRequest request, std::uint64_t snapshot = 0) {
    request.intervals = {KeyInterval::from_keys("r", "r")};
    Ticket ticket = client.acquire_lock(
        {.request = std::move(request), .read_set = begin_read_set({{snapshot}})},
        [](LockState) {});
    service->execute_command(commands.back().payload, commands.back().boot, conflict_index);
    for (const auto& [boot, notice] : service->take_grant_notices()) {
      client.handle_grant_notice(notice);
    }
    return ticket;
  }
  LockClient::SubmitFunction make_submit_function(BootId boot) {
    return [this, boot](std::string payload, absl::AnyInvocable<void(bool)> completion) {
      commands.push_back({boot, std::move(payload), std::move(completion)});
    };
  }

  struct Command {
    BootId boot;
    std::string payload;
    absl::AnyInvocable<void(bool)> completion;
  };

  std::deque<Command> commands;
  StoredLocks stored_locks;
  ConflictIndex conflict_index{{}, std::size_t{1} << 20U};
  MonotonicTime current_time;
  Epoch epoch;
  std::optional<LockService> service;
  LockClient east{1, make_submit_function(BootId{1})};
  LockClient west{2, make_submit_function(BootId{2})};
};

TEST_F(LockServiceTest, LockEndsOnceItsWaitersHaveUsedItsBudget) {
  const Ticket holder = acquire_keys(
      east, "abc", {{.kind = LockKind::shared_retry, .lifetime = 60s, .wait_budget = 4s}});
  advance_clock(30s);
  EXPECT_EQ(check_write({.key = "a"}), VerdictKind::locked);
  const Ticket departed = acquire_keys(west, "a", {{.kind = LockKind::probe}});
  advance_clock(1s);
  west.release_lock(departed->number);
  order_commands();
  advance_clock(10s);
  const Ticket probe = acquire_keys(west, "a", {{.kind = LockKind::probe}});
  const Ticket waiter = acquire_keys(west, "bc");
  advance_clock(1500ms);
  EXPECT_EQ(holder->state, LockState::granted);
  advance_clock(1ms);
  EXPECT_EQ(holder->state, LockState::over_budget);
  EXPECT_EQ(waiter->state, LockState::granted);
}

TEST_F(LockServiceTest, OnlyOneWideTurnPrecedesTheWaitingRequests) {
  const Ticket holder = acquire_keys(east, "b");
  const Ticket waiter = acquire_keys(west, "b");
  std::string begun_turns;
  const auto request_turn = [&](char name) {
    return service->request_turn(
        {.kind = LockKind::write,
         .intervals = {KeyInterval::from_keys("a", "a"), KeyInterval::from_keys("b", "b")}},
        [&begun_turns, name] { begun_turns += name; });
  };
  const LockId first = request_turn('1');
  std::ignore = request_turn('2');
  EXPECT_EQ(service->find_turn_blocker(first), "b");
  EXPECT_EQ(check_write({.key = "a"}), VerdictKind::commit);
  east.release_lock(holder->number);
  order_commands();
  EXPECT_EQ(begun_turns, "1");
  EXPECT_EQ(check_write({.key = "a"}), VerdictKind::locked);
  service->end_turn(first);
  apply_effects();
  EXPECT_EQ(waiter->state, LockState::granted);
  EXPECT_EQ(begun_turns, "1");
}

TEST_F(LockServiceTest, ShortHolderKeepsItsLockBeyondItsBudget) {
  const Ticket holder = acquire_keys(
      east, "a", {{.kind = LockKind::shared_retry, .lifetime = 60s, .wait_budget = 1ms}});
  const Ticket waiter = acquire_keys(west, "a");
  advance_clock(WaitBudgets::min_hold_duration - 1ms);
  EXPECT_EQ(holder->state, LockState::granted);
  advance_clock(1ms);
  EXPECT_EQ(holder->state, LockState::over_budget);
}

TEST_F(LockServiceTest, OnlyAdvisoryLocksAndWaitingRequestsOutliveEveryCopyOfTheTable) {
  const Ticket row = acquire_keys(east, "r");
  const Ticket advisory = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  const Ticket row_waiter = acquire_keys(west, "r");
  const Ticket advisory_waiter = acquire_keys(west, "a", {{.kind = LockKind::advisory}});
  open_epoch();
  EXPECT_EQ(row->state, LockState::lost);
  EXPECT_EQ(row_waiter->state, LockState::granted);
  EXPECT_EQ(check_write({.key = "x"}, {{1, 0}, {row->number}}), VerdictKind::conflict);
  EXPECT_EQ(check_write({.key = "x"}, {{1, 0}, {advisory->number}}), VerdictKind::commit);
  EXPECT_EQ(check_write({.key = "x"}, {{2, 0}, {advisory_waiter->number}}), VerdictKind::locked);
  acquire_keys(west, "b", {{.kind = LockKind::advisory}});
  EXPECT_EQ(stored_locks.size(), 2U);
}

TEST_F(LockServiceTest, NewSequencerInheritsLocksAndTheOrderOfTheirQueues) {
  const Ticket holder = acquire_keys(east, "r", {{.owner_number = 1}});
  const Ticket first_waiter = acquire_keys(west, "r");
  const Ticket second_waiter = acquire_keys(east, "r", {{.owner_number = 2}});
  open_epoch(west.list_logged_locks());
  open_epoch(east.list_logged_locks());
  LockClaim claim{.owner = {1, 1}, .released_numbers = {holder->number}};
  claim.require_grant(holder->number, holder->get_grant_epoch());
  EXPECT_EQ(check_write({.key = "r"}, claim), VerdictKind::commit);
  apply_effects();
  EXPECT_EQ(first_waiter->state, LockState::granted);
  EXPECT_EQ(second_waiter->state, LockState::waiting);
}

TEST_F(LockServiceTest, CopyWithAGapIsNotInheritedUntilTheNextCompleteReport) {
  acquire_keys(east, "r");
  west.handle_log_gap();
  EXPECT_TRUE(west.list_logged_locks().empty());
  west.request_listing();
  order_commands();
  EXPECT_EQ(west.list_logged_locks().size(), 1U);
}

TEST_F(LockServiceTest, RowLocksOfANodeThatLeavesWithoutAPromiseEndAtOnce) {
  const Ticket row = acquire_keys(east, "r");
  const Ticket advisory = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  const Ticket waiter = acquire_keys(west, "r");
  open_epoch(west.list_logged_locks());
  advance_clock(1ms);
  service->record_promise(BootId{2});
  service->set_members({});
  advance_clock(1ms);
  EXPECT_EQ(row->state, LockState::lost);
  EXPECT_EQ(advisory->state, LockState::granted);
  EXPECT_EQ(waiter->state, LockState::granted);
}

TEST_F(LockServiceTest, WaitingRequestOfAReplacedSequencerQueuesAgain) {
  const Ticket holder = acquire_keys(west, "r");
  const Ticket waiter = acquire_keys(east, "r");
  open_epoch(west.list_logged_locks());
  service->set_members({{BootId{2}, "west"}});
  advance_clock(1ms);
  EXPECT_EQ(west.list_locks().size(), 1U);
  order_commands();
  west.release_lock(holder->number);
  order_commands();
  EXPECT_EQ(waiter->state, LockState::granted);
}

TEST_F(LockServiceTest, StoredLocksSupersedeACopyThatLacksTheirReport) {
  const Ticket holder = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  const Ticket waiter = acquire_keys(west, "a", {{.kind = LockKind::advisory}});
  std::vector<QueuedLock> logged_locks = west.list_logged_locks();
  east.release_lock(holder->number);
  order_commands();
  open_epoch(std::move(logged_locks));
  ASSERT_EQ(west.list_locks().size(), 1U);
  EXPECT_EQ(waiter->state, LockState::granted);
}

TEST_F(LockServiceTest, EarlyGrantOutlivesAnEarlierCompleteReport) {
  const std::string complete_report = encode_lock_report({.is_complete = true});
  const Ticket ticket = request_early_grant(east, {});
  ASSERT_TRUE(ticket->is_early);
  east.handle_marker(complete_report);
  order_commands();
  EXPECT_EQ(ticket->state, LockState::granted);
}

TEST_F(LockServiceTest, SecondGrantDoesNotReplaceAnEarlyGrantThatEndedWithItsEpoch) {
  const Ticket ticket = request_early_grant(east, {});
  LockClaim claim{{1, 0}};
  claim.require_grant(ticket->number, ticket->get_grant_epoch());
  const Command resubmission = std::move(commands.back());
  commands.clear();
  open_epoch(west.list_logged_locks());
  service->execute_command(resubmission.payload, resubmission.boot, conflict_index);
  EXPECT_EQ(check_write({.key = "r"}, claim), VerdictKind::conflict);
  apply_effects();
  order_commands();
  EXPECT_EQ(ticket->state, LockState::lost);
  EXPECT_TRUE(west.list_locks().empty());
}

TEST_F(LockServiceTest, EarlyGrantNeedsASnapshotWithEveryEarlierHolder) {
  const auto is_early = [this](LockRequest request, std::uint64_t snapshot) {
    const Ticket ticket = request_early_grant(east, std::move(request), snapshot);
    order_commands();
    east.release_lock(ticket->number);
    order_commands();
    return ticket->is_early.load();
  };
  service->begin_entry({1}, {});
  EXPECT_TRUE(is_early({.mode = LockMode::share}, 0));
  EXPECT_TRUE(is_early({.mode = LockMode::share}, 0));
  EXPECT_FALSE(is_early({.mode = LockMode::exclusive}, 0));
  EXPECT_TRUE(is_early({.mode = LockMode::exclusive}, 1));
  service->begin_entry({2}, {});
  EXPECT_EQ(check_write({.key = "x"}, {.referenced_rows = {"r"}}), VerdictKind::commit);
  EXPECT_FALSE(is_early({.mode = LockMode::exclusive}, 1));
  EXPECT_FALSE(is_early({.kind = LockKind::advisory}, 2));
  EXPECT_FALSE(is_early({.kind = LockKind::modification}, 2));
  std::string mutations;
  append_mutation(mutations, {.key = "r"});
  conflict_index.record(mutations, {3});
  EXPECT_TRUE(is_early({.mode = LockMode::row_share}, 2));
  EXPECT_FALSE(is_early({.mode = LockMode::share}, 2));
}

TEST_F(LockServiceTest, TurnOfTheSequencerRunsBetweenTwoHoldersAndIsInNoReport) {
  const Ticket holder = acquire_keys(east, "r");
  const Ticket waiter = acquire_keys(west, "r");
  int begin_count = 0;
  const LockId turn = service->request_turn({.kind = LockKind::write,
                                             .mode = LockMode::row_exclusive,
                                             .intervals = {KeyInterval::from_keys("r", "r")}},
                                            [&] { ++begin_count; });
  east.request_listing();
  order_commands();
  advance_clock(2s);
  EXPECT_EQ(begin_count, 0);
  EXPECT_EQ(east.list_locks().size(), 2U);
  east.release_lock(holder->number);
  order_commands();
  EXPECT_EQ(begin_count, 1);
  EXPECT_EQ(check_write({.key = "r"}), VerdictKind::commit);
  EXPECT_EQ(waiter->state, LockState::waiting);
  service->end_turn(turn);
  apply_effects();
  EXPECT_EQ(waiter->state, LockState::granted);
}

TEST_F(LockServiceTest, TurnOfTheSequencerExpires) {
  std::ignore = service->request_turn({.kind = LockKind::write,
                                       .mode = LockMode::row_exclusive,
                                       .intervals = {KeyInterval::from_keys("r", "r")}},
                                      [] {});
  const Ticket waiter = acquire_keys(west, "r");
  EXPECT_EQ(waiter->state, LockState::waiting);
  advance_clock(100ms);
  EXPECT_EQ(waiter->state, LockState::granted);
}

class LockTransferTest : public LockServiceTest {
 protected:
  // Each requires and releases its request, and writes the row.
  VerdictKind commit_holder(std::uint64_t token, std::vector<std::uint64_t> lost_numbers = {}) {
    lost_numbers.push_back(holder->number);
    return check_write({.key = "r"}, {.owner = {1, 1},
                                      .required_numbers = std::move(lost_numbers),
                                      .released_numbers = {holder->number},
                                      .offered_transfers = {{successor->number, token}}});
  }
  VerdictKind commit_successor(std::uint64_t token) {
    return check_write({.key = "r"}, {.owner = {1, 2},
                                      .required_numbers = {successor->number},
                                      .received_transfers = {{successor->number, token, "r"}}});
  }

  const Ticket holder = acquire_keys(east, "r", {{.owner_number = 1}});
  const Ticket rival = acquire_keys(west, "r");
  const Ticket successor =
      acquire_keys(east, "r", {.request = {.owner_number = 2}, .transfer_key = "r"});
};

TEST_F(LockTransferTest, SuccessorPassesOthersOnlyWithinItsNodesTurn) {
  EXPECT_EQ(east.reserve_successor("r", {}, /*may_pass_others=*/false), 0U);
  EXPECT_EQ(east.reserve_successor("r", {}, /*may_pass_others=*/true), successor->number);
  EXPECT_EQ(east.reserve_successor("r", {}, /*may_pass_others=*/true), 0U);
}

TEST_F(LockTransferTest, SuccessorCommitsOnlyAfterTheSubmissionThatItHasRead) {
  EXPECT_EQ(commit_successor(7), VerdictKind::locked);
  EXPECT_EQ(commit_holder(7), VerdictKind::commit);
  std::string mutations;
  append_mutation(mutations, {.key = "r"});
  conflict_index.record(mutations, {1});
  EXPECT_EQ(commit_successor(8), VerdictKind::locked);
  EXPECT_EQ(commit_successor(7), VerdictKind::commit);
}

TEST_F(LockTransferTest, SuccessorOfARejectedCommitIsNextButMustReadAgain) {
  EXPECT_EQ(commit_holder(7, {99}), VerdictKind::conflict);
  east.release_lock(holder->number);
  order_commands();
  EXPECT_EQ(successor->state, LockState::granted);
  EXPECT_EQ(rival->state, LockState::waiting);
  EXPECT_EQ(commit_successor(7), VerdictKind::locked);
}

TEST_F(LockTransferTest, SuccessorIsNextIfItsPredecessorRollsBackInALaterEpoch) {
  ASSERT_EQ(east.reserve_successor("r", {}, /*may_pass_others=*/true), successor->number);
  open_epoch(west.list_logged_locks());
  east.release_lock(holder->number);
  order_commands();
  EXPECT_EQ(successor->state, LockState::granted);
  EXPECT_EQ(rival->state, LockState::waiting);
}

TEST_F(LockServiceTest, LocksOfAnAbsentNodeEndAfterTheirTimeouts) {
  const Ticket row = acquire_keys(east, "r");
  const Ticket advisory = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  service->set_members({{BootId{2}, "west"}});
  advance_clock(1s);
  EXPECT_EQ(row->state, LockState::granted);
  advance_clock(4900ms);
  EXPECT_EQ(row->state, LockState::lost);
  EXPECT_EQ(advisory->state, LockState::granted);
  advance_clock(100ms);
  EXPECT_EQ(advisory->state, LockState::lost);
  EXPECT_TRUE(stored_locks.empty());
}

TEST_F(LockServiceTest, LocksOfAMemberEndIfItKeepsLagging) {
  const Ticket row = acquire_keys(east, "r");
  const Ticket advisory = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  for (const bool is_lagging : {true, false, true}) {
    service->set_lagging(BootId{1}, is_lagging);
    advance_clock(900ms);
  }
  EXPECT_EQ(row->state, LockState::granted);
  advance_clock(59s);
  EXPECT_EQ(row->state, LockState::lost);
  EXPECT_EQ(advisory->state, LockState::granted);
  advance_clock(100ms);
  EXPECT_EQ(advisory->state, LockState::lost);
}

TEST_F(LockServiceTest, EarlierLagDoesNotCountAgainstANewLock) {
  service->set_lagging(BootId{1}, true);
  advance_clock(5s);
  const Ticket row = acquire_keys(east, "r");
  service->set_lagging(BootId{1}, true);
  advance_clock(500ms);
  EXPECT_EQ(row->state, LockState::granted);
}

TEST_F(LockServiceTest, RangeOverManyRangesEntersTheCopyOnlyOnceItIsQueued) {
  LockAcquisition ranges;
  for (int index = 10'000; index < 20'000; ++index) {
    const std::string key = std::to_string(index);
    ranges.request.intervals.push_back({key, key + 'z'});
  }
  acquire_keys(east, "", std::move(ranges));
  const Ticket range = west.acquire_lock({{.intervals = {{"1", "2"}}}}, [](LockState) {});
  EXPECT_EQ(west.list_locks().size(), 1U);
  order_commands();
  EXPECT_EQ(west.list_locks().size(), 2U);
}

TEST_F(LockServiceTest, TableLocksWaitBesideManyLockedRows) {
  std::vector<Ticket> holders;
  for (int first_key = 100'000; first_key < 300'000; first_key += 1000) {
    LockAcquisition rows{{.owner_number = holders.size() / 16}};
    for (int key = first_key; key < first_key + 1000; ++key) {
      rows.request.intervals.push_back(KeyInterval::from_read({.key = std::to_string(key)}));
    }
    holders.push_back(acquire_keys(east, "", std::move(rows)));
  }
  std::vector<Ticket> waiters;
  for (std::uint64_t owner = 0; owner < 100; ++owner) {
    waiters.push_back(acquire_keys(
        west, "", {{.owner_number = owner, .mode = LockMode::share, .intervals = {{"1", "3"}}}}));
    ASSERT_EQ(waiters.back()->state, LockState::waiting);
  }
  for (const Ticket& holder : holders) {
    ASSERT_EQ(waiters.front()->state, LockState::waiting);
    east.release_lock(holder->number);
    order_commands();
  }
  EXPECT_EQ(waiters.back()->state, LockState::granted);
}

TEST_F(LockServiceTest, EachKeyOfARequestHasItsOwnMode) {
  using enum LockMode;
  LockAcquisition statement{
      {.kind = LockKind::modification, .interval_modes = {row_share, share_row_exclusive}}};
  EXPECT_THROW(acquire_keys(east, "xy", statement), DecodeError);
  commands.clear();
  statement.request.interval_modes.push_back(exclusive);
  acquire_keys(east, "abc", statement);
  EXPECT_EQ(check_write({MutationKind::put, "a"}), VerdictKind::commit);
  EXPECT_EQ(check_write({MutationKind::remove, "a"}), VerdictKind::locked);
  EXPECT_EQ(check_write({MutationKind::put, "b"}), VerdictKind::locked);
  EXPECT_FALSE(west.is_being_removed("b", {}));
  EXPECT_TRUE(west.is_being_removed("c", {}));
  EXPECT_EQ(acquire_keys(west, "ab", {{.mode = row_share}})->state, LockState::granted);
  EXPECT_EQ(acquire_keys(west, "c", {{.mode = row_share}})->state, LockState::waiting);
}

TEST_F(LockServiceTest, LostReleaseIsRepeatedAfterAListing) {
  east.release_lock(acquire_keys(east, "a", {{.kind = LockKind::advisory}})->number);
  commands.clear();
  east.request_listing();
  order_commands();
  EXPECT_TRUE(stored_locks.empty() && west.list_locks().empty());
}

// In each case, the table keeps a lock on "b" that its owner no longer has. That owner then waits
// for "a", and the holder of "a" for "b".
TEST_F(LockServiceTest, LockOfAnEndedTransactionCausesNoDeadlock) {
  const std::map<std::string, std::function<void()>> causes{
      {"refused release",
       [&] {
         east.release_lock(acquire_keys(east, "b")->number);
         refuse_commands();
       }},
      {"abandoned lock",
       [&] {
         acquire_keys(east, "b");
         east.abandon_locks();
       }},
      {"abandoned wait",
       [&] {
         const Ticket holder = acquire_keys(west, "b");
         acquire_keys(east, "b");
         east.abandon_waiting_requests();
         west.release_lock(holder->number);
       }},
      {"unknown outcome of the acquisition", [&] {
         east.acquire_lock({{.intervals = {KeyInterval::from_read({.key = "b"})}}},
                           [](LockState) {});
         service->execute_command(commands.front().payload, BootId{1}, conflict_index);
         std::ignore = service->take_effects();
         refuse_commands();
       }}};
  for (const auto& [name, cause] : causes) {
    for (const bool is_listing_first : {true, false}) {
      SCOPED_TRACE(testing::Message() << name << ", is_listing_first=" << is_listing_first);
      cause();
      const Ticket first = acquire_keys(west, "a");
      const Ticket second = acquire_keys(west, "b");
      ASSERT_EQ(second->state, LockState::waiting);
      if (is_listing_first) {
        east.request_listing();
      }
      const Ticket next = acquire_keys(east, "a");
      EXPECT_EQ(next->state, LockState::waiting);
      EXPECT_EQ(second->state, LockState::granted);

      west.release_lock(first->number);
      west.release_lock(second->number);
      east.release_lock(next->number);
      order_commands();
      // An applied release is not repeated.
      east.request_listing();
      EXPECT_EQ(commands.size(), 1U);
      order_commands();
      EXPECT_TRUE(east.list_locks().empty());
    }
  }
}

TEST_F(LockServiceTest, LifetimeCountsFromTheGrant) {
  const LockAcquisition retry{{.kind = LockKind::retry, .lifetime = 1s}};
  acquire_keys(east, "a", retry);
  const Ticket second = acquire_keys(west, "a", retry);
  advance_clock(1s);
  advance_clock(999ms);
  EXPECT_EQ(second->state, LockState::granted);
  advance_clock(1ms);
  EXPECT_EQ(second->state, LockState::lost);
}

TEST_F(LockServiceTest, SkipLockedSelectsFreeAndUnchangedCandidates) {
  acquire_keys(east, "a");
  std::string mutations;
  append_mutation(mutations, {.key = "d"});
  conflict_index.record(mutations, SequenceNumber{2});
  const Ticket ticket =
      acquire_keys(west, "abcdefgh", {{}, LockWaitPolicy::skip_locked, 2, 1, SequenceNumber{1}});
  ASSERT_EQ(ticket->selected_intervals.size(), 2U);
  EXPECT_EQ(ticket->selected_intervals[0].begin, "e");
}

TEST_F(LockServiceTest, KeyShareLockPreventsOnlyRemoval) {
  acquire_keys(east, "a", {{.mode = LockMode::row_share}});
  EXPECT_EQ(check_write({MutationKind::put, "a"}), VerdictKind::commit);
  EXPECT_EQ(check_write({MutationKind::remove, "a"}), VerdictKind::locked);
  EXPECT_EQ(check_write({MutationKind::remove, "a"}, {{1, 0}}), VerdictKind::commit);
}

TEST_F(LockServiceTest, TurnOfAWriterDelaysLocksButNoOtherWriter) {
  for (const MutationKind kind : {MutationKind::put, MutationKind::remove}) {
    acquire_keys(east, "a", {{.kind = LockKind::write, .mode = get_write_lock_mode(kind)}});
    EXPECT_EQ(check_write({MutationKind::put, "a"}), VerdictKind::commit);
    EXPECT_EQ(check_write({MutationKind::remove, "a"}), VerdictKind::commit);
    EXPECT_EQ(acquire_keys(west, "a", {{}, LockWaitPolicy::no_wait})->state,
              LockState::unavailable);
  }
}

TEST_F(LockServiceTest, FullTableRefusesRequestsAndMalformedOnesHaveNoEffect) {
  EXPECT_THROW(acquire_keys(east, ""), DecodeError);
  commands.clear();
  const std::string key(max_lock_table_size / 2, 'k');
  const Ticket large = acquire_keys(east, "", {{.intervals = {{key, key + '\0'}}}});
  EXPECT_EQ(acquire_keys(east, "a")->state, LockState::table_full);
  // An owner that holds little may use the reserve, until that is full too.
  const std::string other_key(max_lock_table_size / 4, 'l');
  EXPECT_EQ(
      acquire_keys(west, "", {{.owner_number = 1, .intervals = {{other_key, other_key + '\0'}}}})
          ->state,
      LockState::granted);
  EXPECT_EQ(acquire_keys(west, "a")->state, LockState::table_full);
  east.release_lock(large->number);
  EXPECT_EQ(acquire_keys(west, "a")->state, LockState::granted);
}

TEST_F(LockServiceTest, AdvisoryLockIsReleasedIfItsCommitOutlivesItsRelease) {
  const Ticket ticket = acquire_keys(east, "a", {{.kind = LockKind::advisory}});
  open_epoch();
  east.forget_lock(ticket->number);
  order_commands();
  EXPECT_EQ(acquire_keys(west, "a")->state, LockState::granted);
}

TEST_F(LockServiceTest, RequeuedRequestIsReleasedIfItsCommitOutlivesItsRelease) {
  acquire_keys(west, "a");
  const Ticket reference = acquire_keys(east, "a", {{.kind = LockKind::reference}});
  open_epoch();
  ASSERT_EQ(reference->state, LockState::granted);
  east.forget_lock(reference->number);
  order_commands();
  EXPECT_EQ(acquire_keys(west, "a")->state, LockState::granted);
}

}  // namespace
}  // namespace quorate
