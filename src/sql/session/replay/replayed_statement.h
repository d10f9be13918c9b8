#pragma once

// What a replay carries for each statement, in both directions. See docs/formats/forwarding.md.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "sql/types/type.h"

namespace quorate::sql {

// Precedes the statements.
struct ReplayHeader {
  // Of the origin's plans.
  std::uint64_t catalog_version = 0;
  WallTime transaction_time;

  void serialize(auto& archive) { archive(catalog_version, transaction_time); }
};

struct ResultSummary {
  // The count in CommandComplete, or the rows before PortalSuspended.
  std::uint64_t row_count = 0;
  // From extend_digest(), row by row.
  std::uint64_t row_digest = 0;

  friend bool operator==(const ResultSummary&, const ResultSummary&) = default;
  void serialize(auto& archive) { archive(row_count, row_digest); }
};

// The text of a first statement that makes every constraint immediate, and has no result.
inline constexpr std::string_view immediate_constraints_text = "SET CONSTRAINTS ALL IMMEDIATE";

// The same for a statement that announces a batch. It is followed by the batch's statement, by
// BatchPlan::digest, and by a ReplayedRow for each row to run.
inline constexpr std::string_view batch_text = "BATCH";

struct ReplayedRow {
  struct VolatileCall {
    // Among all calls of the statement.
    std::uint32_t index = 0;
    // From VolatileCallRecorder.
    std::string_view record;

    void serialize(auto& archive) { archive(index, record); }
  };

  // From 1.
  std::uint32_t number = 0;
  // Encoded like the parameters.
  std::string_view input;
  std::vector<VolatileCall> volatile_calls;

  void serialize(auto& archive) { archive(number, input, volatile_calls); }
};

struct ReplayedStatement {
  // The session role, the role, Settings::values and, unless it is the default one, the database.
  // Empty if they equal the previous statement's.
  std::string_view settings;
  std::string_view text;
  std::vector<Type> parameter_types;
  // In storage_encoding.h's encoding, one after another.
  std::string_view parameters;
  // Zero means no limit.
  std::uint32_t max_row_count = 0;
  WallTime statement_time;
  // From VolatileCallRecorder.
  std::string_view volatile_calls;
  // Set if the client has received the result, which must then come out the same.
  std::optional<ResultSummary> received_result;

  void serialize(auto& archive) {
    archive(settings, text, parameter_types, parameters, max_row_count, statement_time,
            volatile_calls, received_result);
  }
};

// A replay returns one for each statement without a received_result. A batch returns the number of
// each ReplayedRow, followed by one.
struct ReplayedResult {
  // As in ResultSummary.
  std::uint64_t row_count = 0;
  // The values of all rows, encoded like the parameters.
  std::string_view rows;

  void serialize(auto& archive) { archive(row_count, rows); }
};

}  // namespace quorate::sql
