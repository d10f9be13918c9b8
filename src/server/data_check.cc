#include "server/data_check.h"

#include <mutex>

#include <absl/container/flat_hash_set.h>

#include "transaction/errors.h"
#include "transaction/parallel_ranges.h"
#include "transaction/snapshot_reads.h"

namespace quorate {

absl::StatusOr<DataChecksum> compute_checksum_in_parallel(
    const Snapshot& snapshot, std::size_t thread_count,
    const std::function<void()>& check_interrupts) try {
  constexpr std::size_t batch_size = 256;
  RangeSplitter splitter({}, std::bind_front(&Snapshot::estimate_size, &snapshot));
  Progress progress({.command = "verify",
                     .phase = "computing checksum",
                     .total_size = splitter.get_remaining_size()});
  DataChecksum total;
  const auto process = [&](const RangeSplitter::Part& part,
                           WorkerClient* worker) -> PartCompletion {
    const std::unique_ptr<RowIterator> rows =
        snapshot.scan(part.get_range(), ScanDirection::forward);
    rows->expect_bulk_read(all_fields);
    DataChecksum checksum;
    for (std::span<const StoredRow> batch;
         !(batch = read_next_rows(*rows, batch_size, worker)).empty();) {
      for (const StoredRow& row : batch) {
        checksum.add_row(row);
      }
      worker != nullptr ? worker->check_cancellation() : check_interrupts();
    }
    return [&total, checksum] { total += checksum; };
  };
  process_parts({make_part_source(std::move(splitter)), thread_count, &progress}, process,
                check_interrupts);
  return total;
} catch (const std::exception& error) {
  return absl::AbortedError(error.what());
}

absl::Status verify_files_in_parallel(Storage& storage, std::size_t thread_count,
                                      const std::function<void()>& check_interrupts) try {
  Progress progress({.command = "verify",
                     .phase = "checking files",
                     .total_size = storage.get_statistics().disk_byte_count});
  std::mutex mutex;
  absl::flat_hash_set<std::uint64_t> selected_numbers;
  absl::Status status;
  const auto verify_share = [&](std::size_t, const BackgroundTasks& tasks) {
    // Storage blocks for a whole file, which would hold up the thread's other lanes.
    run_on_reader_thread([&] {
      const absl::Status share_status =
          storage.verify_files([&](std::uint64_t file_number, std::uint64_t file_size) {
            const std::lock_guard lock(mutex);
            const bool is_selected =
                status.ok() && !tasks.is_cancelled() && selected_numbers.insert(file_number).second;
            progress.add_bytes(is_selected ? file_size : 0);
            return is_selected;
          });
      const std::lock_guard lock(mutex);
      status.Update(share_status);
    });
  };
  // This many sequential readers saturate a disk.
  const std::size_t reader_count = std::min<std::size_t>(thread_count, 8);
  run_background_tasks(reader_count, reader_count, verify_share, check_interrupts);
  return status;
} catch (const std::exception& error) {
  return absl::AbortedError(error.what());
}

}  // namespace quorate
