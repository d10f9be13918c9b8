#include "transaction/read_prefetch.h"

#include <system_error>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

constexpr int max_fibers_per_call = 32;
// Beyond it the disk is busy anyway.
constexpr int max_fibers_per_thread = 64;

constinit thread_local int thread_fiber_count = 0;

void perform_read(const Snapshot& snapshot, const PredictedRead& read) try {
  if (read.range_end.empty()) {
    prefetch_row(snapshot, read.key);
  } else {
    prefetch_first_row(*snapshot.scan({read.key, read.range_end}, read.direction));
  }
} catch (const std::exception& error) {
  // The statement that needs the row reports the error.
  spdlog::debug("a prefetch failed: error={:?}", error.what());
}

}  // namespace

void prefetch_reads(const Snapshot& snapshot, std::span<const PredictedRead> reads,
                    const TransactionClient& client, absl::FunctionRef<void()> wait) {
  std::size_t next_index = 0;
  // The calling fiber counts too.
  int running_count = 1;
  OneShotEvent completion;
  const absl::Cleanup join_fibers = [&] {
    if (--running_count > 0) {
      completion.wait();
    }
  };
  const auto perform_reads = [&] {
    ++running_count;
    ++thread_fiber_count;
    while (next_index < reads.size() && !client.is_interrupted()) {
      perform_read(snapshot, reads[next_index++]);
      yield_if_time_slice_expired();
    }
    next_index = reads.size();
    --thread_fiber_count;
    if (--running_count == 0) {
      completion.signal();
    }
  };
  try {
    // Each runs until it waits for the disk, so cached rows share one.
    while (next_index < reads.size() && running_count <= max_fibers_per_call &&
           thread_fiber_count < max_fibers_per_thread) {
      run_in_fiber(get_fiber_executor(*get_current_fiber()), perform_reads);
    }
  } catch (const std::system_error& error) {
    spdlog::debug("cannot start a prefetch: error={:?}", error.what());
  }
  wait();
}

}  // namespace quorate
