#include "pgwire/login_queue.h"

#include <ctime>
#include <latch>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;

void use_processor_for(std::chrono::nanoseconds duration) {
  const auto read_thread_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  for (const auto end_time = read_thread_time() + duration; read_thread_time() < end_time;) {
  }
}

TEST(LoginQueueTest, LateLoopDelaysNewLoginsByFourTimesTheProcessorTime) {
  constexpr int step_count = 8;
  constexpr Duration step_duration = 10ms;
  OneShotEvent new_login_started;
  std::latch finished_steps(step_count);
  int resumed_step_count = 0;
  EpollLoop loop("test");
  LoginQueue queue(loop, [&](std::uint64_t) { new_login_started.signal(); });
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  loop.post([&] {
    for (int index = 0; index < step_count; ++index) {
      run_in_fiber(loop, [&] {
        queue.run_tls_step([&] {
          use_processor_for(step_duration);
          finished_steps.count_down();
        });
        if (++resumed_step_count == step_count) {
          queue.add_new_login(1, start_time);
        }
      });
    }
    // The loop resumes every step late by more than the limit of its pause.
    finished_steps.wait();
    std::this_thread::sleep_for(5 * step_duration);
  });

  new_login_started.wait();

  EXPECT_GE(SystemClock().get_monotonic_time() - start_time, 3 * step_count * step_duration);
  loop.stop();
}

}  // namespace
}  // namespace quorate::pgwire
