#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"

namespace quorate {
namespace {

TEST(TimeSliceTest, SlowStepsYieldAfterEachStep) {
  OneShotEvent is_finished;
  int yield_count = 0;
  bool has_other_task_run = false;
  EpollLoop loop("test");
  spawn_fiber(loop, [&] {
    for (int step = 0; step < 100; ++step) {
      has_other_task_run = false;
      loop.post([&] { has_other_task_run = true; });
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      yield_if_time_slice_expired();
      yield_count += has_other_task_run ? 1 : 0;
    }
    is_finished.signal();
  });
  is_finished.wait();
  // The first two clock checks are 32 steps apart.
  EXPECT_GE(yield_count, 100 - 64);
}

TEST(TimeSliceTest, TasksRunBeforeTheNextSliceOfALongComputation) {
  OneShotEvent is_finished;
  std::string order;
  EpollLoop loop("test");
  loop.post([&] {
    loop.post_long_task(Duration::zero(), [&] {
      order += " slice";
      is_finished.signal();
    });
    loop.post([&] { order += "task"; });
  });
  is_finished.wait();
  EXPECT_EQ(order, "task slice");
}

}  // namespace
}  // namespace quorate
