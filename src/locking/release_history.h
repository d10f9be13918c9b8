#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "locking/lock_request.h"

namespace quorate {

// Which keys have been locked recently, in constant memory. It can report a release that has not
// happened, but hides none. Not thread-safe.
class ReleaseHistory {
 public:
  // Later releases have this position. Precondition: it never decreases.
  void set_position(std::uint64_t position) { position_ = position; }
  [[nodiscard]] std::uint64_t get_position() const { return position_; }

  void record_release(const LockRequest& request);
  void record_release(std::string_view key, LockMode mode);
  // Any lock may have ended.
  void record_unknown_releases() { range_position_ = position_; }
  // Whether a lock that conflicts with `request` has ended after `position`.
  [[nodiscard]] bool has_conflict_after(const LockRequest& request, std::uint64_t position) const;

 private:
  std::uint64_t position_ = 0;
  // Of the last release of more than single keys.
  std::uint64_t range_position_ = 0;
  // Of the last release of a single key.
  std::uint64_t key_position_ = 0;
  // By a hash of the key and the mode: the position of the last release. Empty before the first.
  std::vector<std::uint64_t> key_positions_;
};

}  // namespace quorate
