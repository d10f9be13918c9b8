#include <gtest/gtest.h>

#include "support/memory_storage.h"
#include "transaction/commit/snapshot_comparison.h"

namespace quorate {
namespace {

// Counts the rows in scanned ranges as a log-structured storage pays for them: those of `latest`.
class CountingSnapshot final : public Snapshot {
 public:
  CountingSnapshot(const Snapshot& snapshot, const Snapshot& latest)
      : snapshot_(snapshot), latest_(latest) {}

  [[nodiscard]] SequenceNumber get_sequence_number() const override {
    return snapshot_.get_sequence_number();
  }
  [[nodiscard]] WallTime get_expiry_clock() const override { return {}; }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override { return {}; }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange) const override { return 0; }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    ++read_count;
    return snapshot_.get(key, value);
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    read_count += 1 + compute_checksum(latest_, range)->row_count;
    return snapshot_.scan(range, direction);
  }

  mutable std::uint64_t read_count = 0;

 private:
  const Snapshot& snapshot_;
  const Snapshot& latest_;
};

TEST(RevalidationTest, CostOfABulkLoadDoesNotDependOnConcurrentLoads) {
  const auto storage = make_memory_storage();
  const auto original = storage->get_snapshot();
  std::string mutations;
  for (int index = 0; index < 100'000; ++index) {
    append_mutation(mutations, {MutationKind::put, fmt::format("index{:06}", index), {}});
  }
  const CommittedMutations commit{SequenceNumber{1}, mutations};
  ASSERT_TRUE(storage->apply({&commit, 1}, {{Epoch{1}, commit.sequence_number}}).ok());

  WriteBuffer writes;
  for (int index = 0; index < 10'000; ++index) {
    writes.add({.key = fmt::format("appended{:06}", index)});
  }
  for (int index = 0; index < 1000; ++index) {
    writes.add({.key = fmt::format("index{:06}x", index * 100)});
  }
  const auto latest = storage->get_snapshot();
  const CountingSnapshot counted(*original, *latest);
  SnapshotComparison(counted, *latest).validate_transaction(ReadSet(writes), writes);
  EXPECT_LT(counted.read_count, 1500U);
}

}  // namespace
}  // namespace quorate
