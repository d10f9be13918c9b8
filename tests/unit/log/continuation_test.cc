#include <gtest/gtest.h>

#include "log/log.h"
#include "log_test_support.h"
#include "simulated_file_system.h"

namespace quorate::simulation {
namespace {

// A header takes two sectors, and each write here takes one.
constexpr std::size_t sector_size = 512;
constexpr std::size_t frames_per_segment = 10;

class LogContinuationTest : public testing::Test {
 protected:
  void write_entries(std::uint64_t epoch, std::uint64_t first, std::uint64_t last) {
    for (; first <= last; ++first) {
      const Batch batch = make_batch(epoch, first, 1, fmt::format("<{}.{}>", epoch, first));
      LogChange change{.batches = {&batch, 1}};
      change.truncation_sequence_number = SequenceNumber{first - 1};
      ASSERT_EQ(log->write(change), absl::OkStatus());
      // This prepares the next segment.
      ASSERT_EQ(log->evict(UINT64_MAX, {}), absl::OkStatus());
    }
  }

  // Returns the position to which the log continues `position`, after damage to the first sector
  // that holds `text`, or without it to the headers.
  LogPosition continue_after_damage(LogPosition position, const std::string& text) {
    SimulatedFileSystem copy{2};
    copy.restore_contents(file_system.copy_contents());
    for (auto [name, contents] : file_system.copy_contents()) {
      if (const std::size_t offset = contents.find(text);
          name.ends_with(".segment") && offset != std::string::npos) {
        contents.at(offset) ^= 1;
        copy.overwrite_file(name, contents);
      }
    }
    const auto continuation =
        Log::open(copy, {.access_mode = AccessMode::read_only, .continued_position = position})
            .value();
    EXPECT_EQ(continuation->get_base_position(), position);
    EXPECT_EQ(read_all_batches(*continuation, 4096).status(), absl::OkStatus());
    return continuation->get_state().last_position;
  }

  SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log =
      Log::open(file_system, {.segment_size = (frames_per_segment + 3) * sector_size}).value();
};

TEST_F(LogContinuationTest, EndsOnlyAtDamageAfterThePosition) {
  constexpr std::uint64_t last = 29;
  write_entries(1, 1, last);
  for (std::uint64_t base = 1; base <= last; ++base) {
    EXPECT_EQ(continue_after_damage({{1}, {base}}, "").sequence_number.value, last);
    for (std::uint64_t damaged = 1; damaged <= last; ++damaged) {
      EXPECT_EQ(continue_after_damage({{1}, {base}}, fmt::format("<1.{}>", damaged))
                    .sequence_number.value,
                damaged > base ? damaged - 1 : last)
          << "base=" << base << " damaged=" << damaged;
    }
  }
}

TEST_F(LogContinuationTest, FollowsTruncations) {
  write_entries(1, 1, 14);
  write_entries(2, 13, 16);
  write_entries(3, 8, 9);
  EXPECT_EQ(continue_after_damage({{1}, {4}}, "<1.2>"), (LogPosition{{3}, {9}}));
  EXPECT_EQ(continue_after_damage({{3}, {8}}, "<3.8>"), (LogPosition{{3}, {9}}));
}

TEST_F(LogContinuationTest, JoinsNoEpochsAcrossALostTruncation) {
  write_entries(1, 1, 5);
  write_entries(2, 5, 7);
  EXPECT_EQ(continue_after_damage({{1}, {2}}, "<2.5>"), (LogPosition{{1}, {5}}));
}

}  // namespace
}  // namespace quorate::simulation
