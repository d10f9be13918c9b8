#pragma once

#include <algorithm>
#include <mutex>

#include "common/identifiers.h"

namespace quorate {

// The latest known part of the log in which no commit has changed a primary key. The waiters of a
// hot row would otherwise each read the log since their own view. See MovedRows. Thread-safe.
class MoveFreeInterval {
 public:
  // Returns the last entry up to which the entries after `after` are known to have no such commit.
  [[nodiscard]] SequenceNumber skip_entries(SequenceNumber after) const {
    const std::scoped_lock lock(mutex_);
    return after >= after_ ? std::max(after, last_) : after;
  }

  void add_entries(SequenceNumber after, SequenceNumber last) {
    const std::scoped_lock lock(mutex_);
    if (after > last_) {
      after_ = after;
    } else if (last >= after_) {
      after_ = std::min(after_, after);
    }
    last_ = std::max(last_, last);
  }

 private:
  mutable std::mutex mutex_;
  SequenceNumber after_;
  SequenceNumber last_;
};

}  // namespace quorate
