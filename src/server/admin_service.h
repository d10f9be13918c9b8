#pragma once

#include <functional>

#include "runtime/worker_thread.h"
#include "server/backup_source.h"
#include "server/verifier.h"
#include "transport/admin.h"

namespace quorate {

class ConfigurationReloader;
class TransactionManager;

// Answers the requests of admin_protocol.h. Thread-safe.
class AdminService {
 public:
  // All of these must outlive the service.
  struct Dependencies {
    Replica& replica;
    Log& log;
    Storage& storage;
    FileSystem& data_files;
    TransactionManager& transaction_manager;
    ConfigurationReloader& reloader;
    Verifier& verifier;
    std::function<std::string()> format_status;
    std::function<absl::Status(bool is_drained)> set_drained;
    std::string name;
  };

  explicit AdminService(Dependencies dependencies);

  // Does not block.
  void handle_request(const std::string& bytes, const AdminConnectionToken& connection,
                      AdminResponder responder);
  // Joins the service's thread. Requests that need it get no response from then on.
  void stop() { thread_.stop(); }
  // The same for reloads and drains, which use the SQL server.
  void stop_control_thread() { control_thread_.stop(); }
  [[nodiscard]] BackupStatistics get_backup_statistics() const {
    return backup_source_.get_statistics();
  }

 private:
  void serve_request(const StatusRequest& request, AdminResponder responder) const;
  void serve_request(const InitializeRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const ResetPasswordRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const ResumeExpiryRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const BarrierRequest& request, AdminResponder responder) const;
  void serve_request(const StartVerifyRequest& request, AdminResponder responder) const;
  void serve_request(const ChecksumRequest& request, AdminResponder responder) const;
  void serve_request(const ChangeNodeRequest& request, AdminResponder responder) const;
  void serve_request(const ChangeReplicaRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const ConfirmNodeRequest& request, AdminResponder responder) const;
  void serve_request(const ReloadCertificatesRequest& request, AdminResponder responder);
  template <typename Request>
    requires std::derived_from<typename Request::Response, BackupDescription>
  void serve_request(const Request& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const ReadBackupRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const UpdateBackupRequest& request, AdminResponder responder);
  void serve_request(const ReadLogRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);
  void serve_request(const ReloadConfigurationRequest& request, AdminResponder responder);
  void serve_request(const DrainNodeRequest& request, AdminResponder responder);
  void serve_request(const MoveSequencerRequest& request, AdminResponder responder) const;
  void serve_request(const PruneAuditEventsRequest& request, const AdminConnectionToken& connection,
                     AdminResponder responder);

  // Responds with the absl::StatusOr that `operation` returns on the service's thread.
  void run_blocking(AdminResponder responder, auto operation);
  // The same, unless the client has gone by then. It would take the request for failed.
  void run_for_client(AdminConnectionToken connection, AdminResponder responder, auto operation);
  void schedule_cleanup();

  Dependencies node_;
  BackupSource backup_source_;
  WorkerThread thread_{"admin"};
  // Its tasks never wait for a quorum.
  WorkerThread control_thread_{"control"};
};

}  // namespace quorate
