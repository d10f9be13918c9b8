#pragma once

#include <cstdint>

namespace quorate {

// Decides which formats and rules the entries of the log use. A view entry raises it once every
// configured node supports a later one, and it never falls. Whatever an earlier release cannot
// decode, or would apply differently, must not be ordered before that entry.
enum class ClusterVersion : std::uint32_t {
  v1 = 1,  // Release 0.1.
  v2 = 2,  // Release 0.2.
  v3 = 3,  // Release 0.3.
  v4 = 4,  // Release 0.4.
  v5 = 5,  // Release 0.5.
  v6 = 6,  // Release 0.6.
};

// Data of earlier versions can be opened, but no process that lacks this one can be a member.
inline constexpr ClusterVersion min_member_cluster_version = ClusterVersion::v5;
inline constexpr ClusterVersion latest_cluster_version = ClusterVersion::v6;

}  // namespace quorate
