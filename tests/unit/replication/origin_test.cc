#include "replication/ordering/origin.h"

#include <array>
#include <atomic>
#include <thread>

#include <gtest/gtest.h>

#include "replication/barrier_tracker.h"
#include "support/wait_until.h"
#include "unit/group/test_cluster.h"

namespace quorate::simulation {
namespace {

// ThreadSanitizer reports any access to the counters that the origin's mutex does not order.
TEST(OriginTest, AbandonsOnlyTheSubmissionsThatTheApplierHasNotCompleted) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(0);
  const GroupMember& group = cluster.get_member(0);
  const ReplicaOptions options;
  BarrierTracker barriers(group);
  Origin origin(options, group.get_identity().boot, barriers, group.get_promised_epoch());

  std::array<std::optional<OutcomeKind>, 3> outcome_kinds;
  const auto add_submission = [&](std::size_t index) {
    std::vector<LocalSubmission> submissions;
    submissions.push_back(
        {{.kind = SubmissionKind::write_set},
         [&outcome_kinds, index](const Outcome& outcome) { outcome_kinds[index] = outcome.kind; }});
    origin.add_submissions(std::move(submissions), {});
  };
  add_submission(0);
  add_submission(1);
  ASSERT_EQ(origin.take_batch(group.get_promised_epoch(), {}).value().submissions.size(), 2U);
  add_submission(2);

  // Relaxed, so that the flag itself does not synchronize the threads.
  std::atomic<bool> is_completed = false;
  std::jthread apply_thread([&] {
    std::array outcomes{std::pair(std::uint64_t{1}, Outcome{.kind = OutcomeKind::committed})};
    origin.complete_submissions(outcomes);
    is_completed.store(true, std::memory_order_relaxed);
  });
  ASSERT_TRUE(wait_until([&] { return is_completed.load(std::memory_order_relaxed); }));
  origin.abandon_submissions(OutcomeKind::not_primary);
  apply_thread.join();

  EXPECT_EQ(outcome_kinds[0], OutcomeKind::committed);
  EXPECT_EQ(outcome_kinds[1], OutcomeKind::unknown);
  EXPECT_EQ(outcome_kinds[2], OutcomeKind::not_primary);
}

}  // namespace
}  // namespace quorate::simulation
