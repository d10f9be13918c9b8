#include "sql/session/client_positions.h"

#include "sql/session/session_state.h"

namespace quorate::sql {

std::string format_last_position(SessionState& session) {
  return fmt::format("{}", session.environment.get_engine().transaction_manager.get_client_position(
                               session.transaction.get_last_sequence_number()));
}

std::string read_last_position(SessionState& session) {
  if (const Transaction* attempt = session.transaction.find_attempt();
      attempt != nullptr && !session.transaction.is_in_block() &&
      (attempt->has_writes() || attempt->requires_certification())) {
    throw SqlError(SqlState::active_sql_transaction,
                   fmt::format("{} cannot include the writes of the current implicit transaction",
                               last_position_setting))
        .with_hint("Read it after COMMIT, or after the Sync message that ends the transaction.");
  }
  // A restore to an earlier version could not record which positions it abandons.
  if (session.environment.get_engine().transaction_manager.get_applied_cluster_version() <
      ClusterVersion::v6) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("{} requires cluster version 6", last_position_setting))
        .with_hint("Upgrade every node first.");
  }
  return format_last_position(session);
}

}  // namespace quorate::sql
