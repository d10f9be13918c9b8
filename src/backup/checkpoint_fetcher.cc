#include "backup/checkpoint_fetcher.h"

namespace quorate {
namespace {

constexpr std::size_t connection_count = 8;
constexpr std::uint64_t chunk_size = std::uint64_t{1} << 20U;
// A chunk may wait for those of four backups, at a low transfer_rate_limit.
constexpr Duration chunk_timeout = std::chrono::minutes(2);

}  // namespace

std::string choose_backup_node(ClusterClient& client, std::string_view preferred_name) {
  const std::string sequencer_name = client.find_synced_node()["name"];
  std::string chosen_name = sequencer_name;
  for (const NodeStatus& status : client.fetch_all_statuses()) {
    if (const std::string name = status["name"];
        status["state"] == "synced" && name == preferred_name) {
      return name;
    }
    if (status["state"] == "synced" && chosen_name == sequencer_name) {
      chosen_name = status["name"];
    }
  }
  return chosen_name;
}

CheckpointFetcher::CheckpointFetcher(const Configuration& configuration, std::string node_name,
                                     const CheckpointManifest& manifest, std::uint64_t start_offset)
    : node_name_(std::move(node_name)),
      checkpoint_id_(manifest.checkpoint_id),
      total_size_(manifest.get_total_size()),
      ranges_{{start_offset, total_size_}} {
  while (clients_.size() < connection_count) {
    clients_.emplace_back(configuration);
  }
}

absl::StatusOr<SharedBytes> CheckpointFetcher::fetch_chunk(std::uint64_t stored_size) {
  while (chunks_.size() < connection_count && !ranges_.empty()) {
    const auto [offset, end] = ranges_.front();
    const std::uint64_t size = std::min(chunk_size, end - offset);
    ranges_.front().begin += size;
    if (offset + size == end) {
      ranges_.pop_front();
    }
    chunks_.emplace_back(
        Range{offset, offset + size},
        std::async(std::launch::async,
                   [this, &client = clients_[request_count_++ % connection_count],
                    request = ReadBackupRequest{checkpoint_id_, offset, size, stored_size}] {
                     return client.call_node(node_name_, request, chunk_timeout);
                   }));
  }
  const auto [offset, end] = chunks_.front().first;
  absl::StatusOr<SharedBytes> chunk = chunks_.front().second.get();
  chunks_.pop_front();
  if (chunk.ok() && chunk->size() != end - offset) {
    return absl::DataLossError(fmt::format("the node sent {} bytes at offset={}, expected {}",
                                           chunk->size(), offset, end - offset));
  }
  return chunk;
}

absl::Status CheckpointFetcher::report_stored_size(std::uint64_t stored_size) {
  return clients_.front()
      .call_node(node_name_, UpdateBackupRequest{checkpoint_id_, stored_size == total_size_})
      .status();
}

}  // namespace quorate
