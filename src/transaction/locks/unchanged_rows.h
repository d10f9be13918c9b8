#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/mutation.h"
#include "locking/lock_queues.h"
#include "transaction/locks/referenced_rows.h"

namespace quorate {

// The existing rows that a transaction without write locks has left unchanged, through the WHERE of
// an upsert or a BEFORE trigger, in bounded memory. Its commit must still follow their holders. Not
// thread-safe.
class UnchangedRows {
 public:
  struct Row {
    // A range once the rows have exceeded a limit.
    KeyInterval keys;
    // That of the omitted write.
    MutationKind kind = MutationKind::put;
    // A LockClient::reserve_number().
    std::uint64_t position = 0;
  };

  void add_row(std::string_view key, MutationKind kind, std::uint64_t position);
  void erase_rows_after(std::uint64_t position);

  // In ascending order of position.
  [[nodiscard]] std::span<const Row> get_rows() const { return rows_; }
  [[nodiscard]] bool is_empty() const { return rows_.empty(); }
  [[nodiscard]] std::uint64_t get_position() const {
    return rows_.empty() ? 0 : rows_.back().position;
  }
  // The strongest mode in which the omitted writes of `key` would wait, if there are any.
  [[nodiscard]] std::optional<LockMode> find_write_mode(std::string_view key) const;
  // Appends the rows to LockClaim::unchanged_rows.
  void add_to_claim(std::optional<LockRequest>& claimed_rows) const;

  [[nodiscard]] bool has_ranges() const { return merged_ != nullptr; }
  // Makes find_write_mode() and add_to_claim() omit the keys of `locks` that only lie between the
  // merged rows, up to a limit. Precondition: has_ranges().
  void exclude_other_keys(std::span<const QueuedLock> locks);
  [[nodiscard]] std::size_t get_memory_size() const {
    return merged_ ? merged_->rows.get_memory_size() : 0;
  }

 private:
  struct MergedRows {
    ReferencedRows rows;
    // None of them is among `rows`.
    std::set<std::string, std::less<>> excluded_keys;
    std::size_t excluded_key_size = 0;
  };

  // A rollback then forgets all of these rows or none.
  void merge_rows();

  std::vector<Row> rows_;
  std::size_t key_size_ = 0;
  // Null until merge_rows().
  std::unique_ptr<MergedRows> merged_;
};

}  // namespace quorate
