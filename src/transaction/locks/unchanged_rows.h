#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/mutation.h"
#include "locking/lock_request.h"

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

 private:
  // A rollback then forgets all of these rows or none.
  void merge_rows();

  std::vector<Row> rows_;
  std::size_t key_size_ = 0;
};

}  // namespace quorate
