#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/identifiers.h"
#include "transaction/transaction.h"

namespace quorate {

// The storage identifies a row by its key, so a change of that key looks like a deletion, or like
// an update if another row takes its place. The commit therefore reports it in a log record, which
// this class finds for one table. Not thread-safe.
class MovedRows {
 public:
  // Call when `transaction` changes the key of a row that starts with `prefix`.
  static void record_move(Transaction& transaction, std::string_view prefix);

  // Each of the table's rows starts with one of `prefixes`. Every call must happen in one view.
  explicit MovedRows(std::vector<std::string> prefixes) : prefixes_(std::move(prefixes)) {}

  // False if no commit between the view's snapshot and the transaction's has changed a key of the
  // table. Reads that part of the log once.
  [[nodiscard]] bool has_move_since_view(Transaction& transaction);
  // The same for the one commit that has written `key` in the transaction's snapshot.
  [[nodiscard]] bool has_move_in_last_write(Transaction& transaction, std::string_view key);

 private:
  // Also true if the log lacks one of these entries.
  [[nodiscard]] bool has_move(const Transaction::State& state, SequenceNumber after,
                              SequenceNumber last) const;

  std::vector<std::string> prefixes_;
  // The last entry that each of the two methods has examined.
  SequenceNumber examined_sequence_number_;
  SequenceNumber examined_write_;
};

}  // namespace quorate
