#include "server/admin_service.h"

#include <spdlog/spdlog.h>

#include "server/errors.h"
#include "sql/ddl/bootstrap.h"
#include "storage/expiry_history.h"
#include "transaction/errors.h"
#include "transaction/locks/session_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

constexpr Duration cleanup_interval = std::chrono::seconds(10);
// Less than the command waits for a response.
constexpr Duration password_reset_timeout = std::chrono::seconds(25);
constexpr std::uint64_t sequential_chunk_size = std::uint64_t{4} << 20U;

template <typename T>
void send_response(AdminResponder& responder, const absl::StatusOr<T>& result) {
  responder(result.ok() ? absl::StatusOr<std::string>(encode(*result)) : result.status());
}

absl::Status make_not_synced_error(const Replica& replica) {
  return absl::UnavailableError(
      fmt::format("the node is not synced; its state is {}", get_state_name(replica.get_state())));
}

OutcomeCallback respond_with_sequence_number(const Replica& replica, AdminResponder responder) {
  return [&replica, responder = std::move(responder)](const Outcome& outcome) mutable {
    send_response(responder, outcome.kind == OutcomeKind::committed
                                 ? absl::StatusOr<SequenceNumber>(outcome.sequence_number)
                                 : make_not_synced_error(replica));
  };
}

absl::StatusOr<SequenceNumber> create_catalog(TransactionManager& transaction_manager,
                                              const std::string& admin_password) {
  Transaction transaction = transaction_manager.begin({.is_linearizable = true});
  if (!sql::bootstrap_catalog(transaction, admin_password)) {
    return absl::AlreadyExistsError("the cluster is already initialized");
  }
  return transaction.commit();
}

// Conflicts with every concurrent schema change. As for an autocommit statement, reruns that keep
// losing take an implicit lock, which makes those changes wait.
absl::StatusOr<SequenceNumber> reset_password(TransactionManager& transaction_manager,
                                              const std::string& admin_password) {
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + password_reset_timeout;
  SessionLocks session_locks;
  for (AttemptKind kind = AttemptKind::first;; kind = AttemptKind::server_rerun) {
    try {
      Transaction transaction = transaction_manager.begin(
          {.is_linearizable = true, .session_locks = &session_locks, .attempt_kind = kind});
      if (!sql::reset_administrator_login(transaction, admin_password)) {
        return absl::FailedPreconditionError("the cluster has no catalog; run `quorate init`");
      }
      const SequenceNumber sequence_number = transaction.commit();
      spdlog::info("reset the administrator's password: sequence_number={}", sequence_number);
      return sequence_number;
    } catch (const ConflictError& error) {
      if (SystemClock().get_monotonic_time() > deadline) {
        return absl::AbortedError(error.what());
      }
    }
  }
}

absl::StatusOr<bool> resume_expiry(TransactionManager& transaction_manager) {
  Transaction transaction = transaction_manager.begin({.is_linearizable = true});
  if (!transaction.contains(expiry_pause_key)) {
    return false;
  }
  transaction.remove(expiry_pause_key);
  const SequenceNumber sequence_number = transaction.commit();
  spdlog::info("resumed row expiry: sequence_number={}", sequence_number);
  return true;
}

}  // namespace

absl::StatusOr<WallTime> reload_credentials(TlsCredentials& credentials) {
  if (absl::Status status = credentials.reload(); !status.ok()) {
    spdlog::error("keeping the previous certificates: error={:?}", get_message(status));
    return status;
  }
  spdlog::info("reloaded the certificates");
  return credentials.get_expiry_time();
}

AdminService::AdminService(Dependencies dependencies)
    : node_(std::move(dependencies)),
      backup_source_(node_.replica, node_.log, node_.storage, node_.data_files) {
  schedule_cleanup();
}

void AdminService::schedule_cleanup() {
  thread_.post_after(cleanup_interval, [this] {
    backup_source_.release_abandoned_resources();
    schedule_cleanup();
  });
}

void AdminService::run_blocking(AdminResponder responder, auto operation) {
  thread_.post([responder = std::move(responder), operation = std::move(operation)]() mutable {
    try {
      send_response(responder, operation());
    } catch (const std::exception& error) {
      responder(absl::InternalError(error.what()));
    }
  });
}

void AdminService::run_for_client(AdminConnectionToken connection, AdminResponder responder,
                                  auto operation) {
  run_blocking(std::move(responder),
               [connection = std::move(connection), operation = std::move(operation)] {
                 return connection.expired() ? absl::CancelledError() : operation();
               });
}

void AdminService::handle_request(const std::string& bytes, const AdminConnectionToken& connection,
                                  AdminResponder responder) {
  AdminRequest request;
  try {
    Decoder decoder(bytes);
    if (const std::uint64_t version = decoder.read_varint(); version != admin_protocol_version) {
      throw DecodeError(fmt::format("the command has protocol version {}, the node version {}",
                                    version, admin_protocol_version));
    }
    decoder(request);
    decoder.require_end();
  } catch (const DecodeError& error) {
    responder(absl::InvalidArgumentError(error.what()));
    return;
  }
  std::visit(
      [&]<typename Request>(const Request& alternative) {
        if constexpr (requires { serve_request(alternative, connection, std::move(responder)); }) {
          serve_request(alternative, connection, std::move(responder));
        } else {
          serve_request(alternative, std::move(responder));
        }
      },
      request);
}

void AdminService::serve_request(const StatusRequest& /*request*/, AdminResponder responder) const {
  responder(encode(node_.format_status()));
}

// The cluster and its catalog are created in two steps, so a repeated request finishes the second.
void AdminService::serve_request(const InitializeRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  node_.replica.initialize_cluster([this, request, connection, responder = std::move(responder)](
                                       const absl::Status& status) mutable {
    if (!status.ok() &&
        !(absl::IsAlreadyExists(status) && node_.replica.get_state() == NodeState::synced)) {
      // Only a synced node can tell whether the catalog exists.
      responder(absl::IsAlreadyExists(status)
                    ? absl::UnavailableError(fmt::format(
                          "{}, but it is unknown whether role admin exists: {}",
                          get_message(status), get_message(make_not_synced_error(node_.replica))))
                    : status);
      return;
    }
    run_for_client(connection, std::move(responder), [this, request] {
      return create_catalog(node_.transaction_manager, request.admin_password);
    });
  });
}

void AdminService::serve_request(const ResetPasswordRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(connection, std::move(responder), [this, request] {
    return reset_password(node_.transaction_manager, request.admin_password);
  });
}

void AdminService::serve_request(const ResumeExpiryRequest& /*request*/,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(connection, std::move(responder),
                 [this] { return resume_expiry(node_.transaction_manager); });
}

void AdminService::serve_request(const BarrierRequest& /*request*/,
                                 AdminResponder responder) const {
  node_.replica.submit_barrier(BarrierScope::commits_and_time,
                               respond_with_sequence_number(node_.replica, std::move(responder)));
}

void AdminService::serve_request(const StartVerifyRequest& request,
                                 AdminResponder responder) const {
  node_.verifier.start_comparison(
      request.comparison_id, respond_with_sequence_number(node_.replica, std::move(responder)));
}

void AdminService::serve_request(const ChecksumRequest& request, AdminResponder responder) const {
  send_response(responder, node_.verifier.get_result(request.comparison_id));
}

void AdminService::serve_request(const ChangeNodeRequest& request, AdminResponder responder) const {
  const auto edit_nodes = [request](std::vector<NodeDescriptor>& nodes) {
    const auto position = std::ranges::find(nodes, request.node.name, &NodeDescriptor::name);
    if (request.is_removal) {
      std::erase_if(nodes, [&](const auto& node) { return node.name == request.node.name; });
    } else if (position == nodes.end()) {
      nodes.push_back(request.node);
    } else {
      *position = request.node;
    }
  };
  node_.replica.change_configuration(
      edit_nodes, [responder = std::move(responder)](const absl::Status& status) mutable {
        responder(status.ok() ? absl::StatusOr<std::string>(encode(EmptyMessage{})) : status);
      });
}

void AdminService::serve_request(const ConfirmNodeRequest& /*request*/,
                                 AdminResponder responder) const {
  node_.replica.confirm_process([responder = std::move(responder)](bool was_confirmed) mutable {
    responder(encode(was_confirmed));
  });
}

void AdminService::serve_request(const ReloadCertificatesRequest& /*request*/,
                                 AdminResponder responder) {
  run_blocking(std::move(responder), [this] { return reload_credentials(node_.credentials); });
}

// The barrier makes the backup include every commit acknowledged before it was requested.
void AdminService::serve_request(const BeginBackupRequest& /*request*/,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  node_.replica.submit_barrier(
      BarrierScope::commits_and_time,
      [this, connection, responder = std::move(responder)](const Outcome& outcome) mutable {
        if (outcome.kind != OutcomeKind::committed) {
          responder(make_not_synced_error(node_.replica));
          return;
        }
        node_.replica.begin_backup(
            connection, [this, responder = std::move(responder)](
                            const absl::StatusOr<const CheckpointManifest*>& manifest) mutable {
              if (!manifest.ok()) {
                responder(manifest.status());
                return;
              }
              run_blocking(std::move(responder), [this, manifest = **manifest] {
                backup_source_.record_backup_start(manifest.checkpoint_id);
                return absl::StatusOr<BackupDescription>(
                    BackupDescription{node_.replica.get_status().view.cluster_id, manifest});
              });
            });
      });
}

void AdminService::serve_request(const ReadBackupRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  const bool is_sequential = request.size == 0;
  const CheckpointRead read{request.checkpoint_id, request.offset,
                            is_sequential ? sequential_chunk_size : request.size,
                            is_sequential ? request.offset : request.stored_size};
  node_.replica.read_backup(
      connection, read,
      [this, read, is_sequential,
       responder = std::move(responder)](absl::StatusOr<CheckpointChunk> chunk) mutable {
        if (!chunk.ok()) {
          responder(chunk.status());
        } else if (is_sequential && chunk->is_last) {
          serve_request(
              UpdateBackupRequest{read.checkpoint_id, /*is_complete=*/true},
              [responder = std::move(responder), response = encode(chunk->bytes)](
                  const absl::StatusOr<std::string>&) mutable { responder(std::move(response)); });
        } else {
          responder(encode(chunk->bytes));
        }
      });
}

void AdminService::serve_request(const UpdateBackupRequest& request, AdminResponder responder) {
  node_.replica.update_backup(
      request.checkpoint_id, request.is_complete,
      [this, request, responder = std::move(responder)](
          const absl::StatusOr<const CheckpointManifest*>& manifest) mutable {
        if (!manifest.ok()) {
          responder(manifest.status());
          return;
        }
        run_blocking(std::move(responder), [this, request, state = (*manifest)->state] {
          if (request.is_complete) {
            backup_source_.record_complete_backup(request.checkpoint_id, state);
          }
          return absl::StatusOr<EmptyMessage>(EmptyMessage{});
        });
      });
}

void AdminService::serve_request(const ReadLogRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(connection, std::move(responder),
                 [this, request] { return backup_source_.read_log(request); });
}

}  // namespace quorate
