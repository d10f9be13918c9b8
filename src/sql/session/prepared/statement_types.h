#pragma once

// When a prepared statement's parameter and result types become final. They outlive the
// transaction, so certification cannot repair those that were taken from a lagging catalog. See
// journal/statement-descriptions.md.

#include <string_view>

#include "sql/parser/nodes.h"
#include "sql/session/session_state.h"

namespace quorate::sql {

// Whether the planned `statement` writes, and has a parameter or result type from the catalog. For
// the call of a routine that may write, only the parameters count.
[[nodiscard]] bool has_inferred_write_types(const CompiledStatement& statement);

// As run_with_catalog(). `plan_statement` gives `statement` a plan. With `must_be_current`, the
// plan reflects every acknowledged schema change, or ConflictError is thrown.
void infer_types(SessionState& session, const StatementPointer& statement, bool must_be_current,
                 absl::FunctionRef<void()> plan_statement);

// Call when `prepared` gets a name. If it is a query whose parameter types come from the catalog,
// makes them reflect every acknowledged schema change. May throw ConflictError after a write.
void refresh_query_parameters(SessionState& session, PreparedStatement& prepared);

// Both give the planned `prepared` a current plan and fix its types. Only the second takes the
// transaction's snapshot.
void plan_for_describe(SessionState& session, std::string_view name, PreparedStatement& prepared);
void plan_for_bind(SessionState& session, const BindRequest& request, PreparedStatement& prepared);

// Plans `statement` on the attached transaction. asyncpg parses the unnamed statement again after
// its Describe, and encodes binary values from that description. If another transaction has changed
// their formats since, this restores the described types and returns true.
bool infer_bind_types(SessionState& session, const BindRequest& request,
                      StatementPointer& statement);
// Returns `statement` with a plan for the attached catalog, or null if it is invalid there.
[[nodiscard]] StatementPointer try_plan_statement(SessionState& session,
                                                  StatementPointer statement);
// Throws a ConflictError that reaches the client, which must describe its statement again.
[[noreturn]] void throw_description_conflict(SessionState& session);
// These tell ClientTypes about the Describe of a statement, the row description of a portal or a
// simple query, and a LOCK TABLE that has succeeded.
void record_described_types(SessionState& session, const Plan& plan);
void record_result_description(SessionState& session, const Plan& plan);
void record_locked_tables(SessionState& session, const PgQuery__LockStmt& statement);
// Call when a transaction ends and will not be run again.
void release_described_catalog(SessionState& session);

// Gives the portal a current plan. Throws ConflictError if its parameters were decoded as types
// that a newer snapshot does not infer. Needs an attached transaction.
void revalidate_portal(SessionState& session, Portal& portal);
// Throws ConflictError if the attached catalog gives `statement` other parameter, literal or result
// types, or makes it invalid. Its values and its row description would not fit a retry.
void require_unchanged_types(SessionState& session, const StatementPointer& statement);

// Call when a transaction ends. The unnamed statement keeps its unconfirmed types only if a commit
// has certified them.
void finalize_unnamed_types(SessionState& session, bool is_committed);

// Takes the place of plan_for_bind() and revalidate_portal() after a compiled request has run the
// unnamed statement, whose plan was current, in a transaction without a description.
void record_unnamed_execution(SessionState& session);

}  // namespace quorate::sql
