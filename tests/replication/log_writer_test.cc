#include "replication/log_writer.h"

#include <gtest/gtest.h>

#include "log/log.h"
#include "simulated_file_system.h"
#include "storage/memory_storage.h"

namespace quorate::simulation {
namespace {

constexpr std::uint64_t gibibyte = std::uint64_t{1} << 30U;
constexpr SequenceNumber pinned_sequence_number{5};

// Evicts from a flushed log of one entry per segment, on a disk whose free space is below the share
// that retention yields for. Returns the first retained entry.
SequenceNumber evict_with_free_space(std::uint64_t free_byte_count) {
  SimulatedFileSystem file_system(1);
  const std::unique_ptr<Log> log = Log::open(file_system, {.segment_size = 4096}).value();
  for (std::uint64_t number = 1; number <= 20; ++number) {
    const Batch batch({.epoch = {1}, .first_sequence_number = {number}}, std::string(4096, 'x'));
    EXPECT_EQ(log->append({&batch, 1}), absl::OkStatus());
    EXPECT_EQ(log->sync(), absl::OkStatus());
  }
  file_system.set_capacity(file_system.get_used_bytes() + free_byte_count);
  EXPECT_EQ(evict_log({.min_free_disk_fraction = 1}, SequenceNumber{21}, pinned_sequence_number,
                      *log, *make_memory_storage())
                .status(),
            absl::OkStatus());
  return log->get_state().base_position.sequence_number + 1;
}

TEST(EvictLogTest, KeepsAPinnedRangeAfterRetentionHasYielded) {
  EXPECT_EQ(evict_with_free_space(4 * gibibyte), pinned_sequence_number);
}

TEST(EvictLogTest, EvictsAPinnedRangeBelowOneGibibyteOfFreeSpace) {
  EXPECT_GT(evict_with_free_space(gibibyte / 2), pinned_sequence_number);
}

}  // namespace
}  // namespace quorate::simulation
