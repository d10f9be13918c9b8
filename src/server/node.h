#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "runtime/worker_thread.h"
#include "server/admin_service.h"
#include "server/boot_clock.h"
#include "server/configuration_reloader.h"
#include "server/data_directory.h"
#include "server/degradation_monitor.h"
#include "server/drain_controller.h"
#include "server/http_server.h"
#include "server/node_report.h"
#include "server/peer_calls.h"
#include "server/placement_policy.h"
#include "server/stall_exit_policy.h"
#include "server/thread_watchdog.h"

namespace quorate {

// One running node: it owns and connects every module.
class Node {
 public:
  // Throws OperationError. `request_restart` is invoked, on any thread, when the data must be
  // replaced: the caller then destroys this node and constructs another, with the same `settings`,
  // which follow the reloads. `handle_lock` is invoked once the data directory is locked, before
  // its contents are opened.
  Node(const Configuration& configuration, const NodeConfiguration& node,
       ReloadableSettings& settings, std::function<void()> request_restart,
       const std::function<void()>& handle_lock);
  ~Node();

  void reload_configuration();
  [[nodiscard]] Duration get_max_drain_duration() const {
    return reloader_->get_settings().get_max_drain_duration();
  }
  // Thread-safe.
  [[nodiscard]] WriteLoad measure_write_load() const;
  // Ends client connections, hands the sequencer's role over and leaves the group.
  void drain_and_leave();
  // Answers every path but /live. Thread-safe.
  [[nodiscard]] HttpResponse handle_http_request(std::string_view path) const;

 private:
  void open_data_directory();
  void handle_storage_damage();
  [[noreturn]] void handle_fatal_error(const absl::Status& status);
  void handle_apply_stall();
  void open_replica();
  void start_services();
  // Returns once a drain has ended all sessions.
  absl::Status set_drained(bool is_drained);
  void stop_threads();
  [[nodiscard]] ReplicaOptions make_replica_options() const;
  [[nodiscard]] std::int32_t get_node_index() const;
  [[nodiscard]] sql::LogStatus get_log_status() const;
  [[nodiscard]] std::vector<SequenceNumber> list_slot_positions() const;
  [[nodiscard]] NodeReport collect_report() const;
  [[nodiscard]] HttpResponse report_readiness(unsigned draining_status_code) const;

  const Configuration& configuration_;
  const NodeConfiguration& node_;
  ReloadableSettings& reloadable_settings_;
  const NodeResources resources_;
  std::function<void()> request_restart_;
  std::atomic<bool> is_started_ = false;
  std::atomic<bool> has_diverged_ = false;
  std::atomic<bool> is_damaged_ = false;
  std::atomic<bool> must_discard_data_ = false;
  std::atomic<bool> has_identity_changed_ = false;

  // Members depend only on those above them.
  BootClock clock_;
  StallExitPolicy stall_exit_policy_;
  ThreadWatchdog thread_watchdog_;
  std::shared_ptr<TlsCredentials> credentials_;
  DataDirectory data_directory_;
  std::unique_ptr<FileSystem> runtime_directory_;
  EpollLoop protocol_thread_{"protocol"};
  WorkerThread log_thread_{"log"};
  WorkerThread apply_thread_{"apply"};
  WorkerThread background_thread_{"background"};
  WorkerThread compression_thread_{"compression"};
  WorkerThread maintenance_thread_{"maintenance"};
  std::unique_ptr<PeerNetwork> network_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<TransactionManager> transaction_manager_;
  std::unique_ptr<PeerCalls> peer_calls_;
  std::unique_ptr<sql::Engine> engine_;
  std::unique_ptr<ConfigurationReloader> reloader_;
  std::unique_ptr<Verifier> verifier_;
  std::unique_ptr<AdminService> admin_service_;
  std::unique_ptr<SqlServer> sql_server_;
  std::unique_ptr<DrainController> drain_controller_;
  std::unique_ptr<DegradationMonitor> degradation_monitor_;
};

}  // namespace quorate
