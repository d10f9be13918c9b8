#include "replication/recovery/runtime_record.h"

#include <gtest/gtest.h>

#include "simulated_file_system.h"

namespace quorate {
namespace {

class RuntimeRecordTest : public testing::Test {
 protected:
  static constexpr NodeId node{5};
  static constexpr DurableProgress progress{{1}, {2}, {300}, {{300}, {4000}}};

  simulation::SimulatedFileSystem directory{0};
  RuntimeRecord record{&directory, "boot-1", node};
};

TEST_F(RuntimeRecordTest, IsValidOnlyForItsKernelBootAndNode) {
  EXPECT_EQ(record.read_progress(), std::nullopt);
  ASSERT_EQ(record.store_progress(progress), absl::OkStatus());
  EXPECT_EQ(RuntimeRecord(&directory, "boot-1", node).read_progress(), progress);
  EXPECT_EQ(RuntimeRecord(&directory, "boot-2", node).read_progress(), std::nullopt);
  EXPECT_EQ(RuntimeRecord(&directory, "boot-1", node + 1).read_progress(), std::nullopt);
}

TEST_F(RuntimeRecordTest, IsInvalidAfterAnyDamage) {
  ASSERT_EQ(record.store_progress(progress), absl::OkStatus());
  const std::string contents = directory.copy_contents().at("record");
  for (std::size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged_contents = contents;
    damaged_contents[offset] ^= 1;
    for (const std::string& replacement : {damaged_contents, contents.substr(0, offset)}) {
      directory.overwrite_file("record", replacement);
      EXPECT_EQ(record.read_progress(), std::nullopt) << "offset=" << offset;
    }
  }
}

TEST_F(RuntimeRecordTest, UnconfirmedProcessRemovesIt) {
  ASSERT_EQ(record.store_progress(progress), absl::OkStatus());
  ASSERT_EQ(RuntimeRecord(&directory, "boot-1", node).store_progress(std::nullopt),
            absl::OkStatus());
  EXPECT_TRUE(directory.copy_contents().empty());
}

TEST_F(RuntimeRecordTest, IsRemovedAfterFailedUpdate) {
  ASSERT_EQ(record.store_progress(DurableProgress{}), absl::OkStatus());
  directory.set_capacity(0);
  EXPECT_EQ(record.store_progress(progress), absl::OkStatus());
  EXPECT_TRUE(directory.copy_contents().empty());
}

TEST_F(RuntimeRecordTest, FailsIfNeitherUpdateNorRemovalSucceeds) {
  ASSERT_EQ(record.store_progress(DurableProgress{}), absl::OkStatus());
  directory.fail_after(0);
  EXPECT_FALSE(record.store_progress(progress).ok());
}

}  // namespace
}  // namespace quorate
