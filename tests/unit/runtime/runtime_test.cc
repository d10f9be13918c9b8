#include <algorithm>
#include <atomic>
#include <numeric>
#include <stdexcept>
#include <thread>
#include <vector>

#include <alloca.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "runtime/event_loop.h"
#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "runtime/worker_thread.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

template <typename Loop>
class ExecutorTest : public testing::Test {
 protected:
  Loop loop{"test"};
};
using LoopTypes = testing::Types<EventLoop, WorkerThread>;
TYPED_TEST_SUITE(ExecutorTest, LoopTypes);

TYPED_TEST(ExecutorTest, RunsTasksInPostingOrder) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  for (const int value : expected) {
    this->loop.post([&actual, value] { actual.push_back(value); });
  }
  OneShotEvent done;
  this->loop.post([&] {
    EXPECT_TRUE(this->loop.is_current_thread());
    done.signal();
  });
  done.wait();
  EXPECT_FALSE(this->loop.is_current_thread());
  EXPECT_EQ(actual, expected);
}

TYPED_TEST(ExecutorTest, DestroysPendingTasks) {
  const auto value = std::make_shared<int>();
  {
    TypeParam stopped_loop("stopped");
    stopped_loop.post_after(1h, [value] { ADD_FAILURE(); });
    stopped_loop.stop();
    stopped_loop.post([value] { ADD_FAILURE(); });
  }
  EXPECT_EQ(value.use_count(), 1);
}

// ThreadSanitizer reports any access of post() to the loop that the destructor does not wait for.
TYPED_TEST(ExecutorTest, CanBeDestroyedAsSoonAsAPostedTaskHasRun) {
  for (int iteration = 0; iteration < 300; ++iteration) {
    OneShotEvent started;
    OneShotEvent done;
    auto short_lived_loop = std::make_unique<TypeParam>("short-lived");
    short_lived_loop->post([&] { started.signal(); });
    started.wait();
    const std::jthread poster(
        [&target = *short_lived_loop, &done] { target.post([&done] { done.signal(); }); });
    EXPECT_TRUE(done.wait_for(1min));
    short_lived_loop.reset();
  }
}

TYPED_TEST(ExecutorTest, FibersResumeAfterSignalsFromAnotherThread) {
  std::vector<OneShotEvent> events(200);
  std::size_t finished_count = 0;
  OneShotEvent done;
  for (OneShotEvent& event : events) {
    spawn_fiber(this->loop, [&] {
      event.wait();
      sleep_for(1ms);
      if (++finished_count == events.size()) {
        done.signal();
      }
    });
  }
  for (OneShotEvent& event : events) {
    event.signal();
  }
  done.wait();
  EXPECT_EQ(finished_count, events.size());
}

TYPED_TEST(ExecutorTest, TimedWaitReportsTimeoutAndSignal) {
  OneShotEvent event;
  OneShotEvent done;
  EXPECT_FALSE(event.wait_for(1ms));
  spawn_fiber(this->loop, [&] {
    EXPECT_FALSE(event.wait_for(1ms));
    this->loop.post([&] { event.signal(); });
    EXPECT_TRUE(event.wait_for(1h));
    done.signal();
  });
  done.wait();
}

TYPED_TEST(ExecutorTest, TimeSliceLetsOtherTasksRun) {
  std::atomic<bool> has_other_task_run = false;
  OneShotEvent done;
  spawn_fiber(this->loop, [&] {
    EXPECT_LT(get_remaining_stack_size(), fiber_stack_size);
    this->loop.post([&] { has_other_task_run = true; });
    while (!has_other_task_run) {
      yield_if_time_slice_expired();
    }
    done.signal();
  });
  done.wait();
}

TYPED_TEST(ExecutorTest, PoolReturnsTheMemoryOfADeepStack) {
  constexpr std::size_t page_size = 4096;
  std::uintptr_t deep_page = 0;
  spawn_fiber(this->loop, [&] {
    constexpr std::size_t size = fiber_stack_size / 2;
    auto* bytes = static_cast<volatile char*>(alloca(size));
    std::fill_n(bytes, size, 1);
    deep_page = (reinterpret_cast<std::uintptr_t>(bytes) / page_size + 1) * page_size;
  });
  OneShotEvent done;
  this->loop.post([&] { done.signal(); });
  done.wait();
  unsigned char residency = 1;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  ASSERT_EQ(mincore(reinterpret_cast<void*>(deep_page), page_size, &residency), 0);
  EXPECT_EQ(residency & 1U, 0);
}

TYPED_TEST(ExecutorTest, EachFiberRethrowsItsOwnException) {
  std::vector<OneShotEvent> events(3);
  for (std::size_t index = 0; index < events.size(); ++index) {
    spawn_fiber(this->loop, [&events, index] {
      try {
        try {
          throw std::runtime_error(std::to_string(index));
        } catch (...) {
          sleep_for(2ms);
          throw;
        }
      } catch (const std::runtime_error& error) {
        EXPECT_EQ(error.what(), std::to_string(index));
      }
      events[index].signal();
    });
  }
  for (OneShotEvent& event : events) {
    event.wait();
  }
}

}  // namespace
}  // namespace quorate
