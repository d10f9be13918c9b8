#include "sql/session/compiled/detached_commits.h"

#include <utility>

#include "common/assert.h"
#include "sql/session/transaction_commands.h"

namespace quorate::sql {
namespace {

// A longer attempt is worth keeping: if a lock or the age of its snapshot prevents its commit, it
// may then be validated instead of running again.
constexpr Duration max_attempt_duration = std::chrono::milliseconds(5);

}  // namespace

bool can_detach_commit(SessionState& session, ReplayPolicy replay_policy) {
  const Settings& settings = session.environment.get_settings();
  return session.allows_detached_commits && replay_policy == ReplayPolicy::if_hot &&
         settings.request_compilation != RequestCompilation::off &&
         settings.get_isolation_level() == IsolationLevel::serializable &&
         session.effects == EffectSet{Effect::write} && !session.listener && !session.feed &&
         session.transaction.get_locks().is_idle() && session.portals.get_named_portals().empty() &&
         (settings.request_compilation == RequestCompilation::force ||
          session.monitor.get_request_duration() <= max_attempt_duration);
}

void Session::allow_detached_commits() {
  state_->allows_detached_commits = true;
}

bool Session::has_detached_commit() const {
  return state_->detached_commit.is_pending();
}

void Session::submit_detached_commit(Task continuation) {
  SessionState& session = *state_;
  QUORATE_ASSERT(session.can_restart(), "a detached commit could not run again after a rejection");
  session.replay_log.clear_entries();
  session.environment.get_shard().detached_commit_count.fetch_add(1, std::memory_order_relaxed);
  session.detached_commit.submit_write_set(session.monitor, std::move(continuation));
  session.monitor.begin_detached_wait();
}

void Session::finish_detached_commit(bool ends_query) {
  SessionState& session = *state_;
  session.monitor.end_detached_wait();
  try {
    session.transaction.record_commit(session.detached_commit.finish_commit());
  } catch (...) {
    // The rollback does this only with an attempt.
    session.environment.get_schema().finish_rollback();
    roll_back_transaction(session);
    if (ends_query) {
      session.retract_command_complete();
    }
    throw;
  }
  finish_committed_transaction(session);
}

}  // namespace quorate::sql
