#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "sql/expression/expression.h"
#include "sql/types/comparison.h"

namespace quorate::sql {

using ValueSet = absl::flat_hash_set<Value, ValueHash, ValueEqual>;

// The part of a running plan that its expressions use. Not thread-safe.
class ExecutionState {
 public:
  explicit ExecutionState(std::uint32_t cache_count) : cached_values_(cache_count) {}
  ExecutionState(const ExecutionState&) = delete;
  ExecutionState& operator=(const ExecutionState&) = delete;
  virtual ~ExecutionState() = default;

  // Precondition: expression.kind is ExpressionKind::subquery.
  [[nodiscard]] virtual Value evaluate_subquery(const Expression& expression) = 0;

  [[nodiscard]] std::optional<Value>& get_cached_value(std::uint32_t cache_index) {
    return cached_values_[cache_index];
  }
  void clear_cached_values() { std::ranges::fill(cached_values_, std::nullopt); }
  [[nodiscard]] const ValueSet& get_element_set(std::uint32_t cache_index,
                                                std::span<const Value> elements);
  void clear_element_sets() {
    if (!element_sets_.empty()) {
      element_sets_.clear();
    }
  }
  // A stable function may read a setting, which a volatile one or a trigger can change.
  void discard_outdated_values(std::uint64_t settings_version) {
    if (settings_version != settings_version_) [[unlikely]] {
      settings_version_ = settings_version;
      clear_cached_values();
      clear_element_sets();
    }
  }

 private:
  std::uint64_t settings_version_ = 0;
  std::vector<std::optional<Value>> cached_values_;
  absl::node_hash_map<std::uint32_t, ValueSet> element_sets_;
};

}  // namespace quorate::sql
