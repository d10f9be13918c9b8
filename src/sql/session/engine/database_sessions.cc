#include "sql/session/engine/database_sessions.h"

#include "sql/session/monitoring/peer_requests.h"

namespace quorate::sql {

std::size_t count_database_sessions(SessionState& session, Oid database_oid,
                                    bool terminates_sessions) {
  std::size_t count = 0;
  visit_cluster_sessions(session, std::nullopt, [&](const auto&, const SessionSummary& other) {
    if (other.database_oid == database_oid &&
        other.process_id != session.monitor.get_process_id()) {
      ++count;
      if (terminates_sessions) {
        signal_session(session, other, /*is_termination=*/true);
      }
    }
  });
  return count;
}

}  // namespace quorate::sql
