#include <thread>

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/thread_priority.h"
#include "runtime/thread_name.h"
#include "server/thread_placer.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

ProcessorSet make_processor_range(int begin, int end) {
  ProcessorSet processors;
  for (int processor = begin; processor < end; ++processor) {
    processors.insert(processor);
  }
  return processors;
}

// By default, processor 0 takes the disk's interrupts, and the node applies many small commits.
class PlacementPolicyTest : public testing::Test {
 protected:
  PlacementPolicyTest() {
    for (const int processor : sample_.allowed) {
      sample_.device_interrupts[processor] = sample_.disk_completions[processor] = 0;
    }
    choose_after_second();
  }

  ThreadPlacement choose_after_second() {
    sample_.device_interrupts[0] += 9000;
    sample_.disk_completions[0] += disk_completion_rate_;
    sample_.load.small_commit_count += commit_rate_;
    sample_.log_run_count += 1000;
    sample_.log_wait_duration += 1000 * log_wait_;
    return policy_.choose_placement(sample_, now_ += 1s);
  }
  bool is_separated_after_second() { return choose_after_second().log == ProcessorSet{0}; }
  int count_seconds_until_separation() {
    int second_count = 1;
    while (!is_separated_after_second() && second_count < 100) {
      ++second_count;
    }
    return second_count;
  }

  PlacementSample sample_{.allowed = make_processor_range(0, 24)};
  std::uint64_t disk_completion_rate_ = 9000;
  std::uint64_t commit_rate_ = 60'000;
  Duration log_wait_ = 40us;
  PlacementPolicy policy_;
  MonotonicTime now_{1h};
};

TEST_F(PlacementPolicyTest, LogAndStorageGetTheirOwnProcessors) {
  EXPECT_EQ(choose_after_second(), (ThreadPlacement{.allowed = sample_.allowed,
                                                    .foreground = make_processor_range(1, 21),
                                                    .log = {0},
                                                    .storage = make_processor_range(21, 24)}));
}

TEST_F(PlacementPolicyTest, LogLeavesTheDiskProcessorAtAHighRate) {
  for (const std::uint64_t rate : {91'000, 82'000}) {
    commit_rate_ = rate;
    EXPECT_EQ(choose_after_second(), (ThreadPlacement{.allowed = sample_.allowed,
                                                      .foreground = make_processor_range(1, 21),
                                                      .storage = make_processor_range(21, 24)}));
  }
  commit_rate_ = 80'000;
  EXPECT_TRUE(is_separated_after_second());
}

TEST_F(PlacementPolicyTest, SmallHostReservesNoProcessorForTheStorage) {
  sample_.allowed = make_processor_range(0, 8);
  EXPECT_EQ(choose_after_second(), (ThreadPlacement{.allowed = sample_.allowed,
                                                    .foreground = make_processor_range(1, 8),
                                                    .log = {0},
                                                    .storage = make_processor_range(1, 8)}));
  sample_.allowed = make_processor_range(0, 7);
  EXPECT_EQ(choose_after_second(), ThreadPlacement{.allowed = sample_.allowed});
}

TEST_F(PlacementPolicyTest, LogAvoidsTheInterruptsOfANetworkCard) {
  policy_ = {};
  disk_completion_rate_ = 0;
  choose_after_second();
  EXPECT_EQ(choose_after_second(), (ThreadPlacement{.allowed = sample_.allowed,
                                                    .foreground = make_processor_range(1, 24)}));
}

TEST_F(PlacementPolicyTest, SeparationEndsAtHalfOfTheRateThatStartsIt) {
  for (const auto& [rate, is_expected] :
       {std::pair(4900, false), {5000, true}, {2500, true}, {2400, false}, {4900, false}}) {
    commit_rate_ = rate;
    EXPECT_EQ(is_separated_after_second(), is_expected) << "rate=" << rate;
  }
}

TEST_F(PlacementPolicyTest, DebtOrLogWaitsEndTheSeparationForADoublingInterval) {
  ASSERT_TRUE(is_separated_after_second());
  sample_.load.storage_debt = 0.3;
  EXPECT_FALSE(is_separated_after_second());
  sample_.load.storage_debt = 0.2;
  EXPECT_EQ(count_seconds_until_separation(), 5);
  log_wait_ = 600us;
  EXPECT_FALSE(is_separated_after_second());
  log_wait_ = 400us;
  EXPECT_EQ(count_seconds_until_separation(), 10);
}

TEST(ThreadPlacerTest, EachClassGetsItsProcessorsAndPinnedThreadsKeepTheirs) {
  const ProcessorSet allowed = get_thread_affinity(getpid());
  if (allowed.size() < 2) {
    GTEST_SKIP() << "needs two processors";
  }
  const ProcessorSet first{*allowed.begin()};
  const ProcessorSet last{*allowed.rbegin()};
  const ThreadPlacement unrestricted{.allowed = allowed};
  const ThreadPlacement avoiding{.allowed = allowed, .foreground = first};
  const ThreadPlacement separated{
      .allowed = allowed, .foreground = first, .log = last, .storage = last};
  const auto apply_and_get_affinity = [](const ThreadPlacement& previous,
                                         const ThreadPlacement& placement) {
    apply_placement(previous, placement);
    return get_thread_affinity(0);
  };
  std::thread([&] {
    EXPECT_EQ(apply_and_get_affinity(unrestricted, separated), first);
    EXPECT_EQ(get_thread_affinity(getpid()), allowed);
    EXPECT_EQ(apply_and_get_affinity(unrestricted, {.allowed = allowed, .foreground = last}),
              first);
    set_thread_name("log");
    EXPECT_EQ(apply_and_get_affinity(separated, separated), last);
    EXPECT_EQ(apply_and_get_affinity(separated, avoiding), first);
    set_thread_name("storage-flush");
    lower_thread_priority(1);
    EXPECT_EQ(apply_and_get_affinity(avoiding, separated), last);
    const bool is_background = getpriority(PRIO_PROCESS, 0) > getpriority(PRIO_PROCESS, getpid());
    EXPECT_EQ(apply_and_get_affinity(separated, avoiding), is_background ? allowed : first);
    EXPECT_EQ(apply_and_get_affinity(avoiding, unrestricted), allowed);
  }).join();
}

}  // namespace
}  // namespace quorate
