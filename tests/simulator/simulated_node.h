#pragma once

#include <memory>
#include <optional>

#include "lock_log.h"
#include "locking/lock_client.h"
#include "model.h"
#include "replication/replica.h"
#include "scenario.h"
#include "simulated_file_system.h"
#include "simulated_network.h"
#include "support/memory_storage.h"
#include "table_files.h"

namespace quorate::simulation {

// What the parts of one execution share.
struct Environment {
  Scheduler& scheduler;
  const Parameters& parameters;
  SimulatedNetwork& network;
  Model& model;
};

// A node's disk. It outlives the node's processes.
struct Disk {
  std::unique_ptr<SimulatedFileSystem> log_directory;
  std::unique_ptr<MemoryStorage> storage;
  std::unique_ptr<TableFiles> table_files;
  bool is_storage_damaged = false;
};

// One machine, running at most one process with the production Replica and Log. Only the
// scheduler's own events call the methods that start or end a process, never a task of that
// process.
class SimulatedNode {
 public:
  SimulatedNode(const Environment& environment, std::size_t index);
  ~SimulatedNode();

  // `configuration` is the configuration file. The process may exit at once if a disk fault is set.
  void start(const Configuration& configuration);
  // Ends the process. Without a power loss, the page cache and the runtime directory survive.
  void crash(bool loses_power);
  // An orderly reboot, which keeps all writes. Precondition: !is_running().
  void reboot_host();
  void set_paused(bool is_paused);
  // Submits a read, and advances the process's clock within one of the tasks that handle it.
  void stall_submission();
  // Blocks every thread that uses the disk, or a random one of them.
  void set_disk_hung(bool is_hung);
  // Unless only the applier hangs, as in a storage stall, extends a hang to the whole disk.
  void extend_disk_hang();
  // Of each sync of the running process's log.
  void set_sync_duration(Duration duration);
  void set_disk_full(bool is_full);
  // The disk fails after that many writes and syncs, and the process then ends.
  void fail_disk_after(std::uint64_t operation_count);
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }
  void advance_monotonic_clock(Duration duration);
  // Ends every fault except a crash.
  void clear_faults();
  // Permits fatal errors and failed starts until the disk is replaced.
  void expect_disk_errors() { is_disk_damaged_ = true; }
  // Precondition: !is_running().
  void wipe_disk();
  // `lock_log` receives the reports that the node applies, and the tables that it inherits.
  void set_lock_log(LockLog& lock_log) { lock_log_ = &lock_log; }
  // No later process may start with this incarnation. Zero permits all.
  void forbid_incarnation(Incarnation incarnation) { forbidden_incarnation_ = incarnation; }

  [[nodiscard]] std::size_t get_index() const { return index_; }
  Disk& get_disk() { return disk_; }
  [[nodiscard]] const Disk& get_disk() const { return disk_; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_synced() const;
  // Whether the running process has applied a later expiry clock than when it first became synced.
  [[nodiscard]] bool has_seen_expiry_clock_advance() const;
  // True if the product must count the node as confirmed, after a start if it is not running.
  [[nodiscard]] bool must_be_confirmed() const { return must_be_confirmed_; }
  // `quorate node confirm`. Does nothing unless the node is running.
  void confirm_process();
  // Fills it until the next reboot, or fails all of its modifications until the process ends.
  void fail_runtime_directory();
  // Counts starts and crashes, so that a scheduled event can tell whether its process has ended.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  [[nodiscard]] std::uint64_t get_state_change_count() const { return state_change_count_; }
  // The next three require is_running().
  [[nodiscard]] LockClient& get_lock_client() const;
  [[nodiscard]] Replica& get_replica() const;
  [[nodiscard]] const Configuration& get_configuration_file() const;

 private:
  struct Process;

  absl::Status open_replica();
  void handle_fatal_error(const absl::Status& status);
  void schedule_data_discard();
  void handle_state_change(NodeState state);
  void update_blocked_threads();

  Environment environment_;
  std::size_t index_;
  std::uint64_t transfer_error_percent_;
  LockLog* lock_log_ = nullptr;
  Disk disk_;
  SimulatedFileSystem runtime_directory_{0};
  std::uint64_t reboot_count_ = 0;
  bool is_runtime_directory_full_ = false;
  bool must_be_confirmed_ = false;
  Incarnation start_incarnation_;
  Incarnation forbidden_incarnation_;
  std::unique_ptr<Process> process_;
  std::uint64_t generation_ = 0;
  std::uint64_t state_change_count_ = 0;
  Duration wall_clock_error_{0};
  bool is_paused_ = false;
  // One bit per thread that uses the disk.
  std::uint64_t hung_threads_ = 0;
  bool is_disk_full_ = false;
  bool is_disk_damaged_ = false;
};

using NodeList = std::vector<std::unique_ptr<SimulatedNode>>;

}  // namespace quorate::simulation
