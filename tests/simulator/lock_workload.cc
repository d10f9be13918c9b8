#include "lock_workload.h"

#include <algorithm>
#include <set>
#include <utility>

#include "commit_client.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_block_count = 6;
constexpr std::size_t max_statement_count = 3;

SequenceNumber get_applied_sequence_number(const SimulatedNode& node) {
  return node.get_disk().storage->get_snapshot()->get_sequence_number();
}

KeyInterval make_interval(const std::string& key) {
  return KeyInterval::from_read({.key = key});
}

}  // namespace

void LockWorkload::start() {
  for (const auto& node : nodes_) {
    node->set_lock_log(lock_log_);
  }
  run_step();
}

void LockWorkload::run_step() {
  Random& random = environment_.scheduler.get_random();
  std::erase_if(blocks_, [](const Block& block) {
    return block.is_finished || block.generation != block.node.get_generation();
  });
  for (Block& block : blocks_) {
    advance_block(block);
  }
  SimulatedNode& node = *nodes_[random.draw_below(nodes_.size())];
  if (!is_stopped_ && node.is_synced() && !node.is_paused()) {
    if (random.draw_percent(20)) {
      submit_reference(node);
    } else if (blocks_.size() < max_block_count) {
      start_statement(blocks_.emplace_back(
          Block{node, node.get_lock_client().create_owner(), node.get_generation(),
                node.get_state_change_count(), lock_log_.get_discard_count(),
                get_applied_sequence_number(node)}));
    }
  }
  environment_.scheduler.schedule(draw_duration(random, 0s, 40ms), [this] { run_step(); });
}

// The other workload writes the first keys often, and the last ones in few executions.
std::size_t LockWorkload::draw_key_index() const {
  Random& random = environment_.scheduler.get_random();
  return random.draw_percent(40) ? random.draw_below(2) : max_key_count - 1 - random.draw_below(4);
}

void LockWorkload::start_statement(Block& block) {
  Random& random = environment_.scheduler.get_random();
  Statement& statement = block.statements.emplace_back(
      Statement{.request = {.owner_number = block.owner.number},
                .key_index = draw_key_index(),
                .snapshot_sequence_number = get_applied_sequence_number(block.node)});
  LockRequest& request = statement.request;
  const std::string key = format_key(statement.key_index);
  if (random.draw_percent(20)) {
    request.kind = LockKind::advisory;
    request.intervals = {make_interval("\xFF" + key)};
  } else if (random.draw_percent(50)) {
    request.mode = random.draw_percent(50) ? LockMode::exclusive : LockMode::share;
    request.intervals = {make_interval(key)};
  } else {
    request.kind = LockKind::modification;
    request.mode = random.draw_percent(20) ? LockMode::exclusive : LockMode::share_row_exclusive;
    request.intervals = {make_interval(key), make_interval(format_key(draw_key_index()))};
    request.interval_modes = {request.mode, LockMode::row_share};
  }
  LockAcquisition acquisition{request};
  if (random.draw_percent(80)) {
    acquisition.read_set = begin_read_set({statement.snapshot_sequence_number});
  }
  const auto has_same_key = [&](const Statement& other) {
    return other.key_index == statement.key_index;
  };
  if (request.mode == LockMode::share_row_exclusive &&
      std::ranges::count_if(block.statements, has_same_key) == 1 && random.draw_percent(70)) {
    request.intervals.resize(1);
    request.interval_modes.resize(1);
    acquisition.request = request;
    acquisition.transfer_key = key;
  }
  statement.ticket = block.node.get_lock_client().acquire_lock(
      std::move(acquisition), [&block, &statement](LockState state) {
        if (state == LockState::granted && !statement.ticket->is_early && !statement.is_pending) {
          statement.snapshot_sequence_number = get_applied_sequence_number(block.node);
        }
        statement.is_pending |= state == LockState::waiting;
      });
}

void LockWorkload::advance_block(Block& block) {
  if (block.is_committing || block.node.is_paused()) {
    return;
  }
  Random& random = environment_.scheduler.get_random();
  bool has_failed = false;
  for (const Statement& statement : block.statements) {
    has_failed |= statement.ticket->state > LockState::granted;
    check_loss(block, statement);
  }
  // The loss can become known after the block's last statement has begun.
  if ((has_failed && random.draw_percent(80)) || (!is_stopped_ && random.draw_percent(1))) {
    finish_block(block, {});
  } else if (block.is_resolving) {
    resolve_transfers(block);
  } else if (const Statement& last = block.statements.back();
             last.is_pending ||
             (last.ticket->state >= LockState::granted && random.draw_percent(30))) {
    if (!has_failed && block.statements.size() < max_statement_count && random.draw_percent(40)) {
      start_statement(block);
    } else {
      submit_commit(block);
    }
  }
}

void LockWorkload::resolve_transfers(Block& block) {
  for (Statement& statement : block.statements) {
    if (statement.is_pending && statement.ticket->state < LockState::granted) {
      return;
    }
    if (std::exchange(statement.is_pending, false)) {
      statement.snapshot_sequence_number = get_applied_sequence_number(block.node);
    }
  }
  block.is_resolving = false;
  submit_commit(block);
}

void LockWorkload::check_loss(const Block& block, const Statement& statement) const {
  const LockState state = statement.ticket->state;
  const bool was_node_absent =
      block.state_change_count != block.node.get_state_change_count() ||
      environment_.model.get_last_absence(block.node.get_index()) > block.applied_sequence_number;
  const bool may_end_with_epoch =
      statement.request.kind != LockKind::advisory &&
      (statement.ticket->is_early || block.discard_count != lock_log_.get_discard_count());
  QUORATE_EXPECT(state <= LockState::granted ||
                     (state == LockState::deadlocked && block.statements.size() > 1) ||
                     (state == LockState::lost && (was_node_absent || may_end_with_epoch)),
                 "lock-loss", "a lock of n{}, which stayed a synced member, ends with state {}",
                 block.node.get_index(), static_cast<int>(state));
}

void LockWorkload::submit_commit(Block& block) {
  block.is_committing = true;
  LockClaim claim{block.owner};
  std::set<std::size_t> written_keys;
  for (const Statement& statement : block.statements) {
    claim.require_grant(statement.ticket->number, statement.ticket->get_grant_epoch());
    if (statement.request.kind == LockKind::modification) {
      written_keys.insert(statement.key_index);
    }
  }
  claim.released_numbers = claim.required_numbers;
  SimulatedNode& node = block.node;
  LockClient& lock_client = node.get_lock_client();
  Random& random = environment_.scheduler.get_random();
  const std::vector<std::size_t> keys(written_keys.begin(), written_keys.end());
  TransactionPlan plan{
      environment_.model.add_transaction({get_applied_sequence_number(node), keys, keys.size()})};
  for (const std::size_t key_index : keys) {
    plan.commands.push_back({{key_index}, {key_index}});
    if (const std::uint64_t number =
            lock_client.reserve_successor(format_key(key_index), {}, random.draw_percent(80))) {
      block.offered_transfers.push_back({number, lock_client.reserve_number()});
    }
  }
  claim.offered_transfers = block.offered_transfers;
  for (const Statement& statement : block.statements) {
    if (const LockTicket& ticket = *statement.ticket; statement.is_pending) {
      claim.received_transfers.push_back(
          {ticket.number, ticket.offer.token, format_key(statement.key_index)});
    }
  }
  auto handle_outcome = [this, &block](const Outcome& outcome) {
    handle_commit_outcome(block, outcome);
  };
  if (claim.offered_transfers.empty() && claim.received_transfers.empty()) {
    const auto client = std::make_shared<CommitClient>(environment_, node, plan);
    client->set_lock_claim(claim);
    client->start_commit(
        hot_keys_, random.draw_percent(20) ? ReplayPolicy::always : ReplayPolicy::never,
        /*is_staged=*/false, {[](OutcomeCallback callback) { return callback; }, handle_outcome});
    return;
  }
  node.get_replica().submit_write_set(make_transfer_write_set(block, plan, claim), handle_outcome);
  for (LockTransfer& transfer : block.offered_transfers) {
    if (transfer.token != 0) {
      lock_client.offer_transfer(transfer.number,
                                 {std::exchange(transfer.token, 0), encode(plan.transaction_id)});
    }
  }
}

// Each pending row names its predecessor as the writer that it has read, which the model checks.
WriteSet LockWorkload::make_transfer_write_set(const Block& block, const TransactionPlan& plan,
                                               const LockClaim& claim) const {
  WriteSet write_set{begin_read_set({get_applied_sequence_number(block.node)})};
  for (const CommandPlan& command : plan.commands) {
    const std::size_t key_index = command.written_keys.front();
    RowValue value{plan.transaction_id};
    for (const Statement& statement : block.statements) {
      if (statement.is_pending && statement.key_index == key_index) {
        value.observed_writers[key_index] = decode<std::uint64_t>(statement.ticket->offer.value);
      }
    }
    append_mutation(write_set.mutations, {MutationKind::put, format_key(key_index), encode(value)});
  }
  // As a conflict on the catalog would, this rejects some commits that hold all their locks.
  if (environment_.scheduler.get_random().draw_percent(20)) {
    write_set.read_set = begin_read_set({.earliest_expiry = WallTime()});
  }
  attach_lock_claim(write_set.read_set, claim);
  return write_set;
}

void LockWorkload::handle_commit_outcome(Block& block, const Outcome& outcome) {
  const bool is_rejected = outcome.kind == OutcomeKind::conflict ||
                           outcome.kind == OutcomeKind::locked ||
                           outcome.kind == OutcomeKind::snapshot_too_old;
  if (is_rejected && outcome.verdict.conflicting_key != lost_lock_key &&
      environment_.scheduler.get_random().draw_percent(70)) {
    block.is_committing = false;
    block.is_resolving = true;
    return;
  }
  finish_block(block,
               outcome.kind == OutcomeKind::committed ? outcome.sequence_number : SequenceNumber());
}

// `commit` is zero unless the block is known to have committed.
void LockWorkload::finish_block(Block& block, SequenceNumber commit) {
  block.is_finished = true;
  LockClient& lock_client = block.node.get_lock_client();
  for (auto& [request, key_index, ticket, snapshot, is_pending] : block.statements) {
    if (!commit) {
      lock_client.release_lock(ticket->number);
      continue;
    }
    lock_client.forget_lock(ticket->number);
    const SequenceNumber write =
        environment_.model.find_write(key_index, commit - 1).sequence_number;
    // The model has checked that this write is the predecessor's.
    snapshot = is_pending ? write : snapshot;
    for (std::size_t index = 0; index < request.intervals.size(); ++index) {
      add_holding_period(request.intervals[index].begin,
                         {snapshot, commit, request.get_mode(index)});
    }
    QUORATE_EXPECT(request.kind == LockKind::advisory || write <= snapshot, "locks",
                   "key {} is written at entry {}, while it is locked from entry {} to {}",
                   key_index, write, snapshot, commit);
  }
}

// As the insertion of a child without locks.
void LockWorkload::submit_reference(SimulatedNode& node) {
  std::string key = format_key(draw_key_index());
  WriteSet write_set{begin_read_set({get_applied_sequence_number(node)})};
  if (environment_.scheduler.get_random().draw_percent(50)) {
    append_read(write_set.read_set, {ReadKind::existence, key});
  } else {
    attach_lock_claim(write_set.read_set, {.referenced_rows = {key}});
  }
  node.get_replica().submit_write_set(
      std::move(write_set), [this, key = std::move(key)](const Outcome& outcome) {
        if (const SequenceNumber commit = outcome.sequence_number;
            outcome.kind == OutcomeKind::committed) {
          add_holding_period(key, {commit - 1, commit, LockMode::row_share});
        }
      });
}

void LockWorkload::add_holding_period(const std::string& key, HoldingPeriod period) {
  std::vector<HoldingPeriod>& periods = holding_periods_[key];
  for (const HoldingPeriod& other : periods) {
    QUORATE_EXPECT(other.commit <= period.snapshot || other.snapshot >= period.commit ||
                       other.commit == period.commit || !do_modes_conflict(other.mode, period.mode),
                   "locks", "two holders commit under one lock, from entries {} to {} and {} to {}",
                   period.snapshot, period.commit, other.snapshot, other.commit);
  }
  periods.push_back(period);
}

bool LockWorkload::is_finished() const {
  return blocks_.empty() && std::ranges::all_of(nodes_, [](const auto& node) {
           return !node->is_synced() || node->get_lock_client().list_locks().empty();
         });
}

}  // namespace quorate::simulation
