#include "server/resources.h"

#include <cstdlib>
#include <fstream>
#include <thread>

#include <gtest/gtest.h>
#include <sched.h>

namespace quorate {
namespace {

TEST(ResourcesTest, DefaultBudgetIsSharedByTheNodesOfAHost) {
  EXPECT_EQ(compute_resources({}, 2).memory_budget, read_memory_limit("/") / 4);
  EXPECT_EQ(compute_resources({.memory_budget = 1U << 30U}, 5).memory_budget, 1U << 30U);
}

TEST(ResourcesTest, LargeHostLeavesASmallerShareToTheSystem) {
  constexpr std::uint64_t gibibyte = std::uint64_t{1} << 30U;
  EXPECT_EQ(compute_default_budget(8 * gibibyte, 1), 6 * gibibyte);
  EXPECT_EQ(compute_default_budget(64 * gibibyte, 1), 58 * gibibyte);
}

class MemoryLimitTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root_directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(root_directory); }

  void write_file(const std::filesystem::path& path, std::string_view text) const {
    std::filesystem::create_directories(root_directory / path.parent_path());
    std::ofstream(root_directory / path) << text << '\n';
  }

  std::string root_directory = testing::TempDir() + "memory-limit-XXXXXX";
};

TEST_F(MemoryLimitTest, Version1LimitIsTheLeastOfTheMemoryGroupAndItsAncestors) {
  const std::uint64_t host_memory_size = read_memory_limit(root_directory);
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/slice/node\n0::/slice/node");
  write_file("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1000");
  // The kernel's value for a group without a limit.
  write_file("sys/fs/cgroup/memory/slice/node/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_EQ(read_memory_limit(root_directory), host_memory_size);
  write_file("sys/fs/cgroup/memory/slice/memory.limit_in_bytes", "600000000");
  EXPECT_EQ(read_memory_limit(root_directory), 600'000'000U);
  write_file("sys/fs/cgroup/memory/slice/node/memory.limit_in_bytes", "500000000");
  EXPECT_EQ(read_memory_limit(root_directory), 500'000'000U);
}

// A container sees its own group at the root of the mount, whatever the group's path is.
TEST_F(MemoryLimitTest, Version1LimitOfAContainerIsAtTheRoot) {
  write_file("proc/self/cgroup", "4:memory:/docker/0123");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "400000000");
  EXPECT_EQ(read_memory_limit(root_directory), 400'000'000U);
}

TEST_F(MemoryLimitTest, Version2GroupWithoutALimitHasItsParents) {
  write_file("proc/self/cgroup", "0::/slice/node");
  write_file("sys/fs/cgroup/slice/node/memory.max", "max");
  write_file("sys/fs/cgroup/slice/memory.max", "300000000");
  EXPECT_EQ(read_memory_limit(root_directory), 300'000'000U);
}

TEST_F(MemoryLimitTest, ThrottlingThresholdIsALimit) {
  write_file("proc/self/cgroup", "0::/node");
  write_file("sys/fs/cgroup/node/memory.max", "300000000");
  write_file("sys/fs/cgroup/node/memory.high", "200000000");
  EXPECT_EQ(read_memory_limit(root_directory), 200'000'000U);
}

using ProcessorLimitTest = MemoryLimitTest;

TEST_F(ProcessorLimitTest, Version1QuotaLimitsTheCount) {
  const std::size_t host_count = read_processor_limit(root_directory);
  write_file("proc/self/cgroup", "6:cpuset:/other\n5:cpu,cpuacct:/node");
  write_file("sys/fs/cgroup/cpu/node/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu/node/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_processor_limit(root_directory), host_count);
  write_file("sys/fs/cgroup/cpu/node/cpu.cfs_quota_us", "150000");
  EXPECT_EQ(read_processor_limit(root_directory), 1U);
}

TEST_F(ProcessorLimitTest, Version2QuotaOfAnAncestorLimitsTheCount) {
  write_file("proc/self/cgroup", "0::/slice/node");
  write_file("sys/fs/cgroup/slice/node/cpu.max", "max 100000");
  write_file("sys/fs/cgroup/slice/cpu.max", "50000 100000");
  EXPECT_EQ(read_processor_limit(root_directory), 1U);
}

TEST_F(ProcessorLimitTest, AffinityLimitsTheCount) {
  std::thread([this] {
    cpu_set_t affinity{};
    CPU_SET(sched_getcpu(), &affinity);
    ASSERT_EQ(sched_setaffinity(0, sizeof(affinity), &affinity), 0);
    EXPECT_EQ(read_processor_limit(root_directory), 1U);
  }).join();
}

}  // namespace
}  // namespace quorate
