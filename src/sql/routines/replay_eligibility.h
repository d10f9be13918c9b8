#pragma once

// A statement's routines are replayed only if they do nothing but read and write rows. The first
// run and the replay test that at the same points, because they can take different branches. See
// journal/replay-of-routines.md.

#include <string_view>

#include "sql/context/statement_context.h"

namespace quorate::sql {

struct Routine;

// Of one call and its callees: about 0.5 ms of simple ones. One thread runs all replays, so longer
// calls are faster on their origins.
inline constexpr std::uint64_t max_replayed_instruction_count = 1000;

// Call it before a routine does what a replay cannot. It excludes the first run's transaction from
// replays, and declines a replay.
void require_origin(const StatementContext& context, std::string_view action);
// Throws 40001, which no handler catches.
[[noreturn]] void decline_replay(std::string_view action);
[[nodiscard]] bool can_replay_routines(const StatementContext& context);
// See ReplacingRoleReader.
[[nodiscard]] inline Oid get_replacing_role(const ExecutionIdentity& identity) {
  return identity.has_replaced_role() ? identity.role_oid : 0;
}
// Whether its SET clauses only name parameters that a replay applies as a session does.
[[nodiscard]] bool has_replayable_settings(const Routine& routine);

}  // namespace quorate::sql
