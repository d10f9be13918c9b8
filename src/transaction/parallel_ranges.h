#pragma once

// Read-only work on the parts of a key range, on the background threads.

#include <cstddef>
#include <exception>
#include <functional>
#include <optional>

#include <absl/functional/function_ref.h>

#include "runtime/background_tasks.h"
#include "runtime/progress.h"
#include "storage/range_splitter.h"
#include "transaction/transaction_client.h"

namespace quorate {

// A worker has met something that only the owner of its task can do.
struct WorkerRefusalError : std::exception {};

// The client of a worker's reads. It leaves wide rows to the owner, which reads one at a time.
class WorkerClient final : public TransactionClient {
 public:
  explicit WorkerClient(const BackgroundTasks& tasks) : tasks_(tasks) {}

  [[nodiscard]] bool is_interrupted() const override { return tasks_.is_cancelled(); }
  [[noreturn]] void throw_interruption() override { throw TaskCancelledError(); }
  void admit_wide_read() override { throw WorkerRefusalError(); }
  void check_cancellation() const { tasks_.check_cancellation(); }

 private:
  const BackgroundTasks& tasks_;
};

// One lane computes while the other waits for the disk.
inline constexpr std::size_t lanes_per_thread = 2;

// Returns nullopt after the last part.
using PartSource = std::function<std::optional<RangeSplitter::Part>()>;
// Publishes a part's result. May be empty.
using PartCompletion = std::function<void()>;

struct ParallelWork {
  PartSource take_part;
  std::size_t thread_count = get_background_thread_count();
  // Optional. Receives the estimated size of each finished part.
  Progress* progress = nullptr;
};

// Parts that take a few milliseconds to read.
[[nodiscard]] PartSource make_part_source(RangeSplitter splitter);

// Calls `process` for each part, on several threads at once, and runs the completions in order on
// the caller. A part for which a worker throws is processed again by the caller, with a null
// `worker`, so errors are those of a serial run. So is a single part.
void process_parts(
    const ParallelWork& work,
    absl::FunctionRef<PartCompletion(const RangeSplitter::Part& part, WorkerClient* worker)>
        process,
    const std::function<void()>& check_interrupts);

}  // namespace quorate
