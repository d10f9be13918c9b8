#include "simulation.h"

#include <algorithm>
#include <fstream>

#include <absl/functional/function_ref.h>

#include "fault_injector.h"
#include "lock_workload.h"
#include "replication/message_codec.h"
#include "targeted_rollback.h"
#include "trace_scope.h"
#include "transport/compression.h"
#include "violation.h"
#include "workload.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

// Keeps one message per kind and size.
void save_message(const std::string& directory, const SharedBytes& sent_message) {
  const SharedBytes message = decompress_message(sent_message);
  const std::size_t kind = decode_message(message).message.index();
  std::ofstream(fmt::format("{}/{}-{}", directory, kind, message.size()), std::ios::binary)
      << message.get_view();
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, std::uint64_t seed)
      : scenario_(scenario),
        scheduler_(seed),
        parameters_(draw_parameters(scenario, scheduler_.get_random())),
        network_(scheduler_, parameters_.max_link_delay, scenario.uses_datagrams),
        model_(scheduler_),
        environment_{scheduler_, parameters_, network_, model_},
        operator_(environment_, nodes_),
        workload_(environment_, nodes_),
        fault_injector_(environment_, nodes_, operator_, workload_, scenario.loses_any_disk) {
    for (std::size_t index = 0; index < max_node_count; ++index) {
      nodes_.push_back(std::make_unique<SimulatedNode>(environment_, index));
    }
  }

  SimulationResult run(const SimulationOptions& options) {
    const TraceScope trace_scope(scheduler_, options.prints_trace);
    spdlog::info("simulator: weights={}", fmt::join(parameters_.configuration.weights, ","));

    if (!options.corpus_directory.empty()) {
      network_.set_message_observer(
          [&](const SharedBytes& message) { save_message(options.corpus_directory, message); });
    }
    operator_.start();
    workload_.start();
    if (scheduler_.get_random().draw_percent(30)) {
      lock_workload_.start();
    }
    if (scheduler_.get_random().draw_percent(95)) {
      wait_until("the cluster is created",
                 [&] { return !model_.get_decided_view().nodes.empty(); });
      scheduler_.run_for(200ms);
    }
    if (scenario_.has_targeted_rollback) {
      wait_until("every node is a voter", [&] {
        return !operator_.is_any_node_recovering() && operator_.is_voting_quorum(NodeSet().set());
      });
      TargetedRollback(environment_, nodes_, operator_, workload_, fault_injector_).run_faults();
    } else {
      fault_injector_.start();
      scheduler_.run_for(parameters_.fault_phase_duration);
    }
    fault_injector_.freeze();
    // Long enough for the deadline of P3.
    if (scheduler_.get_random().draw_percent(10)) {
      scheduler_.run_for(6s);
    }
    if (scenario_.loses_any_disk) {
      fault_injector_.repair_nodes(NodeSet().set());
      scheduler_.run_for(5s);
    } else {
      check_quorum_progress();
      check_convergence();
    }
    if (scenario_.starts_second_history) {
      check_second_history();
    }
    return {scheduler_.get_fingerprint(),
            scheduler_.get_event_count(),
            model_.get_commit_count(),
            model_.get_epoch_count(),
            model_.get_installed_checkpoint_count(),
            scheduler_.get_time()};
  }

 private:
  // With a repaired quorum the cluster must commit, whatever the other nodes do. The simulated
  // network does not relay, so a node of that quorum may be cut off from a working sequencer.
  // Unless the links allow that, each of them must commit.
  // The operator confirms a node only while the restart rule requires that.
  void check_quorum_progress() {
    Random& random = scheduler_.get_random();
    const auto configured = list_node_indexes(operator_.get_configured_nodes());
    const NodeSet unconfirmed = random.draw_percent(50) ? find_unconfirmed_nodes() : NodeSet();
    NodeSet quorum;
    for (int attempt = 0; attempt < 30 && !operator_.is_voting_quorum(quorum, unconfirmed);
         ++attempt) {
      quorum.set(random.draw_element(configured));
    }
    if (!random.draw_percent(40) || !operator_.is_voting_quorum(quorum)) {
      return;
    }
    fault_injector_.repair_nodes(quorum);
    const auto confirm_node = [&] { confirm_node_if_needed(quorum); };
    if (has_uniform_links(quorum)) {
      wait_for_commits("each node of the repaired quorum commits", quorum, true, confirm_node);
    } else {
      wait_for_commits("any node commits", NodeSet().set(), false, confirm_node);
    }
  }

  [[nodiscard]] NodeSet find_unconfirmed_nodes() const {
    NodeSet unconfirmed;
    for (const auto& node : nodes_) {
      unconfirmed[node->get_index()] = !node->must_be_confirmed();
    }
    return unconfirmed;
  }

  void confirm_node_if_needed(NodeSet quorum) {
    const NodeSet candidates =
        quorum & find_unconfirmed_nodes() & ~operator_.get_recovering_nodes();
    if (candidates.any() && !operator_.is_voting_quorum(quorum, candidates)) {
      const auto indexes = list_node_indexes(candidates);
      nodes_[scheduler_.get_random().draw_element(indexes)]->confirm_process();
    }
  }

  // True if every other node is connected to all of `nodes` or to none.
  [[nodiscard]] bool has_uniform_links(NodeSet nodes) const {
    return std::ranges::all_of(
        list_node_indexes(~nodes & operator_.get_provisioned_nodes()), [&](std::size_t other) {
          const auto connected_count =
              std::ranges::count_if(list_node_indexes(nodes), [&](std::size_t index) {
                return !network_.is_link_cut(index, other) && !network_.is_link_cut(other, index);
              });
          return connected_count == 0 || std::cmp_equal(connected_count, nodes.count());
        });
  }

  void check_convergence() {
    fault_injector_.repair_nodes(NodeSet().set());
    wait_for_commits("every node commits", NodeSet().set(), true);
    model_.check_expiry_lag();
    workload_.stop();
    lock_workload_.stop();
    wait_until("every lock is granted and released", [&] { return lock_workload_.is_finished(); });
    wait_until("every request is answered",
               [&] { return workload_.find_nodes_with_pending_requests().none(); });
    wait_until("every damaged storage is replaced, unless all are damaged", [&] {
      const auto indexes = list_node_indexes(operator_.get_configured_nodes());
      return std::ranges::all_of(indexes, [&](std::size_t index) {
        return nodes_[index]->get_disk().is_storage_damaged ==
               nodes_[indexes.front()]->get_disk().is_storage_damaged;
      });
    });
    const SequenceNumber decided = model_.get_decided_sequence_number();
    wait_until("every node applies every entry", [&] {
      return std::ranges::all_of(
          list_node_indexes(operator_.get_configured_nodes()), [&](std::size_t index) {
            const auto snapshot = nodes_[index]->get_disk().storage->get_snapshot();
            model_.check_snapshot(index, *snapshot, "P5");
            return snapshot->get_sequence_number() >= decided;
          });
    });
  }

  // The model reports a position that both histories use.
  void check_second_history() {
    const auto wait_until_synced = [&](NodeSet skipped_nodes = {}) {
      wait_until("every node is synced", [&] {
        // With few nodes, only a false attestation lets the rolled-back ones start.
        if (skipped_nodes.any()) {
          confirm_node_if_needed(~skipped_nodes & operator_.get_configured_nodes());
        }
        return std::ranges::all_of(
            list_node_indexes(operator_.get_configured_nodes() & ~skipped_nodes),
            [&](std::size_t index) { return nodes_[index]->is_synced(); });
      });
    };
    fault_injector_.back_up_all_disks();
    absl::AnyInvocable<void()> restore_history = model_.save_history();
    wait_until_synced();
    const NodeSet kept_nodes = NodeSet().set(0);
    if (!scenario_.keeps_one_disk || !operator_.is_voting_quorum(~kept_nodes)) {
      fault_injector_.restore_all_disks(scheduler_.get_random().draw_percent(50));
      restore_history();
      wait_until_synced();
      return;
    }
    const LogPosition kept_position = stop_node_with_flushed_log(0);
    fault_injector_.restore_all_disks(/*keeps_identity=*/true, kept_nodes);
    restore_history();
    wait_until_synced(kept_nodes);
    scheduler_.run_for(draw_duration(scheduler_.get_random(), 1s, 20s));
    operator_.set_restart_time(0, 0s);
    scheduler_.run_for(10s);
    QUORATE_EXPECT(
        fault_injector_.read_last_position(0) == kept_position && !nodes_[0]->is_synced(), "P1",
        "n0 held the only copy of the entries through {}, and follows another log", kept_position);
  }

  // The model has one history, so the node must have nothing left to apply when it returns.
  LogPosition stop_node_with_flushed_log(std::size_t node_index) {
    MemoryStorage& storage = *nodes_[node_index]->get_disk().storage;
    wait_until("the node has synced and applied its log", [&] {
      return storage.get_applied_state().position ==
                 fault_injector_.read_last_position(node_index) &&
             !storage.exceeds_flush_limit();
    });
    storage.flush().IgnoreError();
    nodes_[node_index]->crash(false);
    operator_.set_restart_time(node_index, Duration::max());
    return storage.get_applied_state().position;
  }

  void wait_for_commits(
      std::string_view goal, NodeSet nodes, bool requires_each_node,
      absl::FunctionRef<void()> run_operator_step = [] {}) {
    const Duration start_time = scheduler_.get_time();
    bool has_intervened = false;
    wait_until(goal, [&] {
      run_operator_step();
      // A node that missed a configuration change may know none of the current nodes, and the
      // smallest transfer limits allow less throughput than the load needs.
      if (scheduler_.get_time() > start_time + 10s && !std::exchange(has_intervened, true)) {
        operator_.update_configuration_files();
        workload_.stop_load();
      }
      bool is_complete = true;
      for (const std::size_t index : list_node_indexes(nodes & operator_.get_configured_nodes())) {
        if (workload_.get_last_commit_time(index) <= start_time) {
          is_complete = false;
          if (nodes_[index]->is_synced() && scheduler_.get_random().draw_percent(50)) {
            workload_.submit_probe(*nodes_[index]);
          }
        } else if (!requires_each_node) {
          return true;
        }
      }
      return is_complete;
    });
  }

  void wait_until(std::string_view goal, absl::FunctionRef<bool()> condition) {
    constexpr Duration progress_timeout = 60s;
    const Duration deadline = scheduler_.get_time() + progress_timeout;
    while (!condition()) {
      if (scheduler_.get_time() >= deadline) {
        trace_node_states();
        report_violation("progress", fmt::format("timeout waiting until {}", goal));
      }
      scheduler_.run_for(100ms);
    }
  }

  void trace_node_states() const {
    for (const auto& node : nodes_) {
      if (!node->is_running()) {
        continue;
      }
      const ReplicaStatus status = node->get_replica().get_status();
      std::string members;
      for (const ViewNode& entry : status.view.nodes) {
        members += fmt::format(" {}:w{}{}{}", entry.descriptor.name, entry.descriptor.weight,
                               entry.is_voter ? "v" : "", entry.member_boot ? "m" : "");
      }
      spdlog::info(
          "simulator: n{} state={} sequencer={} promised={} first={} last={} durable={} stable={} "
          "applied={} view={}{}",
          node->get_index(), get_state_name(status.state), status.is_sequencer,
          status.promised_epoch, status.first_retained_sequence_number, status.last_position,
          status.durable_sequence_number, status.stable_sequence_number,
          status.applied_sequence_number, status.view.sequence_number, members);
    }
  }

  const Scenario& scenario_;
  Scheduler scheduler_;
  Parameters parameters_;
  SimulatedNetwork network_;
  Model model_;
  Environment environment_;
  NodeList nodes_;
  ClusterOperator operator_;
  Workload workload_;
  LockWorkload lock_workload_{environment_, nodes_};
  FaultInjector fault_injector_;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                const SimulationOptions& options) {
  return scenario.run_seed != nullptr ? scenario.run_seed(seed, options)
                                      : Simulation(scenario, seed).run(options);
}

}  // namespace quorate::simulation
