#include "transaction/snapshot_reads.h"

#include <latch>

#include <gmock/gmock.h>

#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

// Every row's value is its key. The first `miss_count` nonblocking reads miss the page cache.
class ColdSnapshot final : public Snapshot {
 public:
  explicit ColdSnapshot(int miss_count) : remaining_miss_count_(miss_count) {}

  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    if (NonblockingScope::is_active() && remaining_miss_count_-- > 0) {
      value->assign("partial");
      NonblockingScope::record_disk_read();
      return NonblockingScope::make_error();
    }
    value->assign(key);
    return RowVersion{SequenceNumber{1}};
  }
  [[nodiscard]] SequenceNumber get_sequence_number() const override { return SequenceNumber{1}; }
  [[nodiscard]] WallTime get_timestamp() const override { return {}; }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override { return {}; }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange, ScanDirection) const override {
    return nullptr;
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange) const override { return 0; }

 private:
  mutable int remaining_miss_count_;
};

// The miss counts cover a read that succeeds at once, after retries, and only on a reader thread.
TEST(SnapshotReadsTest, FibersThatShareABufferGetTheirOwnValuesAfterDiskMisses) {
  constexpr int fiber_count = 64;
  std::string shared_buffer;
  std::latch completion(fiber_count);
  EpollLoop loop("test");
  for (int index = 0; index < fiber_count; ++index) {
    spawn_fiber(loop, [&, index] {
      const std::string key = fmt::format("key {}", index);
      EXPECT_TRUE(read_row(ColdSnapshot(index % 8), key, &shared_buffer).is_present());
      EXPECT_EQ(shared_buffer, key);
      completion.count_down();
    });
  }
  completion.wait();
}

}  // namespace
}  // namespace quorate
