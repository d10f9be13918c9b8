#include "runtime/read_ring.h"

#include <array>
#include <functional>
#include <numeric>
#include <vector>

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "runtime/read_batching_policy.h"

namespace quorate {
namespace {

class ReadRingTest : public testing::Test {
 protected:
  void SetUp() override {
    bool is_available = false;
    run_fibers(1, [&](int) { is_available = try_read_through_ring({}, nullptr); });
    if (!is_available) {
      GTEST_SKIP() << "the kernel refuses io_uring";
    }
  }

  // Starts all fibers in one turn, and waits for their end.
  void run_fibers(int fiber_count, const std::function<void(int)>& run_body) {
    OneShotEvent completion;
    int running_count = fiber_count;
    loop_.post([&] {
      for (int index = 0; index < fiber_count; ++index) {
        run_in_fiber(loop_, [&, index] {
          run_body(index);
          if (--running_count == 0) {
            loop_.post([&] { completion.signal(); });
          }
        });
      }
    });
    completion.wait();
  }

  EpollLoop loop_{"test"};
};

TEST_F(ReadRingTest, EveryFiberOfManyClientsGetsItsOwnBytes) {
  constexpr int fiber_count = 300;
  constexpr int round_count = 40;
  std::vector<int> numbers(std::size_t{fiber_count} * round_count);
  std::iota(numbers.begin(), numbers.end(), 0);
  const FileDescriptor file(memfd_create("numbers", 0));
  ASSERT_EQ(write(file.get(), numbers.data(), numbers.size() * sizeof(int)),
            numbers.size() * sizeof(int));

  std::vector<int> read_numbers(numbers.size(), -1);
  run_fibers(fiber_count, [&](int fiber_index) {
    for (std::size_t index = fiber_index; index < numbers.size(); index += fiber_count) {
      FileRead read{file.get(),
                    index * sizeof(int),
                    {reinterpret_cast<char*>(&read_numbers[index]), sizeof(int)}};
      EXPECT_TRUE(try_read_through_ring({&read, 1}, &numbers[fiber_index]));
      EXPECT_EQ(read.result, sizeof(int));
      sleep_for(std::chrono::milliseconds(4));
    }
  });
  EXPECT_EQ(read_numbers, numbers);
}

class ReadBatchingPolicyTest : public testing::Test {
 protected:
  using Policy = ReadBatchingPolicy;

  // Returns whether the last wait is batched.
  bool record_window(std::size_t client_count, unsigned wait_count_per_client = 1) {
    time_ += Policy::window_duration;
    for (std::size_t index = 0; index < client_count * wait_count_per_client; ++index) {
      end_time_ = policy_.record_wait(&clients_.at(index % client_count), time_);
    }
    return end_time_ > time_;
  }

  Policy policy_;
  std::array<char, 100> clients_{};
  MonotonicTime time_{std::chrono::hours(1)};
  MonotonicTime end_time_;
};

TEST_F(ReadBatchingPolicyTest, BatchesOnlyAfterAWindowWithEnoughClients) {
  EXPECT_FALSE(record_window(Policy::min_client_count - 1, Policy::max_wait_count_per_client));
  EXPECT_FALSE(record_window(Policy::min_client_count, Policy::max_wait_count_per_client));
  EXPECT_TRUE(record_window(1));
  EXPECT_FALSE(record_window(1));
}

TEST_F(ReadBatchingPolicyTest, SerialClientEndsBatchingForItsWindowAndTheNext) {
  record_window(100);
  EXPECT_TRUE(record_window(100));
  EXPECT_FALSE(record_window(100, Policy::max_wait_count_per_client + 1));
  EXPECT_FALSE(record_window(100));
  EXPECT_TRUE(record_window(100));
}

TEST_F(ReadBatchingPolicyTest, BatchingEndsWithoutFurtherReads) {
  record_window(100);
  EXPECT_TRUE(record_window(100));
  EXPECT_LE(end_time_, time_ + 2 * Policy::window_duration);
  time_ += std::chrono::seconds(1);
  EXPECT_FALSE(record_window(1));
}

}  // namespace
}  // namespace quorate
