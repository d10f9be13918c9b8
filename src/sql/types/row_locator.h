#pragma once

// tid, the type of ctid. A value holds its row's table, key and a hash of its contents. That does
// not fit the type's six external bytes, so a client gets a handle instead, which only the session
// that issued it resolves. See journal/row-locators.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "sql/types/value_formats.h"

namespace quorate::sql {

namespace types {
inline constexpr Type tid{27};
}  // namespace types

// The handles of one session, as a service of its EvaluationContext. Not thread-safe.
class RowLocatorTable {
 public:
  // `charge_memory` receives each change of the size, and may refuse an increase by throwing.
  RowLocatorTable(const EvaluationContext& owner, std::function<void(std::ptrdiff_t)> charge_memory)
      : owner_(owner), charge_memory_(std::move(charge_memory)) {}
  RowLocatorTable(const RowLocatorTable&) = delete;
  RowLocatorTable& operator=(const RowLocatorTable&) = delete;
  ~RowLocatorTable() { evict_entries(0); }

  // Throws 0A000 unless `context` is that of a client's session.
  [[nodiscard]] static RowLocatorTable& from_context(const EvaluationContext& context);

  // A process never issues one handle for two values.
  [[nodiscard]] std::uint64_t issue_handle(std::string_view locator);
  // Throws 0A000 for a handle that the table lacks.
  [[nodiscard]] std::string_view resolve_handle(std::uint64_t handle) const;
  // Keeps only the most recently issued handles.
  void finish_transaction() {
    if (byte_count_ > max_retained_size) [[unlikely]] {
      evict_entries(max_retained_size);
    }
  }

 private:
  static constexpr std::size_t max_retained_size = std::size_t{1} << 20U;

  struct Entry {
    std::uint64_t handle = 0;
    std::string locator;
  };
  using EntryList = std::list<Entry>;

  void evict_entries(std::size_t max_size);

  const EvaluationContext& owner_;
  std::function<void(std::ptrdiff_t)> charge_memory_;
  // The least recently issued first.
  EntryList entries_;
  absl::flat_hash_map<std::string_view, EntryList::iterator> entries_by_locator_;
  absl::flat_hash_map<std::uint64_t, EntryList::iterator> entries_by_handle_;
  std::size_t byte_count_ = 0;
};

namespace text_formats {
extern const TextFormat row_locator;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat row_locator;
}  // namespace binary_formats

}  // namespace quorate::sql
