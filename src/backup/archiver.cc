#include "backup/archiver.h"

#include <thread>

#include "server/errors.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration archive_stall_timeout = 5min;
// With --once, a synced node has already applied the target.
constexpr Duration catch_up_stall_timeout = 10s;

}  // namespace

SequenceNumber submit_barrier(const Configuration& configuration) {
  ClusterClient client(configuration);
  return require_value(client.call_node(client.find_synced_node()["name"], BarrierRequest{}));
}

Archiver::Archiver(const Configuration& configuration, const BackupDescription& backup,
                   const std::filesystem::path& location, std::optional<SequenceNumber> target)
    : target_(target.value_or(SequenceNumber{UINT64_MAX})),
      fetcher_(configuration, backup.cluster_id,
               (backup.manifest.checkpoint_id & checkpoint_id_mask) |
                   (hash_value(location) & ~checkpoint_id_mask),
               target ? catch_up_stall_timeout : archive_stall_timeout) {}

SequenceNumber Archiver::copy_log(LogPosition last_position,
                                  absl::FunctionRef<void(std::span<const Batch>)> store_batches,
                                  Duration poll_interval) {
  const SequenceNumber& last = last_position.sequence_number;
  fmt::print("Archiving from sequence number {}\n", last + 1);
  do {
    const std::vector<Batch> batches = fetcher_.fetch_batches(last_position);
    if (!batches.empty()) {
      last_position = batches.back().get_last_position();
    } else if (last > target_) {
      throw OperationError(
          "the archive ends at entry {}, but the cluster at entry {}: its data directories were "
          "rolled back; take a new backup",
          last, target_);
    }
    store_batches(batches);
    // A short answer means that the archive is current; a pause lets the next one be large.
    std::size_t byte_count = 0;
    for (const Batch& batch : batches) {
      byte_count += batch.get_bytes().size();
    }
    if (byte_count < std::size_t{1} << 20U && last < target_) {
      std::this_thread::sleep_for(poll_interval);
    }
  } while (last < target_);
  return last;
}

}  // namespace quorate
