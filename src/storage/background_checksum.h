#pragma once

#include <future>
#include <optional>
#include <stop_token>
#include <thread>

#include <absl/functional/any_invocable.h>

#include "storage/snapshot.h"

namespace quorate {

// What compute_checksum() returns for the storage, from a snapshot of its Database alone. Reads on
// thread_count threads of low priority. Cancelled after a stop request.
absl::StatusOr<DataChecksum> compute_stored_checksum(const Snapshot& stored_rows, int thread_count,
                                                     const std::stop_token& stop_token);

// Runs a computation on a thread of its own. The destructor cancels it and waits. Thread-safe.
class BackgroundChecksum {
 public:
  using Computation = absl::AnyInvocable<absl::StatusOr<DataChecksum>(const std::stop_token&)>;

  // Destroys `computation` as soon as it has returned.
  explicit BackgroundChecksum(Computation computation);

  // Nullopt while it runs. Does not block.
  [[nodiscard]] absl::StatusOr<std::optional<DataChecksum>> get_result() const;
  void cancel_computation() { thread_.request_stop(); }

 private:
  std::promise<absl::StatusOr<DataChecksum>> promise_;
  const std::shared_future<absl::StatusOr<DataChecksum>> result_ = promise_.get_future();
  std::jthread thread_;
};

}  // namespace quorate
