#include "server/interrupt_avoidance.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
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

void set_thread_affinity(int thread_id, const ProcessorSet& processors) {
  cpu_set_t affinity{};
  for (const int processor : processors) {
    CPU_SET(processor, &affinity);
  }
  sched_setaffinity(thread_id, sizeof(affinity), &affinity);
}

}  // namespace

InterruptCounts parse_device_interrupts(std::istream& text) {
  std::string line;
  std::getline(text, line);
  std::vector<int> processors;
  std::istringstream header(line);
  // The columns are named CPU0, CPU1 and so on. An offline processor has none.
  for (int processor = 0; (header >> std::ws).ignore(3) >> processor;) {
    processors.push_back(processor);
  }
  InterruptCounts counts;
  while (std::getline(text, line)) {
    std::istringstream row(line);
    // Timers and interrupts between processors have names instead of numbers.
    if (int interrupt_number = 0; (row >> interrupt_number).ignore(1)) {
      for (const int processor : processors) {
        if (std::uint64_t count = 0; row >> count) {
          counts[processor] += count;
        }
      }
    }
  }
  return counts;
}

ProcessorSet ProcessorSelector::select_processors(ProcessorSet allowed, InterruptCounts counts,
                                                  MonotonicTime current_time) {
  const double seconds = to_seconds(current_time - std::exchange(previous_time_, current_time));
  std::map<int, double> rates;
  double mean_rate = 0;
  for (const auto& [processor, previous_count] : previous_counts_) {
    // The kernel's counters wrap at 32 bits.
    if (allowed.contains(processor) && counts[processor] > previous_count) {
      rates[processor] = static_cast<double>(counts[processor] - previous_count) / seconds;
      mean_rate += rates[processor] / static_cast<double>(allowed.size());
    }
  }
  previous_counts_ = std::move(counts);
  for (const auto& [processor, rate] : rates) {
    if (rate >= std::max(min_interrupts_per_second, min_concentration * mean_rate)) {
      exclusion_end_times_[processor] = current_time + exclusion_duration;
    }
  }
  std::vector<int> excluded;
  for (const auto& [processor, end_time] : exclusion_end_times_) {
    if (current_time < end_time && allowed.contains(processor)) {
      excluded.push_back(processor);
    }
  }
  std::ranges::sort(excluded, std::greater(), [&](int processor) { return rates[processor]; });
  excluded.resize(std::min(excluded.size(), allowed.size() / processors_per_exclusion));
  for (const int processor : excluded) {
    allowed.erase(processor);
  }
  return allowed;
}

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

void restrict_threads(const ProcessorSet& previous, const ProcessorSet& selected) {
  const ProcessorSet allowed = get_thread_affinity(getpid());
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    const int thread_id = std::stoi(entry.path().filename());
    const bool is_background =
        getpriority(PRIO_PROCESS, thread_id) > getpriority(PRIO_PROCESS, getpid());
    const ProcessorSet& target = is_background ? allowed : selected;
    if (const ProcessorSet current = get_thread_affinity(thread_id);
        thread_id != getpid() && current != target && (current == previous || current == allowed)) {
      set_thread_affinity(thread_id, target);
    }
  }
}

InterruptAvoidance::InterruptAvoidance() : selected_(get_thread_affinity(getpid())) {
  thread_.post([this] { update_affinities(); });
}

void InterruptAvoidance::update_affinities() {
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  const ProcessorSet allowed = get_thread_affinity(getpid());
  std::ifstream text("/proc/interrupts");
  ProcessorSet selected =
      selector_.select_processors(allowed, parse_device_interrupts(text), start_time);
  if (selected != selected_) {
    std::vector<int> excluded;
    std::ranges::set_difference(allowed, selected, std::back_inserter(excluded));
    spdlog::info("avoiding the processors that handle most device interrupts: processors={}",
                 excluded);
  }
  // A new thread has the affinity of its creator.
  if (selected != selected_ || selected != allowed) {
    restrict_threads(selected_, selected);
    selected_ = std::move(selected);
  }
  const Duration duration = SystemClock().get_monotonic_time() - start_time;
  thread_.post_after(
      std::clamp(duration * interval_per_update_duration, min_update_interval, max_update_interval),
      [this] { update_affinities(); });
}

}  // namespace quorate
