#include "workload.h"

#include <algorithm>
#include <set>

#include "commit_client.h"
#include "violation.h"

namespace quorate::simulation {

using namespace std::chrono_literals;

void Workload::start() {
  submit_requests();
  check_refusal_deadline();
  check_read_staleness();
}

void Workload::submit_requests() {
  if (is_stopped_ || !has_load_) {
    return;
  }
  Random& random = environment_.scheduler.get_random();
  const auto configured =
      list_node_indexes(Configuration::from_view(environment_.model.get_decided_view()).nodes);
  for (std::uint64_t count = random.draw_percent(15) ? random.draw_between(2, 10) : 1;
       count > 0 && !configured.empty(); --count) {
    SimulatedNode& node = *nodes_[random.draw_element(configured)];
    // A client can read `synced` just before the state changes, so other states get requests too.
    if (!node.is_running() || node.is_paused() || (!node.is_synced() && random.draw_percent(70))) {
      continue;
    }
    const std::uint64_t choice = random.draw_below(100);
    if (choice < 75) {
      const ReplayPolicy replay_policy = choice < 45   ? ReplayPolicy::never
                                         : choice < 55 ? ReplayPolicy::if_hot_or_conflicting
                                                       : ReplayPolicy::always;
      const Duration think_time = random.draw_percent(10) ? draw_duration(random, 0s, 2s) : 0s;
      start_transaction(node, think_time, replay_policy,
                        choice < 55 && random.draw_percent(environment_.parameters.staged_percent));
    } else if (choice < 93) {
      submit_barrier(node);
    } else if (choice < 95) {
      submit_marker(node);
    } else if (node.is_synced()) {
      environment_.model.check_snapshot(node.get_index(), *node.get_disk().storage->get_snapshot(),
                                        "P4");
    }
  }
  environment_.scheduler.schedule(
      draw_duration(random, 0s, 2 * environment_.parameters.mean_request_interval),
      [this] { submit_requests(); });
}

CommandPlan Workload::draw_command() {
  Random& random = environment_.scheduler.get_random();
  const std::size_t key_count = environment_.parameters.key_count;
  CommandPlan command;
  for (std::uint64_t count = random.draw_between(1, 3); count > 0; --count) {
    command.read_keys.push_back(random.draw_below(key_count));
    if (command.written_keys.empty() || random.draw_percent(50)) {
      command.written_keys.push_back(command.read_keys.back());
    }
  }
  if (random.draw_percent(environment_.parameters.complexity_percent)) {
    command.conditional_key = random.draw_below(key_count);
  }
  return command;
}

TransactionPlan Workload::draw_transaction(SequenceNumber snapshot_sequence_number) {
  Random& random = environment_.scheduler.get_random();
  const Parameters& parameters = environment_.parameters;
  TransactionPlan plan{.padding_size = random.draw_between(0, parameters.max_padding_size)};
  std::set<std::size_t> read_keys;
  std::set<std::size_t> written_keys;
  do {
    const CommandPlan& command = plan.commands.emplace_back(draw_command());
    read_keys.insert(command.read_keys.begin(), command.read_keys.end());
    read_keys.insert(command.conditional_key.value_or(command.read_keys.front()));
    written_keys.insert(command.written_keys.begin(), command.written_keys.end());
  } while (random.draw_percent(parameters.complexity_percent));
  if (random.draw_percent(parameters.expiring_percent)) {
    plan.lifetime = draw_duration(random, 1us, random.draw_percent(50) ? 300ms : 3s);
  }
  plan.transaction_id = environment_.model.add_transaction(
      {snapshot_sequence_number, {read_keys.begin(), read_keys.end()}, written_keys.size()});
  return plan;
}

void Workload::submit_probe(SimulatedNode& node) {
  start_transaction(node, 0s, ReplayPolicy::never, /*is_staged=*/false);
}

void Workload::start_transaction(SimulatedNode& node, Duration think_time,
                                 ReplayPolicy replay_policy, bool is_staged) {
  const SequenceNumber applied = node.get_disk().storage->get_snapshot()->get_sequence_number();
  if (!applied) {
    return;
  }
  const TransactionPlan plan = draw_transaction(applied);
  const auto track_submission = [this, &node, is_staged](OutcomeCallback callback) {
    return is_stopped_ || (is_staged && !has_load_) ? nullptr
                                                    : track_request(node, std::move(callback));
  };
  environment_.scheduler.schedule(
      think_time, [=, this, &node, generation = node.get_generation(), id = plan.transaction_id,
                   client = std::make_shared<CommitClient>(environment_, node, plan)] {
        if (generation == node.get_generation() && !is_stopped_) {
          client->start_commit(*hot_keys_, replay_policy, is_staged,
                               {track_submission, make_outcome_recorder(node, id)});
        }
      });
}

void Workload::submit_marker(SimulatedNode& node) {
  std::string payload = std::to_string(next_request_id_);
  node.get_replica().submit_marker(std::move(payload), track_request(node, [](const Outcome&) {}));
}

void Workload::submit_barrier(SimulatedNode& node) {
  // A read on another node may have returned any applied entry, acknowledged or not.
  const SequenceNumber decided = environment_.model.get_decided_sequence_number();
  const BarrierScope scope =
      next_request_id_ % 3 == 0 ? BarrierScope::commits_and_time : BarrierScope::commits;
  node.get_replica().submit_barrier(
      scope, track_request(node, [&node, decided](const Outcome& outcome) {
        const SequenceNumber applied =
            node.get_disk().storage->get_snapshot()->get_sequence_number();
        QUORATE_EXPECT(outcome.kind != OutcomeKind::committed || applied >= decided, "P4",
                       "n{} reads at entry {}, but a node had applied entry {} before the read",
                       node.get_index(), applied, decided);
      }));
}

OutcomeCallback Workload::track_request(SimulatedNode& node, OutcomeCallback callback) {
  const std::uint64_t request_id = next_request_id_++;
  pending_requests_[request_id] = {node.get_index(), node.get_generation(),
                                   environment_.scheduler.get_time()};
  return [this, request_id, callback = std::move(callback)](Outcome outcome) mutable {
    QUORATE_EXPECT(pending_requests_.erase(request_id) == 1, "exactly-once",
                   "request {} has two outcomes", request_id);
    callback(std::move(outcome));
  };
}

OutcomeCallback Workload::make_outcome_recorder(SimulatedNode& node, std::uint64_t transaction_id) {
  spdlog::debug("simulator: submit node=n{} transaction={}", node.get_index(), transaction_id);
  return [this, &node, transaction_id,
          submission_time = environment_.scheduler.get_time()](const Outcome& outcome) {
    spdlog::debug("simulator: outcome transaction={} kind={} entry={}", transaction_id,
                  static_cast<int>(outcome.kind), outcome.sequence_number);
    environment_.model.record_outcome(transaction_id, outcome,
                                      *node.get_disk().storage->get_snapshot());
    if (outcome.kind == OutcomeKind::committed) {
      Duration& last_commit_time = last_commit_times_[node.get_index()];
      last_commit_time = std::max(last_commit_time, submission_time);
    }
  };
}

NodeSet Workload::find_nodes_with_pending_requests() const {
  NodeSet nodes;
  for (const auto& [request_id, request] : pending_requests_) {
    if (request.generation == nodes_[request.node_index]->get_generation()) {
      nodes.set(request.node_index);
    }
  }
  return nodes;
}

// The running nodes that are connected to node_index by any path, in either direction.
NodeSet Workload::find_component(std::size_t node_index) const {
  NodeSet component;
  component.set(node_index);
  for (std::vector<std::size_t> frontier{node_index}; !frontier.empty();) {
    const std::size_t current = frontier.back();
    frontier.pop_back();
    for (std::size_t other = 0; other < max_node_count; ++other) {
      if (!component[other] && nodes_[other]->is_running() && !nodes_[other]->is_paused() &&
          (!environment_.network.is_link_cut(current, other) ||
           !environment_.network.is_link_cut(other, current))) {
        component.set(other);
        frontier.push_back(other);
      }
    }
  }
  return component;
}

void Workload::record_connectivity() {
  const Duration now = environment_.scheduler.get_time();
  const std::vector<Configuration> configurations =
      environment_.model.list_possible_configurations();
  NodeSet unconfirmed;
  for (const auto& node : nodes_) {
    unconfirmed[node->get_index()] = node->is_running() && !node->must_be_confirmed() &&
                                     !node->get_replica().get_status().is_confirmed;
  }
  for (const auto& node : nodes_) {
    const std::size_t index = node->get_index();
    if (!node->is_running() || node->is_paused() || configurations.empty() ||
        std::ranges::any_of(
            configurations, [&, component = find_component(index)](const auto& each) {
              return each.is_quorum(component, unconfirmed, /*exempts_sole_voter=*/true);
            })) {
      last_exempt_times_[index] = now;
    }
  }
}

void Workload::check_refusal_deadline() {
  constexpr Duration refusal_deadline = 5s;
  const Duration now = environment_.scheduler.get_time();
  record_connectivity();
  for (const auto& node : nodes_) {
    const std::size_t index = node->get_index();
    if (now - last_exempt_times_[index] <= refusal_deadline) {
      continue;
    }
    QUORATE_EXPECT(!node->is_synced(), "P3", "n{} is synced 5 s after it lost its quorum", index);
    for (const auto& [request_id, request] : pending_requests_) {
      QUORATE_EXPECT(request.node_index != index || request.generation != node->get_generation() ||
                         now - request.submission_time < 500ms,
                     "P3", "n{} has not answered request {} 5 s after it lost its quorum", index,
                     request_id);
    }
  }
  environment_.scheduler.schedule(100ms, [this] { check_refusal_deadline(); });
}

// Paused nodes are included, because a client's thread can resume before the protocol thread.
void Workload::check_read_staleness() {
  constexpr Duration max_staleness = 3s;
  environment_.scheduler.schedule(
      max_staleness, [this, acknowledged = environment_.model.get_acknowledged_sequence_number()] {
        for (const auto& node : nodes_) {
          QUORATE_EXPECT(
              !node->is_synced() ||
                  node->get_disk().storage->get_snapshot()->get_sequence_number() >= acknowledged,
              "staleness", "n{} is synced without entry {}, which was acknowledged 3 s ago",
              node->get_index(), acknowledged);
        }
      });
  environment_.scheduler.schedule(100ms, [this] { check_read_staleness(); });
}

}  // namespace quorate::simulation
