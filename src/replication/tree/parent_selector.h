#pragma once

#include <optional>
#include <vector>

#include "replication/options.h"
#include "replication/status.h"
#include "replication/tree/tree_plan.h"

namespace quorate {

// Chooses a replica's parent: the planned one, in the tree without the nodes that have failed it.
class ParentSelector {
 public:
  // `options` must outlive the selector.
  explicit ParentSelector(const ReplicaOptions& options) : options_(options) {}

  // A node that is not synced may have an outdated view and registry, so the file's voters and
  // addresses come first then. `registry` may be null.
  void set_nodes(const View& view, const ReplicaRegistry* registry, bool is_synced);

  // Nullopt at the end of a failed search. The next call then starts with the best one again.
  [[nodiscard]] std::optional<PeerAddress> choose_parent();
  // The time to wait before that call.
  [[nodiscard]] Duration get_retry_delay() const;
  void record_failure(NodeId node);
  // Another site may be lost as a whole, and waiting for each of its voters would take too long.
  // Does nothing for this node's site, or unless a voter remains.
  void record_site_failure(const std::string& site);
  void record_acceptance() { short_search_count_ = 0; }

  // The parent that this node would have if its oldest failure were over, unless that is `parent`.
  // Probe it, and then report the result.
  [[nodiscard]] std::optional<PeerAddress> choose_probe_target(NodeId parent);
  void record_probe_result(NodeId target, bool is_accepted);

  [[nodiscard]] bool is_voter(NodeId node) const;

 private:
  const ReplicaOptions& options_;
  const NodeId local_node_ = make_node_id(options_.node_name);
  TreeNodes nodes_;
  // The one that was probed longest ago comes first.
  std::vector<NodeId> failed_nodes_;
  // The remaining searches that end after their first failure.
  int short_search_count_ = 0;
};

}  // namespace quorate
