#pragma once

#include <list>
#include <mutex>
#include <utility>

#include "storage/expiry_history.h"

namespace quorate {

// The expiry states of a database's open snapshots. Rows that have expired in the oldest are
// invisible to every present and future reader. Thread-safe.
class ExpiryHorizon {
 public:
  using Reader = std::list<ExpiryState>::const_iterator;

  // Precondition: `state` is not older than that of any reader.
  [[nodiscard]] Reader add_reader(ExpiryState state) {
    const std::scoped_lock lock(mutex_);
    return states_.insert(states_.end(), std::move(state));
  }
  void remove_reader(Reader reader) {
    const std::scoped_lock lock(mutex_);
    states_.erase(reader);
  }
  // Without readers, nothing has expired.
  [[nodiscard]] ExpiryState get_oldest_state() const {
    const std::scoped_lock lock(mutex_);
    return states_.empty() ? ExpiryState{} : states_.front();
  }

 private:
  mutable std::mutex mutex_;
  std::list<ExpiryState> states_;
};

}  // namespace quorate
