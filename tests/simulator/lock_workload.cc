#include "lock_workload.h"

#include <algorithm>

#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_client_count = 5;

SequenceNumber get_applied_sequence_number(const SimulatedNode& node) {
  return node.get_disk().storage->get_snapshot()->get_sequence_number();
}

}  // namespace

void LockWorkload::run_step() {
  Random& random = environment_.scheduler.get_random();
  std::erase_if(clients_, [](const Client& client) {
    return client.is_finished || client.generation != client.node.get_generation();
  });
  for (Client& client : clients_) {
    advance_client(client);
  }
  SimulatedNode& node = *nodes_[random.draw_below(nodes_.size())];
  if (!is_stopped_ && clients_.size() < max_client_count && node.is_synced() && !node.is_paused()) {
    start_client(node);
  }
  environment_.scheduler.schedule(draw_duration(random, 0s, 80ms), [this] { run_step(); });
}

void LockWorkload::start_client(SimulatedNode& node) {
  Random& random = environment_.scheduler.get_random();
  LockClient& lock_client = node.get_lock_client();
  Client& client = clients_.emplace_back(
      Client{node, node.get_generation(), node.get_state_change_count(), random.draw_percent(50),
             random.draw_below(2), lock_client.create_owner()});
  LockRequest request{.owner_number = client.owner.number,
                      .kind = client.is_advisory ? LockKind::advisory : LockKind::statement,
                      .intervals = {KeyInterval::from_read({.key = client.get_key()})}};
  client.has_parent = !client.is_advisory && random.draw_percent(50);
  if (client.has_parent) {
    client.mode = random.draw_percent(50) ? LockMode::exclusive : LockMode::share_row_exclusive;
    request.kind = LockKind::modification;
    request.mode = client.mode;
    request.intervals.push_back(KeyInterval::from_read({.key = client.get_parent_key()}));
    request.interval_modes = {client.mode, LockMode::row_share};
  }
  client.ticket = lock_client.acquire_lock({std::move(request)}, [&client](LockState state) {
    if (state == LockState::granted) {
      client.grant_sequence_number = get_applied_sequence_number(client.node);
    }
  });
}

void LockWorkload::advance_client(Client& client) {
  Random& random = environment_.scheduler.get_random();
  SimulatedNode& node = client.node;
  const ViewNode* member = environment_.model.get_decided_view().find_node(
      make_node_id(get_node_name(node.get_index())));
  client.was_node_absent |= member == nullptr || !member->member_boot ||
                            client.state_change_count != node.get_state_change_count();
  if (client.is_committing || node.is_paused()) {
    return;
  }
  const LockState state = client.ticket->state;
  QUORATE_EXPECT(state <= LockState::granted ||
                     (state == LockState::lost && (!client.is_advisory || client.was_node_absent)),
                 "locks", "a lock of n{}, which stayed synced, ends with state {}",
                 node.get_index(), static_cast<int>(state));
  if (state > LockState::granted || (!is_stopped_ && random.draw_percent(2))) {
    node.get_lock_client().release_lock(client.ticket->number);
    client.is_finished = true;
  } else if (state == LockState::granted && random.draw_percent(20)) {
    submit_commit(client);
  }
}

// The write-set is empty, so only the lock protects it.
void LockWorkload::submit_commit(Client& client) {
  const std::uint64_t number = client.ticket->number;
  WriteSet write_set{begin_read_set({get_applied_sequence_number(client.node)})};
  attach_lock_claim(write_set.read_set, {client.owner, {number}, {number}});
  client.is_committing = true;
  client.node.get_replica().submit_write_set(
      std::move(write_set), [this, &client, number](const Outcome& outcome) {
        if (outcome.kind == OutcomeKind::snapshot_too_old) {
          submit_commit(client);
          return;
        }
        client.is_finished = true;
        if (outcome.kind != OutcomeKind::committed) {
          client.node.get_lock_client().release_lock(number);
          return;
        }
        client.node.get_lock_client().forget_lock(number);
        const SequenceNumber grant = client.grant_sequence_number;
        const SequenceNumber commit = outcome.sequence_number;
        add_holding_period(client.get_key(), {grant, commit, client.mode});
        if (client.has_parent) {
          add_holding_period(client.get_parent_key(), {grant, commit, LockMode::row_share});
        }
        QUORATE_EXPECT(
            client.is_advisory ||
                environment_.model.find_write(client.key_index, commit).sequence_number <= grant,
            "locks", "key {} is written while it is locked from entry {} to {}", client.key_index,
            grant, commit);
      });
}

void LockWorkload::add_holding_period(const std::string& key, HoldingPeriod period) {
  std::vector<HoldingPeriod>& periods = holding_periods_[key];
  for (const HoldingPeriod& other : periods) {
    QUORATE_EXPECT(other.commit <= period.grant || other.grant >= period.commit ||
                       !do_modes_conflict(other.mode, period.mode),
                   "locks", "two holders commit under one lock, one from entry {} to {}",
                   period.grant, period.commit);
  }
  periods.push_back(period);
}

bool LockWorkload::is_finished() const {
  return clients_.empty() && std::ranges::all_of(nodes_, [](const auto& node) {
           return !node->is_synced() || node->get_lock_client().list_locks().empty();
         });
}

}  // namespace quorate::simulation
