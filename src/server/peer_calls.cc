#include "server/peer_calls.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <variant>

#include "common/codec.h"
#include "replication/tree/replica_registry.h"
#include "runtime/one_shot_event.h"
#include "sql/session/monitoring/peer_requests.h"
#include "storage/storage.h"

namespace quorate {
namespace {

constexpr Duration reply_timeout = std::chrono::seconds(2);
// Such a reply has a few megabytes, and may cross a slow link.
constexpr Duration log_records_timeout = std::chrono::seconds(30);

struct CallMessage {
  bool is_reply = false;
  std::uint64_t call_id = 0;
  std::string payload;

  void serialize(auto& archive) { archive(is_reply, call_id, payload); }
};

// The only call of cluster versions 4 and 5, and its reply.
struct CancelRequest {
  std::uint64_t call_id = 0;
  sql::CancelByKeyRequest request;

  void serialize(auto& archive) { archive(call_id, request); }
};

struct CancelReply {
  std::uint64_t call_id = 0;

  void serialize(auto& archive) { archive(call_id); }
};

using PeerMessage = std::variant<CancelRequest, CancelReply, CallMessage, ServiceReport>;

// Returns nullopt if `cluster_version` has no message for the encoded sql::PeerRequest.
std::optional<PeerMessage> make_request_message(std::uint64_t call_id, const std::string& request,
                                                ClusterVersion cluster_version) {
  if (cluster_version >= ClusterVersion::v6) {
    return CallMessage{.call_id = call_id, .payload = request};
  }
  const auto decoded = decode<sql::PeerRequest>(request);
  if (const auto* cancel_request = std::get_if<sql::CancelByKeyRequest>(&decoded)) {
    return CancelRequest{call_id, *cancel_request};
  }
  return std::nullopt;
}

// Such a node may end no other node's session.
bool is_read_only_replica(const ReplicaStatus& status, NodeId node) {
  const RegisteredReplica* replica =
      status.tree.registry ? find_replica(*status.tree.registry, node) : nullptr;
  return replica != nullptr && replica->is_read_only;
}

}  // namespace

struct PeerCalls::Call {
  std::vector<sql::PeerReply> replies;
  // Indexes of `replies`.
  std::map<NodeId, std::size_t> pending_indexes;
  OneShotEvent completion;
};

std::vector<sql::PeerReply> PeerCalls::call_peers(const std::string& request,
                                                  std::optional<std::int32_t> node_index) {
  const ReplicaStatus status = replica_.get_status();
  const std::uint64_t call_id = next_call_id_++;
  const auto message = make_request_message(call_id, request, replica_.get_cluster_version());
  Call call;
  const auto add_callee = [&](NodeId node, const std::string& name, bool is_reachable,
                              bool is_member) {
    std::string error = "did not answer in time";
    if (!message) {
      error = "cannot be asked until every node is upgraded";
    } else if (!is_reachable) {
      error = "is unreachable";
    } else {
      call.pending_indexes[node] = call.replies.size();
    }
    call.replies.push_back({.node_name = name, .error = std::move(error), .is_member = is_member});
  };
  for (const ViewNode& node : status.view.nodes) {
    if (node.id == local_node_ || (node_index && node.index != node_index)) {
      continue;
    }
    const auto peer = std::ranges::find(status.peers, node.descriptor.name, &PeerSummary::name);
    const auto is_member = static_cast<bool>(node.member_boot);
    const bool is_reachable = status.tree.is_replica
                                  ? is_member && !status.tree.gateway_name.empty()
                                  : peer != status.peers.end() && peer->is_reachable;
    add_callee(node.id, node.descriptor.name, is_reachable, is_member);
  }
  // The status's registry may be older than the caller's snapshot, as it is after a restart.
  for (const RegisteredReplica& replica :
       read_registry(*storage_.get_snapshot()).value_or(ReplicaRegistry())) {
    const NodeId node = make_node_id(replica.descriptor.name);
    if (node == local_node_ || (node_index && replica.index != node_index)) {
      continue;
    }
    const bool is_connected = std::ranges::count(status.tree.connected_indexes, replica.index) > 0;
    add_callee(node, replica.descriptor.name, is_connected, /*is_member=*/is_connected);
  }
  if (!call.pending_indexes.empty()) {
    std::unique_lock lock(mutex_);
    pending_calls_.emplace(call_id, &call);
    for (const auto& [node, index] : call.pending_indexes) {
      replica_.send_direct_message(node, encode(*message));
    }
    lock.unlock();
    const bool reads_log =
        std::holds_alternative<sql::ReadLogRecordsRequest>(decode<sql::PeerRequest>(request));
    std::ignore = call.completion.wait_for(reads_log ? log_records_timeout : reply_timeout);
    lock.lock();
    pending_calls_.erase(call_id);
  }
  return std::move(call.replies);
}

void PeerCalls::send_report(NodeId destination, const ServiceReport& report) {
  if (replica_.get_cluster_version() >= ClusterVersion::v6 &&
      replica_.get_kind() == NodeKind::voter) {
    replica_.send_direct_message(destination, encode(PeerMessage(report)));
  }
}

void PeerCalls::handle_message(sql::Engine& engine, DegradationMonitor& monitor, NodeId sender,
                               std::string_view payload) {
  auto message = decode<PeerMessage>(payload);
  if (const auto* cancel = std::get_if<CancelRequest>(&message)) {
    std::ignore = sql::serve_peer_request(engine.get_state(), cancel->request);
    replica_.send_direct_message(sender, encode(PeerMessage(CancelReply{cancel->call_id})));
  } else if (const auto* reply = std::get_if<CancelReply>(&message)) {
    record_reply(sender, reply->call_id, {});
  } else if (auto* report = std::get_if<ServiceReport>(&message)) {
    monitor.handle_report(sender, std::move(*report));
  } else if (auto& call = std::get<CallMessage>(message); call.is_reply) {
    record_reply(sender, call.call_id, std::move(call.payload));
  } else {
    thread_.post([this, &engine, sender, call_id = call.call_id,
                  request = decode<sql::PeerRequest>(call.payload)] {
      const bool is_refused = std::holds_alternative<sql::SignalSessionRequest>(request) &&
                              is_read_only_replica(replica_.get_status(), sender);
      const CallMessage response{
          .is_reply = true,
          .call_id = call_id,
          .payload =
              is_refused ? encode(false) : sql::serve_peer_request(engine.get_state(), request)};
      replica_.send_direct_message(sender, encode(PeerMessage(response)));
    });
  }
}

void PeerCalls::record_reply(NodeId sender, std::uint64_t call_id, std::string payload) {
  const std::lock_guard lock(mutex_);
  const auto position = pending_calls_.find(call_id);
  if (position == pending_calls_.end()) {
    return;
  }
  Call& call = *position->second;
  if (const auto entry = call.pending_indexes.extract(sender)) {
    call.replies[entry.mapped()].payload = std::move(payload);
    call.replies[entry.mapped()].error.clear();
    if (call.pending_indexes.empty()) {
      call.completion.signal();
    }
  }
}

}  // namespace quorate
