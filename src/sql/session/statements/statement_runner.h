#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "sql/session/statements/frame_runner.h"

namespace quorate::sql {

struct UtilityOptions;

// Throws 25P02 if the block has failed and `statement` does not end it.
void check_block_state(const SessionState& session, const CompiledStatement& statement);

// Returns a plan whose columns describe the statement's rows, or null if it returns none.
[[nodiscard]] std::shared_ptr<const Plan> describe_result(SessionState& session,
                                                          const CompiledStatement& statement);
[[nodiscard]] std::shared_ptr<const Plan> describe_result(SessionState& session,
                                                          const Portal& portal);
// Throws 08P01 unless `formats` fits the columns.
[[nodiscard]] RowFormat make_row_format(const Plan& plan, std::span<const ValueFormat> formats);

// Runs session.online_change again, with its scan or rewrite inside the transaction. A pipeline
// shows only after its first statement whether that one is alone.
void complete_online_change(SessionState& session);

// Runs a utility statement of a routine, and returns its command tag.
[[nodiscard]] std::string run_nested_utility(SessionState& session,
                                             const ParsedStatement& statement,
                                             const UtilityOptions& options);

// Runs or continues `portal`, which the statement may close. Zero means no row limit.
void run_portal(SessionState& session, Portal& portal, std::uint32_t max_row_count);

}  // namespace quorate::sql
