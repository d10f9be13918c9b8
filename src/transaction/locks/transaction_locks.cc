#include "transaction/locks/transaction_locks.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <stdexcept>
#include <utility>

#include "common/assert.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Of further keys, a statement keeps only the last, which may be that of its error.
constexpr std::size_t max_conflicting_key_count = 1024;
// A statement that has run this often certifies its SKIP LOCKED search instead of running again.
constexpr int max_search_retry_count = 3;
// How long later blocks may queue behind an online change. It doubles with each attempt.
constexpr Duration initial_queue_timeout = std::chrono::milliseconds(50);
constexpr Duration max_queue_timeout = std::chrono::seconds(1);

std::vector<KeyInterval> make_intervals(std::span<const std::string> keys) {
  std::vector<KeyInterval> intervals;
  intervals.reserve(keys.size());
  for (const std::string& key : keys) {
    intervals.push_back(KeyInterval::from_read({.key = key}));
  }
  return intervals;
}

}  // namespace

bool TransactionLocks::has_explicit_locks() const {
  const SessionLocks* session = requester_.find_session();
  return get_request_count() > 0 || !pending_inserts_.is_empty() ||
         (session != nullptr && session->has_advisory_locks());
}

void TransactionLocks::visit_required_locks(absl::FunctionRef<void(LockHandle&)> visit) const {
  std::set<const LockHandle*> shared_handles;
  for (const auto& [position, lock] : held_locks_.get_locks()) {
    if (lock.handle.use_count() == 1 || shared_handles.insert(lock.handle.get()).second) {
      visit(*lock.handle);
    }
  }
  if (deferred_write_locks_) [[unlikely]] {
    for (const auto& [position, lock] : deferred_write_locks_->get_locks()) {
      visit(*lock.handle);
    }
  }
}

void TransactionLocks::throw_if_lock_lost() {
  const std::uint64_t loss_count = transaction_.services.lock_client.get_loss_count();
  if (loss_count != checked_loss_count_) {
    // A transferred lock may still be waiting.
    visit_required_locks([](const LockHandle& handle) {
      throw_if_lock_failed(std::max(handle.get_ticket().state.load(), LockState::granted));
    });
    checked_loss_count_ = loss_count;
  }
}

std::unique_ptr<LockHandle> TransactionLocks::request_lock(LockAcquisition acquisition) {
  pipeline_locks_.release_locks();
  std::string read_set = acquisition.read_set;
  const std::string transfer_key = acquisition.transfer_key;
  std::unique_ptr<LockHandle> handle = requester_.submit_request(std::move(acquisition));
  LockState state = requester_.wait_for_decision(*handle);
  if (std::optional<TransferOffer> offer = handle->take_offer();
      offer && state == LockState::waiting) {
    if (transfers_.try_accept_offer(handle->get_number(), transfer_key, *std::move(offer),
                                    (*point_update)())) {
      return handle;
    }
    state = requester_.wait_for_decision(*handle);
  }
  throw_if_lock_failed(state);
  record_decision(*handle, std::move(read_set));
  return state == LockState::granted ? std::move(handle) : nullptr;
}

void TransactionLocks::record_decision(const LockHandle& handle, std::string read_set) {
  if (handle.get_ticket().is_early) {
    ++transaction_.services.counters.early_grant_count;
    early_grant_ = {handle.get_number(), std::move(read_set)};
  } else {
    has_statement_barrier_ = true;
  }
}

bool TransactionLocks::are_reads_certified() {
  return early_grant_.request_number != 0 &&
         early_grant_.covers_reads(transaction_.encode_speculative_reads());
}

// The report of an early grant is already on its way.
void TransactionLocks::wait_for_statement_barrier() {
  if (has_statement_barrier_) {
    return;
  }
  const HeldLocks::LockMap& locks = held_locks_.get_locks();
  if (const auto lock = locks.find(early_grant_.request_number); lock != locks.end()) {
    lock->second.handle->wait_for_report();
    throw_if_lock_failed(requester_.wait_for_decision(*lock->second.handle));
  } else {
    transaction_.wait_for_request_barrier();
  }
  has_statement_barrier_ = true;
}

std::unique_ptr<LockHandle> TransactionLocks::request_free_lock(const LockRequest& request,
                                                                const std::string& read_set) {
  const auto must_wait = [&] {
    return transaction_.services.lock_client.has_independent_blocker(request,
                                                                     requester_.get_owner());
  };
  if (must_wait()) {
    return nullptr;
  }
  std::unique_ptr<LockHandle> handle =
      request_lock({.request = request, .policy = LockWaitPolicy::no_wait, .read_set = read_set});
  if (handle || must_wait()) {
    return handle;
  }
  // Only requests that wait for this transaction precede it, and it passes them. Behind them, the
  // statement would find its rows changed again.
  handle = requester_.submit_request({request});
  const LockState state =
      requester_.wait_for_decision(*handle, {}, SystemClock().get_monotonic_time());
  return state == LockState::granted ? std::move(handle) : nullptr;
}

bool TransactionLocks::has_speculative_writes() const {
  return transaction_.statement_run == StatementRun::speculative &&
         transaction_.isolation_level == IsolationLevel::read_committed && has_unrequested_locks();
}

bool TransactionLocks::must_prepare_wait() const {
  const SessionLocks* session = requester_.find_session();
  return has_speculative_writes() || (reserved_locks_ && reserved_locks_->has_unused_keys()) ||
         (retry_count_ > 0 && session != nullptr &&
          std::ranges::any_of(session->advisory_locks_, [](const auto& entry) {
            return entry.second.acquisition_count == 0;
          }));
}

void TransactionLocks::prepare_wait() {
  pipeline_locks_.release_locks();
  if (has_speculative_writes()) {
    // The wait must follow the locks of those writes.
    transaction_.request_retry(RetryReason::abandoned_speculation);
    return;
  }
  release_unused_locks();
  QUORATE_ASSERT(!must_prepare_wait(), "a statement waits while it holds an unused lock");
}

std::unique_ptr<LockHandle> TransactionLocks::acquire_lock(const LockAcquisition& acquisition,
                                                           bool expects_changes) {
  const bool is_reference_blocked = reference_locks_.submit_request(/*includes_writes=*/true);
  const bool may_wait = acquisition.policy == LockWaitPolicy::wait;
  std::unique_ptr<LockHandle> handle;
  if (!may_wait || !(is_reference_blocked || reference_locks_.is_waiting())) {
    handle = may_wait && must_prepare_wait()
                 ? request_free_lock(acquisition.request, acquisition.read_set)
                 : request_lock(acquisition);
  }
  // PostgreSQL would have waited for the earlier writes and parents first, whose holder may ask for
  // this lock next.
  if (may_wait && (!handle || reference_locks_.is_waiting())) {
    handle.reset();
    prepare_wait();
    reference_locks_.wait_for_requests();
    handle = request_lock(acquisition);
  }
  // The statement's earlier locks may have ended during the wait.
  throw_if_lock_lost();
  if (handle) {
    record_grant(*handle, expects_changes);
  }
  return handle;
}

void TransactionLocks::record_grant(const LockHandle& handle, bool expects_changes) {
  grant_sequence_number_ = transaction_.get_latest_snapshot()->get_sequence_number();
  transaction_.record_effect(Effect::lock_grant);
  transaction_.lacks_grants = true;
  has_early_lock_ |= has_unrequested_locks();
  PendingRefresh& pending_refresh = transaction_.pending_refresh;
  if (handle.get_ticket().has_waited || expects_changes) {
    pending_refresh = PendingRefresh::required;
  } else if (transaction_.isolation_level != IsolationLevel::serializable) {
    pending_refresh = std::max(pending_refresh, PendingRefresh::optional);
  }
}

bool TransactionLocks::acquire_keys(LockAcquisition acquisition, bool expects_changes) {
  if (has_reserved_locks()) {
    LockAcquisition missing{reserved_locks_->find_missing_keys(acquisition.request),
                            acquisition.policy};
    if (missing.request.intervals.empty()) {
      reserved_locks_->use_keys(acquisition.request);
      return true;
    }
    if (missing.request.intervals.size() < acquisition.request.intervals.size()) {
      // The reserved keys may follow a missing one in the lock order, so a wait is for all keys.
      reference_locks_.submit_request(/*includes_writes=*/true);
      if (std::unique_ptr<LockHandle> handle =
              reference_locks_.is_waiting() ? nullptr : request_free_lock(missing.request)) {
        record_grant(*handle, expects_changes);
        held_locks_.add_lock({std::move(handle), std::move(missing.request)});
        reserved_locks_->use_keys(acquisition.request);
        return true;
      }
      release_unused_locks();
    }
  }
  std::unique_ptr<LockHandle> handle = acquire_lock(acquisition, expects_changes);
  if (!handle) {
    return false;
  }
  held_locks_.add_lock({std::move(handle), std::move(acquisition.request)});
  return true;
}

WriteDependencies& TransactionLocks::get_write_dependencies() {
  if (!write_dependencies_) {
    write_dependencies_ = std::make_unique<WriteDependencies>(transaction_, held_locks_);
  }
  return *write_dependencies_;
}

void TransactionLocks::begin_statement() {
  conflicting_keys_.clear();
  session_acquisitions_.clear();
  pending_inserts_.begin_statement();
  has_statement_barrier_ &= retry_count_ > 0;
  early_grant_ = {};
  has_early_lock_ = has_skipped_new_keys_ = false;
  if (write_dependencies_) {
    write_dependencies_->begin_statement();
  }
}

bool TransactionLocks::wait_for_key_removal(std::string_view key) {
  if (transaction_.isolation_level != IsolationLevel::read_committed) {
    return false;
  }
  if (!is_locking_run()) {
    conflicting_keys_.resize(std::min(conflicting_keys_.size(), max_conflicting_key_count));
    conflicting_keys_.emplace_back(key);
    return false;
  }
  if (transaction_.services.lock_client.is_being_removed(key, requester_.get_owner())) {
    prepare_wait();
    std::ignore = request_lock({{.kind = LockKind::probe,
                                 .mode = LockMode::row_share,
                                 .intervals = {KeyInterval::from_read({.key = key})}}});
  } else if (!read_row(*transaction_.snapshot, key, nullptr).is_present() ||
             read_row(*transaction_.get_latest_snapshot(), key, nullptr).is_present()) {
    return false;
  }
  transaction_.advance_snapshot();
  return true;
}

bool TransactionLocks::is_conflicting_key_removed() {
  return std::ranges::any_of(std::exchange(conflicting_keys_, {}), [this](const std::string& key) {
    return transaction_.services.lock_client.is_being_removed(key, requester_.get_owner());
  });
}

void TransactionLocks::announce_table_keys(LockRequest& request) {
  for (KeyInterval& table : std::exchange(request, {}).intervals) {
    if (!announce_table_use(std::move(table.begin))) {
      transaction_.require_retry(RetryReason::changed_dependency);
    }
  }
}

std::string TransactionLocks::find_transfer_key(const WriteDependencies::Statement& statement,
                                                const LockRequest& request) const {
  const BufferedWrite* write = transaction_.writes.load_write(statement.last_write);
  const bool is_single_update =
      point_update != nullptr && write != nullptr &&
      transaction_.writes.get_position().write_count == statement.start.write_count + 1 &&
      write->previous_version == nullptr && write->mutation.kind == MutationKind::put &&
      write->mutation.expiry == no_expiry && statement.existing_keys.is_empty() &&
      request.mode == LockMode::share_row_exclusive;
  return is_single_update ? std::string(write->mutation.key) : std::string();
}

bool TransactionLocks::needs_resolved_updates(const WriteDependencies::Statement& statement,
                                              StatementValidation validation) const {
  // WriteBuffer::replace_values() needs a small buffer.
  constexpr std::size_t max_memory_size = std::size_t{256} << 10U;
  const WriteBuffer& writes = transaction_.writes;
  if (validation == StatementValidation::always || !statement.depends_only_on_keys() ||
      writes.get_memory_size() > max_memory_size) {
    return true;
  }
  for (const BufferedWrite* write = writes.load_write(statement.last_write);
       write != nullptr && write->position >= statement.start.write_count;
       write = writes.load_write(write->previous_write)) {
    if (transfers_.is_pending_key(write->mutation.key)) {
      return true;
    }
  }
  return false;
}

bool TransactionLocks::has_inserted_key(std::string_view key) const {
  const BufferedWrite* write = transaction_.writes.find(key, transaction_.writes.get_position());
  return write != nullptr && write->mutation.kind == MutationKind::put &&
         !read_row(*transaction_.snapshot, key, nullptr).is_present();
}

bool TransactionLocks::try_submit_insert(const WriteDependencies::Statement& statement,
                                         const LockAcquisition& acquisition) {
  if (!is_generated_insert || pipeline_locks_.has_statement_lock() ||
      acquisition.read_set.empty() || statement.last_write == nullptr) {
    return false;
  }
  if (!acquisition.request.intervals.empty() && !pending_inserts_.try_submit_request(acquisition)) {
    return false;
  }
  transaction_.record_effect(Effect::lock_grant);
  return true;
}

bool TransactionLocks::wait_for_pending_parents() {
  if (!pending_inserts_.wait_for_parents()) [[likely]] {
    return false;
  }
  grant_sequence_number_ = transaction_.get_latest_snapshot()->get_sequence_number();
  transaction_.lacks_grants = true;
  transaction_.pending_refresh = PendingRefresh::required;
  return true;
}

void TransactionLocks::resolve_pending_parents() {
  if (wait_for_pending_parents()) {
    transaction_.refresh_snapshot();
  }
}

WriteLockResult TransactionLocks::lock_statement_writes(StatementValidation validation) {
  WriteDependencies& dependencies = get_write_dependencies();
  LockAcquisition acquisition;
  LockRequest& request = acquisition.request;
  WriteDependencies::Statement statement = dependencies.take_statement(request);
  const bool locks_only_tables = request.intervals.empty();
  dependencies.add_table_keys(request);
  dependencies.clear_table_keys();
  // The commit need not wait for rows that the statement locks.
  implicit_locks_.get_referenced_rows() = {};
  implicit_locks_.get_rekeyed_rows() = {};
  if (transfers_.has_pending_updates() && needs_resolved_updates(statement, validation)) {
    return WriteLockResult::changed;
  }
  // The request's keys are then the statement's only dependencies beside its reads.
  if (validation != StatementValidation::always && conflicting_keys_.empty() &&
      statement.depends_only_on_keys() && (is_generated_insert || !request.intervals.empty())) {
    acquisition.read_set = transaction_.encode_speculative_reads();
  }
  if (try_submit_insert(statement, acquisition)) {
    dependencies.add_statement(std::move(statement));
    return WriteLockResult::submitted;
  }
  if (!request.intervals.empty() || validation == StatementValidation::always) {
    wait_for_pending_parents();
  }
  // A round trip for the table alone would prolong the block's row locks.
  if (locks_only_tables && get_request_count() > 0) {
    announce_table_keys(request);
  }
  const bool needs_request = !request.intervals.empty();
  if (needs_request) {
    if (!acquisition.read_set.empty()) {
      acquisition.transfer_key = find_transfer_key(statement, request);
    }
    const EffectSet effects = transaction_.get_statement_effects();
    std::unique_ptr<LockHandle> handle;
    if (has_early_lock_ || effects.contains(Effect::routine_call) ||
        effects.contains(Effect::setting_change)) {
      handle = request_free_lock(request, acquisition.read_set);
      if (handle) {
        record_grant(*handle, /*expects_changes=*/true);
      } else {
        expected_keys_ = std::make_unique<LockRequest>(request);
        transaction_.request_retry(RetryReason::abandoned_speculation);
      }
    } else if (PipelineLocks::Lock lock = pipeline_locks_.take_lock(acquisition); lock.handle) {
      handle = std::move(lock.handle);
      throw_if_lock_lost();
      record_decision(*handle, std::move(lock.acquisition.read_set));
      record_grant(*handle, /*expects_changes=*/true);
    }
    held_locks_.add_lock(
        {handle ? std::move(handle) : acquire_lock(acquisition), std::move(request)});
    if (transfers_.get_last_request_number() == held_locks_.get_position()) {
      return WriteLockResult::transferred;
    }
  }
  if (statement.snapshot_sequence_number < grant_sequence_number_ &&
      dependencies.find_changed_key(statement, *transaction_.get_latest_snapshot(),
                                    /*includes_searches=*/true)) {
    return WriteLockResult::changed;
  }
  dependencies.add_statement(std::move(statement));
  return needs_request ? WriteLockResult::granted : WriteLockResult::already_held;
}

DeferredWriteLocks& TransactionLocks::get_deferred_write_locks() {
  if (!deferred_write_locks_) {
    deferred_write_locks_ = std::make_unique<DeferredWriteLocks>(
        transaction_, requester_, implicit_locks_.get_referenced_rows(), unchanged_rows_);
  }
  return *deferred_write_locks_;
}

bool TransactionLocks::can_claim_unchanged_rows() const {
  return transaction_.services.channel->get_cluster_version() >= ClusterVersion::v6;
}

void TransactionLocks::record_unchanged_row(std::string_view key, MutationKind kind) {
  const bool can_claim = can_claim_unchanged_rows();
  if (!(can_claim || transaction_.has_been_read_committed) ||
      find_write_dependencies() != nullptr || is_uncommitted_key(key)) {
    return;
  }
  if (transaction_.is_replay && !can_claim) {
    throw std::runtime_error("a replay cannot wait for the holder of an unchanged row");
  }
  unchanged_rows_.add_row(key, kind, transaction_.services.lock_client.reserve_number());
}

void TransactionLocks::lock_unchanged_rows(bool is_for_commit) {
  if (!unchanged_rows_.is_empty() && transaction_.has_been_read_committed &&
      !(is_for_commit && can_claim_unchanged_rows())) [[unlikely]] {
    // The commit could otherwise wait for a written key while it holds these rows.
    lock_unlocked_writes(is_for_commit);
  }
}

bool TransactionLocks::lock_unlocked_writes(bool is_for_commit) {
  const bool is_locked = get_deferred_write_locks().lock_writes(
      write_dependencies_ ? write_dependencies_->get_start() : WritePosition(), changing_rows_,
      is_for_commit);
  // The earlier locks may have ended during the wait.
  throw_if_lock_lost();
  return is_locked;
}

bool TransactionLocks::lock_writes_before_search() {
  if (!lock_unlocked_writes(/*is_for_commit=*/false)) {
    return false;
  }
  if (deferred_write_locks_->lacks_holder_commits() && retry_count_ < max_search_retry_count) {
    transaction_.request_retry(RetryReason::changed_rows);
  }
  return !deferred_write_locks_->lacks_holder_commits();
}

void TransactionLocks::release_deferred_write_locks() {
  if (deferred_write_locks_ && !deferred_write_locks_->get_locks().empty()) {
    requester_.get_session().has_unconfirmed_release_ = true;
  }
  deferred_write_locks_.reset();
}

void TransactionLocks::prepare_view_change() {
  if (!write_dependencies_ && transaction_.writes.is_empty()) {
    return;
  }
  get_write_dependencies().close_unlocked_statement(/*is_pending=*/is_locking_run());
  if (!is_locking_run()) {
    implicit_locks_.get_referenced_rows() = {};
  }
}

void TransactionLocks::validate_unlocked_writes() const {
  if (write_dependencies_) {
    write_dependencies_->validate_statements(*transaction_.snapshot);
  }
}

void TransactionLocks::lock_referenced_rows() {
  if (has_explicit_locks()) {
    reference_locks_.submit_request(/*includes_writes=*/false);
  }
}

void TransactionLocks::release_locks_after(std::uint64_t position) {
  roll_back_locks(position);
  // After an exception handler's rollback, the run continues.
  if (!transaction_.is_in_statement()) {
    finish_statement();
  }
}

void TransactionLocks::roll_back_locks(std::uint64_t position) {
  const auto is_later = [&](const auto& entry) { return entry.second.position > position; };
  std::erase_if(writer_exclusions_, is_later);
  std::erase_if(table_announcements_, is_later);
  pipeline_locks_.release_locks();
  transfers_.erase_updates_after(position);
  unchanged_rows_.erase_rows_after(position);
  if (deferred_write_locks_ && deferred_write_locks_->release_undone_locks(position)) {
    requester_.get_session().has_unconfirmed_release_ = true;
  }
  if (std::max({held_locks_.get_position(), reference_locks_.get_position(),
                pending_inserts_.get_position()}) > position) {
    requester_.get_session().has_unconfirmed_release_ = true;
    pending_inserts_.release_locks_after(position);
    held_locks_.erase_locks_after(position);
    reference_locks_.release_locks_after(position);
  }
}

bool TransactionLocks::may_reuse_locks() const {
  return retry_count_ > 0 || transaction_.isolation_level == IsolationLevel::read_committed;
}

bool TransactionLocks::is_locked_by_other(std::string_view key, LockMode mode) {
  return !is_row_available(key, mode) && !implicit_locks_.holds_key(key) &&
         transaction_.services.lock_client.is_blocked({key, {}}, mode, requester_.get_owner());
}

bool TransactionLocks::is_contended(std::string_view key, LockMode mode) {
  return !implicit_locks_.holds_key(key) &&
         (implicit_locks_.find_history() != nullptr || is_locked_by_other(key, mode) ||
          transaction_.services.hot_keys.renew_if_hot(key,
                                                      transaction_.snapshot->get_expiry_clock()) ||
          transaction_.has_row_changed(key));
}

bool TransactionLocks::lock_rows(std::span<const std::string> keys, LockMode mode,
                                 LockWaitPolicy policy, std::string_view table_name) {
  transaction_.record_effect(Effect::row_lock);
  if (!keys.empty() && is_uncommitted_key(keys.front())) {
    return true;
  }
  LockAcquisition acquisition{{.mode = mode}, policy};
  std::vector<KeyInterval>& intervals = acquisition.request.intervals;
  for (const std::string& key : keys) {
    if (!held_locks_.holds_key(key, mode)) {
      intervals.push_back(KeyInterval::from_read({.key = key}));
    }
  }
  if (!intervals.empty()) {
    lock_unchanged_rows();
    const bool expects_changes = policy == LockWaitPolicy::no_wait || retry_count_ > 0 ||
                                 std::ranges::any_of(intervals, [&](const auto& key) {
                                   return is_contended(key.begin, mode);
                                 });
    if (held_locks_.get_interval_count() >= max_locked_row_count &&
        !std::ranges::all_of(keys, [&](const auto& key) { return is_row_available(key, mode); })) {
      const auto [first, last] = std::ranges::minmax(intervals, {}, &KeyInterval::begin);
      intervals = {{first.begin, last.end}};
    }
    acquisition.read_set = transaction_.encode_speculative_reads();
    if (!acquire_keys(std::move(acquisition), expects_changes)) {
      throw LockError("55P03",
                      fmt::format("could not obtain lock on row in relation \"{}\"", table_name));
    }
  }
  if (is_locking_run()) {
    follow_grants();
    return true;
  }
  return transaction_.snapshot->get_sequence_number() >= grant_sequence_number_ ||
         std::ranges::none_of(
             keys, [&](const std::string& key) { return transaction_.has_row_changed(key); });
}

std::vector<std::size_t> TransactionLocks::lock_free_rows(std::span<const std::string> keys,
                                                          std::size_t group_size,
                                                          std::size_t max_group_count,
                                                          LockMode mode) {
  transaction_.record_effect(Effect::row_lock);
  const std::size_t group_count = keys.size() / group_size;
  std::vector<std::size_t> indexes;
  // Every group has one key of each table.
  std::vector<std::string> committed_keys;
  if (const auto is_committed = [this](const std::string& key) { return !is_uncommitted_key(key); };
      !std::ranges::all_of(keys, is_committed)) {
    std::ranges::copy_if(keys, std::back_inserter(committed_keys), is_committed);
    if (committed_keys.empty()) {
      indexes.resize(std::min(group_count, max_group_count));
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    }
    keys = committed_keys;
    group_size = keys.size() / group_count;
  }
  lock_unchanged_rows();
  // A new grant in every run of a statement would require a validation in every run.
  if (const auto leading_keys = keys.first(std::min(group_count, max_group_count) * group_size);
      may_reuse_locks() && std::ranges::all_of(leading_keys, [&](const std::string& key) {
        return is_row_available(key, mode) && !transaction_.has_row_changed(key);
      })) {
    if (has_reserved_locks()) {
      reserved_locks_->use_keys({.mode = mode, .intervals = make_intervals(leading_keys)});
    }
    follow_grants();
    indexes.resize(leading_keys.size() / group_size);
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  if (held_locks_.get_interval_count() > max_locked_row_count) {
    throw LockError("54000",
                    fmt::format("SKIP LOCKED cannot lock more than {} rows in one transaction",
                                max_locked_row_count));
  }
  LockAcquisition acquisition{{.mode = mode, .intervals = make_intervals(keys)},
                              LockWaitPolicy::skip_locked,
                              static_cast<std::uint32_t>(group_size),
                              static_cast<std::uint32_t>(max_group_count),
                              transaction_.snapshot->get_sequence_number()};
  std::unique_ptr<LockHandle> handle = acquire_lock(acquisition);
  if (!handle) {
    return indexes;
  }
  std::vector<std::string> locked_keys;
  std::span selected(handle->get_ticket().selected_intervals);
  for (std::size_t index = 0; index < group_count && !selected.empty(); ++index) {
    const auto group = keys.subspan(index * group_size, group_size);
    if (!std::ranges::equal(group, selected.first(group_size), {}, {}, &KeyInterval::begin)) {
      continue;
    }
    selected = selected.subspan(group_size);
    if (std::ranges::none_of(group,
                             [&](const auto& key) { return transaction_.has_row_changed(key); })) {
      indexes.push_back(index);
      locked_keys.insert(locked_keys.end(), group.begin(), group.end());
    }
  }
  if (!indexes.empty()) {
    held_locks_.add_lock(
        {std::move(handle), {.mode = mode, .intervals = make_intervals(locked_keys)}});
  }
  follow_grants();
  return indexes;
}

void TransactionLocks::wait_for_holders(LockRequest request,
                                        std::optional<MonotonicTime> deadline) {
  const auto list_holders = [&] {
    return transaction_.services.lock_client.list_holders(request, requester_.get_owner());
  };
  request.kind = LockKind::probe;
  const std::set<LockId> initial_ids = list_holders();
  // A probe ends with any holder, also a later one.
  while (std::ranges::any_of(list_holders(), [&](LockId id) { return initial_ids.contains(id); })) {
    const LockState state =
        deadline && SystemClock().get_monotonic_time() >= *deadline
            ? LockState::waiting
            : requester_.wait_for_decision(*requester_.submit_request({request}), {}, deadline);
    if (state == LockState::lost) {
      return;
    }
    throw_if_lock_failed(state);
    // Probes may end before their waits poll the client.
    if (TransactionClient* client = transaction_.client;
        client != nullptr && (client->is_interrupted() || client->is_abandoned())) {
      client->throw_interruption();
    }
  }
}

bool TransactionLocks::recall_cached_locks(const LockRequest& request) {
  // The locks of an unresponsive node have ended by then.
  constexpr Duration recall_timeout = std::chrono::seconds(5);
  if (!transaction_.services.lock_client
           .list_holders(request, requester_.get_owner(), /*includes_cached=*/false)
           .empty()) {
    return false;
  }
  wait_for_holders(request, SystemClock().get_monotonic_time() + recall_timeout);
  return true;
}

std::unique_ptr<LockHandle> TransactionLocks::request_online_lock(const LockRequest& request) {
  std::optional<MonotonicTime> deadline;
  if (const TransactionClient* client = transaction_.client;
      client != nullptr && client->get_lock_timeout() > Duration::zero()) {
    deadline = SystemClock().get_monotonic_time() + client->get_lock_timeout();
  }
  std::unique_ptr<LockHandle> handle =
      requester_.submit_request({request, LockWaitPolicy::no_wait});
  if (requester_.wait_for_decision(*handle) != LockState::unavailable) {
    return handle;
  }
  // Overlapping blocks never leave the lock free, so the request must spend some time in the queue.
  for (Duration queue_timeout = initial_queue_timeout;;
       queue_timeout = std::min(2 * queue_timeout, max_queue_timeout)) {
    handle.reset();
    wait_for_holders(request, deadline);
    handle = requester_.submit_request({request});
    if (requester_.wait_for_decision(*handle, {},
                                     SystemClock().get_monotonic_time() + queue_timeout) !=
        LockState::waiting) {
      return handle;
    }
  }
}

void TransactionLocks::exclude_table_writers(std::vector<std::string> keys,
                                             WriterExclusionMode mode) {
  std::erase_if(keys, [this](const std::string& key) {
    const auto entry = writer_exclusions_.find(key);
    return (entry != writer_exclusions_.end() && entry->second.handle != nullptr) ||
           is_uncommitted_key(key);
  });
  if (keys.empty()) {
    return;
  }
  std::shared_ptr<LockHandle> handle;
  if (mode != WriterExclusionMode::online_at_commit) {
    prepare_wait();
    const LockRequest request{.mode = LockMode::share, .intervals = make_intervals(keys)};
    handle = mode == WriterExclusionMode::online ? request_online_lock(request)
                                                 : requester_.submit_request({request});
    if (const LockState state = requester_.wait_for_decision(*handle);
        state == LockState::deadlocked || state == LockState::waiting) {
      throw_if_lock_failed(state);
    }
    // The next statement of a migration must see the rows of those blocks.
    if (handle->get_ticket().has_waited || (transaction_.release_position != 0 &&
                                            transaction_.services.lock_client.has_released_conflict(
                                                request, transaction_.release_position))) {
      transaction_.pending_refresh =
          std::max(transaction_.pending_refresh, PendingRefresh::optional);
    }
  }
  for (std::string& key : keys) {
    writer_exclusions_[std::move(key)] = make_table_key_lock(handle);
  }
}

auto TransactionLocks::make_table_key_lock(std::shared_ptr<LockHandle> handle) -> TableKeyLock {
  table_key_position_ = transaction_.services.lock_client.reserve_number();
  return {std::move(handle), table_key_position_};
}

void TransactionLocks::acquire_deferred_exclusions() {
  if (!writer_exclusions_.empty()) [[unlikely]] {
    std::vector<std::string> keys;
    keys.reserve(writer_exclusions_.size());
    for (const auto& [key, exclusion] : writer_exclusions_) {
      keys.push_back(key);
    }
    exclude_table_writers(std::move(keys), WriterExclusionMode::online);
  }
}

bool TransactionLocks::announce_table_use(std::string key, LockWaitPolicy policy) {
  if (table_announcements_.contains(key)) {
    return true;
  }
  constexpr LockMode mode = LockMode::row_exclusive;
  const bool must_wait =
      transaction_.services.lock_client.is_blocked({key, {}}, mode, requester_.get_owner());
  if (must_wait && policy == LockWaitPolicy::no_wait) {
    throw LockError("55P03", "could not obtain lock on relation");
  }
  if (must_wait) {
    prepare_wait();
  }
  // A request that nobody waits for must not complete a deadlock.
  std::shared_ptr<LockHandle> handle =
      requester_.submit_request({{.kind = must_wait ? LockKind::statement : LockKind::reference,
                                  .mode = mode,
                                  .intervals = make_intervals({&key, 1})}});
  if (must_wait) {
    throw_if_lock_failed(requester_.wait_for_decision(*handle));
  }
  table_announcements_[std::move(key)] = make_table_key_lock(std::move(handle));
  return !must_wait || transaction_.get_latest_snapshot()->get_catalog_version() ==
                           transaction_.snapshot->get_catalog_version();
}

bool TransactionLocks::acquire_table_use(std::vector<std::string> keys) {
  std::erase_if(keys, [this](const std::string& key) {
    const auto entry = table_announcements_.find(key);
    return (entry != table_announcements_.end() && entry->second.handle->is_granted()) ||
           is_uncommitted_key(key);
  });
  if (keys.empty()) {
    return true;
  }
  prepare_wait();
  const std::shared_ptr<LockHandle> handle =
      request_lock({{.mode = LockMode::row_exclusive, .intervals = make_intervals(keys)}});
  for (std::string& key : keys) {
    table_announcements_.try_emplace(std::move(key), make_table_key_lock(handle));
  }
  return transaction_.get_latest_snapshot()->get_catalog_version() ==
         transaction_.snapshot->get_catalog_version();
}

void TransactionLocks::lock_range(KeyRange range, std::string_view identity_key, LockMode mode,
                                  LockWaitPolicy policy) {
  LockAcquisition acquisition{{.mode = mode,
                               .intervals = {{std::string(range.begin), std::string(range.end)},
                                             KeyInterval::from_read({.key = identity_key})}},
                              policy};
  std::erase_if(acquisition.request.intervals,
                [this](const KeyInterval& keys) { return is_uncommitted_key(keys.begin); });
  if (acquisition.request.intervals.empty()) {
    return;
  }
  lock_unchanged_rows();
  const bool is_held =
      may_reuse_locks() && std::ranges::any_of(held_locks_.get_locks(), [&](const auto& entry) {
        const LockRequest& held = entry.second.request;
        return held.kind == LockKind::statement && held.mode == mode &&
               held.intervals == acquisition.request.intervals;
      });
  if (!is_held && !acquire_keys(acquisition) &&
      !(recall_cached_locks(acquisition.request) && acquire_keys(acquisition))) {
    throw LockError("55P03", "could not obtain lock on relation");
  }
  transaction_.refresh_after_grants();
  // Without the refresh, the range may no longer be the table's.
  if (transaction_.pending_refresh != PendingRefresh::none) {
    try {
      transaction_.validate_catalog_reads();
    } catch (const ConflictError&) {
      if (transaction_.isolation_level == IsolationLevel::read_committed) {
        transaction_.request_retry(RetryReason::changed_dependency);
      }
      throw;
    }
  }
}

bool TransactionLocks::lock_advisory_key(const std::string& key, LockMode mode, AdvisoryScope scope,
                                         LockWaitPolicy policy) {
  auto& session_locks = requester_.get_session().advisory_locks_;
  if (scope == AdvisoryScope::transaction && held_locks_.holds_key(key, mode)) {
    return true;
  }
  lock_unchanged_rows();
  LockAcquisition acquisition{
      {.kind = LockKind::advisory, .mode = mode, .intervals = make_intervals({&key, 1})}, policy};
  if (scope == AdvisoryScope::transaction) {
    return acquire_keys(std::move(acquisition));
  }
  if (!session_locks.contains({key, mode})) {
    std::unique_ptr<LockHandle> handle = acquire_lock(acquisition);
    if (!handle) {
      return false;
    }
    session_locks[{key, mode}].handle = std::move(handle);
  }
  ++session_locks[{key, mode}].acquisition_count;
  ++session_acquisitions_[{key, mode}];
  return true;
}

bool TransactionLocks::attach_claim(std::string& read_set, bool is_staged) {
  std::optional<StagedKeys> staged_keys = implicit_locks_.make_staged_keys(is_staged);
  std::vector<std::string> referenced_rows = implicit_locks_.list_referenced_rows();
  std::optional<LockRequest> unchanged_rows;
  if (!unchanged_rows_.is_empty() && !transaction_.writes.is_empty()) [[unlikely]] {
    unchanged_rows_.add_to_claim(unchanged_rows);
  }
  if (!has_explicit_locks() && implicit_locks_.get_handles().empty() && !staged_keys &&
      !unchanged_rows && referenced_rows.empty() && reference_locks_.get_position() == 0) {
    return false;
  }
  LockClaim claim{.owner = requester_.get_owner(),
                  .staged_keys = std::move(staged_keys),
                  .referenced_rows = std::move(referenced_rows),
                  .unchanged_rows = std::move(unchanged_rows)};
  visit_required_locks([&claim](LockHandle& handle) {
    claim.require_grant(handle.get_number(), handle.get_ticket().get_grant_epoch());
    handle.stop_reporting_loss();
  });
  claim.released_numbers = claim.required_numbers;
  for (const auto& [key, lock] : requester_.get_session().advisory_locks_) {
    claim.require_grant(lock.handle->get_number(), lock.handle->get_ticket().get_grant_epoch());
  }
  for (const auto& handle : implicit_locks_.get_handles()) {
    claim.released_numbers.push_back(handle->get_number());
  }
  for (const LockHandle* handle : reference_locks_.list_handles()) {
    claim.released_numbers.push_back(handle->get_number());
  }
  for (const LockHandle* handle : pending_inserts_.list_handles()) {
    claim.released_numbers.push_back(handle->get_number());
  }
  transfers_.add_to_claim(claim);
  attach_lock_claim(read_set, claim);
  return true;
}

void TransactionLocks::wait_for_grants() {
  // A request that has failed makes every wait pointless.
  for (const bool may_wait : {false, true}) {
    visit_required_locks([&](LockHandle& handle) {
      if (may_wait || handle.get_ticket().state > LockState::granted) {
        throw_if_lock_failed(requester_.wait_for_decision(handle));
      }
    });
  }
}

void TransactionLocks::finish_commit() {
  visit_required_locks([](LockHandle& handle) { handle.mark_released(); });
  transfers_.erase_updates_after(0);
  held_locks_.erase_locks_after(0);
  deferred_write_locks_.reset();
  for (LockHandle* handle : reference_locks_.list_handles()) {
    handle->mark_released();
  }
  reference_locks_.release_locks_after(0);
  for (LockHandle* handle : pending_inserts_.list_handles()) {
    handle->mark_released();
  }
  pending_inserts_.release_locks_after(0);
  writer_exclusions_.clear();
  table_announcements_.clear();
  implicit_locks_.finish_commit();
}

}  // namespace quorate
