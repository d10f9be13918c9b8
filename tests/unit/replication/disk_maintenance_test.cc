#include "replication/disk_maintenance.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
constexpr std::uint64_t gibibyte = std::uint64_t{1} << 30U;
constexpr SequenceNumber pinned_sequence_number{5};
constexpr EvictionPlan configured_plan{64 * gibibyte, SequenceNumber{21}};

// For a log of 10 GiB on a disk of 100 GiB.
EvictionPlan plan_with_free_space(std::uint64_t free_size, std::uint64_t other_file_size = 0) {
  return plan_eviction(configured_plan, pinned_sequence_number,
                       {.space = {100 * gibibyte, free_size},
                        .log_size = 10 * gibibyte,
                        .storage_size = 90 * gibibyte - free_size - other_file_size});
}

TEST(DiskMaintenanceTest, RetentionYieldsToKeepATwentiethOfTheDiskFree) {
  EXPECT_EQ(plan_with_free_space(5 * gibibyte).retention_byte_count, 64 * gibibyte);
  EXPECT_EQ(plan_with_free_space(4 * gibibyte).retention_byte_count, 9 * gibibyte);
  EXPECT_EQ(plan_with_free_space(4 * gibibyte, 80 * gibibyte).retention_byte_count, 64 * gibibyte);
}

TEST(DiskMaintenanceTest, APinYieldsOnlyBelowOneGibibyteOfFreeSpace) {
  EXPECT_EQ(plan_with_free_space(gibibyte).first_required_sequence_number, pinned_sequence_number);
  EXPECT_EQ(plan_with_free_space(gibibyte - 1).first_required_sequence_number,
            configured_plan.first_required_sequence_number);
}

TEST(DiskMaintenanceTest, PinOfABackupYieldsWithTheRetention) {
  const auto find_first_required = [](std::uint64_t free_size) {
    return plan_eviction(configured_plan, std::nullopt, {.space = {100 * gibibyte, free_size}},
                         pinned_sequence_number)
        .first_required_sequence_number;
  };
  EXPECT_EQ(find_first_required(3 * gibibyte), pinned_sequence_number);
  EXPECT_EQ(find_first_required(3 * gibibyte - 1), configured_plan.first_required_sequence_number);
}

TEST(DiskMaintenanceTest, SlotRetentionYieldsToKeepATwentiethOfTheDiskFree) {
  const auto choose_size = [](std::optional<std::uint64_t> configured_size,
                              std::uint64_t free_size) {
    return choose_slot_retention(configured_size, {.space = {100 * gibibyte, free_size},
                                                   .log_size = 10 * gibibyte,
                                                   .storage_size = 90 * gibibyte - free_size});
  };
  EXPECT_EQ(choose_size(std::nullopt, 80 * gibibyte), 50 * gibibyte);
  EXPECT_EQ(choose_size(70 * gibibyte, 80 * gibibyte), 70 * gibibyte);
  EXPECT_EQ(choose_size(70 * gibibyte, 20 * gibibyte), 25 * gibibyte);
  EXPECT_EQ(choose_size(70 * gibibyte, 4 * gibibyte), 9 * gibibyte);
}

TEST(DiskMaintenanceTest, TheLimitsAscendOnADiskOfAnySize) {
  for (std::uint64_t size = 100 * mebibyte; size < 100'000 * gibibyte; size += size / 3) {
    const DiskReserve reserve(size);
    EXPECT_LT(reserve.log_write_limit, reserve.transfer_limit);
    EXPECT_LT(reserve.transfer_limit, reserve.new_data_limit);
    EXPECT_LT(reserve.new_data_limit, reserve.pinned_log_limit);
    EXPECT_LT(reserve.pinned_log_limit, reserve.temporary_data_limit);
    EXPECT_LT(reserve.temporary_data_limit, reserve.log_retention_limit);
    EXPECT_LT(reserve.log_retention_limit, size / 5 * 3);
  }
}

TEST(DiskMaintenanceTest, UnflushedDataCountsAsUsedSpace) {
  const DiskSpace space{100 * gibibyte, gibibyte};
  EXPECT_EQ(compute_node_load({}, space).new_data_capacity, 256 * mebibyte);
  const NodeLoad load = compute_node_load({.unflushed_byte_count = 512 * mebibyte}, space);
  EXPECT_EQ(load.new_data_capacity, 0U);
  EXPECT_EQ(load.log_capacity, 256 * mebibyte);
  EXPECT_GT(load.disk_pressure_percent, compute_node_load({}, space).disk_pressure_percent);
  EXPECT_LT(load.disk_pressure_percent, 100);
}

TEST(DiskMaintenanceTest, TheDefaultRetentionFollowsALargeStorage) {
  EXPECT_EQ(choose_log_retention(std::nullopt, gibibyte), 64 * gibibyte);
  EXPECT_EQ(choose_log_retention(std::nullopt, 300 * gibibyte), 300 * gibibyte);
  EXPECT_EQ(choose_log_retention(gibibyte, 300 * gibibyte), gibibyte);
}

TEST(DiskMaintenanceTest, EvictableLogCountsAsFreeSpaceOnItsDiskOutsideTheReserve) {
  const DiskSpace space{100 * gibibyte, gibibyte};
  EXPECT_EQ(compute_node_load({}, space, space, gibibyte).new_data_capacity, 1280 * mebibyte);
  const DiskSpace other_space{100 * gibibyte, gibibyte, /*file_system_id=*/1};
  EXPECT_EQ(compute_node_load({}, other_space, space, gibibyte).new_data_capacity, 256 * mebibyte);
  EXPECT_EQ(compute_node_load({}, {100 * gibibyte, 512 * mebibyte}, gibibyte).new_data_capacity,
            0U);
}

}  // namespace
}  // namespace quorate
