#include "server/cancel_forwarder.h"

#include <algorithm>
#include <tuple>
#include <variant>

#include "common/codec.h"
#include "sql/session/monitoring/session_registry.h"

namespace quorate {
namespace {

constexpr Duration reply_timeout = std::chrono::seconds(1);

struct CancelRequest {
  std::uint64_t request_id = 0;
  sql::CancellationKey key;

  void serialize(auto& archive) { archive(request_id, key.process_id, key.secret); }
};

struct CancelReply {
  std::uint64_t request_id = 0;

  void serialize(auto& archive) { archive(request_id); }
};

using CancelMessage = std::variant<CancelRequest, CancelReply>;

}  // namespace

void CancelForwarder::forward_request(sql::CancellationKey key) {
  const View view = replica_.get_status().view;
  const auto node = std::ranges::find_if(view.nodes, [&](const ViewNode& candidate) {
    return candidate.index == key.process_id / sql::process_ids_per_node;
  });
  if (node == view.nodes.end() || make_node_id(node->descriptor.name) == local_node_) {
    return;
  }
  OneShotEvent reply;
  std::unique_lock lock(mutex_);
  const std::uint64_t request_id = next_request_id_++;
  pending_replies_.emplace(request_id, &reply);
  lock.unlock();
  replica_.send_direct_message(make_node_id(node->descriptor.name),
                               encode(CancelMessage(CancelRequest{request_id, key})));
  std::ignore = reply.wait_for(reply_timeout);
  lock.lock();
  pending_replies_.erase(request_id);
}

void CancelForwarder::handle_message(sql::Engine& engine, NodeId sender, std::string_view payload) {
  const auto message = decode<CancelMessage>(payload);
  if (const auto* request = std::get_if<CancelRequest>(&message)) {
    sql::cancel_statement(engine, request->key);
    replica_.send_direct_message(sender, encode(CancelMessage(CancelReply{request->request_id})));
    return;
  }
  const std::lock_guard lock(mutex_);
  if (const auto entry = pending_replies_.extract(std::get<CancelReply>(message).request_id)) {
    entry.mapped()->signal();
  }
}

}  // namespace quorate
