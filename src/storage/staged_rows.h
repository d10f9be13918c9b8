#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "storage/snapshot.h"
#include "storage/staged_mutations.h"

namespace quorate {

// The rows that a staged commit writes, read from its fragments on demand. A removal is a row whose
// version is not present. Reads fail like those of a Snapshot. Thread-safe.
class StagedRows {
 public:
  // `fragments` is a snapshot before the commit at `sequence_number`.
  StagedRows(StagedMutations staged, std::shared_ptr<const Snapshot> fragments,
             SequenceNumber sequence_number);

  // Nullopt if the commit does not write `key`. Assigns to `*value` unless it is null.
  [[nodiscard]] absl::StatusOr<std::optional<RowVersion>> find(std::string_view key,
                                                               std::string* value) const;
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range, ScanDirection direction) const;
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const;
  // Ascending keys that cut the rows into at most part_count parts of about equal size. None if a
  // row is so wide that several readers must not hold one each.
  [[nodiscard]] std::vector<std::string_view> list_split_keys(std::size_t part_count) const;
  [[nodiscard]] bool has_catalog_rows() const {
    return !staged_.blocks.empty() && staged_.blocks[0].first_key.starts_with(catalog_key_prefix);
  }
  // False also if the rows cannot be read.
  [[nodiscard]] bool has_more_rows_than(std::size_t row_count) const;
  // All mutations at once, with StagedMutations::encode_all_discards().
  [[nodiscard]] absl::StatusOr<std::string> read_all_mutations() const;

 private:
  class Iterator;
  class WithdrawalFilter;
  // A half-open interval of indexes.
  struct BlockSpan {
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  // A Bloom filter of one block's keys, built by the first look-up that reads the block.
  struct BlockFilter {
    std::atomic<bool> is_built = false;
    std::vector<std::uint64_t> words;
  };

  void build_filter(std::string_view block, BlockFilter& filter) const;
  // The blocks of `run` that may have keys of `range`.
  [[nodiscard]] BlockSpan find_blocks(BlockSpan run, KeyRange range) const;
  // As find(), but the result may be a withdrawal.
  [[nodiscard]] absl::StatusOr<std::optional<RowVersion>> find_in_run(BlockSpan run,
                                                                      std::string_view key,
                                                                      std::string* value) const;
  absl::Status read_block(std::size_t index, std::string& bytes) const;
  [[nodiscard]] StoredRow make_row(const Mutation& mutation) const;

  StagedMutations staged_;
  std::shared_ptr<const Snapshot> fragments_;
  SequenceNumber sequence_number_;
  // Oldest first, and at least one. See StagedAmendments.
  std::vector<BlockSpan> runs_;
  mutable std::vector<BlockFilter> filters_{staged_.blocks.size()};
  // Guards the building of filters, and the next member.
  mutable std::mutex filter_mutex_;
  mutable std::size_t filter_word_count_ = 0;
};

}  // namespace quorate
