#pragma once

#include <map>
#include <memory>

#include "group/log_owner.h"
#include "replication/messages.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"
#include "storage/storage.h"

namespace quorate {

// Extends a node's TransferContext by the registered replicas, so that its children share the
// leases and the budget with its other recipients. Belongs to the protocol thread.
class TreeContext final : public TransferContext {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& base;
    const Storage& storage;
    Executor& background_executor;
  };

  explicit TreeContext(const Dependencies& dependencies);

  void read_registry_if_due();
  // Returns whether a read that began at or after min_read_time has ended. Otherwise starts one.
  [[nodiscard]] bool refresh_registry(MonotonicTime min_read_time);
  // Null before the first read. Replaced only when the registry changes.
  [[nodiscard]] const std::shared_ptr<const ReplicaRegistry>& get_registry() const {
    return registry_;
  }
  [[nodiscard]] const RegisteredReplica* find_registered_replica(NodeId node) const;
  void record_child(NodeId node, const TransferPeer& child) { children_[node] = child; }
  void forget_child(NodeId node) { children_.erase(node); }
  void record_connected_replicas(const ConnectedReplicas& connected);
  // See TreeStatus::connected_indexes.
  [[nodiscard]] std::vector<std::uint8_t> list_connected_indexes() const;

  [[nodiscard]] const GroupIdentity& get_identity() const override {
    return parts_.base.get_identity();
  }
  [[nodiscard]] const LogIndex& get_log() const override { return parts_.base.get_log(); }
  [[nodiscard]] const ServiceStatus& get_service_status() const override {
    return parts_.base.get_service_status();
  }
  [[nodiscard]] bool has_live_sequencer() const override {
    return parts_.base.has_live_sequencer();
  }
  [[nodiscard]] std::string get_node_name(NodeId node) const override;
  [[nodiscard]] std::optional<TransferPeer> find_transfer_peer(NodeId node) const override;
  [[nodiscard]] RecipientKind classify_recipient(NodeId node) const override;
  [[nodiscard]] bool is_in_local_site(NodeId node) const override;
  [[nodiscard]] bool is_needed_for_quorum(NodeId node) const override {
    return !children_.contains(node) && parts_.base.is_needed_for_quorum(node);
  }

 private:
  struct StoredRegistry {
    SequenceNumber version;
    ReplicaRegistry replicas;
  };

  // Blocks for the disk. Nullopt if the registry has known_version or cannot be read.
  [[nodiscard]] static std::optional<StoredRegistry> read_changed_registry(
      const Storage& storage, std::optional<SequenceNumber> known_version);

  Dependencies parts_;
  std::string site_;
  std::shared_ptr<const ReplicaRegistry> registry_;
  std::optional<SequenceNumber> registry_version_;
  // Points into registry_.
  std::map<NodeId, const RegisteredReplica*> replicas_;
  // The maximum while a read is in progress.
  MonotonicTime next_read_time_;
  // When the last completed read began.
  MonotonicTime last_read_time_ = MonotonicTime::min();
  std::map<NodeId, TransferPeer> children_;
  // By index: when a sequencer last listed the replica.
  std::map<std::uint8_t, MonotonicTime> connection_times_;
  // Of the first and the last of the reports that have followed each other without a gap.
  MonotonicTime first_report_time_;
  std::optional<MonotonicTime> last_report_time_;
};

}  // namespace quorate
