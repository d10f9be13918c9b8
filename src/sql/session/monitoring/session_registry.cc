#include "sql/session/monitoring/session_registry.h"

#include <algorithm>

#include <openssl/rand.h>

#include "common/assert.h"

namespace quorate::sql {

void SessionRegistry::add_session(const std::shared_ptr<SessionRecord>& record,
                                  std::optional<std::uint32_t> role_connection_limit) {
  QUORATE_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&record->key.secret),
                            sizeof(record->key.secret)) == 1,
                 "RAND_bytes() failed");
  const std::int32_t node_index = get_node_index_();
  const std::lock_guard lock(mutex_);
  std::uint32_t& session_count = session_counts_by_role_[record->role_oid];
  if (session_count >= role_connection_limit.value_or(UINT32_MAX)) {
    throw_sql_error(SqlState::too_many_connections, "too many connections for role \"{}\"",
                    record->user_name);
  }
  std::uint32_t& database_session_count = session_counts_by_database_[record->database_oid];
  if (database_session_count >= record->database_connection_limit.value_or(UINT32_MAX)) {
    throw_sql_error(SqlState::too_many_connections, "too many connections for database \"{}\"",
                    record->database_name);
  }
  ++database_session_count;
  ++session_count;
  do {
    last_session_number_ = last_session_number_ % (process_ids_per_node - 1) + 1;
    record->key.process_id = node_index * process_ids_per_node + last_session_number_;
  } while (!records_.try_emplace(record->key.process_id, record).second);
}

void SessionRegistry::remove_session(const SessionRecord& record) {
  const std::lock_guard lock(mutex_);
  records_.erase(record.key.process_id);
  if (--session_counts_by_database_[record.database_oid] == 0) {
    session_counts_by_database_.erase(record.database_oid);
  }
  if (--session_counts_by_role_[record.role_oid] == 0) {
    session_counts_by_role_.erase(record.role_oid);
  }
}

std::shared_ptr<SessionRecord> SessionRegistry::find_session(std::int32_t process_id) {
  const std::lock_guard lock(mutex_);
  const auto position = records_.find(process_id);
  return position == records_.end() ? nullptr : position->second;
}

void SessionRegistry::terminate_session(std::int32_t process_id) {
  // The lock keeps the session, and therefore its callback's target, alive.
  const std::lock_guard lock(mutex_);
  const auto position = records_.find(process_id);
  if (position != records_.end() && position->second->request_termination) {
    position->second->request_termination();
  }
}

std::vector<std::shared_ptr<SessionRecord>> SessionRegistry::list_sessions() {
  std::vector<std::shared_ptr<SessionRecord>> records;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [process_id, record] : records_) {
      records.push_back(record);
    }
  }
  std::ranges::sort(records, {}, [](const auto& record) { return record->key.process_id; });
  return records;
}

std::optional<WallTime> SessionRegistry::find_oldest_snapshot_time() {
  std::optional<WallTime> oldest_time;
  for (const std::shared_ptr<SessionRecord>& record : list_sessions()) {
    const std::lock_guard lock(record->mutex);
    if (record->activity.holds_snapshot) {
      oldest_time =
          std::min(oldest_time.value_or(WallTime::max()), record->activity.transaction_time);
    }
  }
  return oldest_time;
}

}  // namespace quorate::sql
