#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "common/time.h"

namespace quorate {

// What a commit waits for on its own node, in order.
enum class CommitStage : std::uint8_t {
  submission,  // Until it is sent to the sequencer.
  ordering,    // Until its entry arrives.
  log_write,   // Until the local log is synced.
  quorum,      // Until a quorum has acknowledged.
  apply,       // Until the storage holds it.
};
inline constexpr std::array<std::string_view, 5> commit_stage_names = {
    "submission", "ordering", "log_write", "quorum", "apply"};

struct StageHistogram {
  // Inclusive. One more bucket holds the longer durations.
  static constexpr std::array bucket_microseconds = {
      100, 250, 500, 1000, 2500, 5000, 10'000, 15'000, 25'000, 50'000, 100'000, 250'000, 1'000'000};

  std::array<std::uint64_t, bucket_microseconds.size() + 1> counts{};
  Duration sum{0};

  void add_samples(Duration duration, std::uint64_t count) {
    counts[std::ranges::lower_bound(bucket_microseconds, duration.count()) -
           bucket_microseconds.begin()] += count;
    sum += duration * static_cast<std::int64_t>(count);
  }
};

// Indexed by CommitStage.
using StageHistograms = std::array<StageHistogram, commit_stage_names.size()>;

}  // namespace quorate
