#include "sql/session/subtransaction.h"

#include <algorithm>

#include "sql/session/notifications/session_listener.h"
#include "sql/session/session_state.h"

namespace quorate::sql {

Subtransaction::Subtransaction(SessionState& session)
    : settings_(session.transaction.get_settings().create_checkpoint()),
      schema_state_(session.environment.get_schema().savepoint_state),
      portal_count_(session.portals.get_created_count()),
      listen_command_count_(session.listener ? session.listener->get_command_count() : 0) {
  if (Transaction* attempt = session.transaction.find_attempt()) {
    savepoint_ = attempt->create_savepoint();
  }
}

void Subtransaction::roll_back(SessionState& session, std::uint64_t min_lock_position) const {
  restore_state(session, &Transaction::roll_back_to, min_lock_position);
}

void Subtransaction::discard_work(SessionState& session) const {
  restore_state(session, &Transaction::discard_statement);
  session.replay_log.discard_entries_after(savepoint_.trace.command_count);
}

void Subtransaction::release_locks(SessionState& session) const {
  if (Transaction* attempt = session.transaction.find_attempt()) {
    attempt->get_locks().release_locks_after(find_kept_lock_position(session));
  }
}

// An older portal has locked all its rows at once, and will return the remaining ones.
std::uint64_t Subtransaction::find_kept_lock_position(SessionState& session) const {
  std::uint64_t position = savepoint_.lock_position;
  session.portals.visit_portals([&](const Portal& portal) {
    if (portal.creation_index < portal_count_ && portal.execution && !portal.is_past_end) {
      position = std::max(position, portal.lock_position);
    }
  });
  return position;
}

void Subtransaction::restore_state(SessionState& session, UndoMethod undo_writes,
                                   std::uint64_t min_lock_position) const {
  session.portals.close_portals_if(
      [this](const Portal& portal) { return portal.creation_index >= portal_count_; });
  session.transaction.get_settings().roll_back_to(settings_);
  if (session.listener) {
    session.listener->roll_back_to(listen_command_count_);
  }
  SchemaSession& schema = session.environment.get_schema();
  schema.savepoint_state = schema_state_;
  if (Transaction* attempt = session.transaction.find_attempt()) {
    Savepoint savepoint = savepoint_;
    savepoint.lock_position = std::max(find_kept_lock_position(session), min_lock_position);
    (attempt->*undo_writes)(savepoint);
    session.environment.attach_transaction(*attempt);
    schema.finish_rollback_to(savepoint_.writes);
    // Another type may take a freed OID, or another label a sort key, and would give the portal's
    // values another meaning. No command can continue a portal that has failed.
    session.portals.close_portals_if([&](const Portal& portal) {
      return !portal.has_failed && !portal.is_held &&
             (portal.type_change_count > schema_state_.type_change_count ||
              (portal.next_oid != 0 &&
               portal.next_oid > session.environment.get_catalog().get_header().next_oid));
    });
  }
}

void SavepointStack::create_savepoint(std::string_view name) {
  if (savepoints_.size() >= max_savepoint_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a transaction cannot have more than {} savepoints", max_savepoint_count);
  }
  savepoints_.push_back({std::string(name), Subtransaction(session_)});
}

auto SavepointStack::resolve_savepoint(std::string_view name)
    -> std::vector<NamedSavepoint>::iterator {
  for (auto position = savepoints_.end(); position != savepoints_.begin();) {
    if ((--position)->name == name) {
      return position;
    }
  }
  throw_sql_error(SqlState::invalid_savepoint_specification, "savepoint \"{}\" does not exist",
                  name);
}

std::shared_ptr<const Settings> SavepointStack::release_savepoint(std::string_view name) {
  const auto savepoint = resolve_savepoint(name);
  std::shared_ptr<const Settings> settings = savepoint->subtransaction.get_settings().current;
  savepoints_.erase(savepoint, savepoints_.end());
  return settings;
}

void SavepointStack::roll_back_to(std::string_view name) {
  savepoints_.erase(resolve_savepoint(name) + 1, savepoints_.end());
  savepoints_.back().subtransaction.roll_back(session_);
}

}  // namespace quorate::sql
