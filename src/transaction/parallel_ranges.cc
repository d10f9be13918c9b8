#include "transaction/parallel_ranges.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace quorate {

PartSource make_part_source(RangeSplitter splitter) {
  constexpr std::uint64_t part_size = std::uint64_t{4} << 20U;
  return [parts = std::move(splitter)]() mutable {
    return parts.is_finished() ? std::nullopt : std::optional(parts.take_part(part_size));
  };
}

void process_parts(
    const ParallelWork& work,
    absl::FunctionRef<PartCompletion(const RangeSplitter::Part& part, WorkerClient* worker)>
        process,
    const std::function<void()>& check_interrupts) {
  struct PendingPart {
    RangeSplitter::Part part;
    std::optional<PartCompletion> completion;
  };
  const std::size_t lane_count = std::max<std::size_t>(work.thread_count * lanes_per_thread, 1);
  std::deque<PendingPart> pending_parts;
  BackgroundTasks tasks(lane_count, std::max<std::size_t>(work.thread_count, 1));
  const auto try_process = [&](PendingPart* pending, std::size_t /*lane_index*/) {
    try {
      WorkerClient worker(tasks);
      pending->completion = process(pending->part, &worker);
    } catch (...) {
      pending->completion.reset();
    }
  };
  for (std::optional part = work.take_part(); part || !pending_parts.empty();
       pending_parts.pop_front()) {
    while (part && pending_parts.size() < 2 * lane_count) {
      PendingPart& pending = pending_parts.emplace_back(PendingPart{*std::move(part)});
      part = work.take_part();
      if (work.thread_count > 0 && (part || pending_parts.size() > 1)) {
        tasks.submit_task(std::bind_front(try_process, &pending));
      }
    }
    if (tasks.get_pending_count() > 0) {
      tasks.wait_for_oldest_task(check_interrupts);
    }
    PendingPart& oldest = pending_parts.front();
    if (const PartCompletion complete =
            oldest.completion ? *std::move(oldest.completion) : process(oldest.part, nullptr)) {
      complete();
    }
    if (work.progress != nullptr) {
      work.progress->add_bytes(oldest.part.estimated_size);
    }
  }
}

}  // namespace quorate
