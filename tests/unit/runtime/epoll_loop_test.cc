#include "runtime/epoll_loop.h"

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"

namespace {

thread_local std::function<void()> before_eventfd_write;

}  // namespace

// Replaces the C library's function, so that a test can delay the wake-up of a loop.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int eventfd_write(int descriptor, eventfd_t value) {
  if (before_eventfd_write) {
    before_eventfd_write();
  }
  return write(descriptor, &value, sizeof(value)) == sizeof(value) ? 0 : -1;
}

namespace quorate {
namespace {

// Each fiber tries every stage twice.
std::string record_stage_order(int fiber_count) {
  EpollLoop loop("test");
  std::string order;
  OneShotEvent completion;
  loop.post([&] {
    for (int index = 0; index < fiber_count; ++index) {
      spawn_fiber(loop, [&] {
        order += 'r';
        EpollLoop::wait_for_stage(TurnStage::execution);
        order += 'e';
        EpollLoop::wait_for_stage(TurnStage::output);
        order += 'o';
        EpollLoop::wait_for_stage(TurnStage::execution);
        EpollLoop::wait_for_stage(TurnStage::output);
        order += '.';
        if (std::ssize(order) / 4 == fiber_count) {
          completion.signal();
        }
      });
    }
  });
  completion.wait();
  loop.stop();
  return order;
}

TEST(EpollLoopTest, OnlyALargeTurnRunsInStagesAndEachOnce) {
  EXPECT_EQ(record_stage_order(2), "reo.reo.");
  EXPECT_EQ(record_stage_order(8), "rrrrrrrreeeeeeeeo.o.o.o.o.o.o.o.");
}

using namespace std::chrono_literals;

void schedule_ticks(EpollLoop& loop) {
  loop.post_after(1ms, [&loop] { schedule_ticks(loop); });
}

TEST(EpollLoopTest, ReplacedTimerNeverRunsAndItsSuccessorIsNotEarly) {
  OneShotEvent completion;
  EpollLoop loop("test");
  loop.post([&] {
    loop.replace_timer(0us, [] { ADD_FAILURE() << "the replaced task ran"; });
    loop.replace_timer(300us, [&, start_time = SystemClock().get_monotonic_time()] {
      EXPECT_GE(SystemClock().get_monotonic_time() - start_time, 300us);
      completion.signal();
    });
  });
  EXPECT_TRUE(completion.wait_for(60s));
}

TEST(EpollLoopTest, DestructorWaitsForAThreadThatIsStillWakingTheLoop) {
  // A post to a loop that is not waiting writes no wake-up.
  for (bool is_wakeup_delayed = false; !is_wakeup_delayed;) {
    OneShotEvent task_completion;
    std::atomic<bool> is_destroyed = false;
    auto loop = std::make_unique<EpollLoop>("test");
    // The timer makes the loop run the task before the wake-up.
    schedule_ticks(*loop);
    const std::jthread poster([&, &target = *loop] {
      before_eventfd_write = [&] {
        is_wakeup_delayed = true;
        std::this_thread::sleep_for(100ms);
        EXPECT_FALSE(is_destroyed);
      };
      target.post([&task_completion] { task_completion.signal(); });
    });
    task_completion.wait();
    loop.reset();
    is_destroyed = true;
  }
}

TEST(EpollLoopTest, TurnEndTaskFollowsTheTurnsTasksAndPrecedesPostedOnes) {
  EpollLoop loop("test");
  std::string order;
  OneShotEvent completion;
  loop.post([&] {
    loop.post([&] {
      loop.post([&] {
        order += "next turn";
        completion.signal();
      });
      loop.post_at_turn_end([&] { order += "end, "; });
    });
    loop.post([&] { order += "same turn, "; });
  });
  completion.wait();
  EXPECT_EQ(order, "same turn, end, next turn");
}

TEST(EpollLoopTest, MinWakeIntervalDelaysOnlyAnIdleLoop) {
  constexpr Duration interval = std::chrono::milliseconds(20);
  constexpr int wake_count = 5;
  EpollLoop loop("test");
  const auto run_task = [&](Task task) {
    OneShotEvent completion;
    loop.post([&] {
      task();
      loop.post_after(Duration(1), [&] { completion.signal(); });
    });
    completion.wait();
  };
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  for (int index = 0; index <= wake_count; ++index) {
    run_task([&] { loop.set_min_wake_interval(interval, MonotonicTime::max()); });
  }
  EXPECT_GE(SystemClock().get_monotonic_time() - start_time, wake_count * interval);

  // The test would time out if the loop slept despite a pending task, or after the end time.
  run_task([&] {
    loop.set_min_wake_interval(std::chrono::hours(1), MonotonicTime::max());
    loop.post([&] { loop.set_min_wake_interval(std::chrono::hours(1), start_time); });
  });
}

}  // namespace
}  // namespace quorate
