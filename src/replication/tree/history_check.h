#pragma once

#include <cstdint>

#include "group/log_index.h"
#include "replication/messages.h"

namespace quorate {

enum class HistoryRelation : std::uint8_t {
  // The child's log is a prefix of the parent's stable entries.
  contained,
  // It is longer, and nothing shows yet that it differs.
  ahead,
  // It differs, or the parent has abandoned commits and no longer knows that part of its history.
  diverged,
};

[[nodiscard]] StableLogEnd describe_log_end(const LogIndex& log);

// The parent's `log` is stable through stable_sequence_number.
[[nodiscard]] HistoryRelation compare_histories(const StableLogEnd& child, const LogIndex& log,
                                                SequenceNumber stable_sequence_number);

}  // namespace quorate
