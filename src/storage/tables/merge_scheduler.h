#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "storage/expiry_history.h"
#include "storage/tables/merge_policy.h"

namespace quorate::tables {

// A step that has begun. No other step touches its region until it ends.
struct MergeStep {
  StepPlan plan;
  // As of its beginning.
  std::shared_ptr<const Layout> layout;
  ExpiryState expiry;
  // Since its beginning. They apply to its output too.
  std::vector<Region> discarded_regions;
};

// Hands out the steps of the current jobs, smallest job first, so that the merge of a base run
// never delays that of a few flushes by more than a step. Not thread-safe.
class MergeScheduler {
 public:
  explicit MergeScheduler(std::uint64_t max_file_size) : max_file_size_(max_file_size) {}

  // Merges all runs in the key range of `region`, unless such a job is already under way.
  void add_garbage_job(const Layout& layout, Region region);
  // Null if there is nothing to do that keeps the output of all steps within max_output_size.
  // The step is valid until end_step(). May read indexes.
  MergeStep* begin_step(const std::shared_ptr<const Layout>& layout, std::uint64_t max_output_size);
  void end_step(const MergeStep& step);
  // As end_step(), but nothing will merge the step's region again.
  void exclude_step(const MergeStep& step);
  void record_discard(const Region& region);

  // The bytes that the jobs have yet to read.
  [[nodiscard]] std::uint64_t get_pending_size() const;

 private:
  struct PendingJob {
    MergeJob job;
    std::uint64_t remaining_size;
  };

  void add_job(const Layout& layout, MergeJob job);
  void choose_jobs(const Layout& layout);
  [[nodiscard]] std::vector<Region> list_locked_regions() const;

  std::uint64_t max_file_size_;
  // By initial size.
  std::multimap<std::uint64_t, PendingJob> jobs_;
  std::list<MergeStep> steps_;
  std::vector<Region> excluded_regions_;
};

}  // namespace quorate::tables
