#include "replication/tree/gateway_link.h"

#include <spdlog/spdlog.h>

#include "replication/ordering/replica_leases.h"
#include "replication/tree/tree_plan.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration reply_timeout = 400ms;
// The first reply follows a TLS handshake.
constexpr Duration candidate_timeout = 1500ms;
// Limits the handshakes while nodes refuse connections.
constexpr Duration min_candidate_interval = 100ms;
// Of the attempts to reach the sequencer directly, while another gateway works.
constexpr Duration probe_interval = 5s;

}  // namespace

void GatewayLink::send_due_requests(Duration interval, bool is_lagging) {
  update_candidate();
  const MonotonicTime current_time = parts_.thread.current_time;
  if (current_time - request_time_ < interval) {
    return;
  }
  request_time_ = current_time;
  unanswered_time_ = unanswered_time_.value_or(current_time);
  for (const std::optional<PeerAddress>* voter : {&candidate_, &gateway_}) {
    if (*voter) {
      sender_.send_message(
          (*voter)->id,
          RoutedMessage{.body = LeaseRequest{current_time.time_since_epoch(), is_lagging}});
    }
  }
}

void GatewayLink::update_candidate() {
  const View& view = parts_.log.get_log().get_latest_view();
  const Duration candidate_age = parts_.thread.current_time - candidate_time_;
  const bool has_new_sequencer = std::exchange(known_sequencer_, view.sequencer) != view.sequencer;
  const bool is_gateway_live = find_live_epoch().has_value();
  const bool is_direct = gateway_ && gateway_->id == view.sequencer;
  if (candidate_ &&
      ((is_gateway_live && candidate_->id != view.sequencer) || candidate_age > candidate_timeout ||
       parts_.network.is_peer_silent(candidate_->id))) {
    set_candidate(std::nullopt);
  }
  const ViewNode* voter = nullptr;
  if (!is_direct && (has_new_sequencer || (is_gateway_live && candidate_age > probe_interval))) {
    voter = view.find_node(view.sequencer);
  } else if (!is_gateway_live && !candidate_ && candidate_age >= min_candidate_interval &&
             !view.nodes.empty()) {
    voter = &view.nodes[next_candidate_index_++ % view.nodes.size()];
  }
  // The gateway itself may have a new address.
  if (voter != nullptr && make_address(voter->descriptor) != gateway_) {
    candidate_time_ = parts_.thread.current_time;
    request_time_ = {};
    set_candidate(make_address(voter->descriptor));
  }
}

void GatewayLink::set_candidate(std::optional<PeerAddress> candidate) {
  candidate_ = std::move(candidate);
  std::vector<PeerAddress> peers;
  for (const std::optional<PeerAddress>* voter : {&candidate_, &gateway_}) {
    if (*voter) {
      peers.push_back(**voter);
    }
  }
  parts_.links.set_peers(OutboundLinks::User::gateway, std::move(peers));
}

bool GatewayLink::handle_reply(NodeId sender, const LeaseReply& reply) {
  if (reply.boot != parts_.log.get_identity().boot || reply.epoch < epoch_) {
    return false;
  }
  if (candidate_ && candidate_->id == sender) {
    spdlog::info("using a gateway to the sequencer: voter={}", candidate_->name);
    gateway_ = candidate_;
    set_candidate(std::nullopt);
  }
  epoch_ = reply.epoch;
  unanswered_time_.reset();
  quorum_time_ = std::max(quorum_time_, MonotonicTime(reply.quorum_time));
  if (reply.grants_lease) {
    lease_end_ =
        std::max(lease_end_, MonotonicTime(reply.quorum_time) + ReplicaLeases::lease_duration);
  }
  return true;
}

void GatewayLink::send_message(NodeId destination, RoutedMessage::Body body) const {
  if (gateway_) {
    sender_.send_message(gateway_->id, RoutedMessage{destination, std::move(body)});
  }
}

bool GatewayLink::is_linked_to(NodeId node) const {
  return (gateway_ && gateway_->id == node) || (candidate_ && candidate_->id == node);
}

std::optional<Epoch> GatewayLink::find_live_epoch() const {
  const bool is_overdue =
      unanswered_time_ && parts_.thread.current_time - *unanswered_time_ > reply_timeout;
  return gateway_ && !is_overdue && !parts_.network.is_peer_silent(gateway_->id)
             ? std::optional(epoch_)
             : std::nullopt;
}

std::string GatewayLink::get_gateway_name() const {
  return gateway_ && find_live_epoch() ? gateway_->name : std::string();
}

}  // namespace quorate
