#include "simulated_node.h"

#include "group/durable_state.h"
#include "observed_disk.h"
#include "replication/lock_wiring.h"
#include "transactions.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t disk_capacity = std::uint64_t{1} << 40U;

// Each process's monotonic clock has its own origin and rate.
class SkewedClock final : public Clock {
 public:
  SkewedClock(const Environment& environment, const Duration& wall_clock_error)
      : scheduler_(environment.scheduler),
        model_(environment.model),
        wall_clock_error_(wall_clock_error),
        start_time_(scheduler_.get_time()),
        origin_(draw_duration(scheduler_.get_random(), 1s,
                              scheduler_.get_random().draw_percent(50) ? 20s : 1000h)),
        rate_percent_(static_cast<std::int64_t>(scheduler_.get_random().draw_between(100, 110))),
        wall_clock_skew_(draw_duration(scheduler_.get_random(), 0ms, 400ms) - 200ms) {}

  [[nodiscard]] MonotonicTime get_monotonic_time() const override {
    if (++read_count_ == stalled_read_number_) {
      origin_ += 2500ms;
    }
    return MonotonicTime(origin_ + (scheduler_.get_time() - start_time_) * rate_percent_ / 100);
  }
  [[nodiscard]] WallTime get_wall_time() const override {
    return model_.get_true_wall_time() + wall_clock_skew_ + wall_clock_error_;
  }
  // As if the process were paused just before that reading.
  void schedule_stall(std::uint64_t read_count) { stalled_read_number_ = read_count_ + read_count; }
  void advance_monotonic_time(Duration duration) { origin_ += duration; }

 private:
  Scheduler& scheduler_;
  const Model& model_;
  const Duration& wall_clock_error_;
  Duration start_time_;
  mutable Duration origin_;
  mutable std::uint64_t read_count_ = 0;
  std::uint64_t stalled_read_number_ = 0;
  std::int64_t rate_percent_;
  Duration wall_clock_skew_;
};

}  // namespace

struct SimulatedNode::Process {
  Process(SimulatedNode& node, const Configuration& configuration)
      : configuration_file(configuration),
        acknowledged_at_start(node.environment_.model.get_acknowledged_sequence_number()),
        clock(node.environment_, node.wall_clock_error_),
        protocol_thread(make_thread(node, node.environment_.parameters.thread_latency)),
        rerun_thread(make_thread(node, node.environment_.parameters.disk_latency)),
        log_thread(make_thread(node, node.environment_.parameters.log_latency.value_or(
                                         node.environment_.parameters.disk_latency))),
        apply_thread(make_thread(node, node.environment_.parameters.disk_latency)),
        background_thread(make_thread(node, node.environment_.parameters.disk_latency)),
        maintenance_thread(make_thread(node, node.environment_.parameters.disk_latency)),
        flush_thread(make_thread(node, {200ms})),
        endpoint(node.environment_.network, node.index_, *protocol_thread),
        file_system(observe_file_system(*node.disk_.log_directory, node.environment_.model,
                                        node.index_, allocation_count)),
        log_executor(
            limit_syncs_per_task(*log_thread, 1, *node.disk_.log_directory, allocation_count)),
        apply_executor(
            limit_syncs_per_task(*apply_thread, 0, *node.disk_.log_directory, allocation_count)),
        storage(observe_storage(
            *node.disk_.storage, node.disk_.is_storage_damaged, *flush_thread,
            [&node] {
              return node.environment_.scheduler.get_random().draw_percent(
                  node.transfer_error_percent_);
            },
            node.environment_.model, node.index_)) {}

  ~Process() {
    for (const auto& thread : {protocol_thread, rerun_thread, log_thread, apply_thread,
                               background_thread, maintenance_thread, flush_thread}) {
      thread->stop();
    }
  }

  static std::shared_ptr<SimulatedExecutor> make_thread(const SimulatedNode& node,
                                                        LatencyDistribution latency) {
    return std::make_shared<SimulatedExecutor>(node.environment_.scheduler,
                                               get_node_name(node.index_), latency);
  }

  Configuration configuration_file;
  SequenceNumber acknowledged_at_start;
  SkewedClock clock;
  std::optional<WallTime> first_synced_expiry_clock;
  std::shared_ptr<SimulatedExecutor> protocol_thread;
  std::shared_ptr<SimulatedExecutor> rerun_thread;
  std::shared_ptr<SimulatedExecutor> log_thread;
  std::shared_ptr<SimulatedExecutor> apply_thread;
  std::shared_ptr<SimulatedExecutor> background_thread;
  std::shared_ptr<SimulatedExecutor> maintenance_thread;
  std::shared_ptr<SimulatedExecutor> flush_thread;
  SimulatedNetwork::Endpoint endpoint;
  std::uint64_t allocation_count = 0;
  std::unique_ptr<FileSystem> file_system;
  std::unique_ptr<Executor> log_executor;
  std::unique_ptr<Executor> apply_executor;
  std::unique_ptr<Storage> storage;
  std::unique_ptr<Log> log;
  std::unique_ptr<Replica> replica;
  std::unique_ptr<LockClient> lock_client;
  bool has_seen_full_disk = false;
  NodeState reported_state = NodeState::uninitialized;
};

SimulatedNode::SimulatedNode(const Environment& environment, std::size_t index)
    : environment_(environment),
      index_(index),
      transfer_error_percent_(environment.parameters.transfer_error_percent) {
  wipe_disk();
}

SimulatedNode::~SimulatedNode() = default;

void SimulatedNode::wipe_disk() {
  const std::uint64_t seed = environment_.scheduler.get_random().draw_bits();
  disk_ = {std::make_unique<SimulatedFileSystem>(seed), make_memory_storage(),
           std::make_unique<TableFiles>(seed)};
  is_disk_full_ = is_disk_damaged_ = false;
  forbid_incarnation(start_incarnation_);
}

void SimulatedNode::start(const Configuration& configuration) {
  environment_.model.record_process_start();
  environment_.scheduler.set_current_node(get_node_name(index_));
  spdlog::info("simulator: start");
  ++generation_;
  process_ = std::make_unique<Process>(*this, configuration);
  process_->has_seen_full_disk = is_disk_full_;
  update_blocked_threads();
  if (const absl::Status status = open_replica(); !status.ok()) {
    handle_fatal_error(status);
    crash(environment_.scheduler.get_random().draw_percent(50));
  }
}

absl::Status SimulatedNode::open_replica() {
  Process& process = *process_;
  auto log = Log::open(*process.file_system, environment_.parameters.log_options);
  if (!log.ok()) {
    return log.status();
  }
  process.log = *std::move(log);
  if (const LogRecovery& recovery = process.log->get_recovery();
      recovery.condition == LogCondition::intact && !recovery.metadata.empty()) {
    environment_.model.check_recorded_view(index_,
                                           decode<DurableState>(recovery.metadata).stable_view,
                                           process.log->get_base_position());
  }
  ReplicaOptions options = environment_.parameters.replica_options;
  options.node_name = get_node_name(index_);
  options.nodes = process.configuration_file.make_descriptors();
  options.random_seed = environment_.scheduler.get_random().draw_bits();
  ReplicaHooks hooks{
      .handle_fatal_error = [this](const absl::Status& status) { handle_fatal_error(status); },
      .handle_state_change = [this](NodeState state) { handle_state_change(state); },
      .handle_marker =
          [this](std::string_view payload, const std::shared_ptr<const Snapshot>& snapshot) {
            if (!process_->lock_client->handle_marker(payload)) {
              environment_.model.record_marker(index_, payload, *snapshot);
            } else if (lock_log_ != nullptr) {
              lock_log_->record_report({index_, generation_}, snapshot->get_sequence_number(),
                                       payload);
            }
          },
      .request_data_discard = [this] { schedule_data_discard(); }};
  add_lock_hooks(hooks, [this]() -> LockClient& { return get_lock_client(); });
  hooks.list_logged_locks = [this, list_locks = std::move(hooks.list_logged_locks)]() mutable {
    std::vector<QueuedLock> locks = list_locks();
    if (lock_log_ != nullptr) {
      lock_log_->check_inheritance(index_, disk_.storage->get_snapshot()->get_sequence_number(),
                                   locks);
    }
    return locks;
  };
  auto replica = Replica::open(
      options,
      {process.clock, process.endpoint, *process.log, *process.storage, *process.protocol_thread,
       *process.log_executor, *process.apply_executor, *process.background_thread,
       *process.protocol_thread, *process.maintenance_thread, &runtime_directory_,
       fmt::to_string(reboot_count_)},
      std::move(hooks));
  if (!replica.ok()) {
    return replica.status();
  }
  process.replica = *std::move(replica);
  start_incarnation_ = process.replica->get_status().incarnation;
  QUORATE_EXPECT(start_incarnation_ != forbidden_incarnation_, "P1",
                 "n{} keeps incarnation={} on an empty or copied disk", index_, start_incarnation_);
  process.lock_client = std::make_unique<LockClient>(options.random_seed,
                                                     make_lock_submit_function(*process.replica));
  process.replica->set_forwarded_request_handler(
      make_forwarded_request_handler(*process.storage, *process.rerun_thread));
  process.replica->start();
  return absl::OkStatus();
}

void SimulatedNode::handle_fatal_error(const absl::Status& status) {
  spdlog::info("simulator: fatal error: {}", status.ToString());
  QUORATE_EXPECT(disk_.log_directory->has_failed() || runtime_directory_.has_failed() ||
                     process_->has_seen_full_disk || is_disk_damaged_,
                 "progress", "n{} stops without a disk fault: {}", index_, status.ToString());
  Scheduler& scheduler = environment_.scheduler;
  scheduler.schedule(draw_duration(scheduler.get_random(), 0ms, 20ms),
                     [this, generation = generation_] {
                       if (generation == generation_) {
                         crash(environment_.scheduler.get_random().draw_percent(70));
                       }
                     });
}

// A simulated transfer error stands for a disk that lacks room for the checkpoint.
void SimulatedNode::schedule_data_discard() {
  Scheduler& scheduler = environment_.scheduler;
  if (!scheduler.get_random().draw_percent(30)) {
    return;
  }
  scheduler.schedule(0ms, [this, generation = generation_] {
    if (generation == generation_) {
      spdlog::info("simulator: discard_data node=n{}", index_);
      crash(false);
      disk_.storage->discard_all().IgnoreError();
      disk_.is_storage_damaged = false;
    }
  });
}

void SimulatedNode::handle_state_change(NodeState state) {
  if (const WallTime time = disk_.storage->get_snapshot()->get_expiry_clock();
      state == NodeState::synced && !process_->first_synced_expiry_clock) {
    process_->first_synced_expiry_clock = time;
  }
  report_state_change(*process_->lock_client, state);
  process_->reported_state = state;
  ++state_change_count_;
  if (state != NodeState::synced) {
    return;
  }
  must_be_confirmed_ = true;
  const auto snapshot = disk_.storage->get_snapshot();
  QUORATE_EXPECT(snapshot->get_sequence_number() >= process_->acknowledged_at_start, "P5",
                 "n{} is synced at entry {}, but entry {} was acknowledged before it started",
                 index_, snapshot->get_sequence_number(), process_->acknowledged_at_start);
  environment_.model.check_snapshot(index_, *snapshot, "P5");
}

LockClient& SimulatedNode::get_lock_client() const {
  return *process_->lock_client;
}

void SimulatedNode::crash(bool loses_power) {
  spdlog::info("simulator: crash node=n{} loses_power={}", index_, loses_power);
  ++generation_;
  process_.reset();
  is_paused_ = false;
  disk_.table_files->crash(*disk_.storage, loses_power);
  disk_.log_directory->clear_failure();
  must_be_confirmed_ &= !is_runtime_directory_full_ && !runtime_directory_.has_failed();
  runtime_directory_.clear_failure();
  if (loses_power) {
    disk_.log_directory->lose_power();
    reboot_host();
  }
}

void SimulatedNode::reboot_host() {
  ++reboot_count_;
  must_be_confirmed_ = is_runtime_directory_full_ = false;
  runtime_directory_.restore_contents({});
  runtime_directory_.set_capacity(disk_capacity);
}

void SimulatedNode::confirm_process() {
  if (is_running()) {
    get_replica().confirm_process([this](bool) { must_be_confirmed_ = true; });
  }
}

void SimulatedNode::fail_runtime_directory() {
  if (environment_.scheduler.get_random().draw_percent(60)) {
    runtime_directory_.fail_after(0);
    return;
  }
  is_runtime_directory_full_ = true;
  must_be_confirmed_ &= is_running();
  runtime_directory_.set_capacity(0);
}

void SimulatedNode::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  update_blocked_threads();
}

void SimulatedNode::stall_submission() {
  if (!is_running()) {
    return;
  }
  get_replica().submit_barrier(BarrierScope::commits, [this](const Outcome& outcome) {
    // A refused release of a lock is repeated only after a change of state.
    QUORATE_EXPECT(
        outcome.kind != OutcomeKind::not_primary || process_->reported_state != NodeState::synced,
        "locks", "n{} refuses a submission while it is reported as synced", index_);
  });
  process_->clock.schedule_stall(environment_.scheduler.get_random().draw_between(1, 6));
}

void SimulatedNode::advance_monotonic_clock(Duration duration) {
  if (is_running()) {
    process_->clock.advance_monotonic_time(duration);
  }
}

bool SimulatedNode::has_seen_expiry_clock_advance() const {
  return is_running() && process_->first_synced_expiry_clock &&
         disk_.storage->get_snapshot()->get_expiry_clock() > *process_->first_synced_expiry_clock;
}

void SimulatedNode::set_disk_hung(bool is_hung) {
  Random& random = environment_.scheduler.get_random();
  hung_threads_ = !is_hung                  ? 0
                  : random.draw_percent(40) ? ~0U
                                            : 1U << random.draw_below(random.draw_between(1, 6));
  update_blocked_threads();
}

void SimulatedNode::extend_disk_hang() {
  constexpr std::uint64_t apply_thread_bit = 2;
  hung_threads_ = (hung_threads_ & ~apply_thread_bit) != 0 ? ~0U : hung_threads_;
  update_blocked_threads();
}

void SimulatedNode::set_sync_duration(Duration duration) {
  for (const auto& thread : {process_->log_thread, process_->apply_thread,
                             process_->background_thread, process_->maintenance_thread}) {
    thread->set_sync_duration(duration, [this] { return disk_.log_directory->get_sync_count(); });
  }
}

void SimulatedNode::set_disk_full(bool is_full) {
  is_disk_full_ = is_full;
  SimulatedFileSystem& directory = *disk_.log_directory;
  const std::uint64_t free_bytes = environment_.scheduler.get_random().draw_below(3000);
  directory.set_capacity(is_full ? directory.get_used_bytes() + free_bytes : disk_capacity);
  if (process_ && is_full) {
    process_->has_seen_full_disk = true;
  }
}

void SimulatedNode::fail_disk_after(std::uint64_t operation_count) {
  if (!disk_.log_directory->has_failed()) {
    disk_.log_directory->fail_after(operation_count);
  }
}

void SimulatedNode::clear_faults() {
  if (disk_.log_directory->has_failed() || runtime_directory_.has_failed()) {
    crash(true);
  }
  runtime_directory_.clear_failure();
  disk_.log_directory->clear_failure();
  transfer_error_percent_ = 0;
  set_paused(false);
  set_disk_hung(false);
  set_disk_full(false);
}

void SimulatedNode::update_blocked_threads() {
  if (!process_) {
    return;
  }
  process_->protocol_thread->set_blocked(is_paused_);
  std::uint64_t thread_bit = 1;
  for (const auto& thread :
       {process_->log_thread, process_->apply_thread, process_->background_thread,
        process_->flush_thread, process_->rerun_thread, process_->maintenance_thread}) {
    thread->set_blocked(is_paused_ || (hung_threads_ & thread_bit) != 0);
    thread_bit <<= 1U;
  }
}

bool SimulatedNode::is_synced() const {
  return process_ && process_->replica->get_state() == NodeState::synced;
}

Replica& SimulatedNode::get_replica() const {
  return *process_->replica;
}

const Configuration& SimulatedNode::get_configuration_file() const {
  return process_->configuration_file;
}

}  // namespace quorate::simulation
