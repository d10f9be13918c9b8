#include "group/cluster_id_filter.h"

namespace quorate {
namespace {

// A rejected node is reported once per this many of its heartbeats.
constexpr std::uint64_t heartbeats_per_rejection_notice = 1024;

bool has_held_entries(const PeerRecord& record, Incarnation incarnation) {
  return record.incarnation == incarnation && record.held_sequence_number;
}

}  // namespace

bool ClusterIdFilter::accept_heartbeat(NodeId sender, const Heartbeat& heartbeat) {
  const MemberStatus& status = heartbeat.status;
  const ClusterId own_cluster_id = get_cluster_id();
  const bool has_other_cluster_id =
      own_cluster_id && status.cluster_id && status.cluster_id != own_cluster_id;
  if (is_confirmation_required_ && !has_other_cluster_id &&
      is_proof_of_same_cluster(sender, heartbeat)) {
    is_confirmation_required_ = false;
    confirmed_cluster_id_ = status.cluster_id;
  }
  if (!has_other_cluster_id && !is_confirmation_required_) {
    return true;
  }
  if (status.has_quorum && !confirmation_deadline_) {
    confirmation_deadline_ = context_.current_time + context_.options.quorum_loss_timeout;
  }
  if (heartbeat.counter % heartbeats_per_rejection_notice != 1) {
    return false;
  }
  const std::string sender_name = context_.nodes.get_node_name(sender);
  if (has_other_cluster_id) {
    context_.add_notice("ignoring node {}: its cluster_id={} differs from cluster_id={}",
                        sender_name, status.cluster_id, own_cluster_id);
  } else {
    context_.add_notice(
        "ignoring node {}: the storage is lost, and no peer has confirmed that the log belongs to "
        "cluster_id={}; if the cluster was restored, start with an empty data directory",
        sender_name, status.cluster_id);
  }
  return false;
}

// An incarnation that holds entries never changes its cluster. If two nodes have recorded each
// other with entries, both held some when the later record was made, so their cluster_ids were
// compared. One record alone proves nothing: an empty node records the nodes of any cluster. Nor
// does an equal cluster_id: nodes restored from older copies continue it with another history.
bool ClusterIdFilter::is_proof_of_same_cluster(NodeId sender, const Heartbeat& heartbeat) const {
  const MemberStatus& status = heartbeat.status;
  return status.cluster_id &&
         has_held_entries(context_.nodes.get_peers().at(sender).get_record(), status.incarnation) &&
         has_held_entries(heartbeat.destination_record, context_.disk.get_state().incarnation);
}

ClusterId ClusterIdFilter::get_cluster_id() const {
  return confirmed_cluster_id_ ? confirmed_cluster_id_ : context_.get_latest_view().cluster_id;
}

bool ClusterIdFilter::has_confirmation_failed() const {
  return is_confirmation_required_ && confirmation_deadline_ &&
         context_.current_time > *confirmation_deadline_;
}

}  // namespace quorate
