#include "server/peer_calls.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "common/codec.h"
#include "runtime/one_shot_event.h"
#include "sql/session/monitoring/peer_requests.h"

namespace quorate {
namespace {

constexpr Duration reply_timeout = std::chrono::seconds(2);

struct CallMessage {
  bool is_reply = false;
  std::uint64_t call_id = 0;
  std::string payload;

  void serialize(auto& archive) { archive(is_reply, call_id, payload); }
};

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
  Call call;
  for (const ViewNode& node : status.view.nodes) {
    if (node.id == local_node_ || (node_index && node.index != node_index)) {
      continue;
    }
    const auto peer = std::ranges::find(status.peers, node.descriptor.name, &PeerSummary::name);
    std::string error = "did not answer in time";
    if (replica_.get_cluster_version() < ClusterVersion::v4) {
      error = "cannot be asked until every node is upgraded";
    } else if (peer == status.peers.end() || !peer->is_reachable) {
      error = "is unreachable";
    } else {
      call.pending_indexes[node.id] = call.replies.size();
    }
    call.replies.push_back({.node_name = node.descriptor.name, .error = std::move(error)});
  }
  if (!call.pending_indexes.empty()) {
    std::unique_lock lock(mutex_);
    const std::uint64_t call_id = next_call_id_++;
    pending_calls_.emplace(call_id, &call);
    for (const auto& [node, index] : call.pending_indexes) {
      replica_.send_direct_message(node, encode(CallMessage{false, call_id, request}));
    }
    lock.unlock();
    std::ignore = call.completion.wait_for(reply_timeout);
    lock.lock();
    pending_calls_.erase(call_id);
  }
  return std::move(call.replies);
}

void PeerCalls::handle_message(sql::Engine& engine, NodeId sender, std::string_view payload) {
  auto message = decode<CallMessage>(payload);
  if (!message.is_reply) {
    thread_.post([this, &engine, sender, call_id = message.call_id,
                  request = decode<sql::PeerRequest>(message.payload)] {
      replica_.send_direct_message(
          sender,
          encode(CallMessage{true, call_id, sql::serve_peer_request(engine.get_state(), request)}));
    });
    return;
  }
  const std::lock_guard lock(mutex_);
  const auto position = pending_calls_.find(message.call_id);
  if (position == pending_calls_.end()) {
    return;
  }
  Call& call = *position->second;
  if (const auto entry = call.pending_indexes.extract(sender)) {
    call.replies[entry.mapped()].payload = std::move(message.payload);
    call.replies[entry.mapped()].error.clear();
    if (call.pending_indexes.empty()) {
      call.completion.signal();
    }
  }
}

}  // namespace quorate
