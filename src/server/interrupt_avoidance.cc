#include "server/interrupt_avoidance.h"

#include <algorithm>
#include <sstream>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>

namespace quorate {
namespace {

// Sums the rows for whose first word `is_selected` returns true.
InterruptCounts sum_interrupt_rows(std::istream& text,
                                   absl::FunctionRef<bool(std::string_view)> is_selected) {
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
    if (std::string label; row >> label && is_selected(label)) {
      for (const int processor : processors) {
        if (std::uint64_t count = 0; row >> count) {
          counts[processor] += count;
        }
      }
    }
  }
  return counts;
}

}  // namespace

InterruptCounts parse_device_interrupts(std::istream& text) {
  // Timers and interrupts between processors have names instead of numbers.
  return sum_interrupt_rows(
      text, [](std::string_view label) { return absl::ascii_isdigit(label.front()); });
}

InterruptCounts parse_disk_completions(std::istream& text) {
  return sum_interrupt_rows(text, [](std::string_view label) { return label == "BLOCK:"; });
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

}  // namespace quorate
