#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <set>

#include "common/time.h"

namespace quorate {

using ProcessorSet = std::set<int>;
// By processor number.
using InterruptCounts = std::map<int, std::uint64_t>;

// Sums the rows of devices in the text of /proc/interrupts.
[[nodiscard]] InterruptCounts parse_device_interrupts(std::istream& text);
// Returns the row of block devices in the text of /proc/softirqs.
[[nodiscard]] InterruptCounts parse_disk_completions(std::istream& text);

// Selects the processors that a node's threads use. A kernel that does not account for interrupt
// time takes the processor of a busy single-queue device for a free one, and a thread that it
// places there waits for up to a fifth of each second. See journal/interrupt-processor.md.
// Performs no I/O and reads no clock.
class ProcessorSelector {
 public:
  static constexpr double min_interrupts_per_second = 1000;
  // A processor is excluded if it handles at least this multiple of the mean.
  static constexpr double min_concentration = 4;
  // At most one in this many processors is excluded.
  static constexpr std::size_t processors_per_exclusion = 8;
  static constexpr Duration exclusion_duration = std::chrono::minutes(1);

  // Returns a subset of `allowed`.
  [[nodiscard]] ProcessorSet select_processors(ProcessorSet allowed, InterruptCounts counts,
                                               MonotonicTime current_time);

 private:
  InterruptCounts previous_counts_;
  MonotonicTime previous_time_;
  std::map<int, MonotonicTime> exclusion_end_times_;
};

}  // namespace quorate
