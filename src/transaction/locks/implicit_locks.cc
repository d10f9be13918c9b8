#include "transaction/locks/implicit_locks.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <set>
#include <utility>

#include "transaction/locks/written_runs.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// From this many aborts on, a retry locks the keys that it has lost on.
constexpr int min_locking_abort_count = 2;
// From this many on, it locks all that it has certified, before its first read.
constexpr int min_covering_abort_count = 4;
constexpr std::size_t min_large_key_count = 1024;
constexpr std::size_t max_compared_key_count = 16;
constexpr std::size_t max_remembered_size = 2048;
// Every node's applier indexes the intervals of a request in one step.
constexpr std::size_t max_cover_size = std::size_t{64} << 10U;
// The same step may take this much for a retry, whose lock keeps other commits waiting.
constexpr std::size_t max_retry_cover_size = std::size_t{256} << 10U;
// For all locks of one implicit transaction, each of which gets half of the remainder.
constexpr Duration total_wait_budget = 120s;
constexpr std::size_t max_unbudgeted_key_count = 32;
// A client that pauses between statements delays other writers by at most this much.
constexpr Duration max_client_lifetime = 10s;
constexpr Duration max_rerun_lifetime = 60s;

// Time for the grant to arrive, and for an attempt that is slower than the last one.
Duration get_lifetime(Duration attempt_duration) {
  return 100ms + 3 * attempt_duration;
}

bool overlaps_range(const ConflictHistory& history, KeyRange range) {
  return std::ranges::any_of(history.intervals, [&](const KeyInterval& interval) {
    return range.begin < interval.end &&
           (interval.begin <= range.begin || interval.begin < range.end);
  });
}

std::vector<KeyInterval> cover_rows_within(std::vector<KeyInterval> intervals,
                                           std::size_t max_size) {
  std::erase_if(intervals, [](const KeyInterval& interval) { return !is_row_key(interval.begin); });
  return KeyIntervalSet(std::move(intervals), max_size).get_intervals();
}

// Of a range, only the first key.
std::set<std::string_view> list_omitted_removals(const UnchangedRows& unchanged_rows) {
  std::set<std::string_view> keys;
  for (const UnchangedRows::Row& row : unchanged_rows.get_rows()) {
    if (row.kind != MutationKind::put) {
      keys.insert(row.keys.begin);
    }
  }
  return keys;
}

// It doubles with each wait of the commit, so that a series of longer holders cannot starve it.
Duration get_reservation_timeout(Duration turn_lifetime, int blocked_commit_count) {
  const int doubling_count = std::clamp(blocked_commit_count - 2, 0, 7);
  return std::min(turn_lifetime * (1 << doubling_count), max_client_lifetime);
}

}  // namespace

std::vector<KeyInterval> cover_rows(std::vector<KeyInterval> intervals) {
  return cover_rows_within(std::move(intervals), max_cover_size);
}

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
    session->blocked_commit_count_ = session->budgeted_lock_count_ = 0;
  }
  if (session->history_ && session->history_->is_expired(start_time_)) {
    session->history_.reset();
  }
  const ConflictHistory* history = session->history_.get();
  if (history == nullptr || kind == AttemptKind::first ||
      (kind == AttemptKind::client_retriable && history->abort_count < min_covering_abort_count)) {
    is_watching_reads_ = kind == AttemptKind::client_retriable;
    return;
  }
  history_ = std::move(session->history_);
  if (history_->is_large || history_->abort_count >= min_covering_abort_count) {
    transaction_.services.conflict_histories.remove_history(*history_);
    if (lock_history()) {
      transaction_.refresh_snapshot();
    }
  }
}

void ImplicitLocks::observe_cursor(KeyRange table) {
  if (cursor_table_key_.empty()) {
    cursor_table_key_ = table.begin;
  }
  if (!is_watching_reads_) {
    return;
  }
  if (const ConflictHistory* own = find_history();
      own != nullptr && (own->cursor_table_key == table.begin || overlaps_range(*own, table))) {
    adopt_own_history();
  } else if (std::optional<ConflictHistory> shared =
                 transaction_.services.conflict_histories.take_cursor_history(table.begin)) {
    adopt_history(std::make_unique<ConflictHistory>(*std::move(shared)));
  }
}

void ImplicitLocks::adopt_matching_history(KeyRange range) {
  if (const ConflictHistory* own = find_history(); own != nullptr && overlaps_range(*own, range)) {
    adopt_own_history();
  } else if (std::optional<ConflictHistory> shared =
                 transaction_.services.conflict_histories.take_history(range)) {
    adopt_history(std::make_unique<ConflictHistory>(*std::move(shared)));
  }
}

void ImplicitLocks::adopt_own_history() {
  std::unique_ptr<ConflictHistory>& history = requester_.get_session().history_;
  transaction_.services.conflict_histories.remove_history(*history);
  adopt_history(std::move(history));
}

void ImplicitLocks::adopt_history(std::unique_ptr<ConflictHistory> history) {
  history_ = std::move(history);
  is_watching_reads_ = false;
  // Behind a queue, an attempt without a lock cannot win.
  const KeyInterval& last = history_->intervals.back();
  const bool needs_lock = history_->is_large || history_->abort_count >= min_locking_abort_count ||
                          transaction_.services.lock_client.is_blocked(
                              {last.begin, last.end}, LockMode::exclusive, requester_.get_owner());
  if (needs_lock && lock_history()) {
    // The lock follows the snapshot, so the attempt cannot win without a later one.
    transaction_.request_retry(RetryReason::implicit_lock);
    history_->cursor_table_key = cursor_table_key_;
  }
}

bool ImplicitLocks::lock_history() {
  const Duration max_lifetime =
      kind_ == AttemptKind::server_rerun ? max_rerun_lifetime : max_client_lifetime;
  if (history_->attempt_duration > max_lifetime) {
    return false;
  }
  const Duration lifetime = std::min(get_lifetime(history_->attempt_duration), max_lifetime);
  // A session that keeps losing on single rows must get its turn among their explicit holders too.
  const bool is_own_row_retry =
      history_->owner_number == requester_.get_owner().number &&
      std::ranges::all_of(history_->intervals, &KeyInterval::is_single_key);
  const int doubling_count = is_own_row_retry ? std::clamp(history_->abort_count - 1, 0, 7) : 0;
  try {
    lock_intervals(
        history_->intervals, lifetime, std::min(lifetime * (1 << doubling_count), max_lifetime),
        history_->interval_modes, requires_wait_budget() ? take_wait_budget() : Duration::zero());
  } catch (const NotPrimaryError&) {
    // It may be a stale read. A write is refused later.
    return false;
  }
  return true;
}

bool ImplicitLocks::requires_wait_budget() const {
  const std::vector<KeyInterval>& intervals = history_->intervals;
  return kind_ == AttemptKind::server_rerun &&
         transaction_.services.channel->get_cluster_version() >= ClusterVersion::v6 &&
         (intervals.size() > max_unbudgeted_key_count ||
          !std::ranges::all_of(intervals, &KeyInterval::is_single_key));
}

bool ImplicitLocks::try_add_replay(const ImplicitLocks& replay) {
  if (replay.has_unlisted_rows()) {
    return false;
  }
  referenced_rows_.add_rows(replay.referenced_rows_);
  rekeyed_rows_.add_rows(replay.rekeyed_rows_);
  if (write_cover_) {
    write_cover_ = write_cover_->get_union(replay.compute_write_cover(), max_cover_size);
  }
  return true;
}

Duration ImplicitLocks::take_wait_budget() {
  constexpr int max_halving_count = 16;
  return total_wait_budget /
         (1 << std::min(++requester_.get_session().budgeted_lock_count_, max_halving_count));
}

void ImplicitLocks::lock_intervals(std::vector<KeyInterval> intervals, Duration lifetime,
                                   Duration blocker_timeout, std::vector<LockMode> interval_modes,
                                   Duration wait_budget) {
  if (intervals.empty()) {
    return;
  }
  ++transaction_.services.counters.implicit_lock_count;
  LockRequest request{
      .kind = LockKind::retry, .intervals = std::move(intervals), .lifetime = lifetime};
  if (!interval_modes.empty()) {
    request.kind = LockKind::shared_retry;
    request.mode = std::ranges::max(interval_modes);
    request.interval_modes = std::move(interval_modes);
  }
  if (wait_budget > Duration::zero()) {
    request.kind = LockKind::shared_retry;
    request.wait_budget = wait_budget;
  }
  std::unique_ptr<LockHandle> handle = requester_.submit_request({std::move(request)});
  if (requester_.wait_for_decision(*handle, blocker_timeout) == LockState::granted) {
    retry_lock_ = std::move(handle);
  }
}

// Usually the holder changes the key, and this transaction has lost anyway. So the first wait takes
// no turn in the queue, which would cost everybody behind it a round trip.
void ImplicitLocks::wait_for_write_lock(std::string_view key, bool is_staged, bool may_take_turn,
                                        UnchangedRows& unchanged_rows) {
  const WriteBuffer& writes = transaction_.writes;
  was_blocked_ = true;
  write_turn_.reset();
  const std::optional<LockMode> unchanged_row_mode = unchanged_rows.find_write_mode(key);
  // The turn of a batch on the sequencer omits its unchanged rows.
  const bool is_probe = !(may_take_turn || unchanged_row_mode) ||
                        requester_.get_session().blocked_commit_count_++ == 0;
  // The commit needs all of its rows at once, so a turn has all of them.
  std::vector<KeyInterval> turn =
      is_probe ? std::vector<KeyInterval>() : compute_turn_cover(unchanged_rows);
  if (unchanged_row_mode && unchanged_rows.has_ranges()) {
    unchanged_rows.exclude_other_keys(transaction_.services.lock_client.list_locks());
    if (!unchanged_rows.find_write_mode(key)) {
      return reserve_turn(std::move(turn));
    }
  }
  if (is_staged || has_unlisted_rows()) {
    // `key` may be any key of a holder within the cover, even one that does not conflict.
    const WriteConflicts conflicts = find_commit_conflicts(compute_commit_cover());
    if (conflicts.blocked_key || unchanged_row_mode || !is_listed_reference(key)) {
      reserve_turn(std::move(turn));
      if (conflicts.blocked_key) {
        request_turn(*conflicts.blocked_key, conflicts.blocked_mode, std::nullopt);
      } else if (unchanged_row_mode) {
        request_turn(key, *unchanged_row_mode, std::nullopt);
      }
      return;
    }
  }
  const auto find_write = [&](std::string_view row_key) {
    return is_staged ? nullptr : writes.find(row_key, writes.get_position());
  };
  const std::set<std::string_view> omitted_removals = list_omitted_removals(unchanged_rows);
  const auto is_removed = [&](const std::string& row_key) {
    const BufferedWrite* write = find_write(row_key);
    return omitted_removals.contains(row_key) ||
           rekeyed_rows_.get_uncertified_keys().contains(row_key) ||
           (write != nullptr && write->mutation.kind != MutationKind::put);
  };
  LockMode mode = unchanged_row_mode.value_or(LockMode::row_exclusive);
  const bool is_written = find_write(key) != nullptr || unchanged_row_mode;
  if (!is_written && is_listed_reference(key)) {
    mode = LockMode::row_share;
    turn = is_probe ? std::vector<KeyInterval>() : cover_rows(list_references());
  } else if (!is_written || is_removed(std::string(key))) {
    // A replay may remove a key that the first execution has not written.
    mode = LockMode::removal;
  }
  // The commit waits only for single keys that need `mode`. It reserves the other intervals.
  std::optional<std::vector<KeyInterval>> awaited_keys;
  if (!is_probe && std::ranges::all_of(turn, &KeyInterval::is_single_key)) {
    awaited_keys.emplace();
    for (KeyInterval& keys : std::exchange(turn, {})) {
      const bool needs_mode = mode != LockMode::removal || is_removed(keys.begin);
      (needs_mode ? *awaited_keys : turn).push_back(std::move(keys));
    }
  }
  reserve_turn(std::move(turn));
  request_turn(key, mode, std::move(awaited_keys));
}

bool ImplicitLocks::is_listed_reference(std::string_view key) const {
  return !has_unlisted_rows() &&
         std::ranges::count(list_references(), KeyInterval::from_read({.key = key})) != 0;
}

std::vector<KeyInterval> ImplicitLocks::compute_turn_cover(const UnchangedRows& unchanged_rows) {
  std::vector<KeyInterval> intervals = compute_commit_cover().get_intervals();
  for (const UnchangedRows::Row& row : unchanged_rows.get_rows()) {
    intervals.push_back(row.keys);
  }
  return cover_rows(std::move(intervals));
}

void ImplicitLocks::reserve_turn(std::vector<KeyInterval> intervals) {
  if (intervals.empty() ||
      (cover_reservation_ && cover_reservation_->get_ticket().state <= LockState::granted)) {
    return;
  }
  LockRequest request{.kind = LockKind::retry,
                      .mode = LockMode::removal,
                      .intervals = std::move(intervals),
                      .lifetime = get_turn_lifetime()};
  if (transaction_.services.channel->get_cluster_version() >= ClusterVersion::v6) {
    request.kind = LockKind::shared_retry;
    // take_wait_budget() would reduce the budget of a later attempt's lock.
    request.wait_budget = total_wait_budget / 2;
  }
  cover_reservation_ = requester_.submit_request({std::move(request)});
  // This node then knows every earlier request.
  std::ignore = transaction_.wait_for_barrier();
}

std::optional<StagedKeys> ImplicitLocks::make_staged_keys(bool is_staged) {
  if (!has_unlisted_rows()) {
    if (!is_staged) {
      // The sequencer treats every key of a cover as a removal.
      std::vector<KeyInterval> rows;
      for (const std::string& key : rekeyed_rows_.get_uncertified_keys()) {
        rows.push_back(KeyInterval::from_read({.key = key}));
      }
      return rows.empty() ? std::nullopt
                          : std::optional(StagedKeys{KeyIntervalSet(std::move(rows)), {}});
    }
    if (!was_blocked_) {
      return StagedKeys();
    }
  }
  KeyIntervalSet cover = compute_commit_cover();
  std::vector<LockId> compatible_ids = find_commit_conflicts(cover).compatible_ids;
  return StagedKeys{std::move(cover), std::move(compatible_ids)};
}

bool ImplicitLocks::has_large_references() const {
  return referenced_rows_.is_large();
}

bool ImplicitLocks::has_unlisted_rows() const {
  return has_large_references() || rekeyed_rows_.is_large();
}

bool ImplicitLocks::is_covered_by(const LockClaim& claim) const {
  const std::optional<StagedKeys>& staged = claim.staged_keys;
  return !has_unlisted_rows() &&
         std::ranges::includes(claim.referenced_rows, referenced_rows_.get_uncertified_keys()) &&
         std::ranges::all_of(rekeyed_rows_.get_uncertified_keys(), [&](const std::string& key) {
           return staged && staged->compatible_ids.empty() && staged->cover.contains(key);
         });
}

KeyIntervalSet ImplicitLocks::compute_commit_cover() {
  std::vector<KeyInterval> intervals = get_write_cover().get_intervals();
  if (has_large_references()) {
    std::ranges::move(referenced_rows_.list_spans(), std::back_inserter(intervals));
  }
  return KeyIntervalSet(std::move(intervals));
}

WriteConflicts ImplicitLocks::find_commit_conflicts(const KeyIntervalSet& cover) {
  return find_write_conflicts(transaction_.services.lock_client, requester_.get_owner(),
                              transaction_.writes, rekeyed_rows_,
                              has_large_references() ? &referenced_rows_ : nullptr, cover);
}

std::vector<std::string> ImplicitLocks::list_referenced_rows() const {
  const std::set<std::string>& keys = referenced_rows_.get_uncertified_keys();
  if (keys.empty() || referenced_rows_.is_large()) {
    return {};
  }
  return {keys.begin(), keys.end()};
}

std::vector<KeyInterval> ImplicitLocks::list_references() const {
  std::vector<KeyInterval> references;
  references.reserve(referenced_rows_.get_uncertified_keys().size());
  for (const std::string& key : referenced_rows_.get_uncertified_keys()) {
    references.push_back(KeyInterval::from_read({.key = key}));
  }
  transaction_.reads.visit_recorded_reads([&references](const CertifiedRead& read) {
    if (read.kind == ReadKind::existence) {
      references.push_back(KeyInterval::from_read(read));
    }
  });
  return references;
}

Duration ImplicitLocks::get_turn_lifetime() const {
  return std::min(get_lifetime(get_attempt_duration()), max_client_lifetime);
}

void ImplicitLocks::request_turn(std::string_view key, LockMode mode,
                                 std::optional<std::vector<KeyInterval>> intervals) {
  const LockKind kind = intervals ? LockKind::write : LockKind::probe;
  std::vector<KeyInterval> requested = std::move(intervals).value_or(std::vector<KeyInterval>());
  requested.push_back(KeyInterval::from_read({.key = key}));
  std::unique_ptr<LockHandle> handle =
      requester_.submit_request({{.kind = kind,
                                  .mode = mode,
                                  .intervals = std::move(requested),
                                  .lifetime = get_turn_lifetime()}});
  // Later requests queue behind a waiting reservation, whose lifetime begins only at its grant.
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  std::optional<MonotonicTime> deadline;
  if (cover_reservation_) {
    deadline = start_time + get_reservation_timeout(get_turn_lifetime(),
                                                    requester_.get_session().blocked_commit_count_);
  }
  LockState state = requester_.wait_for_decision(*handle, std::nullopt, deadline);
  if (state == LockState::waiting && deadline && SystemClock().get_monotonic_time() >= *deadline) {
    cover_reservation_.reset();
    // The lock timeout applies to both waits in sum.
    const Duration timeout =
        transaction_.client != nullptr ? transaction_.client->get_lock_timeout() : Duration::zero();
    deadline = timeout > Duration::zero() ? std::optional(start_time + timeout) : std::nullopt;
    state = requester_.wait_for_decision(*handle, std::nullopt, deadline);
  }
  if (state == LockState::granted) {
    write_turn_ = std::move(handle);
  } else if (state != LockState::lost) {
    throw_if_lock_failed(state);
  }
}

const KeyIntervalSet& ImplicitLocks::get_write_cover() {
  if (!write_cover_) {
    write_cover_ = compute_write_cover();
  }
  return *write_cover_;
}

KeyIntervalSet ImplicitLocks::compute_write_cover() const {
  KeyIntervalSet cover;
  const WriteIndex& index = transaction_.writes.get_index();
  const auto cover_writes = [&] {
    for (WriteIndex::Reader reader = index.read_entries(); const auto entry = reader.read_next();) {
      cover.append_key(entry->key, max_cover_size);
    }
  };
  // Many writes may have been spilled to files.
  if (index.estimate_key_count() >= min_large_key_count) {
    run_on_reader_thread(cover_writes);
  } else {
    cover_writes();
  }
  return cover;
}

std::vector<KeyInterval> ImplicitLocks::cover_keys(std::string_view conflicting_key) const {
  std::vector<KeyInterval> intervals = compute_write_cover().get_intervals();
  // Widened intervals would stop the writers of all rows between the keys.
  if (!std::ranges::all_of(intervals, &KeyInterval::is_single_key)) {
    const std::shared_ptr<const Snapshot> latest = transaction_.services.storage.get_snapshot();
    run_on_reader_thread([&] {
      const bool includes_new_keys =
          transaction_.writes.contains_key(conflicting_key) &&
          !read_row(*transaction_.snapshot, conflicting_key, nullptr).is_present();
      intervals =
          list_written_runs(transaction_.writes, *latest, includes_new_keys, max_retry_cover_size);
    });
  }
  transaction_.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (read.kind != ReadKind::existence) {
      intervals.push_back(KeyInterval::from_read(read));
    }
  });
  return cover_rows_within(std::move(intervals), max_retry_cover_size);
}

// A scanned range that contains the key, or else the key alone.
KeyInterval ImplicitLocks::find_read_interval(std::string_view key) const {
  std::optional<CertifiedRead> found;
  for (const ReadSet* reads : {&transaction_.reads, &transaction_.query_reads}) {
    reads->visit_recorded_reads([&](const CertifiedRead& read) {
      if (!found && read.kind == ReadKind::range &&
          KeyRange{read.key, read.range_end}.contains(key)) {
        found = read;
      }
    });
  }
  return KeyInterval::from_read(found.value_or(CertifiedRead{.key = key}));
}

// An attempt may have ended before its writes, so one that keeps losing shares nothing.
std::vector<LockMode> ImplicitLocks::choose_interval_modes(const ConflictHistory& history) const {
  const WriteIndex& index = transaction_.writes.get_index();
  if (history.abort_count >= min_covering_abort_count ||
      index.estimate_key_count() >= min_large_key_count) {
    return {};
  }
  std::vector<LockMode> modes;
  for (const KeyInterval& interval : history.intervals) {
    const bool is_shared =
        is_row_key(interval.begin) && !index.contains_key_in({interval.begin, interval.end});
    modes.push_back(is_shared ? LockMode::share : LockMode::exclusive);
  }
  return std::ranges::count(modes, LockMode::share) > 0 ? modes : std::vector<LockMode>();
}

void ImplicitLocks::record_conflict(const ConflictError& conflict, bool is_at_commit) {
  SessionLocks* session = requester_.find_session();
  const bool is_client_retriable = kind_ == AttemptKind::client_retriable;
  // No lock prevents the expiry of a row, which has no key.
  // One on a sequence would block the session's own setval, which commits under another owner.
  if (session == nullptr || conflict.key.empty() ||
      (conflict.key < first_row_key && conflict.key.front() != catalog_key_prefix)) {
    return;
  }
  if (is_rerun_uncertified_ && kind_ == AttemptKind::first) {
    session->history_.reset();
    return;
  }
  // A staged transaction has too few attempts to wait for more losses.
  const bool is_large =
      transaction_.writes.get_index().estimate_key_count() >= min_large_key_count ||
      conflict.was_staged;
  // Exclusive locks would turn the autocommit writers of a hot row into a queue that never ends.
  if (was_blocked_ && !is_client_retriable && !is_large && !retry_lock_) {
    session->write_turn_ = std::move(write_turn_);
    session->history_ = std::move(history_);
    return;
  }
  // After an attempt that has outlasted its lock, other writers get their turn. A shared lock that
  // has ended early has instead given way to another holder's write.
  const auto has_given_way = [this] {
    return !history_->interval_modes.empty() &&
           2 * get_attempt_duration() < get_lifetime(history_->attempt_duration);
  };
  // No lock on the previous attempt's keys could have prevented this loss, as when a client draws
  // new keys for each retry.
  const auto is_unrelated = [&] {
    return history_->certified_keys && !history_->certified_keys->contains(conflict.key) &&
           !overlaps_range(*history_, find_read_interval(conflict.key).get_range());
  };
  transaction_.record_cursor_ranges();
  if (!history_ || (retry_lock_ && !retry_lock_->is_granted() && !has_given_way()) ||
      (is_row_key(conflict.key) && is_unrelated())) {
    history_ = std::make_unique<ConflictHistory>();
  }
  ConflictHistory& history = *history_;
  history.certified_keys.reset();
  if (is_at_commit && is_client_retriable && !is_large) {
    history.certified_keys.emplace(cover_keys(conflict.key), max_remembered_size);
  }
  if (++history.abort_count >= min_covering_abort_count || is_large) {
    history.intervals = cover_keys(conflict.key);
  }
  const auto add_interval = [&history](KeyInterval interval) {
    std::erase(history.intervals, interval);
    history.intervals.push_back(std::move(interval));
  };
  add_interval(find_read_interval(conflict.key));
  // The verdict names one key, but the retry must lock before it reads any that is contended. One
  // that then lost on another of its rows would waste its turn.
  if (const WriteIndex& index = transaction_.writes.get_index();
      is_client_retriable && index.estimate_key_count() <= max_compared_key_count) {
    for (WriteIndex::Reader reader = index.read_entries(); const auto entry = reader.read_next();) {
      if (!is_row_key(entry->key)) {
        continue;
      }
      KeyInterval interval = KeyInterval::from_read({.key = entry->key});
      if (transaction_.has_row_changed(entry->key)) {
        add_interval(std::move(interval));
      } else if (history.intervals.size() < max_compared_key_count &&
                 !overlaps_range(history, {entry->key, {}}) &&
                 read_row(*transaction_.snapshot, entry->key, nullptr).is_present()) {
        history.intervals.insert(history.intervals.begin(), std::move(interval));
      }
    }
  }
  history.is_large = is_large && is_row_key(conflict.key);
  history.interval_modes = choose_interval_modes(history);
  history.has_read_conflict = !transaction_.writes.contains_key(conflict.key);
  history.attempt_duration = get_attempt_duration();
  history.abort_time = SystemClock().get_monotonic_time();
  history.owner_number = requester_.get_owner().number;
  if (is_client_retriable) {
    transaction_.services.conflict_histories.add_history(history);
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
  return holds_intervals() && history_ && overlaps_range(*history_, {key, {}});
}

std::vector<LockHandle*> ImplicitLocks::get_handles() const {
  std::vector<LockHandle*> handles;
  for (LockHandle* handle : {retry_lock_.get(), write_turn_.get(), cover_reservation_.get()}) {
    if (handle != nullptr) {
      handles.push_back(handle);
    }
  }
  return handles;
}

}  // namespace quorate
