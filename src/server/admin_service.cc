#include "server/admin_service.h"

#include <thread>

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "common/status_macros.h"
#include "replication/entry.h"
#include "replication/expiry_clock.h"
#include "replication/tree/replica_registry.h"
#include "server/configuration_reloader.h"
#include "server/errors.h"
#include "sql/ddl/bootstrap.h"
#include "sql/session/audit/audit_events.h"
#include "storage/expiry_history.h"
#include "transaction/errors.h"
#include "transaction/locks/session_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

constexpr Duration cleanup_interval = std::chrono::seconds(10);
// Less than the command waits for a response.
constexpr Duration password_reset_timeout = std::chrono::seconds(25);
constexpr Duration expiry_skip_timeout = std::chrono::seconds(10);
constexpr Duration expiry_skip_interval = std::chrono::milliseconds(50);

template <typename T>
void send_response(AdminResponder& responder, const absl::StatusOr<T>& result) {
  responder(result.ok() ? absl::StatusOr<std::string>(encode(*result)) : result.status());
}

void send_status(AdminResponder& responder, const absl::Status& status) {
  responder(status.ok() ? absl::StatusOr<std::string>(encode(EmptyMessage{})) : status);
}

void audit_command(Transaction& transaction, const std::string& node_name, std::string command_tag,
                   std::string statement) {
  sql::write_audit_event(transaction, {.node_name = node_name,
                                       .command_tag = std::move(command_tag),
                                       .statement = std::move(statement)});
}

std::string describe_node_change(const ChangeNodeRequest& request) {
  const NodeDescriptor& node = request.node;
  return request.is_removal
             ? "remove node " + node.name
             : fmt::format("configure node {} with site={} weight={} peer_address={}", node.name,
                           node.site, node.weight, node.peer_address);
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
                                              const std::string& node_name,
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
      audit_command(transaction, node_name, "PASSWORD RESET", "reset the password of role admin");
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

absl::StatusOr<SequenceNumber> change_replica(const AdminService::Dependencies& node,
                                              const ChangeReplicaRequest& request) try {
  const std::string& name = request.node.name;
  Transaction transaction = node.transaction_manager.begin({.is_linearizable = true});
  if (transaction.get_cluster_version() < ClusterVersion::v6) {
    return absl::FailedPreconditionError("replicas need every node to run release 0.6 or later");
  }
  std::string value;
  ReplicaRegistry registry = transaction.get(replica_registry_key, value)
                                 ? decode<ReplicaRegistry>(value)
                                 : ReplicaRegistry();
  if (request.is_removal) {
    std::erase_if(registry, [&](const auto& replica) { return replica.descriptor.name == name; });
  } else if (node.replica.get_status().view.has_replica(make_node_id(name))) {
    return absl::FailedPreconditionError(
        fmt::format("{} is a voter of the cluster; remove it before adding it as a replica", name));
  } else {
    QUORATE_RETURN_IF_ERROR(register_replica(registry, request.node, request.is_read_only));
  }
  transaction.put(replica_registry_key, encode(registry));
  audit_command(
      transaction, node.name, "NODE CHANGE",
      request.is_removal
          ? "remove replica " + name
          : fmt::format("configure replica {} with site={} peer_address={} read_only={}", name,
                        request.node.site, request.node.peer_address, request.is_read_only));
  return transaction.commit();
} catch (const TransactionError& error) {
  // The request is idempotent, so the client repeats it.
  return absl::UnavailableError(error.what());
}

std::string format_utc_time(WallTime time) {
  return absl::FormatTime(absl::FromChrono(time), absl::UTCTimeZone());
}

// Each marker also orders a batch, which gets the time that the previous one has allowed.
absl::Status skip_expiry_clock(Replica& replica, const Storage& storage, WallTime target_time) {
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + expiry_skip_timeout;
  for (WallTime time; (time = storage.get_snapshot()->get_expiry_clock()) < target_time;
       std::this_thread::sleep_for(expiry_skip_interval)) {
    if (SystemClock().get_monotonic_time() > deadline) {
      return absl::FailedPreconditionError(
          fmt::format("the expiry clock has reached only {}: it never passes the lower median of "
                      "the nodes' clocks, and needs a quorum",
                      format_utc_time(time)));
    }
    replica.submit_marker(std::string(expiry_skip_prefix) + encode(target_time),
                          [](const Outcome&) {});
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> resume_expiry(const AdminService::Dependencies& node,
                                   std::optional<WallTime> target_time) {
  Transaction transaction = node.transaction_manager.begin({.is_linearizable = true});
  const bool is_paused = transaction.contains(expiry_pause_key);
  if (target_time) {
    if (transaction.get_cluster_version() < ClusterVersion::v6) {
      return absl::FailedPreconditionError("--time needs every node to run release 0.6 or later");
    }
    if (const WallTime current_time = transaction.estimate_earliest_time();
        *target_time > current_time + max_clock_disagreement) {
      return absl::InvalidArgumentError(fmt::format(
          "--time is in the future: the nodes' clocks show {}", format_utc_time(current_time)));
    }
  } else if (!is_paused) {
    return false;
  }
  const std::string statement =
      "resume row expiry" + (target_time ? " at " + format_utc_time(*target_time) : "");
  if (is_paused) {
    transaction.remove(expiry_pause_key);
  }
  audit_command(transaction, node.name, "EXPIRY RESUME", statement);
  const SequenceNumber sequence_number = transaction.commit();
  spdlog::info("resumed row expiry: sequence_number={} target_time={}", sequence_number,
               target_time ? format_utc_time(*target_time) : "none");
  if (target_time) {
    QUORATE_RETURN_IF_ERROR(skip_expiry_clock(node.replica, node.storage, *target_time));
  }
  return is_paused;
}

}  // namespace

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
    return reset_password(node_.transaction_manager, node_.name, request.admin_password);
  });
}

void AdminService::serve_request(const ResumeExpiryRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(connection, std::move(responder),
                 [this, request] { return resume_expiry(node_, request.target_time); });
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
      edit_nodes,
      [responder = std::move(responder)](const absl::Status& status) mutable {
        send_status(responder, status);
      },
      sql::encode_audit_mutations({.node_name = node_.name,
                                   .command_tag = "NODE CHANGE",
                                   .statement = describe_node_change(request)}));
}

void AdminService::serve_request(const ChangeReplicaRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(connection, std::move(responder),
                 [this, request] { return change_replica(node_, request); });
}

void AdminService::serve_request(const ConfirmNodeRequest& /*request*/,
                                 AdminResponder responder) const {
  node_.replica.confirm_process([responder = std::move(responder)](bool was_confirmed) mutable {
    responder(encode(was_confirmed));
  });
}

void AdminService::serve_request(const ReloadCertificatesRequest& /*request*/,
                                 AdminResponder responder) {
  control_thread_.post([this, responder = std::move(responder)]() mutable {
    send_response(responder, node_.reloader.reload_credentials());
  });
}

void AdminService::serve_request(const ReloadConfigurationRequest& /*request*/,
                                 AdminResponder responder) {
  control_thread_.post([this, responder = std::move(responder)]() mutable {
    send_response(responder, node_.reloader.reload_configuration());
  });
}

void AdminService::serve_request(const DrainNodeRequest& request, AdminResponder responder) {
  control_thread_.post([this, request, responder = std::move(responder)]() mutable {
    send_status(responder, node_.set_drained(request.is_drained));
  });
}

void AdminService::serve_request(const MoveSequencerRequest& request,
                                 AdminResponder responder) const {
  node_.replica.move_sequencer(
      make_node_id(request.node_name),
      [responder = std::move(responder)](const absl::Status& status) mutable {
        send_status(responder, status);
      });
}

void AdminService::serve_request(const PruneAuditEventsRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  run_for_client(
      connection, std::move(responder), [this, request]() -> absl::StatusOr<std::uint64_t> {
        if (request.time > SystemClock().get_wall_time()) {
          return absl::InvalidArgumentError("--before is in the future");
        }
        Transaction transaction = node_.transaction_manager.begin({.is_linearizable = true});
        const std::uint64_t count = sql::remove_audit_events(transaction, request.time);
        if (count > 0) {
          audit_command(
              transaction, node_.name, "AUDIT PRUNE",
              fmt::format("remove {} events before {}", count, format_utc_time(request.time)));
        }
        transaction.commit();
        return count;
      });
}

// The barrier makes the backup include every commit acknowledged before it was requested.
template <typename Request>
  requires std::derived_from<typename Request::Response, BackupDescription>
void AdminService::serve_request(const Request& /*request*/, const AdminConnectionToken& connection,
                                 AdminResponder responder) {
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
                return absl::StatusOr<typename Request::Response>(typename Request::Response{
                    node_.replica.get_status().view.cluster_id, manifest});
              });
            });
      });
}

void AdminService::serve_request(const ReadBackupRequest& request,
                                 const AdminConnectionToken& connection, AdminResponder responder) {
  node_.replica.read_backup(
      connection, {request.checkpoint_id, request.offset, request.size, request.stored_size},
      [responder = std::move(responder)](const absl::StatusOr<std::string>& chunk) mutable {
        send_response(responder, chunk);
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
