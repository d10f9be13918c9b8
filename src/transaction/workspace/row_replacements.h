#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>

#include <absl/container/btree_set.h>

#include "transaction/workspace/workspace.h"

namespace quorate {

// How the rounds of a batch have corrected a workspace. The new mutations are in its write buffer.
struct RowReplacements {
  using KeySet = absl::btree_set<std::string, std::less<>>;

  void withdraw_log_record(std::size_t index);
  // As Workspace::make_write_set().
  [[nodiscard]] WriteSet make_write_set(const Workspace& workspace,
                                        SequenceNumber valid_sequence_number) const;

  // The write buffer has these keys, but the transaction no longer writes them.
  KeySet withdrawn_keys;
  // Those that the last round has written or withdrawn.
  KeySet changed_keys;
  // Encoded. They follow the records of the write buffer, and are numbered with them.
  std::string log_records;
  // Of both together.
  std::size_t log_record_count = 0;
  // See StagedAmendments.
  std::string withdrawn_log_records;
  // That the last round has run.
  std::size_t replayed_row_count = 0;
  // That round has released the transaction's implicit lock.
  bool has_released_lock = false;
  // From RowReplayer, oldest first.
  std::string results;
};

}  // namespace quorate
