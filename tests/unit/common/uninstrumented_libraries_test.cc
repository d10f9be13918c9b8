// Correct uses of Abseil, whose synchronization ThreadSanitizer sees only with assert.cc's help.

#include <atomic>
#include <cerrno>
#include <string>
#include <thread>

#include <absl/status/status.h>
#include <absl/time/time.h>
#include <gtest/gtest.h>

namespace quorate {
namespace {

// Runs the functions one after the other, on two threads that nothing synchronizes.
void run_unsynchronized(const auto& first, const auto& second) {
  std::atomic<bool> has_first_ended = false;
  const std::jthread first_thread([&] {
    first();
    has_first_ended.store(true, std::memory_order_relaxed);
  });
  while (!has_first_ended.load(std::memory_order_relaxed)) {
    std::this_thread::yield();
  }
  second();
}

TEST(UninstrumentedLibrariesTest, AnyThreadReleasesTheLastCopyOfAStatus) {
  const std::string message(100, 'x');
  absl::Status original = absl::InternalError(message);
  absl::Status copy = original;
  const auto read_and_release = [&](absl::Status& status) {
    EXPECT_EQ(status.message(), message);
    status = absl::OkStatus();
  };
  run_unsynchronized([&] { read_and_release(copy); }, [&] { read_and_release(original); });
}

TEST(UninstrumentedLibrariesTest, AnyThreadDescribesAnErrorNumberFirst) {
  const auto describe_error = [] {
    EXPECT_EQ(absl::ErrnoToStatus(ENOENT, "open").message(), "open: No such file or directory");
  };
  run_unsynchronized(describe_error, describe_error);
}

TEST(UninstrumentedLibrariesTest, AnyThreadUsesUtcFirst) {
  const auto format_time = [] {
    EXPECT_EQ(absl::FormatTime("%Y %Z", absl::UnixEpoch(), absl::UTCTimeZone()), "1970 UTC");
  };
  run_unsynchronized(format_time, format_time);
}

}  // namespace
}  // namespace quorate
