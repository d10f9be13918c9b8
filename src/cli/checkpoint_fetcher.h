#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <string>

#include "cli/cluster_client.h"

namespace quorate {

// Reads a node's checkpoint in order, over parallel connections.
class CheckpointFetcher {
 public:
  CheckpointFetcher(const Configuration& configuration, std::string node_name,
                    const CheckpointManifest& manifest, std::uint64_t start_offset);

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
  // A node of release 0.3 chooses the size of each chunk, and so answers one request at a time.
  const bool is_parallel_;
  std::uint64_t requested_offset_;
  std::uint64_t request_count_ = 0;
  std::deque<ClusterClient> clients_;
  std::deque<std::future<absl::StatusOr<SharedBytes>>> chunks_;
};

}  // namespace quorate
