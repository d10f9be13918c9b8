#include "replication/tree/tree_context.h"

#include <numeric>

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "replication/tree/replica_registry.h"

namespace quorate {
namespace {

constexpr Duration registry_read_interval = std::chrono::milliseconds(200);
// Outlasts a change of the sequencer.
constexpr Duration connection_timeout = std::chrono::seconds(2);

}  // namespace

TreeContext::TreeContext(const Dependencies& dependencies) : parts_(dependencies) {
  const ReplicaOptions& options = parts_.options;
  for (const NodeDescriptor& node : options.is_tree_replica ? options.replicas : options.nodes) {
    if (node.name == options.node_name) {
      site_ = node.site;
    }
  }
}

std::optional<TreeContext::StoredRegistry> TreeContext::read_changed_registry(
    const Storage& storage, std::optional<SequenceNumber> known_version) try {
  std::string value;
  const absl::StatusOr<RowVersion> row = storage.get_snapshot()->get(replica_registry_key, &value);
  if (!row.ok() || row->sequence_number == known_version) {
    return std::nullopt;
  }
  return StoredRegistry{row->sequence_number,
                        row->is_present() ? decode<ReplicaRegistry>(value) : ReplicaRegistry()};
} catch (const DecodeError& error) {
  spdlog::error("the registry of replicas is malformed: error={:?}",
                std::string_view(error.what()));
  return std::nullopt;
}

void TreeContext::read_registry_if_due() {
  if (parts_.thread.current_time < next_read_time_) {
    return;
  }
  next_read_time_ = MonotonicTime::max();
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage, version = registry_version_] {
        return read_changed_registry(storage, version);
      },
      [this, read_time = parts_.thread.current_time](std::optional<StoredRegistry> stored) {
        last_read_time_ = read_time;
        next_read_time_ = parts_.thread.current_time + registry_read_interval;
        if (!stored) {
          return;
        }
        registry_version_ = stored->version;
        registry_ = std::make_shared<const ReplicaRegistry>(std::move(stored->replicas));
        replicas_.clear();
        for (const RegisteredReplica& replica : *registry_) {
          replicas_[make_node_id(replica.descriptor.name)] = &replica;
        }
      });
}

bool TreeContext::refresh_registry(MonotonicTime min_read_time) {
  if (last_read_time_ >= min_read_time) {
    return true;
  }
  if (next_read_time_ != MonotonicTime::max()) {
    next_read_time_ = parts_.thread.current_time;
    read_registry_if_due();
  }
  return false;
}

const RegisteredReplica* TreeContext::find_registered_replica(NodeId node) const {
  const auto entry = replicas_.find(node);
  return entry == replicas_.end() ? nullptr : entry->second;
}

void TreeContext::record_connected_replicas(const ConnectedReplicas& connected) {
  if (!last_report_time_ || parts_.thread.current_time - *last_report_time_ > connection_timeout) {
    first_report_time_ = parts_.thread.current_time;
  }
  last_report_time_ = parts_.thread.current_time;
  for (const std::uint8_t index : connected.indexes) {
    connection_times_[index] = parts_.thread.current_time;
  }
}

std::vector<std::uint8_t> TreeContext::list_connected_indexes() const {
  const auto is_recent = [this](MonotonicTime time) {
    return parts_.thread.current_time - time <= connection_timeout;
  };
  // Until the reports can have listed a replica, it counts as connected.
  const bool is_informed =
      last_report_time_ && is_recent(*last_report_time_) && !is_recent(first_report_time_);
  std::vector<std::uint8_t> indexes;
  if (!is_informed) {
    indexes.resize(max_replica_count);
    std::iota(indexes.begin(), indexes.end(), first_replica_index);
    return indexes;
  }
  for (const auto& [index, time] : connection_times_) {
    if (is_recent(time)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::string TreeContext::get_node_name(NodeId node) const {
  const RegisteredReplica* replica = find_registered_replica(node);
  return replica != nullptr ? replica->descriptor.name : parts_.base.get_node_name(node);
}

std::optional<TransferPeer> TreeContext::find_transfer_peer(NodeId node) const {
  const auto child = children_.find(node);
  return child != children_.end() ? child->second : parts_.base.find_transfer_peer(node);
}

// A lease from before a restart may belong to a replica, so it waits for the registry.
RecipientKind TreeContext::classify_recipient(NodeId node) const {
  const RecipientKind kind = parts_.base.classify_recipient(node);
  const bool may_be_replica =
      replicas_.contains(node) || (!registry_ && next_read_time_ != MonotonicTime());
  return kind == RecipientKind::removed && may_be_replica ? RecipientKind::tree_replica : kind;
}

bool TreeContext::is_in_local_site(NodeId node) const {
  const RegisteredReplica* replica = find_registered_replica(node);
  return replica != nullptr ? replica->descriptor.site == site_
                            : parts_.base.is_in_local_site(node);
}

}  // namespace quorate
