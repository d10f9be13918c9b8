#include "transaction/locks/implicit_locks.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "transaction/locks/key_cover.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Conflicts on changing keys are likely to end by themselves, and locks would only delay others.
// From this many aborts on, a retry locks nevertheless. See journal/starvation.md.
constexpr int min_locking_abort_count = 4;
constexpr std::size_t max_compared_key_count = 16;
// A client that pauses between statements delays other writers by at most this much.
constexpr Duration max_client_lifetime = 10s;
constexpr Duration max_rerun_lifetime = 60s;

// Time for the grant to arrive, and for an attempt that is slower than the last one.
Duration get_lifetime(Duration attempt_duration) {
  return 100ms + 3 * attempt_duration;
}

bool overlaps_range(const std::vector<KeyInterval>& intervals, KeyRange range) {
  return std::ranges::any_of(intervals, [&](const KeyInterval& interval) {
    return range.begin < interval.end &&
           (interval.begin <= range.begin || interval.begin < range.end);
  });
}

bool overlaps_range(const KeyCover& cover, KeyRange range) {
  return overlaps_range(cover.exclusive_intervals, range) ||
         overlaps_range(cover.shared_intervals, range);
}

}  // namespace

void ImplicitLocks::begin_attempt(AttemptKind kind) {
  kind_ = kind;
  start_time_ = SystemClock().get_monotonic_time();
  SessionLocks* session = requester_.find_session();
  if (session == nullptr) {
    return;
  }
  if (kind == AttemptKind::server_rerun) {
    write_turn_ = std::move(session->write_turn_);
  } else {
    session->write_turn_.reset();
    session->blocked_commit_count_ = 0;
  }
  if (session->history_ && session->history_->is_expired(start_time_)) {
    session->history_.reset();
  }
  const ConflictHistory* history = session->history_.get();
  if (history == nullptr || kind == AttemptKind::first ||
      (kind == AttemptKind::client_retriable && history->abort_count < min_locking_abort_count)) {
    is_watching_reads_ = kind == AttemptKind::client_retriable;
    return;
  }
  history_ = std::move(session->history_);
  if (history_->is_large || history_->abort_count >= min_locking_abort_count) {
    transaction_.get_services().conflict_histories.remove_history(*history_);
    lock_history(AdvancePoint::between_commands);
  }
}

void ImplicitLocks::adopt_matching_history(KeyRange range) {
  SharedConflictHistories& shared_histories = transaction_.get_services().conflict_histories;
  std::unique_ptr<ConflictHistory>& own_history = requester_.get_session().history_;
  // If this is the session's own retry after all, it must not continue with a lower count.
  const int min_abort_count = own_history ? own_history->abort_count : 0;
  if (own_history && overlaps_range(own_history->cover, range)) {
    history_ = std::move(own_history);
    shared_histories.remove_history(*history_);
  } else if (std::optional<ConflictHistory> shared =
                 shared_histories.take_history(range, min_abort_count)) {
    history_ = std::make_unique<ConflictHistory>(*std::move(shared));
  } else {
    return;
  }
  is_watching_reads_ = false;
  if (history_->is_large || history_->has_repeated_conflict ||
      history_->abort_count >= min_locking_abort_count) {
    lock_history(AdvancePoint::within_command);
  }
}

void ImplicitLocks::lock_history(AdvancePoint point) {
  const Duration max_lifetime =
      kind_ == AttemptKind::server_rerun ? max_rerun_lifetime : max_client_lifetime;
  if (history_->attempt_duration > max_lifetime) {
    return;
  }
  KeyCover cover = history_->cover;
  // A replay usually repairs a read of a hot row, whose writers the lock would stop.
  if (kind_ == AttemptKind::client_retriable && transaction_.get_trace().is_enabled() &&
      !history_->is_large && history_->abort_count < min_locking_abort_count) {
    cover.shared_intervals.clear();
  }
  lock_keys(std::move(cover), std::min(get_lifetime(history_->attempt_duration), max_lifetime));
  try {
    std::ignore = transaction_.try_advance_snapshot(point);
  } catch (const ConflictError&) {
    // It may only read, and then must not abort. Otherwise it will lose, with the lock or without.
    retry_lock_.reset();
  }
}

void ImplicitLocks::lock_keys(KeyCover cover, Duration lifetime) {
  LockRequest request{.kind = LockKind::retry,
                      .intervals = std::move(cover.exclusive_intervals),
                      .lifetime = lifetime};
  if (!cover.shared_intervals.empty()) {
    request.mode = LockMode::share;
    request.exclusive_interval_count = static_cast<std::uint32_t>(request.intervals.size());
    std::ranges::move(cover.shared_intervals, std::back_inserter(request.intervals));
  }
  if (request.intervals.empty() || !requester_.can_lock()) {
    return;
  }
  ++transaction_.get_services().counters.implicit_lock_count;
  std::unique_ptr<LockHandle> handle = requester_.submit_request({std::move(request)});
  try {
    if (requester_.wait_for_decision(*handle) == LockState::granted) {
      retry_lock_ = std::move(handle);
      granted_wait_duration_ = requester_.get_wait_duration();
    }
  } catch (const NotPrimaryError&) {
    // It may be a stale read, which needs no quorum. A write is refused at its commit.
    retry_lock_.reset();
  }
}

// Usually the holder changes the key, and this transaction has lost anyway. So the first wait takes
// no turn in the queue, which would cost every later waiter a round trip.
void ImplicitLocks::wait_for_writers_turn(std::string_view key, bool is_staged) {
  const WriteBuffer& writes = transaction_.get_workspace().writes;
  was_blocked_ = true;
  write_turn_.reset();
  const bool is_probe = requester_.get_session().blocked_commit_count_++ == 0;
  const BufferedWrite* write = is_staged ? nullptr : writes.find_write(key, writes.get_position());
  // A replay may remove a key that the first execution has not written.
  const MutationKind default_kind = is_staged ? MutationKind::put : MutationKind::remove;
  std::vector<KeyInterval> intervals;
  if (!is_probe) {
    intervals = cover_written_rows(writes);
  }
  intervals.push_back(KeyInterval::from_read({.key = key}));
  std::unique_ptr<LockHandle> handle = requester_.submit_request(
      {{.kind = is_probe ? LockKind::probe : LockKind::write,
        .mode = get_write_lock_mode(write != nullptr ? write->mutation.kind : default_kind),
        .intervals = std::move(intervals),
        .lifetime = std::min(get_lifetime(get_attempt_duration()), max_client_lifetime)}});
  const LockState state = requester_.wait_for_decision(*handle);
  if (state == LockState::granted) {
    write_turn_ = std::move(handle);
  } else if (state != LockState::lost && state != LockState::table_full) {
    throw_if_lock_failed(state);
  }
}

// A scanned range that contains the key, or else the key alone.
KeyInterval ImplicitLocks::find_read_interval(std::string_view key) const {
  std::optional<CertifiedRead> found;
  for (const ReadSet* reads :
       {&transaction_.get_workspace().reads, &transaction_.get_workspace().query_reads}) {
    reads->visit_recorded_reads([&](const CertifiedRead& read) {
      if (!found && read.kind == ReadKind::range &&
          KeyRange{read.key, read.range_end}.contains(key)) {
        found = read;
      }
    });
  }
  return KeyInterval::from_read(found.value_or(CertifiedRead{.key = key}));
}

void ImplicitLocks::add_contended_intervals(ConflictHistory& history,
                                            std::string_view conflicting_key) const {
  const WriteIndex& index = transaction_.get_workspace().writes.get_index();
  std::vector<KeyInterval>& intervals = history.contended_intervals;
  const auto add_interval = [&, earlier_count = std::ssize(intervals)](KeyInterval interval) {
    const auto known = std::ranges::find(intervals, interval);
    if (known == intervals.end()) {
      history.cover.shared_intervals.push_back(interval);
      intervals.push_back(std::move(interval));
    } else if (known - intervals.begin() < earlier_count) {
      history.has_repeated_conflict |=
          interval.is_single_key() || index.contains_key_in({interval.begin, interval.end});
    }
  };
  add_interval(find_read_interval(conflicting_key));
  // The verdict names one key, but the retry must lock before it reads any that is contended.
  if (kind_ == AttemptKind::client_retriable &&
      index.estimate_key_count() <= max_compared_key_count) {
    for (WriteIndex::Reader reader = index.read_entries(); const auto entry = reader.read_next();) {
      if (is_row_key(entry->key) && transaction_.has_row_changed(entry->key)) {
        add_interval(KeyInterval::from_read({.key = entry->key}));
      }
    }
  }
}

// A lock that expired or gave way while its holder waited for another one does not count.
bool ImplicitLocks::has_outlasted_lock() const {
  return retry_lock_ && !retry_lock_->is_granted() &&
         requester_.get_wait_duration() == granted_wait_duration_;
}

void ImplicitLocks::record_conflict(const ConflictError& conflict,
                                    std::vector<KeyInterval> locked_keys) {
  SessionLocks* session = requester_.find_session();
  const bool is_client_retriable = kind_ == AttemptKind::client_retriable;
  // No lock prevents the expiry of a row, which has no key.
  if (session == nullptr || conflict.key.empty() || conflict.key == revoked_lock_key) {
    return;
  }
  const Workspace& workspace = transaction_.get_workspace();
  const bool is_large = workspace.writes.get_index().estimate_key_count() >= min_large_key_count;
  // Exclusive locks would turn the autocommit writers of a hot row into a queue that never ends.
  if (was_blocked_ && !is_client_retriable && !is_large && !retry_lock_) {
    session->write_turn_ = std::move(write_turn_);
    session->history_ = std::move(history_);
    return;
  }
  // After a stalled attempt, other writers get their turn.
  if (!history_ || has_outlasted_lock()) {
    history_ = std::make_unique<ConflictHistory>();
  }
  transaction_.get_reader().record_cursor_ranges();
  ConflictHistory& history = *history_;
  ++history.abort_count;
  add_contended_intervals(history, conflict.key);
  std::ranges::move(locked_keys, std::back_inserter(history.cover.exclusive_intervals));
  extend_key_cover(history.cover, workspace);
  history.is_large = is_large && is_row_key(conflict.key);
  history.has_read_conflict = !workspace.writes.contains_key(conflict.key);
  history.attempt_duration = get_attempt_duration();
  history.abort_time = SystemClock().get_monotonic_time();
  history.owner_number = requester_.get_owner().number;
  if (is_client_retriable) {
    transaction_.get_services().conflict_histories.add_history(history);
  }
  session->history_ = std::move(history_);
}

void ImplicitLocks::finish_commit() {
  for (LockHandle* handle : get_handles()) {
    handle->mark_released();
  }
  if (kind_ == AttemptKind::client_retriable) {
    requester_.get_session().history_.reset();
  }
}

Duration ImplicitLocks::get_attempt_duration() const {
  return SystemClock().get_monotonic_time() - start_time_ - requester_.get_wait_duration();
}

const ConflictHistory* ImplicitLocks::find_history() const {
  return is_watching_reads_ ? requester_.get_session().history_.get() : history_.get();
}

bool ImplicitLocks::holds_key(std::string_view key) const {
  return holds_intervals() && history_ &&
         overlaps_range(history_->cover.exclusive_intervals, {key, {}});
}

std::vector<LockHandle*> ImplicitLocks::get_handles() const {
  std::vector<LockHandle*> handles;
  for (LockHandle* handle : {retry_lock_.get(), write_turn_.get()}) {
    if (handle != nullptr) {
      handles.push_back(handle);
    }
  }
  return handles;
}

}  // namespace quorate
