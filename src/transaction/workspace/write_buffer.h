#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "certification/key_interval_set.h"
#include "storage/snapshot.h"
#include "transaction/options.h"
#include "transaction/workspace/row_segment.h"
#include "transaction/workspace/write_arena.h"
#include "transaction/workspace/write_index.h"

namespace quorate {

// The sequence number of a transaction's own rows.
inline constexpr SequenceNumber uncommitted_version{~std::uint64_t{0}};

// The row as its own transaction sees it. A removal is a row that is not present.
[[nodiscard]] StoredRow make_uncommitted_row(const BufferedWrite& write);

// Every version that one transaction wrote. Methods throw StorageReadError if they read a damaged
// part of a temporary file, unless they say otherwise.
class WriteBuffer {
 public:
  // Copies the mutation's bytes. Throws TransactionLimitError.
  void add(Mutation mutation);
  // Adds all puts of `segments` at one position, without copying them. Blocks on `directory`.
  // Preconditions: as for SegmentRun, and any earlier write of these keys is rolled back with them.
  void add_segments(std::vector<RowSegment> segments, const std::filesystem::path& directory);
  // Whether the limits allow mutations of that size, of which `add_count` go through add().
  [[nodiscard]] bool has_room_for(std::size_t encoded_size, std::size_t add_count) const;
  // With `forgets_keys`, the keys that were first written after `position` may count as never
  // written. If it meets damage, it returns, and every later read and the commit throw.
  void roll_back_to(WritePosition position, bool forgets_keys = false);
  [[nodiscard]] WritePosition get_position() const { return {next_position_}; }
  // Gives each version of the keys of `source` the value that it has there, and keeps its position.
  // Returns false, without an effect, if the versions differ otherwise or the buffers are large.
  // The log records of `commands` likewise get the values of those of `source`.
  [[nodiscard]] bool replace_values(const WriteBuffer& source, const CommandList& commands = {});

  // Both see the writes before `position`. A found write is valid until the next call. The iterator
  // includes removals, as absent rows, and may be null if there are no writes in `range`. Only
  // read_value() may read the bytes of a found write's value.
  [[nodiscard]] const BufferedWrite* find(std::string_view key, WritePosition position) const;
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range, ScanDirection direction,
                                                  WritePosition position) const;

  // `write` is the last result of find().
  [[nodiscard]] std::string_view read_value(const BufferedWrite& write) const {
    arena_.verify_bytes(write.mutation.value);
    return write.mutation.value;
  }

  // Verifies the fields and the key of `write`, which is null or an address that this buffer has
  // returned, directly or as a link of another write. Returns it.
  [[nodiscard]] const BufferedWrite* load_write(const BufferedWrite* write) const {
    if (write != nullptr) {
      arena_.verify_bytes(read_write_header(arena_, write).mutation.key);
    }
    return write;
  }
  [[nodiscard]] const BufferedWrite* get_last_write() const { return load_write(last_write_); }
  [[nodiscard]] bool is_empty() const { return last_write_ == nullptr; }
  [[nodiscard]] bool has_catalog_writes() const { return catalog_write_count_ > 0; }
  // See WriteIndex.
  void hide_undone_keys(bool are_hidden) { index_.hide_undone_keys(are_hidden); }
  // See WriteIndex. Takes time linear in the writes.
  void omit_keys(KeyIntervalSet keys);
  // Both include a key whose writes were all rolled back, unless such keys are hidden.
  [[nodiscard]] bool intersects(const KeyIntervalSet& keys) const;
  [[nodiscard]] bool contains_key(std::string_view key) const {
    return index_.find_entry(key).has_value();
  }
  [[nodiscard]] const WriteIndex& get_index() const { return index_; }
  // An upper bound on the size of encode_mutations().
  [[nodiscard]] std::size_t get_encoded_size() const { return encoded_size_; }
  // Before any spill.
  [[nodiscard]] std::size_t get_memory_size() const {
    return arena_.get_requested_size() + index_.get_tree_memory_size();
  }
  [[nodiscard]] std::string encode_mutations() const;
  // Calls `visit` with each discard_range mutation.
  void visit_discards(const auto& visit) const {
    const BufferedWrite* write = last_write_;
    for (std::int64_t remaining_count = discard_count_; remaining_count > 0;
         write = write->previous_write) {
      if (read_write_header(arena_, write).mutation.kind == MutationKind::discard_range) {
        visit(read_write_mutation(arena_, write));
        --remaining_count;
      }
    }
  }

  // Returns the log records in the order of add(). `writes` must not change while it exists.
  class LogRecordReader {
   public:
    explicit LogRecordReader(const WriteBuffer& writes);
    // Null at the end. Verifies the record's fields, key and value.
    [[nodiscard]] const BufferedWrite* read_next();

   private:
    // The writes are linked backwards, so they are reversed in groups of this many records.
    static constexpr std::size_t group_size = 4096;

    const WriteBuffer& writes_;
    // The last record of each unread group, latest first.
    absl::InlinedVector<const BufferedWrite*, 1> group_ends_;
    absl::InlinedVector<const BufferedWrite*, 8> group_;
  };
  [[nodiscard]] bool has_log_records() const { return log_record_count_ > 0; }
  [[nodiscard]] std::size_t get_log_record_count() const { return log_record_count_; }

  [[nodiscard]] bool is_spill_due(std::size_t max_tree_size) const {
    return arena_.has_full_region() || index_.get_tree_memory_size() > max_tree_size;
  }
  // Blocks. Moves all but max_tree_size bytes and a few megabytes to files in `directory`. That
  // invalidates readers of get_index(), but no write and no result of scan().
  void spill_to_files(const std::filesystem::path& directory, std::size_t max_tree_size);
  // Reads all those files, and throws StorageReadError if one is damaged. A commit calls it after
  // it has read the writes, and before it can take effect.
  void verify_files() const {
    require_complete_rollbacks();
    arena_.verify_files();
    index_.verify_files();
  }

 private:
  void count_write(const BufferedWrite& write, int sign);
  void require_complete_rollbacks() const {
    if (has_failed_rollback_) [[unlikely]] {
      throw_damaged_file_error();
    }
  }

  // Holds the writes and their bytes, which only replace_values() changes.
  WriteArena arena_;
  WriteIndex index_{arena_};
  const BufferedWrite* last_write_ = nullptr;
  // Holds the last result of find() if that is a put of add_segments().
  std::unique_ptr<BufferedWrite> found_run_write_;
  std::uint32_t next_position_ = 0;
  std::int32_t log_record_count_ = 0;
  std::int64_t catalog_write_count_ = 0;
  std::int64_t discard_count_ = 0;
  std::size_t encoded_size_ = 0;
  std::size_t allocated_size_ = 0;
  bool has_failed_rollback_ = false;
};

}  // namespace quorate
