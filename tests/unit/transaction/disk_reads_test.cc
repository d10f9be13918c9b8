// Fibers that read table files past the page cache.

#include <latch>

#include <gmock/gmock.h>
#include <unistd.h>

#include "runtime/epoll_loop.h"
#include "runtime/event_loop.h"
#include "runtime/fiber.h"
#include "storage/disk_storage.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// An EventLoop has no io_uring, so its fibers use the reader threads.
template <typename Loop>
class DiskReadsTest : public testing::Test {
 protected:
  static constexpr int row_count = 20'000;

  DiskReadsTest() {
    std::string mutations;
    for (int index = 0; index < row_count; ++index) {
      append_mutation(mutations, {MutationKind::put, make_key(index), make_value(index)});
    }
    const StorageState state{.position = {Epoch{1}, SequenceNumber{1}}};
    EXPECT_EQ(storage->apply({{{SequenceNumber{1}, mutations}}}, state), absl::OkStatus());
    EXPECT_EQ(storage->flush(), absl::OkStatus());
    storage.reset();
    storage = open_disk_storage(options).value();
  }
  ~DiskReadsTest() override {
    storage.reset();
    std::filesystem::remove_all(options.directory);
  }
  static std::string make_key(int index) { return fmt::format("a{:05}", index); }
  static std::string make_value(int index) { return fmt::format("{:200}", index); }

  const DiskStorageOptions options{
      .directory = fmt::format("{}/disk-reads-test-{}", testing::TempDir(), getpid()),
      .memory_budget = std::size_t{2} << 20U,
      .page_cache_size = 0};
  std::unique_ptr<Storage> storage = open_disk_storage(options).value();
};

using Loops = testing::Types<EpollLoop, EventLoop>;
TYPED_TEST_SUITE(DiskReadsTest, Loops);

// More fibers wait at once than the ring has entries.
TYPED_TEST(DiskReadsTest, FibersThatShareABufferGetTheirOwnRows) {
  constexpr int fiber_count = 400;
  const std::shared_ptr<const Snapshot> snapshot = this->storage->get_snapshot();
  std::string shared_buffer;
  std::latch completion(fiber_count);
  TypeParam loop("test");
  const auto read_rows = [&](int first_index) {
    EXPECT_TRUE(read_row(*snapshot, this->make_key(first_index), &shared_buffer).is_present());
    EXPECT_EQ(shared_buffer, this->make_value(first_index));
    const auto rows = snapshot->scan({this->make_key(first_index)}, ScanDirection::forward);
    for (int index = first_index; index < first_index + 50; ++index) {
      EXPECT_EQ(read_next_row(*rows)->value, this->make_value(index));
    }
  };
  loop.post([&] {
    for (int index = 0; index < fiber_count; ++index) {
      run_in_fiber(loop, [&, index] {
        read_rows(index * (this->row_count / fiber_count));
        completion.count_down();
      });
    }
  });
  completion.wait();
}

}  // namespace
}  // namespace quorate
