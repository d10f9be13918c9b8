#include "replication/tree/parent_selector.h"

#include <algorithm>

#include "replication/tree/replica_registry.h"

namespace quorate {
namespace {

// Each attempt costs both nodes a TLS handshake, and without a quorum all replicas search at once.
// So a search goes on with the voters after this many failures, a failed one is followed by a few
// that try only the planned parent, and a later replica searches less often.
constexpr std::size_t max_failure_count = 8;
constexpr int max_short_search_count = 4;
constexpr Duration min_retry_delay = std::chrono::milliseconds(200);
constexpr Duration retry_delay_per_rank = std::chrono::milliseconds(50);

}  // namespace

void ParentSelector::set_nodes(const View& view, const ReplicaRegistry* registry, bool is_synced) {
  nodes_ = {.sequencer = view.sequencer};
  if (!is_synced) {
    std::ranges::transform(options_.nodes, std::back_inserter(nodes_.voters), make_address);
  }
  for (const ViewNode& node : view.nodes) {
    if (!is_voter(node.id)) {
      nodes_.voters.push_back(make_address(node.descriptor));
    }
  }
  std::ranges::sort(nodes_.voters, {}, &PeerAddress::name);
  if (registry != nullptr && find_replica(*registry, local_node_) != nullptr) {
    for (const RegisteredReplica& replica : *registry) {
      nodes_.replicas.push_back(make_address(replica.descriptor));
    }
  } else {
    std::ranges::transform(options_.replicas, std::back_inserter(nodes_.replicas), make_address);
  }
}

bool ParentSelector::is_voter(NodeId node) const {
  return std::ranges::count(nodes_.voters, node, &PeerAddress::id) > 0;
}

std::optional<PeerAddress> ParentSelector::choose_parent() {
  if (short_search_count_ > 0 && !failed_nodes_.empty()) {
    --short_search_count_;
    failed_nodes_.clear();
    return std::nullopt;
  }
  std::vector<NodeId> excluded_nodes = failed_nodes_;
  if (failed_nodes_.size() >= max_failure_count) {
    std::ranges::transform(nodes_.replicas, std::back_inserter(excluded_nodes), &PeerAddress::id);
  }
  if (const PeerAddress* parent = plan_parent(nodes_, local_node_, excluded_nodes)) {
    return *parent;
  }
  short_search_count_ = max_short_search_count;
  failed_nodes_.clear();
  return std::nullopt;
}

Duration ParentSelector::get_retry_delay() const {
  const auto rank =
      std::ranges::find(nodes_.replicas, local_node_, &PeerAddress::id) - nodes_.replicas.begin();
  return min_retry_delay + rank * retry_delay_per_rank;
}

void ParentSelector::record_failure(NodeId node) {
  std::erase(failed_nodes_, node);
  failed_nodes_.push_back(node);
}

void ParentSelector::record_site_failure(const std::string& site) {
  const auto local = std::ranges::find(nodes_.replicas, local_node_, &PeerAddress::id);
  const auto is_alternative = [&](const PeerAddress& voter) {
    return voter.site != site && std::ranges::count(failed_nodes_, voter.id) == 0;
  };
  if (local == nodes_.replicas.end() || local->site == site ||
      std::ranges::none_of(nodes_.voters, is_alternative)) {
    return;
  }
  for (const PeerAddress& voter : nodes_.voters) {
    if (voter.site == site) {
      record_failure(voter.id);
    }
  }
}

std::optional<PeerAddress> ParentSelector::choose_probe_target(NodeId parent) {
  while (true) {
    const PeerAddress* target = plan_parent(
        nodes_, local_node_, std::span(failed_nodes_).subspan(failed_nodes_.empty() ? 0 : 1));
    if (target != nullptr && target->id != parent) {
      return *target;
    }
    if (failed_nodes_.empty()) {
      return std::nullopt;
    }
    failed_nodes_.erase(failed_nodes_.begin());
  }
}

void ParentSelector::record_probe_result(NodeId target, bool is_accepted) {
  if (!failed_nodes_.empty()) {
    const NodeId oldest = failed_nodes_.front();
    failed_nodes_.erase(failed_nodes_.begin());
    if (!is_accepted) {
      failed_nodes_.push_back(oldest);
    }
  }
  if (!is_accepted) {
    record_failure(target);
  }
}

}  // namespace quorate
