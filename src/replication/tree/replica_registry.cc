#include "replication/tree/replica_registry.h"

#include <algorithm>

#include "common/codec.h"
#include "common/status_macros.h"
#include "storage/storage.h"

namespace quorate {

absl::StatusOr<ReplicaRegistry> read_registry(const Snapshot& snapshot) {
  std::string value;
  QUORATE_DECLARE_OR_RETURN(row, snapshot.get(replica_registry_key, &value));
  return row.is_present() ? decode<ReplicaRegistry>(value) : ReplicaRegistry();
}

const RegisteredReplica* find_replica(const ReplicaRegistry& registry, NodeId node) {
  const auto replica = std::ranges::find(registry, node, [](const RegisteredReplica& each) {
    return make_node_id(each.descriptor.name);
  });
  return replica == registry.end() ? nullptr : &*replica;
}

absl::Status register_replica(ReplicaRegistry& registry, const NodeDescriptor& descriptor,
                              bool is_read_only) {
  for (RegisteredReplica& replica : registry) {
    if (replica.descriptor.name == descriptor.name) {
      replica.descriptor = descriptor;
      replica.is_read_only = is_read_only;
      return absl::OkStatus();
    }
  }
  if (registry.size() >= max_replica_count) {
    return absl::ResourceExhaustedError(
        fmt::format("the cluster already has {} replicas, which is the limit", max_replica_count));
  }
  auto position = registry.begin();
  std::uint8_t index = first_replica_index;
  for (; position != registry.end() && position->index == index; ++position) {
    ++index;
  }
  registry.insert(position, {descriptor, index, is_read_only});
  return absl::OkStatus();
}

}  // namespace quorate
