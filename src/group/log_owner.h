#pragma once

// What the parts that log, apply and transfer entries need of the protocol that supplies them. A
// voter's GroupMember implements both classes, and so does the log of a node outside the view.
// GroupMember describes the methods that have no comment here.

#include <cstdint>
#include <optional>
#include <string>

#include "group/disk_queue.h"
#include "group/messages.h"
#include "group/node_table.h"

namespace quorate {

// What the other end of a transfer has last reported.
struct TransferPeer {
  BootId boot;
  bool is_reachable = false;
  bool is_synced = false;
  SequenceNumber applied_sequence_number;
};

enum class RecipientKind : std::uint8_t {
  removed,
  view_node,
  // Its pins yield to the disk's other needs.
  tree_replica,
};

class TransferContext {
 public:
  virtual ~TransferContext() = default;

  [[nodiscard]] virtual const GroupIdentity& get_identity() const = 0;
  [[nodiscard]] virtual const LogIndex& get_log() const = 0;
  [[nodiscard]] virtual const ServiceStatus& get_service_status() const = 0;
  [[nodiscard]] virtual std::string get_node_name(NodeId node) const = 0;
  // False if this node is probably cut off.
  [[nodiscard]] virtual bool has_live_sequencer() const = 0;
  [[nodiscard]] virtual std::optional<TransferPeer> find_transfer_peer(NodeId node) const = 0;
  [[nodiscard]] virtual RecipientKind classify_recipient(NodeId node) const = 0;
  [[nodiscard]] virtual bool is_in_local_site(NodeId node) const = 0;
  // True if the synced nodes other than `node` are not a quorum, so commits wait for `node`.
  [[nodiscard]] virtual bool is_needed_for_quorum(NodeId node) const = 0;
};

class LogOwner : public TransferContext {
 public:
  [[nodiscard]] virtual const DiskQueue& get_disk_queue() const = 0;
  [[nodiscard]] virtual SequenceNumber get_stable_sequence_number() const = 0;
  [[nodiscard]] virtual SequenceNumber get_cluster_stable_sequence_number() const = 0;
  [[nodiscard]] virtual SequenceNumber compute_stable_upper_bound() const = 0;
  [[nodiscard]] virtual MonotonicTime get_last_quorum_time() const = 0;
  [[nodiscard]] virtual bool is_disk_stalled() const = 0;
  [[nodiscard]] virtual bool is_log_suspended() const = 0;
  [[nodiscard]] SequenceNumber get_durable_sequence_number() const {
    return get_disk_queue().get_synced_state().last_sequence_number;
  }
  [[nodiscard]] SequenceNumber get_last_evictable_sequence_number() const {
    return get_disk_queue().get_last_evictable_sequence_number();
  }

  virtual void record_log_write_progress() = 0;
  virtual void confirm_log_write() = 0;
  virtual void set_log_suspended(bool is_suspended) = 0;
  virtual void set_applier_stalled(bool is_stalled) = 0;
  virtual void handle_log_eviction(LogPosition base_position) = 0;
  virtual void handle_installed_snapshot(LogPosition position, View view) = 0;
};

}  // namespace quorate
