#pragma once

// The nodes of kind "replica" are one row of the storage, and in no view. See journal/replicas.md.

#include <cstdint>
#include <string_view>

#include <absl/status/statusor.h>

#include "replication/status.h"

namespace quorate {

class Snapshot;

// Its value is the encoded ReplicaRegistry. From cluster version 6 on.
inline constexpr std::string_view replica_registry_key = "\001t";

// The indexes of a view's nodes are lower. A process identifier overflows after index 213.
inline constexpr std::uint8_t first_replica_index = 64;
inline constexpr std::size_t max_replica_count = 150;

// May block for the disk. Throws DecodeError.
[[nodiscard]] absl::StatusOr<ReplicaRegistry> read_registry(const Snapshot& snapshot);

[[nodiscard]] const RegisteredReplica* find_replica(const ReplicaRegistry& registry, NodeId node);

// A new node gets the lowest free index, and a known one keeps its index.
absl::Status register_replica(ReplicaRegistry& registry, const NodeDescriptor& descriptor,
                              bool is_read_only);

}  // namespace quorate
