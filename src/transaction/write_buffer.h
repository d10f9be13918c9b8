#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <memory_resource>
#include <string>
#include <string_view>
#include <vector>

#include "storage/snapshot.h"
#include "transaction/transaction.h"
#include "transaction/write_arena.h"

namespace quorate {

// Every version that one transaction wrote. Views stay valid until it is destroyed.
class WriteBuffer {
 public:
  struct Write {
    Mutation mutation;
    // See Transaction::put_increment(). Empty for other writes.
    std::string_view increment;
    // Positions are not reused after a rollback.
    std::uint32_t position = 0;
    const Write* previous_version = nullptr;
    const Write* previous_write = nullptr;

    [[nodiscard]] StoredRow get_row() const;
  };
  struct KeyOrder {
    bool operator()(std::string_view left, std::string_view right) const {
      return is_key_less(left, right);
    }
  };
  // Null for a key whose writes were all rolled back.
  using LatestWrites = std::pmr::map<std::string_view, const Write*, KeyOrder>;

  WriteBuffer();

  // Copies the mutation's bytes. Throws TransactionLimitError.
  void add(Mutation mutation, std::string_view increment = {});
  void roll_back_to(WritePosition position);
  [[nodiscard]] WritePosition get_position() const { return {next_position_}; }

  // Both see the writes before `position`. The iterator includes removals, as absent rows, and may
  // be null if there are no writes in `range`.
  [[nodiscard]] const Write* find(std::string_view key, WritePosition position) const;
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range, ScanDirection direction,
                                                  WritePosition position) const;

  // The keys that have only ever been incremented. Their increments may all be rolled back.
  [[nodiscard]] const std::vector<std::string_view>& get_merged_keys() const {
    return merged_keys_;
  }
  [[nodiscard]] bool is_merged(std::string_view key) const {
    return std::ranges::find(merged_keys_, key) != merged_keys_.end();
  }
  // Turns all increments so far into ordinary writes.
  void stop_merging() { merged_keys_.clear(); }

  [[nodiscard]] bool is_empty() const { return last_write_ == nullptr; }
  [[nodiscard]] bool has_catalog_writes() const { return catalog_write_count_ > 0; }
  [[nodiscard]] const LatestWrites& get_latest_writes() const { return latest_writes_; }
  // An upper bound on the size of encode_mutations().
  [[nodiscard]] std::size_t get_encoded_size() const { return encoded_size_; }
  [[nodiscard]] std::size_t get_allocated_size() const { return allocated_size_; }
  [[nodiscard]] std::string encode_mutations() const;
  // Calls `visit` with each discard_range mutation.
  void visit_discards(const auto& visit) const {
    const Write* write = last_write_;
    for (std::int64_t remaining_count = discard_count_; remaining_count > 0;
         write = write->previous_write) {
      if (write->mutation.kind == MutationKind::discard_range) {
        visit(write->mutation);
        --remaining_count;
      }
    }
  }
  // Holds everything but the keys and their index, and never changes what it holds.
  [[nodiscard]] WriteArena& get_value_arena() { return value_arena_; }

 private:
  // The first key that is not less than `key`. Takes constant time after the same key or its
  // predecessor.
  [[nodiscard]] LatestWrites::iterator seek_key(std::string_view key) const;
  void count_write(const Write& write, int sign);

  WriteArena key_arena_;
  WriteArena value_arena_;
  // Lives in key_arena_ and is never destroyed, which would visit every node.
  LatestWrites& latest_writes_;
  // The last result of seek_key().
  mutable LatestWrites::iterator last_position_ = latest_writes_.end();
  std::vector<std::string_view> merged_keys_;
  const Write* last_write_ = nullptr;
  std::uint32_t next_position_ = 0;
  std::int64_t catalog_write_count_ = 0;
  std::int64_t discard_count_ = 0;
  std::size_t encoded_size_ = 0;
  std::size_t allocated_size_ = 0;
};

}  // namespace quorate
