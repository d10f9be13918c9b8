#include "replica_scenario.h"

#include <map>
#include <ranges>
#include <set>

#include "common/codec.h"
#include "common/mutation.h"
#include "log/log.h"
#include "replication/lock_wiring.h"
#include "replication/message_codec.h"
#include "replication/replica.h"
#include "replication/tree/replica_registry.h"
#include "simulated_file_system.h"
#include "simulated_network.h"
#include "support/memory_storage.h"
#include "trace_scope.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t voter_count = 3;
constexpr std::size_t node_count = 8;
constexpr std::string_view counter_key = "counter";
// ReplicaOptions::max_lag, the time in which a voter notices that it is cut off, and a margin.
constexpr Duration max_staleness = 3s;

constexpr std::string_view refused_payload = "of a read-only replica";

// The first is the parent of a writable replica. The second's own file would let it write.
bool is_read_only(std::size_t index) {
  return index == 3 || index == 5;
}

// The count, and a random number that tells two histories apart.
using Counter = std::pair<std::uint64_t, std::uint64_t>;

NodeDescriptor make_descriptor(std::size_t index) {
  const std::string name(get_node_name(index));
  // The replicas n3 to n5 are in one site without a voter.
  const std::size_t site = index < voter_count ? index : index < 6 ? 3 : index - 6;
  return {name, fmt::format("s{}", site), name + ":1", index < voter_count ? 1U : 0U};
}

class OffsetClock final : public Clock {
 public:
  explicit OffsetClock(Scheduler& scheduler)
      : scheduler_(scheduler), origin_(draw_duration(scheduler.get_random(), 1s, 1000h)) {}

  [[nodiscard]] MonotonicTime get_monotonic_time() const override {
    return MonotonicTime(origin_ + scheduler_.get_time());
  }
  [[nodiscard]] WallTime get_wall_time() const override {
    return WallTime(400'000h + scheduler_.get_time());
  }

 private:
  const Scheduler& scheduler_;
  Duration origin_;
};

// Like the production tree, it accepts every node that dials it.
class TreeEndpoint final : public Network {
 public:
  TreeEndpoint(SimulatedNetwork& network, std::size_t index, SimulatedExecutor& executor)
      : endpoint_(network, index, executor) {
    std::vector<PeerAddress> peers(node_count);
    for (std::size_t peer = 0; peer < node_count; ++peer) {
      peers[peer].name = get_node_name(peer);
    }
    endpoint_.set_peers(std::move(peers));
  }

  void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) override {
    endpoint_.send(destinations, channel, std::move(message));
  }
  void set_peers(std::vector<PeerAddress> /*peers*/) override {}
  void set_receiver(Receiver receiver) override { endpoint_.set_receiver(std::move(receiver)); }
  [[nodiscard]] bool is_peer_silent(NodeId /*peer*/) const override { return false; }

 private:
  SimulatedNetwork::Endpoint endpoint_;
};

struct Process {
  Process(Scheduler& scheduler, SimulatedNetwork& mesh, SimulatedNetwork& tree, std::size_t index)
      : clock(scheduler),
        threads{make_thread(scheduler, index, 100us), make_thread(scheduler, index, 5ms),
                make_thread(scheduler, index, 2ms), make_thread(scheduler, index, 5ms)},
        mesh_endpoint(mesh, index, *threads[0]),
        tree_endpoint(tree, index, *threads[0]) {}

  ~Process() {
    for (const auto& thread : threads) {
      thread->stop();
    }
  }

  static std::shared_ptr<SimulatedExecutor> make_thread(Scheduler& scheduler, std::size_t index,
                                                        Duration latency) {
    return std::make_shared<SimulatedExecutor>(scheduler, get_node_name(index),
                                               LatencyDistribution{latency});
  }

  OffsetClock clock;
  // For the protocol, the log, the applier, and the rest.
  std::array<std::shared_ptr<SimulatedExecutor>, 4> threads;
  SimulatedNetwork::Endpoint mesh_endpoint;
  TreeEndpoint tree_endpoint;
  std::unique_ptr<Log> log;
  std::unique_ptr<Replica> replica;
  std::unique_ptr<LockClient> lock_client;
  // Of the one advisory lock for which all nodes compete.
  std::shared_ptr<const LockTicket> ticket;
  // Since that request.
  bool has_changed_state = false;
};

struct Machine {
  std::unique_ptr<SimulatedFileSystem> log_directory;
  SimulatedFileSystem runtime_directory{0};
  std::unique_ptr<MemoryStorage> storage;
  std::unique_ptr<Process> process;
  bool is_paused = false;
  std::uint64_t served_count = 0;
  // Of its last committed marker.
  Duration commit_time{0};
};

class ReplicaScenario {
 public:
  explicit ReplicaScenario(std::uint64_t seed) : scheduler_(seed) {}

  SimulationResult run_scenario(const SimulationOptions& options) {
    const TraceScope trace_scope(scheduler_, options.prints_trace);
    for (std::size_t index = 0; index < node_count; ++index) {
      wipe_disk(index);
      start_node(index);
    }
    create_cluster();
    for (int fault_count = 0; fault_count < 12; ++fault_count) {
      inject_fault();
      run_load(draw_duration(random_, 0s, random_.draw_percent(30) ? 9s : 1s));
      if (random_.draw_percent(40)) {
        repair_nodes();
      }
    }
    repair_nodes();
    has_idle_holders_ = false;
    const Duration repair_time = scheduler_.get_time();
    const std::uint64_t expected_count = get_acknowledged_count(scheduler_.get_time()) + 1;
    wait_until("every replica serves a new commit", [&] {
      run_load(20ms);
      return std::all_of(machines_.begin() + voter_count, machines_.end(),
                         [&](const auto& each) { return each.served_count >= expected_count; });
    });
    wait_until("every writable replica commits", [&] {
      run_load(20ms);
      return std::ranges::all_of(std::views::iota(voter_count, node_count), [&](std::size_t index) {
        return is_read_only(index) || machines_[index].commit_time > repair_time;
      });
    });
    wait_until("one copy of the log enters each site", [&] { return has_one_copy_per_site(); });
    return {.fingerprint = scheduler_.get_fingerprint(),
            .event_count = scheduler_.get_event_count(),
            .commit_count = counters_.size(),
            .installed_snapshot_count = snapshot_count_,
            .simulated_duration = scheduler_.get_time()};
  }

 private:
  Replica& get_replica(std::size_t index) { return *machines_[index].process->replica; }

  void wipe_disk(std::size_t index) {
    machines_[index].log_directory = std::make_unique<SimulatedFileSystem>(random_.draw_bits());
    machines_[index].storage = make_memory_storage();
  }

  void start_node(std::size_t index) {
    Machine& machine = machines_[index];
    machine.process = std::make_unique<Process>(scheduler_, mesh_, tree_, index);
    Process& process = *machine.process;
    process.log = Log::open(*machine.log_directory, {.segment_size = 2000}).value();
    ReplicaOptions options{.node_name = std::string(get_node_name(index)),
                           .is_tree_replica = index >= voter_count,
                           .is_read_only = index == 3,
                           .random_seed = random_.draw_bits(),
                           .batch_cache_byte_count = 2000,
                           .log_retention_byte_count = log_retention_byte_count_};
    for (std::size_t other = 0; other < node_count; ++other) {
      (other < voter_count ? options.nodes : options.replicas).push_back(make_descriptor(other));
    }
    ReplicaHooks hooks{.handle_fatal_error =
                           [index](const absl::Status& status) {
                             report_violation("progress", fmt::format("n{} has stopped: {}", index,
                                                                      status.ToString()));
                           },
                       .handle_state_change =
                           [&process](NodeState state) {
                             process.has_changed_state = true;
                             report_state_change(*process.lock_client, state);
                           },
                       .handle_marker =
                           [this, &process](std::string_view payload, const auto& snapshot) {
                             if (!process.lock_client->handle_marker(payload)) {
                               record_marker(std::string(payload), snapshot->get_sequence_number());
                             }
                           }};
    add_lock_hooks(hooks, [&process]() -> LockClient& { return *process.lock_client; });
    hooks.handle_log_gap = [this, &process] {
      ++snapshot_count_;
      process.lock_client->handle_log_gap();
    };
    const auto& [protocol, log, apply, background] = process.threads;
    process.replica =
        Replica::open(options,
                      {process.clock, process.mesh_endpoint, *process.log, *machine.storage,
                       *protocol, *log, *apply, *background, *background, *background,
                       &machine.runtime_directory, "boot", &process.tree_endpoint},
                      std::move(hooks))
            .value();
    process.lock_client = std::make_unique<LockClient>(random_.draw_bits(),
                                                       make_lock_submit_function(*process.replica));
    process.replica->start();
  }

  void crash_node(std::size_t index) {
    Machine& machine = machines_[index];
    if (machine.process) {
      machine.process.reset();
      machine.is_paused = false;
      machine.storage->drop_unflushed_state();
      machine.log_directory->lose_power();
    }
  }

  void set_paused(std::size_t index, bool is_paused) {
    if (Machine& machine = machines_[index]; machine.process) {
      machine.is_paused = is_paused;
      for (const auto& thread : machine.process->threads) {
        thread->set_blocked(is_paused);
      }
    }
  }

  void create_cluster() {
    ReplicaRegistry registry;
    for (std::size_t index = voter_count; index < node_count; ++index) {
      register_replica(registry, make_descriptor(index), is_read_only(index)).IgnoreError();
    }
    wait_until("the cluster is created", [&] {
      get_replica(0).initialize_cluster([](const absl::Status&) {});
      return get_replica(0).get_state() == NodeState::synced;
    });
    wait_until("the replicas are registered", [&] {
      submit_write(0, replica_registry_key, encode(registry), [](const Outcome&) {});
      return get_replica(0).get_status().tree.registry->size() == registry.size();
    });
  }

  void submit_write(std::size_t index, std::string_view key, const std::string& value,
                    OutcomeCallback callback) {
    WriteSet write_set{
        begin_read_set({machines_[index].storage->get_snapshot()->get_sequence_number()})};
    append_mutation(write_set.mutations, {.key = key, .value = value});
    get_replica(index).submit_write_set(std::move(write_set), std::move(callback));
  }

  void inject_fault() {
    const std::size_t index = random_.draw_below(node_count);
    const NodeSet nodes(random_.draw_bits());
    const std::uint64_t kind = random_.draw_below(11);
    spdlog::info("simulator: fault={} node=n{} nodes={}", kind, index, nodes.to_string());
    if (kind < 2) {
      crash_node(index);
      if (index >= voter_count && random_.draw_percent(30)) {
        wipe_disk(index);
      }
      if (kind == 0) {
        start_node(index);
      }
    } else if (kind == 2) {
      set_paused(index, true);
    } else if (kind == 3) {
      tree_.set_conditions({.max_jitter = 5ms,
                            .loss_percent = 5,
                            .duplication_percent = 5,
                            .reordering_percent = 5,
                            .max_extra_delay = 3s});
    } else if (kind == 4) {
      tree_.set_links_cut(nodes, ~nodes, true);
    } else if (kind == 10) {
      restart_below_outdated_parent();
    } else if (kind == 9) {
      repair_nodes();
      run_load(2s);
      // They may still follow the read-only replicas, but have no gateway.
      tree_.set_links_cut(NodeSet().set(4).set(6).set(7), NodeSet((1U << voter_count) - 1), true);
      run_load(has_idle_holders_ ? 8s : 0s);
    } else {
      // With the last kinds, replicas follow a voter that the others have left behind.
      const NodeSet side = kind < 7 ? nodes : NodeSet().set(index % voter_count);
      for (SimulatedNetwork* network : {&mesh_, kind < 7 ? &tree_ : &mesh_}) {
        network->set_links_cut(side, ~side, true);
        network->set_links_cut(~side, side, true);
      }
    }
  }

  // n5 serves entries from another parent, and loses them. Its planned parent n3 still lacks them.
  void restart_below_outdated_parent() {
    const NodeSet parent = NodeSet().set(3);
    tree_.set_links_cut(parent, NodeSet().set(4).set(5), true);
    run_load(2s);
    tree_.set_links_cut(~parent, parent, true);
    run_load(draw_duration(random_, 50ms, 300ms));
    tree_.set_links_cut(parent | NodeSet().set(5), parent | NodeSet().set(5), false);
    crash_node(5);
    start_node(5);
  }

  void repair_nodes() {
    spdlog::info("simulator: repair");
    tree_.set_conditions({});
    for (SimulatedNetwork* network : {&mesh_, &tree_}) {
      network->set_links_cut(NodeSet().set(), NodeSet().set(), false);
    }
    for (std::size_t index = 0; index < node_count; ++index) {
      set_paused(index, false);
      if (!machines_[index].process) {
        start_node(index);
      }
    }
  }

  void run_load(Duration duration) {
    for (const Duration end = scheduler_.get_time() + duration; scheduler_.get_time() < end;) {
      scheduler_.run_for(draw_duration(random_, 0ms, 20ms));
      for (std::size_t index = 0; index < node_count; ++index) {
        Machine& machine = machines_[index];
        if (!machine.process || machine.is_paused) {
          continue;
        }
        if (random_.draw_percent(3)) {
          machine.storage->request_flush();
        }
        machine.storage->complete_requested_flush();
        // Even a replica that refuses clients holds only stable entries.
        const std::uint64_t count = read_counter(index);
        if (get_replica(index).get_state() != NodeState::synced) {
          continue;
        }
        if (index >= voter_count) {
          check_replica(index, count);
        }
        use_lock(index);
        // Only its lease then keeps its lock.
        if (has_idle_holders_ && index >= voter_count && machine.process->ticket) {
          continue;
        }
        if (random_.draw_percent(index < voter_count ? 30 : 10) && !is_read_only(index)) {
          increment_counter(index, count);
        }
        if (random_.draw_percent(10)) {
          submit_marker(index);
        }
      }
      check_lock_holders();
    }
  }

  std::uint64_t read_counter(std::size_t index) {
    std::string value;
    if (!machines_[index].storage->get_snapshot()->get(counter_key, &value).value().is_present()) {
      return 0;
    }
    Counter counter;
    Decoder decoder(value);
    decoder(counter.first, counter.second);
    QUORATE_EXPECT(counters_.insert(counter).first->second == counter.second, "P2",
                   "n{} has another commit with count={} than an earlier reader", index,
                   counter.first);
    return counter.first;
  }

  void increment_counter(std::size_t index, std::uint64_t count) {
    submit_write(
        index, counter_key, encode(count + 1, random_.draw_bits()),
        [this, count](const Outcome& outcome) {
          if (const Duration time = scheduler_.get_time();
              outcome.kind == OutcomeKind::committed && count >= get_acknowledged_count(time)) {
            acknowledged_counts_[time] = count + 1;
          }
        });
  }

  // Unlike a write-set, a marker would commit twice if it were ordered twice.
  void submit_marker(std::size_t index) {
    if (is_read_only(index)) {
      submit_without_permission(index);
      return;
    }
    const std::string payload = fmt::format("marker {}", random_.draw_bits());
    get_replica(index).submit_marker(payload, [=, this](const Outcome& outcome) {
      if (outcome.kind == OutcomeKind::committed) {
        machines_[index].commit_time = scheduler_.get_time();
        QUORATE_EXPECT(marker_positions_.contains(payload), "P1", "{} of n{} is lost", payload,
                       index);
      } else if (outcome.kind != OutcomeKind::unknown) {
        refused_payloads_.insert(payload);
        QUORATE_EXPECT(!marker_positions_.contains(payload), "P2",
                       "{} of n{} is refused, but applied", payload, index);
      }
    });
  }

  // The second way is that of a replica which ignores the registry.
  void submit_without_permission(std::size_t index) {
    get_replica(index).submit_marker(std::string(refused_payload), [](const Outcome&) {});
    const SubmissionBatch batch{
        .epoch = get_replica(index).get_status().promised_epoch,
        .lowest_pending_counter = 1,
        .first_counter = 1,
        .submissions = {{SubmissionKind::marker, {}, SharedBytes(std::string(refused_payload))}}};
    const NodeId voter = make_node_id(get_node_name(random_.draw_below(voter_count)));
    const RoutedMessage message{.body = batch, .source = make_node_id(get_node_name(4))};
    for (const PeerMessage& variant : {PeerMessage(batch), PeerMessage(message)}) {
      machines_[index].process->tree_endpoint.send({&voter, 1}, Channel::stream,
                                                   encode_message(BootId{index}, variant));
    }
  }

  void record_marker(const std::string& payload, SequenceNumber batch_end) {
    QUORATE_EXPECT(!refused_payloads_.contains(payload), "P2", "the refused marker {:?} is applied",
                   payload);
    QUORATE_EXPECT(marker_positions_.try_emplace(payload, batch_end).first->second == batch_end,
                   "P2", "{} is applied twice", payload);
  }

  void use_lock(std::size_t index) {
    Process& process = *machines_[index].process;
    if (!process.ticket) {
      if (!is_read_only(index) && random_.draw_percent(5)) {
        process.has_changed_state = false;
        process.ticket = process.lock_client->acquire_lock(
            {{.owner_number = process.lock_client->reserve_number(),
              .kind = LockKind::advisory,
              .intervals = {KeyInterval::from_keys("\xFF", "\xFF")}}},
            [](LockState) {});
      }
      return;
    }
    const LockState state = process.ticket->state;
    QUORATE_EXPECT(state <= LockState::granted || process.has_changed_state || index < voter_count,
                   "lock-loss", "n{} has stayed synced, but lost its lock", index);
    if (state > LockState::granted ||
        (state == LockState::granted && random_.draw_below(mean_hold_step_count_) == 0)) {
      process.lock_client->release_lock(std::exchange(process.ticket, nullptr)->number);
    }
  }

  void check_lock_holders() {
    const auto holder_count = std::ranges::count_if(machines_, [](const Machine& machine) {
      const Process* process = machine.process.get();
      return process != nullptr && process->replica->get_state() == NodeState::synced &&
             process->ticket && process->ticket->state == LockState::granted;
    });
    QUORATE_EXPECT(holder_count <= 1, "lock-exclusion", "{} synced nodes hold the advisory lock",
                   holder_count);
  }

  [[nodiscard]] std::uint64_t get_acknowledged_count(Duration time) const {
    const auto next = acknowledged_counts_.upper_bound(time);
    return next == acknowledged_counts_.begin() ? 0 : std::prev(next)->second;
  }

  void check_replica(std::size_t index, std::uint64_t count) {
    const Duration time = scheduler_.get_time();
    const std::uint64_t min_count = get_acknowledged_count(time - max_staleness);
    QUORATE_EXPECT(count >= min_count, "P3", "n{} is synced with count={}, long after count={}",
                   index, count, min_count);
    QUORATE_EXPECT(count >= machines_[index].served_count, "P5",
                   "n{} serves count={} after count={}", index, count,
                   machines_[index].served_count);
    machines_[index].served_count = count;
    if (!random_.draw_percent(20)) {
      return;
    }
    get_replica(index).submit_barrier(
        BarrierScope::commits,
        [this, index, expected_count = get_acknowledged_count(time)](const Outcome& outcome) {
          QUORATE_EXPECT(
              outcome.kind != OutcomeKind::committed || read_counter(index) >= expected_count, "P4",
              "a barrier of n{} is complete without count={}", index, expected_count);
        });
  }

  [[nodiscard]] bool has_one_copy_per_site() {
    std::size_t remote_parent_count = 0;
    for (std::size_t index = voter_count; index < node_count; ++index) {
      const std::string parent = get_replica(index).get_status().tree.parent_name;
      if (parent.empty()) {
        return false;
      }
      remote_parent_count +=
          make_descriptor(parse_node_index(parent)).site != make_descriptor(index).site ? 1 : 0;
    }
    return remote_parent_count == 1;
  }

  void wait_until(std::string_view goal, absl::FunctionRef<bool()> condition) {
    for (const Duration deadline = scheduler_.get_time() + 60s; !condition();
         scheduler_.run_for(100ms)) {
      QUORATE_EXPECT(scheduler_.get_time() < deadline, "progress", "timeout waiting until {}",
                     goal);
    }
  }

  Scheduler scheduler_;
  Random& random_ = scheduler_.get_random();
  SimulatedNetwork mesh_{scheduler_, 15ms, /*carries_packets=*/false};
  SimulatedNetwork tree_{scheduler_, 15ms, /*carries_packets=*/false};
  const std::uint64_t log_retention_byte_count_ = random_.draw_percent(50) ? 0 : 1'000'000;
  const std::uint64_t mean_hold_step_count_ = random_.draw_percent(50) ? 30 : 1000;
  bool has_idle_holders_ = random_.draw_percent(50);
  // What any node has shown, by count.
  std::map<std::uint64_t, std::uint64_t> counters_;
  // By time.
  std::map<Duration, std::uint64_t> acknowledged_counts_;
  // The last entry of each applied marker's batch.
  std::map<std::string, SequenceNumber> marker_positions_;
  std::set<std::string> refused_payloads_{std::string(refused_payload)};
  std::uint64_t snapshot_count_ = 0;
  std::array<Machine, node_count> machines_;
};

}  // namespace

SimulationResult run_replica_scenario(std::uint64_t seed, const SimulationOptions& options) {
  return ReplicaScenario(seed).run_scenario(options);
}

}  // namespace quorate::simulation
