#pragma once

// Records that commit with their transaction, keep the order in which it appended them, and exist
// only in the log. See journal/change-feed.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/mutation.h"
#include "transaction/options.h"

namespace quorate {

enum class LogRecordKind : std::uint8_t {
  // A part of the encoded records of a staged commit.
  fragment,
  notification,
  change,
  // From cluster version 6. See MovedRows.
  key_change,
};

// The key of a MutationKind::log_record.
struct LogRecordKey {
  LogRecordKind kind = LogRecordKind::fragment;
  // 2n for a record of command n, and 2n + 1 for one between that command and the next. For a
  // fragment, its index.
  std::uint32_t order = 0;

  [[nodiscard]] CommandId get_last_command() const { return order / 2; }
  [[nodiscard]] CommandId get_command() const { return order % 2 == 0 ? order / 2 : no_command; }

  void serialize(auto& archive) { archive(kind, order); }
};

[[nodiscard]] constexpr std::uint32_t get_kind_bit(LogRecordKind kind) {
  return 1U << static_cast<unsigned>(kind);
}

// Calls `visit` with each log record of the encoded `mutations`. Throws DecodeError.
void visit_log_records(std::string_view mutations, const auto& visit) {
  for (Decoder decoder(mutations); !decoder.is_at_end();) {
    if (const Mutation mutation = read_mutation(decoder);
        mutation.kind == MutationKind::log_record) {
      visit(mutation);
    }
  }
}

}  // namespace quorate
