#include "storage/background_checksum.h"

#include <atomic>
#include <functional>
#include <utility>
#include <vector>

#include <pthread.h>

#include "common/status_macros.h"
#include "common/thread_priority.h"
#include "storage/expiry_history.h"
#include "storage/range_splitter.h"

namespace quorate {
namespace {

constexpr int checksum_niceness = 10;
constexpr std::size_t parts_per_thread = 16;
constexpr std::size_t batch_size = 256;

absl::Status add_live_rows(RowIterator& rows, const ExpiryState& expiry,
                           const std::stop_token& stop_token, DataChecksum& checksum) {
  const WallTime expiry_time = expiry.get_expiry_time();
  rows.expect_bulk_read(all_fields);
  for (std::span<const StoredRow> batch; !(batch = rows.read_batch(batch_size)).empty();) {
    if (stop_token.stop_requested()) {
      return absl::CancelledError("the checksum was cancelled");
    }
    for (StoredRow row : batch) {
      row.version = expiry.history->resolve_version(row.key, row.version);
      if (row.version.is_live_at(expiry_time)) {
        checksum.add_row(row);
      }
    }
  }
  return rows.get_status();
}

}  // namespace

absl::StatusOr<DataChecksum> compute_stored_checksum(const Snapshot& stored_rows, int thread_count,
                                                     const std::stop_token& stop_token) {
  QUORATE_DECLARE_OR_RETURN(history, ExpiryHistory::load(stored_rows));
  const ExpiryState expiry{std::move(history), stored_rows.get_expiry_clock()};
  const std::vector<RangeSplitter::Part> parts =
      RangeSplitter({}, std::bind_front(&Snapshot::estimate_size, &stored_rows))
          .take_parts(parts_per_thread * thread_count);
  std::atomic<std::size_t> next_index = 0;
  const auto read_parts = [&]() -> absl::StatusOr<DataChecksum> {
    lower_thread_priority(checksum_niceness);
    DataChecksum checksum;
    for (std::size_t index = next_index++; index < parts.size(); index = next_index++) {
      const auto rows = stored_rows.scan(parts[index].get_range(), ScanDirection::forward);
      if (absl::Status status = add_live_rows(*rows, expiry, stop_token, checksum); !status.ok()) {
        next_index = parts.size();
        return status;
      }
    }
    return checksum;
  };
  std::vector<std::future<absl::StatusOr<DataChecksum>>> results(thread_count);
  for (auto& result : results) {
    result = std::async(std::launch::async, read_parts);
  }
  DataChecksum total;
  for (auto& result : results) {
    QUORATE_DECLARE_OR_RETURN(checksum, result.get());
    total += checksum;
  }
  return total;
}

BackgroundChecksum::BackgroundChecksum(Computation computation)
    : thread_(
          [this, computation = std::move(computation)](const std::stop_token& stop_token) mutable {
            pthread_setname_np(pthread_self(), "storage-check");
            absl::StatusOr<DataChecksum> result = std::exchange(computation, nullptr)(stop_token);
            promise_.set_value(std::move(result));
          }) {}

absl::StatusOr<std::optional<DataChecksum>> BackgroundChecksum::get_result() const {
  if (result_.wait_for(Duration::zero()) != std::future_status::ready) {
    return std::nullopt;
  }
  return result_.get();
}

}  // namespace quorate
