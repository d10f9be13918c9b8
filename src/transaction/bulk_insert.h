#pragma once

// Many new rows at once: background threads sort them and check their keys, and the write buffer
// takes them without a step per row. See journal/loading.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "transaction/transaction.h"
#include "transaction/workspace/row_segment.h"

namespace quorate {

// The expiry of a numbered put whose row has already expired. It can be a duplicate, but is never
// written, so it makes no later put one.
inline constexpr WallTime expired_put_expiry = WallTime::min();

struct DuplicateKey {
  // The lowest number of a row whose key exists, or occurs with a lower number.
  std::uint32_t row_number = 0;
  std::string key;

  auto operator<=>(const DuplicateKey&) const = default;
};

struct BulkInsertOptions {
  PrefixReplacements prefix_replacements;
  // As for run_background_tasks().
  std::function<void()> check_interrupts;
};

class BulkInserter {
 public:
  explicit BulkInserter(Transaction& transaction)
      : transaction_(transaction), state_(*transaction.state_) {}

  [[nodiscard]] WriteMemoryPool& get_memory_pool() const;
  // The encoded size for each commit of work that needs many.
  [[nodiscard]] std::size_t get_batch_size() const;
  // The bytes that one thread encodes or merges at a time.
  [[nodiscard]] std::size_t get_segment_size() const;
  // A written row is invisible unless its deadline is later. The minimum while expiry is deferred.
  [[nodiscard]] WallTime get_expiry_time() const;
  // Throws unless this node is primary, and the cluster has room for that many more encoded bytes.
  void require_capacity(std::size_t byte_count) const;
  // Whether insert_rows() would stay within the limits on a transaction's writes.
  [[nodiscard]] bool can_insert(std::size_t encoded_size, std::size_t put_count) const;
  // Adds the puts of `segments` to the transaction, unless a numbered one is a duplicate. Waits.
  // Precondition: only its current statement has written keys that occur in `segments`.
  [[nodiscard]] std::optional<DuplicateKey> insert_rows(const std::vector<RowSegment>& segments,
                                                        const BulkInsertOptions& options);
  // The first half of insert_rows(). Returns segments that do not overlap, in key order. It uses
  // neither the snapshot nor the writes, so another transaction can perform the second half.
  [[nodiscard]] std::vector<RowSegment> sort_rows(const std::vector<RowSegment>& segments,
                                                  const BulkInsertOptions& options) const;
  [[nodiscard]] std::optional<DuplicateKey> insert_sorted_rows(std::vector<RowSegment> segments,
                                                               const BulkInsertOptions& options);

 private:
  // READ COMMITTED locks rows by their buffered writes.
  void put_each_row(const std::vector<RowSegment>& segments, const BulkInsertOptions& options);

  Transaction& transaction_;
  Transaction::State& state_;
};

}  // namespace quorate
