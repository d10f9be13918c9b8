#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "sql/types/type.h"

namespace quorate::sql {

// What currval() and lastval() return.
struct SequenceValues {
  struct Entry {
    Oid sequence_oid = 0;
    std::int64_t value = 0;

    void serialize(auto& archive) { archive(sequence_oid, value); }
  };

  [[nodiscard]] std::optional<std::int64_t> find_value(Oid sequence_oid) const {
    const auto entry = std::ranges::find(entries, sequence_oid, &Entry::sequence_oid);
    return entry != entries.end() ? std::optional(entry->value) : std::nullopt;
  }
  void set_value(Oid sequence_oid, std::int64_t value) {
    const auto entry = std::ranges::find(entries, sequence_oid, &Entry::sequence_oid);
    (entry != entries.end() ? *entry : entries.emplace_back()) = {sequence_oid, value};
  }
  void serialize(auto& archive) { archive(entries, last_sequence_oid); }

  std::vector<Entry> entries;
  // The argument of the latest nextval().
  Oid last_sequence_oid = 0;
};

// All session state, apart from the settings, that a function may change and that a rollback keeps.
// A transaction that runs again starts from a copy. A function that has any other lasting effect
// calls EvaluationContext::record_effect.
struct SessionVariables {
  // State of random(); 0 until it is first used or setseed() is called.
  std::array<std::uint64_t, 2> random_state{};
  SequenceValues sequences;
};

}  // namespace quorate::sql
