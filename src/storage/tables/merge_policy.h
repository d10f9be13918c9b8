#pragma once

// Decides what to merge. A partition has a base run, and tiers of smaller runs above it. See
// journal/merge-policy.md.

#include <optional>
#include <span>

#include "storage/tables/layout.h"

namespace quorate::tables {

// Turns a region into one run, its oldest, in steps over consecutive key ranges.
struct MergeJob {
  Region region;
  // Rewrites extents even where nothing overlaps them.
  bool is_forced = false;
};

// The size, relative to its base run, at which a partition's upper runs join that run. It is higher
// while other partitions leave their part of the space for outdated rows unused.
[[nodiscard]] double choose_upper_share(const Layout& layout);

// The most useful job in `partition` that involves no run of `busy_regions`.
[[nodiscard]] std::optional<MergeJob> choose_merge_job(const Partition& partition,
                                                       std::span<const Region> busy_regions,
                                                       std::uint64_t max_file_size,
                                                       double upper_share);

enum class StepAction : std::uint8_t {
  skip,
  // Assigns the extents to the oldest run, without copying them.
  move,
  rewrite,
};

struct StepPlan {
  Region region;
  StepAction action = StepAction::skip;
  std::uint64_t input_size = 0;
  // An input file has a row of half the file size or more, and a rewrite holds a few such rows.
  bool has_wide_rows = false;
};

// The first step of `job`, which copies at most about twice max_file_size. May read indexes.
[[nodiscard]] StepPlan plan_merge_step(const Layout& layout, const MergeJob& job,
                                       std::uint64_t max_file_size);

// Zero while slow merges suffice. It reaches one before there is any debt.
[[nodiscard]] double compute_merge_urgency(const Layout& layout);
// Zero while merges keep up, and one when a partition must get no further run.
[[nodiscard]] double compute_merge_debt(const Layout& layout);

}  // namespace quorate::tables
