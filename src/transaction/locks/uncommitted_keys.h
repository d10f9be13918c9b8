#pragma once

#include <functional>
#include <iterator>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transaction/options.h"

namespace quorate {

// The keys under the identifiers that a transaction has allocated. They take no lock: no other
// transaction sees their objects, but one may allocate the same identifiers. Not thread-safe.
class UncommittedKeys {
 public:
  // `position` precedes the writes that allocate the identifier. No prefix may extend another.
  void add_prefix(std::string prefix, WritePosition position) {
    if (const auto [entry, is_new] = prefixes_.insert(std::move(prefix)); is_new) {
      additions_.emplace_back(position, entry);
    }
  }
  // Call when the writes from `position` on are rolled back.
  void roll_back_to(WritePosition position) {
    for (; !additions_.empty() && additions_.back().first.write_count >= position.write_count;
         additions_.pop_back()) {
      prefixes_.erase(additions_.back().second);
    }
  }
  [[nodiscard]] bool contains_key(std::string_view key) const {
    const auto next = prefixes_.upper_bound(key);
    return next != prefixes_.begin() && key.starts_with(*std::prev(next));
  }

 private:
  using PrefixSet = std::set<std::string, std::less<>>;

  PrefixSet prefixes_;
  std::vector<std::pair<WritePosition, PrefixSet::iterator>> additions_;
};

}  // namespace quorate
