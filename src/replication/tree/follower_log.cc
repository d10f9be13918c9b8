#include "replication/tree/follower_log.h"

namespace quorate {
namespace {

constexpr Duration write_interval = std::chrono::milliseconds(200);
constexpr std::size_t max_collected_byte_count = std::size_t{1} << 20U;

}  // namespace

FollowerLog::FollowerLog(const ReplicaOptions& options, const ProtocolThread& thread,
                         GroupIdentity identity, RecoveredNode recovered)
    : options_(options),
      thread_(thread),
      identity_(identity),
      disk_(std::move(recovered.state), std::move(recovered.log)),
      stable_(recovered.stable_sequence_number) {
  disk_.mark_stable(stable_);
}

void FollowerLog::mark_all_stable() {
  stable_ = get_log().get_last_position().sequence_number;
  disk_.mark_stable(stable_);
}

// Recovery expects the stored epoch to cover the log. It promises nothing to anybody.
void FollowerLog::raise_epoch(Epoch epoch) {
  if (epoch > disk_.get_state().promised_epoch) {
    disk_.promise_epoch(epoch, BootId{});
  }
}

void FollowerLog::append_batch(const Batch& batch) {
  raise_epoch(batch.get_header().epoch);
  disk_.append_batch(batch);
  mark_all_stable();
}

void FollowerLog::handle_installed_snapshot(LogPosition position, View view) {
  if (!get_log().contains(position) && position.sequence_number > stable_) {
    raise_epoch(position.epoch);
    disk_.reset_log(position, std::move(view));
  }
  stable_ = std::max(stable_, position.sequence_number);
  disk_.mark_stable(stable_);
}

void FollowerLog::record_proof(MonotonicTime quorum_time, SequenceNumber stable_upper_bound) {
  if (quorum_time >= quorum_time_) {
    quorum_time_ = std::min(quorum_time, thread_.current_time);
    stable_upper_bound_ = stable_upper_bound;
  }
}

void FollowerLog::record_parent(NodeId node, std::string name, MonotonicTime reply_time) {
  parent_ = node;
  parent_name_ = std::move(name);
  parent_reply_time_ = reply_time;
}

std::optional<LogWrite> FollowerLog::take_write(bool is_urgent) {
  if (!is_urgent && service_status_.is_synced &&
      thread_.current_time - write_time_ < write_interval &&
      disk_.get_unwritten_byte_count() < max_collected_byte_count) {
    return std::nullopt;
  }
  std::optional<LogWrite> write = disk_.start_write(/*is_verified=*/true, thread_.current_time);
  if (write) {
    write_time_ = thread_.current_time;
  }
  return write;
}

std::string FollowerLog::get_node_name(NodeId node) const {
  if (const ViewNode* voter = get_log().get_latest_view().find_node(node)) {
    return voter->descriptor.name;
  }
  return node == parent_ ? parent_name_ : fmt::to_string(node.value);
}

bool FollowerLog::has_live_sequencer() const {
  return parent_ && thread_.current_time - parent_reply_time_ <= options_.transfer_timeout;
}

std::optional<TransferPeer> FollowerLog::find_transfer_peer(NodeId node) const {
  return node == parent_ ? std::optional(TransferPeer{.is_reachable = has_live_sequencer()})
                         : std::nullopt;
}

}  // namespace quorate
