#include "locking/lock_table.h"

#include <algorithm>
#include <ctime>
#include <random>

#include <gtest/gtest.h>

namespace quorate {
namespace {

using enum LockMode;

std::string format_events(const std::vector<LockEvent>& events) {
  constexpr std::array names = {"submitted",   "waiting",    "granted",    "released",
                                "unavailable", "deadlocked", "table_full", "lost"};
  std::vector<std::string> parts;
  parts.reserve(events.size());
  for (const LockEvent& event : events) {
    parts.push_back(fmt::format("{}:{}", event.id.number, names.at(static_cast<int>(event.state))));
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

// Request 12 is the second one of owner 1. "a" is one key, and "ac" the range from a to c.
class LockTableTest : public testing::Test {
 protected:
  std::string acquire_lock(std::uint64_t number, std::string_view keys, LockMode mode = exclusive,
                           LockKind kind = LockKind::statement, bool may_wait = true) {
    table_.acquire_lock(
        {{1, number}, number / 10, kind, mode, {{{keys.front()}, {keys.back(), '\0'}}}}, may_wait);
    return format_events(table_.take_events());
  }
  std::string release_lock(std::uint64_t number) {
    table_.remove_lock({1, number}, LockState::released);
    return format_events(table_.take_events());
  }

 private:
  LockTable table_;
};

TEST_F(LockTableTest, CompatibleRequestDoesNotPassAWaitingOne) {
  EXPECT_EQ(acquire_lock(11, "a", share), "11:granted");
  EXPECT_EQ(acquire_lock(21, "a"), "21:waiting");
  EXPECT_EQ(acquire_lock(31, "a", share), "31:waiting");
  EXPECT_EQ(acquire_lock(41, "a", share), "41:waiting");
  EXPECT_EQ(acquire_lock(51, "a", share, LockKind::statement, false), "51:unavailable");
  EXPECT_EQ(release_lock(11), "11:released 21:granted");
  EXPECT_EQ(release_lock(21), "21:released 31:granted 41:granted");
}

TEST_F(LockTableTest, RangeWaitsForEveryKeyInIt) {
  acquire_lock(11, "a");
  acquire_lock(21, "c");
  EXPECT_EQ(acquire_lock(31, "ac"), "31:waiting");
  EXPECT_EQ(acquire_lock(41, "b"), "41:waiting");
  EXPECT_EQ(acquire_lock(51, "d"), "51:granted");
  EXPECT_EQ(release_lock(11), "11:released");
  EXPECT_EQ(release_lock(21), "21:released 31:granted");
}

TEST_F(LockTableTest, RequestThatClosesACycleIsRefused) {
  acquire_lock(11, "a", share);
  acquire_lock(21, "a", share);
  EXPECT_EQ(acquire_lock(12, "a"), "12:waiting");
  EXPECT_EQ(acquire_lock(22, "a", row_exclusive, LockKind::probe), "22:waiting 22:deadlocked");
}

TEST_F(LockTableTest, RequestPassesOneThatWaitsForItsOwner) {
  acquire_lock(11, "a");
  acquire_lock(21, "ab");
  EXPECT_EQ(acquire_lock(12, "b"), "12:waiting 12:granted");
  EXPECT_EQ(acquire_lock(13, "a", exclusive, LockKind::advisory, false), "13:granted");
}

TEST_F(LockTableTest, ReservationPassesOnlyThoseThatWaitForItsOwner) {
  acquire_lock(11, "a");
  acquire_lock(21, "ac");
  EXPECT_EQ(acquire_lock(12, "b", exclusive, LockKind::modification, false), "12:granted");
  EXPECT_EQ(acquire_lock(31, "c", exclusive, LockKind::modification, false), "31:unavailable");
}

// The time would be quadratic if each removal examined the waiter from its first key.
TEST(LockTableRemovalTest, RemovesManyLocksAheadOfOneWaiter) {
  constexpr std::uint64_t lock_count = 20'000;
  LockTable table;
  LockRequest waiter{{2, 1}, 1, LockKind::modification, exclusive};
  std::vector<LockId> ids;
  for (std::uint64_t number = 1; number <= lock_count; ++number) {
    const std::string key = fmt::format("{:05}", number);
    waiter.intervals.push_back(KeyInterval::from_keys(key, key));
    ids.push_back({1, number});
    table.acquire_lock(
        {ids.back(), 1, LockKind::modification, exclusive, {waiter.intervals.back()}}, true);
  }
  table.acquire_lock(waiter, true);
  const std::clock_t start_time = std::clock();
  for (const LockId id : ids) {
    table.remove_lock(id, LockState::released);
  }
  EXPECT_LT(std::clock() - start_time, 10 * CLOCKS_PER_SEC);
  EXPECT_TRUE(table.get_queues().find_lock(waiter.id)->is_granted());
}

TEST_F(LockTableTest, ImplicitLockGivesWayInADeadlock) {
  acquire_lock(11, "a", exclusive, LockKind::retry);
  acquire_lock(21, "b");
  acquire_lock(12, "b");
  EXPECT_EQ(acquire_lock(22, "a"), "22:waiting 11:lost 22:granted");
}

TEST_F(LockTableTest, RetryOvertakesAWaitingRetryEightTimes) {
  acquire_lock(11, "a");
  acquire_lock(21, "b", exclusive, LockKind::retry);
  acquire_lock(991, "ab", exclusive, LockKind::retry);
  for (std::uint64_t number = 21; number < 101; number += 10) {
    acquire_lock(number + 10, "b", exclusive, LockKind::retry);
    EXPECT_EQ(release_lock(number), fmt::format("{}:released {}:granted", number, number + 10));
  }
  acquire_lock(111, "b", exclusive, LockKind::retry);
  EXPECT_EQ(release_lock(101), "101:released");
  EXPECT_EQ(release_lock(11), "11:released 991:granted");
}

TEST_F(LockTableTest, ArrivingRetryTakesAFreeKey) {
  acquire_lock(11, "a");
  acquire_lock(21, "ab", exclusive, LockKind::retry);
  EXPECT_EQ(acquire_lock(31, "b", exclusive, LockKind::retry), "31:waiting 31:granted");
}

TEST_F(LockTableTest, SharedRetriesAreGrantedTogetherButPassNoExplicitLock) {
  acquire_lock(11, "a", exclusive, LockKind::retry);
  acquire_lock(21, "a", share, LockKind::shared_retry);
  acquire_lock(31, "a", exclusive, LockKind::retry);
  acquire_lock(41, "a", share, LockKind::shared_retry);
  acquire_lock(51, "a");
  acquire_lock(61, "a", share, LockKind::shared_retry);
  EXPECT_EQ(release_lock(11), "11:released 21:granted 41:granted");
}

TEST_F(LockTableTest, ProbeEndsWithTheHolderAndDelaysNobody) {
  acquire_lock(11, "a");
  acquire_lock(21, "a");
  acquire_lock(31, "a", exclusive, LockKind::probe);
  EXPECT_EQ(release_lock(11), "11:released 31:released 21:granted");
}

TEST(LockModeTest, ConflictsAreSymmetric) {
  for (std::size_t pair = 0; pair < lock_mode_count * lock_mode_count; ++pair) {
    const auto first = static_cast<LockMode>(pair / lock_mode_count);
    const auto second = static_cast<LockMode>(pair % lock_mode_count);
    EXPECT_EQ(do_modes_conflict(first, second), do_modes_conflict(second, first)) << pair;
  }
}

// The invariants by brute force, without the table's segments and shortcuts.

bool do_requests_conflict(const LockRequest& left, const LockRequest& right) {
  for (std::size_t left_index = 0; left_index < left.intervals.size(); ++left_index) {
    for (std::size_t right_index = 0; right_index < right.intervals.size(); ++right_index) {
      if (do_modes_conflict(left.get_mode(left_index), right.get_mode(right_index)) &&
          left.intervals[left_index].begin < right.intervals[right_index].end &&
          right.intervals[right_index].begin < left.intervals[left_index].end) {
        return left.get_owner() != right.get_owner();
      }
    }
  }
  return false;
}

constexpr std::uint64_t owner_count = 6;
// Bit j of element i: owner i waits for owner j.
using WaitGraph = std::array<unsigned, owner_count>;

bool has_cycle(WaitGraph graph) {
  for (std::size_t middle = 0; middle < owner_count; ++middle) {
    for (unsigned& targets : graph) {
      targets |= (targets >> middle & 1U) != 0 ? graph[middle] : 0;
    }
    if ((graph[middle] >> middle & 1U) != 0) {
      return true;
    }
  }
  return false;
}

void check_invariants(const std::map<LockId, QueuedLock>& locks) {
  WaitGraph graph{};
  for (const auto& [id, lock] : locks) {
    bool is_blocked = false;
    for (const auto& [other_id, other] : locks) {
      if (other.request.kind == LockKind::probe || other.rank > lock.rank ||
          !do_requests_conflict(lock.request, other.request)) {
        continue;
      }
      ASSERT_FALSE(lock.is_granted()) << id.number << " and " << other_id.number << " are held";
      if (other.rank < lock.rank) {
        is_blocked = true;
        graph.at(lock.request.owner_number) |= 1U << other.request.owner_number;
      }
    }
    ASSERT_EQ(is_blocked, !lock.is_granted()) << id.number << " waits for nothing";
  }
  ASSERT_FALSE(has_cycle(graph));
}

// Whether explicit locks alone, whatever the order of the queues, make owners wait in a cycle.
bool has_true_deadlock(const std::map<LockId, QueuedLock>& locks) {
  WaitGraph graph{};
  for (const auto& [id, waiter] : locks) {
    for (const auto& [holder_id, holder] : locks) {
      if (!waiter.is_granted() && !waiter.request.is_for_retry() &&
          waiter.request.kind != LockKind::reference && holder.is_granted() &&
          holder.request.is_explicit() && do_requests_conflict(waiter.request, holder.request)) {
        graph.at(waiter.request.owner_number) |= 1U << holder.request.owner_number;
      }
    }
  }
  return has_cycle(graph);
}

LockMode draw_mode(std::mt19937_64& random) {
  return random() % 2 == 0 ? exclusive : static_cast<LockMode>(random() % lock_mode_count);
}

LockRequest draw_request(std::mt19937_64& random, std::uint64_t number, LockKind common_kind) {
  LockRequest request{{1, number},
                      random() % owner_count,
                      random() % 2 == 0 ? common_kind : static_cast<LockKind>(random() % 7),
                      draw_mode(random)};
  for (std::uint64_t count = 1 + random() % 2; count > 0; --count) {
    const auto first = static_cast<char>('a' + random() % 8);
    const auto last = static_cast<char>(random() % 4 == 0 ? first + random() % 4 : first);
    request.intervals.push_back({{first}, {last, '\0'}});
    if (request.kind == common_kind) {
      request.interval_modes.push_back(draw_mode(random));
      request.mode = std::ranges::max(request.interval_modes);
    }
  }
  return request;
}

TEST(SeededLockTableTest, KeepsItsInvariantsAndReportsOnlyTrueDeadlocks) {
  std::map<LockState, int> event_counts;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    LockTable table;
    // Built from the events alone.
    std::map<LockId, QueuedLock> reported;
    const auto check_step = [&] {
      for (const LockEvent& event : table.take_events()) {
        ++event_counts[event.state];
        ASSERT_TRUE(event.state != LockState::deadlocked || has_true_deadlock(reported));
        ASSERT_TRUE(event.state != LockState::lost || !reported.at(event.id).request.is_explicit());
        if (event.request) {
          reported[event.id] = {*event.request};
        }
        if (event.state == LockState::granted) {
          reported.at(event.id).rank = granted_rank;
        } else if (event.state > LockState::granted) {
          reported.erase(event.id);
        }
      }
      ASSERT_EQ(reported.size(), table.get_queues().get_locks().size());
      for (const auto& [id, lock] : table.get_queues().get_locks()) {
        ASSERT_EQ(reported.at(id).is_granted(), lock.is_granted());
      }
      check_invariants(table.get_queues().get_locks());
    };
    for (std::uint64_t number = 1; number < 150 || !reported.empty(); ++number) {
      if (number < 150 && random() % 24 >= reported.size()) {
        table.acquire_lock(
            draw_request(random, number,
                         seed < 300 ? LockKind::modification : LockKind::shared_retry),
            random() % 8 != 0);
      } else {
        const auto index = static_cast<std::ptrdiff_t>(random() % reported.size());
        table.remove_lock(std::next(reported.begin(), index)->first, LockState::released);
      }
      ASSERT_NO_FATAL_FAILURE(check_step()) << "number=" << number;
    }
    EXPECT_EQ(table.get_queues().get_encoded_size() + table.get_queues().get_slot_count(), 0U);
  }
  EXPECT_GT(event_counts[LockState::deadlocked], 100);
  EXPECT_GT(event_counts[LockState::lost], 100);
}

}  // namespace
}  // namespace quorate
