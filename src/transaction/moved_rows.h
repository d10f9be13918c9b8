#pragma once

#include <cstddef>
#include <functional>
#include <set>
#include <string>
#include <string_view>

#include "common/identifiers.h"
#include "transaction/transaction.h"

namespace quorate {

// The storage identifies a row by its key, so a change of that key looks like a deletion, or like
// an update if another row takes its place. The commit therefore reports it in a log record, which
// this class finds. Every call must happen in one view. Not thread-safe.
class MovedRows {
 public:
  // Call when `transaction` changes `old_key`, after `earlier_count` such calls of the same
  // statement for the table with `prefix`. Many rows are recorded as all of that table.
  static void record_move(Transaction& transaction, std::string_view prefix,
                          std::string_view old_key, std::size_t earlier_count);
  // Otherwise has_moved() is always false.
  [[nodiscard]] static bool are_moves_logged(const Transaction& transaction);

  // False if no commit between the view's snapshot and the transaction's has changed `key`.
  [[nodiscard]] bool has_moved(Transaction& transaction, std::string_view key);

 private:
  void read_moves(const Transaction::State& state, SequenceNumber after, SequenceNumber last);

  // Old keys, and prefixes of such keys. The empty one stands for a part of the log that cannot be
  // examined. None is a prefix of another.
  std::set<std::string, std::less<>> moved_keys_;
  SequenceNumber examined_sequence_number_;
};

}  // namespace quorate
