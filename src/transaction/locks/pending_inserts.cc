#include "transaction/locks/pending_inserts.h"

#include <algorithm>
#include <span>

#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Each new snapshot reads them all. A statement beyond this limit waits for its grant.
constexpr std::size_t max_pending_key_count = 256;

// The modes that the keys of an insert have.
constexpr LockMode table_mode = LockMode::row_exclusive;
constexpr LockMode parent_mode = LockMode::row_share;
constexpr LockMode new_key_mode = LockMode::share_row_exclusive;

bool is_waiting_or_failed(const LockHandle& handle) {
  const LockState state = handle.get_ticket().state;
  return state == LockState::waiting || state > LockState::granted;
}

}  // namespace

std::optional<std::size_t> PendingInserts::find_violated_key(const LockRequest& request,
                                                             const Snapshot& snapshot) {
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (const LockMode mode = request.get_mode(index);
        mode != table_mode &&
        read_row(snapshot, request.intervals[index].begin, nullptr).is_present() !=
            (mode == parent_mode)) {
      return index;
    }
  }
  return std::nullopt;
}

bool PendingInserts::try_submit_request(const LockAcquisition& acquisition) {
  const LockRequest& request = acquisition.request;
  LockClient& lock_client = transaction_.services.lock_client;
  std::size_t key_count = request.intervals.size();
  for (const Insert& insert : inserts_) {
    if (is_waiting_or_failed(*insert.lock.handle)) {
      return false;
    }
    key_count += insert.lock.request.intervals.size();
  }
  if (key_count > max_pending_key_count ||
      key_count + held_locks_.get_interval_count() > max_locked_row_count ||
      request.mode > new_key_mode ||
      !std::ranges::all_of(request.intervals, &KeyInterval::is_single_key) ||
      lock_client.has_independent_blocker(request, requester_.get_owner())) {
    return false;
  }
  std::vector<std::string> table_keys;
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (request.get_mode(index) == table_mode) {
      table_keys.push_back(request.intervals[index].begin);
    }
  }
  std::unique_ptr<LockHandle> handle;
  lock_client.use_cached_locks(table_keys, SystemClock().get_monotonic_time(), [&] {
    // This snapshot follows the grants of the cached locks, and so every earlier schema change.
    const std::shared_ptr<const Snapshot> latest = transaction_.get_latest_snapshot();
    if (latest->get_catalog_version() == transaction_.snapshot->get_catalog_version() &&
        !find_violated_key(request, *transaction_.snapshot) &&
        (latest == transaction_.snapshot || !find_violated_key(request, *latest))) {
      handle = requester_.submit_request(
          {.request = request,
           .read_set = acquisition.read_set,
           .passes_waiters = true,
           .preceding_number = inserts_.empty() ? 0 : inserts_.back().lock.handle->get_number()});
    }
  });
  if (!handle) {
    return false;
  }
  ++transaction_.services.counters.pending_insert_count;
  inserts_.push_back({{std::move(handle), request}, std::exchange(statement_parents_, {})});
  return true;
}

void PendingInserts::validate_keys(const Snapshot& snapshot) const {
  for (const Insert& insert : inserts_) {
    const LockRequest& request = insert.lock.request;
    if (const std::optional<std::size_t> index = find_violated_key(request, snapshot)) {
      const std::string& key = request.intervals[*index].begin;
      const auto parent = insert.parents.find(key);
      throw PendingInsertError(
          key,
          request.get_mode(*index) == parent_mode && parent != insert.parents.end() ? parent->second
                                                                                    : 0,
          transaction_.snapshot->get_sequence_number());
    }
  }
}

void PendingInserts::follow_snapshot(const Snapshot& snapshot) {
  if (inserts_.empty()) [[likely]] {
    return;
  }
  if (snapshot.get_sequence_number() != transaction_.snapshot->get_sequence_number()) {
    validate_keys(snapshot);
  }
  for (Insert& insert : inserts_) {
    if (!insert.grant_sequence_number && insert.lock.handle->is_granted()) {
      insert.grant_sequence_number = transaction_.get_latest_snapshot()->get_sequence_number();
    }
    if (insert.grant_sequence_number && insert.lock.handle->is_granted() &&
        insert.grant_sequence_number <= snapshot.get_sequence_number()) {
      held_locks_.add_lock(std::exchange(insert.lock, {}));
    }
  }
  std::erase_if(inserts_, [](const Insert& insert) { return insert.lock.handle == nullptr; });
}

bool PendingInserts::wait_for_requests(std::size_t insert_count) {
  for (Insert& insert : std::span(inserts_).first(insert_count)) {
    throw_if_lock_failed(requester_.wait_for_decision(*insert.lock.handle));
    insert.grant_sequence_number = transaction_.get_latest_snapshot()->get_sequence_number();
  }
  return insert_count > 0;
}

bool PendingInserts::wait_for_parents() {
  std::size_t insert_count = 0;
  for (std::size_t index = 0; index < inserts_.size(); ++index) {
    // The holder of any key for which it waits could request the block's next lock.
    if (const HeldLock& lock = inserts_[index].lock;
        std::ranges::count(lock.request.interval_modes, parent_mode) > 0 ||
        is_waiting_or_failed(*lock.handle)) {
      insert_count = index + 1;
    }
  }
  return wait_for_requests(insert_count);
}

bool PendingInserts::wait_if_violated(const Snapshot& snapshot) {
  if (snapshot.get_sequence_number() == transaction_.snapshot->get_sequence_number()) {
    return false;
  }
  const auto violated = std::ranges::find_if(inserts_, [&](const Insert& insert) {
    return (!insert.grant_sequence_number ||
            insert.grant_sequence_number > snapshot.get_sequence_number()) &&
           find_violated_key(insert.lock.request, snapshot);
  });
  return violated != inserts_.end() && wait_for_requests(violated - inserts_.begin() + 1);
}

void PendingInserts::certify_parents() {
  for (const Insert& insert : inserts_) {
    const LockRequest& request = insert.lock.request;
    for (std::size_t index = 0; index < request.intervals.size(); ++index) {
      if (request.get_mode(index) == parent_mode) {
        transaction_.reads.add({ReadKind::existence, request.intervals[index].begin});
      }
    }
  }
}

void PendingInserts::release_locks_after(std::uint64_t position) {
  while (get_position() > position) {
    inserts_.pop_back();
  }
}

std::vector<LockHandle*> PendingInserts::list_handles() const {
  std::vector<LockHandle*> handles;
  handles.reserve(inserts_.size());
  for (const Insert& insert : inserts_) {
    handles.push_back(insert.lock.handle.get());
  }
  return handles;
}

}  // namespace quorate
