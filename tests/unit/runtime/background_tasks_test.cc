#include "runtime/background_tasks.h"

#include <algorithm>
#include <atomic>
#include <stdexcept>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/one_shot_event.h"

namespace quorate {
namespace {

TEST(BackgroundTasksTest, LaneRunsItsTasksInOrder) {
  constexpr std::size_t task_count = 1000;
  std::vector<std::vector<std::size_t>> indexes_by_lane(6);
  BackgroundTasks tasks(indexes_by_lane.size());
  for (std::size_t index = 0; index < task_count; ++index) {
    tasks.submit_task(
        [&, index](std::size_t lane_index) { indexes_by_lane[lane_index].push_back(index); });
  }
  while (tasks.get_pending_count() > 0) {
    tasks.wait_for_oldest_task({});
  }
  std::size_t completed_count = 0;
  for (const std::vector<std::size_t>& indexes : indexes_by_lane) {
    EXPECT_TRUE(std::ranges::is_sorted(indexes));
    completed_count += indexes.size();
  }
  EXPECT_EQ(completed_count, task_count);
}

TEST(BackgroundTasksTest, WaitingTaskLeavesItsThreadToAnotherLane) {
  OneShotEvent event;
  BackgroundTasks tasks(/*lane_count=*/2, /*max_thread_count=*/1);
  tasks.submit_task([&](std::size_t) { event.wait(); });
  tasks.submit_task([&](std::size_t) { event.signal(); });
  tasks.wait_for_oldest_task({});
  EXPECT_TRUE(event.is_signaled());
}

TEST(BackgroundTasksTest, ExceptionOfLaterTaskCancelsEarlierOne) {
  const auto task = [](std::size_t task_index, const BackgroundTasks& tasks) {
    if (task_index == 1) {
      throw std::out_of_range("second task");
    }
    while (true) {
      tasks.check_cancellation();
    }
  };
  EXPECT_THROW(run_background_tasks(2, 2, task, {}), std::out_of_range);
}

TEST(BackgroundTasksTest, InterruptionCancelsRunningTaskAndDropsQueuedOnes) {
  std::atomic<int> started_count = 0;
  const auto task = [&](std::size_t, const BackgroundTasks& tasks) {
    for (++started_count;;) {
      tasks.check_cancellation();
    }
  };
  const auto check_interrupts = [&] {
    if (started_count > 0) {
      throw std::runtime_error("interrupted");
    }
  };
  EXPECT_THROW(run_background_tasks(10, 1, task, check_interrupts), std::runtime_error);
  EXPECT_EQ(started_count, 1);
}

}  // namespace
}  // namespace quorate
