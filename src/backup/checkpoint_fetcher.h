#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <string>

#include "server/cluster_client.h"

namespace quorate {

inline constexpr Duration checkpoint_timeout = std::chrono::minutes(10);

// A synced node: `preferred_name` if possible, and otherwise not the sequencer if possible.
std::string choose_backup_node(ClusterClient& client, std::string_view preferred_name = {});

// Reads a node's checkpoint in order, over parallel connections.
class CheckpointFetcher {
 public:
  // The bytes [begin, end) of the stream.
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  CheckpointFetcher(const Configuration& configuration, std::string node_name,
                    const CheckpointManifest& manifest, std::uint64_t start_offset);

  // Fetches only these ascending ranges, and no chunk spans two. Call it first.
  void select_ranges(std::deque<Range> ranges) { ranges_ = std::move(ranges); }
  // Returns the next bytes. The node may release those before stored_size. For both, NotFound means
  // that it no longer has the checkpoint.
  absl::StatusOr<SharedBytes> fetch_chunk(std::uint64_t stored_size);
  // Keeps the checkpoint from expiring, or releases it once stored_size is its whole size.
  // Precondition: no chunk has been fetched, or all have.
  absl::Status report_stored_size(std::uint64_t stored_size);

 private:
  const std::string node_name_;
  const std::uint64_t checkpoint_id_;
  const std::uint64_t total_size_;
  // Those that have not been requested.
  std::deque<Range> ranges_;
  std::uint64_t request_count_ = 0;
  std::deque<ClusterClient> clients_;
  std::deque<std::pair<Range, std::future<absl::StatusOr<SharedBytes>>>> chunks_;
};

}  // namespace quorate
