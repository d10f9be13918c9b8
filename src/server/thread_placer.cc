#include "server/thread_placer.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include <fmt/ranges.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

namespace quorate {
namespace {

constexpr Duration min_update_interval = std::chrono::seconds(1);
// /proc/interrupts grows with the square of the processor count.
constexpr int interval_per_update_duration = 500;
constexpr Duration max_update_interval = std::chrono::seconds(10);
constexpr std::string_view log_thread_name = "log";

struct ProcessThread {
  int id = 0;
  std::string name;
};

std::vector<ProcessThread> list_threads() {
  std::vector<ProcessThread> threads;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    threads.push_back({.id = std::stoi(entry.path().filename())});
    std::ifstream(entry.path() / "comm") >> threads.back().name;
  }
  return threads;
}

const ProcessorSet& select_thread_processors(const ProcessThread& thread,
                                             const ThreadPlacement& placement) {
  if (thread.name == log_thread_name) {
    return placement.log;
  }
  if (!placement.storage.empty() &&
      (thread.name.starts_with("storage-") || thread.name == "heap-reserve")) {
    return placement.storage;
  }
  return getpriority(PRIO_PROCESS, thread.id) > getpriority(PRIO_PROCESS, getpid())
             ? placement.allowed
             : placement.foreground;
}

bool has_processor_set(const ThreadPlacement& placement, const ProcessorSet& processors) {
  return processors == placement.allowed || processors == placement.foreground ||
         processors == placement.log || processors == placement.storage;
}

void set_thread_affinity(int thread_id, const ProcessorSet& processors) {
  cpu_set_t affinity{};
  for (const int processor : processors) {
    CPU_SET(processor, &affinity);
  }
  sched_setaffinity(thread_id, sizeof(affinity), &affinity);
}

}  // namespace

ProcessorSet get_thread_affinity(int thread_id) {
  ProcessorSet processors;
  if (cpu_set_t affinity; sched_getaffinity(thread_id, sizeof(affinity), &affinity) == 0) {
    for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
      if (CPU_ISSET(processor, &affinity)) {
        processors.insert(processor);
      }
    }
  }
  return processors;
}

void apply_placement(const ThreadPlacement& previous, const ThreadPlacement& placement) {
  for (const ProcessThread& thread : list_threads()) {
    const ProcessorSet& target = select_thread_processors(thread, placement);
    if (const ProcessorSet current = get_thread_affinity(thread.id);
        thread.id != getpid() && current != target &&
        (has_processor_set(previous, current) || has_processor_set(placement, current))) {
      set_thread_affinity(thread.id, target);
    }
  }
}

ThreadPlacer::ThreadPlacer(std::function<WriteLoad()> measure_load)
    : measure_load_(std::move(measure_load)), placement_{.allowed = get_thread_affinity(getpid())} {
  thread_.post([this] { update_placement(); });
}

ThreadPlacer::~ThreadPlacer() {
  thread_.stop();
  apply_placement(placement_, {.allowed = get_thread_affinity(getpid())});
}

PlacementSample ThreadPlacer::take_sample() {
  std::ifstream interrupts("/proc/interrupts");
  std::ifstream soft_interrupts("/proc/softirqs");
  PlacementSample sample{.allowed = get_thread_affinity(getpid()),
                         .device_interrupts = parse_device_interrupts(interrupts),
                         .disk_completions = parse_disk_completions(soft_interrupts),
                         .load = measure_load_()};
  if (log_thread_id_ == 0) {
    for (const ProcessThread& thread : list_threads()) {
      log_thread_id_ = thread.name == log_thread_name ? thread.id : log_thread_id_;
    }
  }
  std::int64_t run_nanoseconds = 0;
  std::int64_t wait_nanoseconds = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", log_thread_id_)) >> run_nanoseconds >>
      wait_nanoseconds >> sample.log_run_count;
  sample.log_wait_duration = std::chrono::nanoseconds(wait_nanoseconds);
  return sample;
}

void ThreadPlacer::update_placement() {
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  ThreadPlacement placement = policy_.choose_placement(take_sample(), start_time);
  if (placement != placement_) {
    std::vector<int> avoided;
    std::ranges::set_difference(placement.allowed, placement.foreground,
                                std::back_inserter(avoided));
    spdlog::info("thread placement changed: avoided_processors={} is_log_pinned={}", avoided,
                 placement.log != placement.foreground);
  }
  // A new thread has the affinity of its creator.
  if (placement != placement_ || placement.foreground != placement.allowed) {
    apply_placement(placement_, placement);
    placement_ = std::move(placement);
  }
  const Duration duration = SystemClock().get_monotonic_time() - start_time;
  thread_.post_after(
      std::clamp(duration * interval_per_update_duration, min_update_interval, max_update_interval),
      [this] { update_placement(); });
}

}  // namespace quorate
