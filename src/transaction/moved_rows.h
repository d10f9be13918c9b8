#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "common/identifiers.h"
#include "transaction/transaction.h"

namespace quorate {

struct OrderedTail;

// The storage shows a change of a row's key as a deletion. This finds, in the log, the deleted rows
// of one table that may have received another key instead. Not thread-safe.
class MovedRows {
 public:
  // Each of the table's rows starts with one of `prefixes`. Every call must happen in one view.
  explicit MovedRows(std::vector<std::string> prefixes) : prefixes_(std::move(prefixes)) {}

  // False if no commit between the view's snapshot and the transaction's has both removed `key` and
  // added a row to the table. Reads the log once.
  [[nodiscard]] bool may_contain(Transaction& transaction, std::string_view key);

 private:
  [[nodiscard]] bool is_table_key(std::string_view key) const;
  void add_commits(const OrderedTail& tail, const Snapshot& original);

  std::vector<std::string> prefixes_;
  // The last entry that has been examined.
  SequenceNumber sequence_number_;
  absl::flat_hash_set<std::size_t> key_hashes_;
  // Any row may have moved.
  bool is_incomplete_ = false;
};

}  // namespace quorate
