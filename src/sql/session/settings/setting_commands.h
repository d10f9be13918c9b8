#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/session/session_state.h"

struct PgQuery__DiscardStmt;
struct PgQuery__VariableSetStmt;
struct PgQuery__VariableShowStmt;

namespace quorate::sql {

// Validates and changes one setting, named in any case. Nullopt resets it. Roles are looked up in
// the catalog that the session last loaded.
void set_setting(SessionState& session, std::string_view name,
                 std::optional<std::string_view> value, bool is_local);
// Makes `role` the session's role, with no SET ROLE in effect.
void assign_session_role(Settings& settings, const Role& role);
// Applies the SET or RESET clause of ALTER ROLE to a Role::settings.
void apply_to_role_settings(SessionState& session, const PgQuery__VariableSetStmt& command,
                            std::map<std::string, std::string>& role_settings);

// Applies the modes of BEGIN or SET TRANSACTION to the settings whose names start with `prefix`.
void apply_transaction_modes(SessionState& session, std::span<const PgQuery__Node* const> modes,
                             std::string_view prefix);
// Gives the current transaction the isolation level and access mode that `source` implies.
void copy_transaction_modes(SessionState& session, const Settings& source);

// These return the command tag.
[[nodiscard]] std::string run_set_command(SessionState& session,
                                          const PgQuery__VariableSetStmt& command);
[[nodiscard]] std::string run_discard_command(SessionState& session,
                                              const PgQuery__DiscardStmt& command);

[[nodiscard]] std::shared_ptr<const Plan> describe_show_command(
    const PgQuery__VariableShowStmt& command);
// Stores the rows in the SHOW statement's `portal`.
void run_show_command(SessionState& session, Portal& portal);

// Sends ParameterStatus for each reported setting that the client has not been told.
void report_changed_settings(SessionState& session);

}  // namespace quorate::sql
