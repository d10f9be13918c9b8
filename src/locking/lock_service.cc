#include "locking/lock_service.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "certification/write_set.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Many ranges that overlap each other fill the queues sooner than the table.
constexpr std::size_t max_slot_count = 1'000'000;
constexpr Duration membership_check_interval = 100ms;
// A node that a false suspicion has removed is back within this time.
constexpr Duration absence_timeout = 1s;
// A node outside the primary component has ended the holders' connections by then.
constexpr Duration advisory_absence_timeout = 5s;
// The holder learns of the loss late, and its own migration may be what makes the node lag.
constexpr Duration advisory_lag_timeout = 60s;

// Of a turn of request_turn(). Slow replays delay the next holder by no more than this.
constexpr Duration turn_lifetime = 100ms;

// Half as much again is reserved for owners that hold less than this, so that no session can keep
// the others from locking.
constexpr std::size_t reserved_size_per_owner = std::size_t{16} << 10U;

bool has_room_for(const LockQueues& queues, const LockRequest& request) {
  const std::size_t size = queues.get_encoded_size();
  const bool has_ranges = !std::ranges::all_of(request.intervals, &KeyInterval::is_single_key);
  if (has_ranges && queues.get_slot_count() + queues.count_added_slots(request, max_slot_count) >=
                        max_slot_count) {
    return false;
  }
  return size < max_lock_table_size ||
         (size < max_lock_table_size * 3 / 2 &&
          queues.get_encoded_size_of(request.get_owner()) < reserved_size_per_owner);
}

// As ConflictIndex::certify(), except for the keys of claim.received_transfers.
Verdict certify_commit(const ConflictIndex& conflict_index, const LockClaim& claim,
                       std::string_view read_set, std::string_view mutations,
                       WallTime expiry_clock) {
  const std::vector<LockTransfer>& transfers = claim.received_transfers;
  if (transfers.empty()) {
    return conflict_index.certify(read_set, mutations, expiry_clock);
  }
  std::string certified_mutations;
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.kind != MutationKind::put ||
        std::ranges::find(transfers, mutation.key, &LockTransfer::key) == transfers.end()) {
      append_mutation(certified_mutations, mutation);
    }
  }
  // This finds no conflict, but rejects malformed mutations.
  std::ignore = conflict_index.certify(begin_read_set({SequenceNumber{UINT64_MAX}}), mutations, {});
  return conflict_index.certify(read_set, certified_mutations, expiry_clock);
}

}  // namespace

LockService::LockService(const StoredLocks& stored_locks) {
  for (const auto& [key, request] : stored_locks) {
    table_.acquire_lock(request, /*may_wait=*/false);
    stored_keys_[request.id] = key;
    inherited_stored_keys_.insert(key);
  }
}

// The log can end between a change of the stored locks and its report. They are then more recent
// than `locks`.
void LockService::inherit_locks(std::vector<QueuedLock> locks) {
  const LockQueues& queues = table_.get_queues();
  for (QueuedLock& lock : locks) {
    LockRequest& request = lock.request;
    const bool is_superseded = queues.find_lock(request.id) != nullptr ||
                               (lock.is_granted() && (request.kind == LockKind::advisory ||
                                                      queues.is_blocked(request, front_rank)));
    if (!is_superseded) {
      unconfirmed_boots_.insert(request.boot);
      table_.acquire_lock(std::move(request), /*may_wait=*/true,
                          /*passes_waiters=*/lock.rank == front_rank);
    }
  }
}

void LockService::advance_clock(MonotonicTime current_time) {
  current_time_ = current_time;
  early_grants_.advance_clock(current_time);
  while (!deadlines_.empty() && deadlines_.begin()->first <= current_time) {
    table_.remove_lock(deadlines_.extract(deadlines_.begin()).value().second, LockState::lost);
  }
  for (const LockId id : wait_budgets_.advance_clock(current_time)) {
    table_.remove_lock(id, LockState::over_budget);
  }
  if (current_time >= next_membership_check_time_) {
    next_membership_check_time_ = current_time + membership_check_interval;
    remove_locks_of_unavailable_nodes();
  }
}

void LockService::set_lagging(BootId member, bool is_lagging) {
  if (is_lagging) {
    lag_start_times_.try_emplace(member, current_time_);
  } else {
    lag_start_times_.erase(member);
  }
}

void LockService::remove_locks_of_unavailable_nodes() {
  std::erase_if(lag_start_times_,
                [this](const auto& entry) { return !members_.contains(entry.first); });
  const auto previous_start_times = std::exchange(absence_start_times_, {});
  std::vector<LockId> withdrawn_ids;
  std::vector<LockId> lost_ids;
  for (const auto& [id, lock] : table_.get_queues().get_locks()) {
    if (lock.request.is_sequencer_turn()) {
      continue;
    }
    const BootId boot = lock.request.boot;
    const bool is_advisory = lock.request.kind == LockKind::advisory;
    if (members_.contains(boot)) {
      const auto lag = lag_start_times_.find(boot);
      if (lag != lag_start_times_.end() &&
          current_time_ - lag->second >= (is_advisory ? advisory_lag_timeout : absence_timeout)) {
        lost_ids.push_back(id);
      }
      continue;
    }
    const auto previous = previous_start_times.find(boot);
    const MonotonicTime start_time = absence_start_times_[boot] =
        previous == previous_start_times.end() ? current_time_ : previous->second;
    const bool is_unconfirmed = unconfirmed_boots_.contains(boot);
    if (is_unconfirmed && !lock.is_granted()) {
      withdrawn_ids.push_back(id);
    } else if ((is_unconfirmed && !is_advisory) ||
               current_time_ - start_time >=
                   (is_advisory ? advisory_absence_timeout : absence_timeout)) {
      lost_ids.push_back(id);
    }
  }
  // A complete report omits these events, so a node that returns submits the requests again.
  for (const LockId id : withdrawn_ids) {
    table_.remove_lock(id, LockState::submitted);
    is_listing_due_ = true;
  }
  for (const LockId id : lost_ids) {
    table_.remove_lock(id, LockState::lost);
  }
}

void LockService::execute_command(std::string_view payload, BootId boot,
                                  const ConflictIndex& conflict_index) {
  LockCommand command = decode_lock_command(payload);
  // Only a synced node submits, and its heartbeat may say so later.
  set_lagging(boot, false);
  record_promise(boot);
  if (auto* acquisition = std::get_if<LockAcquisition>(&command)) {
    acquire_lock(std::move(*acquisition), boot, conflict_index);
  } else if (const auto* release = std::get_if<LockRelease>(&command)) {
    for (const std::uint64_t number : release->successor_numbers) {
      table_.prefer_lock({release->client, number});
    }
    release_locks(release->client, release->numbers);
  } else {
    is_listing_due_ = true;
  }
}

void LockService::acquire_lock(LockAcquisition acquisition, BootId boot,
                               const ConflictIndex& conflict_index) {
  LockRequest& request = acquisition.request;
  const LockQueues& queues = table_.get_queues();
  if (queues.find_lock(request.id) != nullptr) {
    return;
  }
  if (acquisition.policy == LockWaitPolicy::skip_locked) {
    select_free_candidates(acquisition, conflict_index);
  }
  if (!has_room_for(queues, request)) {
    table_.refuse_lock(request.id, LockState::table_full);
    return;
  }
  const QueuedLock* preceding = queues.find_lock({request.id.client, acquisition.preceding_number});
  if (request.intervals.empty() ||
      (acquisition.preceding_number != 0 && (preceding == nullptr || !preceding->is_granted()))) {
    table_.refuse_lock(request.id, LockState::unavailable);
    return;
  }
  const auto member = members_.find(boot);
  request.boot = boot;
  request.node_name = member == members_.end() ? "" : member->second;
  request.epoch = request.kind == LockKind::advisory ? Epoch() : epoch_;
  const LockId id = request.id;
  const bool is_admitted = epoch_ && early_grants_.admit_request(acquisition, conflict_index);
  table_.acquire_lock(std::move(request), acquisition.policy != LockWaitPolicy::no_wait,
                      acquisition.passes_waiters);
  if (const QueuedLock* lock = is_admitted ? queues.find_lock(id) : nullptr;
      lock != nullptr && lock->is_granted()) {
    GrantNotice& notice = grant_notices_[boot];
    notice.epoch = epoch_;
    notice.ids.push_back(id);
  }
}

void LockService::select_free_candidates(LockAcquisition& acquisition,
                                         const ConflictIndex& conflict_index) const {
  LockRequest& request = acquisition.request;
  const LockQueues& queues = table_.get_queues();
  // If the index cannot tell whether the row has changed, the origin finds out.
  const auto is_free = [&](const KeyInterval& key) {
    const LockRank rank =
        queues.is_held_by(key.begin, request.get_owner()) ? front_rank : back_rank;
    if (queues.is_blocked({key.begin, key.end}, request.mode, request.get_owner(), rank)) {
      return false;
    }
    std::string read_set = begin_read_set({acquisition.snapshot});
    append_read(read_set, {.key = key.begin});
    return conflict_index.certify(read_set, {}, {}).kind != VerdictKind::conflict;
  };
  const std::vector<KeyInterval> candidates = std::exchange(request.intervals, {});
  std::uint32_t group_count = 0;
  for (std::span remaining(candidates);
       !remaining.empty() && group_count < acquisition.max_group_count;
       remaining = remaining.subspan(acquisition.group_size)) {
    if (const auto group = remaining.first(acquisition.group_size);
        std::ranges::all_of(group, is_free)) {
      request.intervals.insert(request.intervals.end(), group.begin(), group.end());
      ++group_count;
    }
  }
}

void LockService::release_locks(std::uint64_t client, std::span<const std::uint64_t> numbers) {
  for (const std::uint64_t number : numbers) {
    if (const QueuedLock* lock = table_.get_queues().find_lock({client, number});
        lock != nullptr && lock->is_granted() && lock->request.is_explicit()) {
      early_grants_.record_release(lock->request);
    }
    table_.remove_lock({client, number}, LockState::released);
  }
}

Verdict LockService::check_commit(const LockClaim& claim, std::string_view read_set,
                                  std::string_view mutations, const KeyIntervalSet& spans) const {
  const LockQueues& queues = table_.get_queues();
  for (std::size_t index = 0; index < claim.required_numbers.size(); ++index) {
    const QueuedLock* lock = queues.find_lock({claim.owner.client, claim.required_numbers[index]});
    const Epoch epoch =
        index < claim.required_epochs.size() ? claim.required_epochs[index] : Epoch();
    if (lock == nullptr || (epoch && epoch != lock->request.epoch)) {
      return {VerdictKind::conflict, std::string(lost_lock_key)};
    }
    if (!lock->is_granted()) {
      return {.kind = VerdictKind::locked};
    }
  }
  for (const LockTransfer& transfer : claim.received_transfers) {
    const auto token = transfer_tokens_.find({claim.owner.client, transfer.number});
    if (token == transfer_tokens_.end() || token->second != transfer.token) {
      return {.kind = VerdictKind::locked};
    }
  }
  if (queues.get_locks().empty()) {
    return {};
  }
  // A commit takes no time, so it delays no waiting request by passing it.
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.kind != MutationKind::discard_range &&
        queues.is_blocked({mutation.key, {}}, get_write_lock_mode(mutation.kind), claim.owner,
                          front_rank)) {
      return {VerdictKind::locked, std::string(mutation.key)};
    }
  }
  // Any key of a staged commit may be a removal, but only an origin that sends its keys can tell.
  const std::optional<StagedKeys>& staged = claim.staged_keys;
  const LockMode staged_mode = staged ? LockMode::removal : LockMode::row_exclusive;
  const auto may_block_staged_write = [&](const LockRequest& holder) {
    return holder.get_owner() != claim.owner &&
           !(staged && std::ranges::binary_search(staged->compatible_ids, holder.id));
  };
  for (const KeyInterval& span :
       (staged && !staged->cover.is_empty() ? staged->cover : spans).get_intervals()) {
    if (const auto key =
            queues.find_held_key({span.begin, span.end}, staged_mode, may_block_staged_write)) {
      return {VerdictKind::locked, std::string(*key)};
    }
  }
  // A foreign key's reference acts as FOR KEY SHARE, but does not wait for a retry of an update.
  const auto is_explicit_holder = [&claim](const LockRequest& holder) {
    return holder.get_owner() != claim.owner && holder.is_explicit();
  };
  if (const auto key = find_reference(claim, read_set, [&](std::string_view parent_key) {
        return queues.find_held_key({parent_key, {}}, LockMode::row_share, is_explicit_holder)
            .has_value();
      })) {
    return {VerdictKind::locked, std::string(*key)};
  }
  const std::optional<LockRequest>& unchanged = claim.unchanged_rows;
  for (std::size_t index = 0; unchanged && index < unchanged->intervals.size(); ++index) {
    if (const auto key = queues.find_held_key(unchanged->intervals[index].get_range(),
                                              unchanged->get_mode(index), is_explicit_holder)) {
      return {VerdictKind::locked, std::string(*key)};
    }
  }
  return {};
}

Verdict LockService::decide_commit(const ConflictIndex& conflict_index, std::string_view read_set,
                                   std::string_view mutations, const KeyIntervalSet& spans,
                                   WallTime expiry_clock) {
  const LockClaim claim = detach_lock_claim(read_set);
  Verdict verdict = certify_commit(conflict_index, claim, read_set, mutations, expiry_clock);
  if (verdict.kind == VerdictKind::commit) {
    verdict = check_commit(claim, read_set, mutations, spans);
  }
  std::vector<std::pair<LockId, std::uint64_t>> successors;
  for (const LockTransfer& transfer : claim.offered_transfers) {
    if (const LockId id{claim.owner.client, transfer.number}; table_.prefer_lock(id)) {
      successors.emplace_back(id, transfer.token);
    }
  }
  if (verdict.kind == VerdictKind::commit) {
    early_grants_.record_commit(claim, read_set);
    release_locks(claim.owner.client, claim.released_numbers);
    for (const auto& [id, token] : successors) {
      if (const QueuedLock* lock = table_.get_queues().find_lock(id);
          token != 0 && lock != nullptr && lock->is_granted()) {
        transfer_tokens_[id] = token;
      }
    }
  }
  return verdict;
}

LockId LockService::request_turn(LockRequest request, Task begin_turn) {
  const LockId id = request.id = {request.id.client, ++last_turn_number_};
  if (request.intervals.size() > 1) {
    const LockQueues& queues = table_.get_queues();
    if (queues.get_encoded_size() > max_lock_table_size / 2) {
      begin_turn();
      return id;
    }
    // Behind the longest of its queues, it would stop all the others for as long. But a series of
    // overlapping turns at the front would starve the waiting requests.
    std::erase_if(wide_turn_ids_, [&](LockId other) { return queues.find_lock(other) == nullptr; });
    request.kind = wide_turn_ids_.empty() ? LockKind::write : LockKind::shared_retry;
    wide_turn_ids_.push_back(id);
  }
  request.owner_number = id.client == 0 ? id.number : request.owner_number;
  request.lifetime = turn_lifetime;
  turn_callbacks_.emplace(id, std::move(begin_turn));
  table_.acquire_lock(std::move(request), /*may_wait=*/true);
  return id;
}

std::string LockService::find_turn_blocker(LockId id) const {
  const LockQueues& queues = table_.get_queues();
  const QueuedLock* turn = queues.find_lock(id);
  for (std::size_t index = 0; turn != nullptr && index < turn->request.intervals.size(); ++index) {
    const LockRequest& request = turn->request;
    if (queues.is_blocked({request.intervals[index].begin, {}}, request.get_mode(index),
                          request.get_owner(), front_rank)) {
      return request.intervals[index].begin;
    }
  }
  return {};
}

void LockService::handle_turn_events(std::vector<LockEvent>& events) {
  std::erase_if(events, [this](const LockEvent& event) {
    if (event.id.number < min_sequencer_turn_number) {
      return false;
    }
    if (event.state >= LockState::granted) {
      if (auto callback = turn_callbacks_.extract(event.id);
          callback && event.state == LockState::granted) {
        callback.mapped()();
      }
    }
    return true;
  });
}

LockEffects LockService::take_effects() {
  const LockQueues& queues = table_.get_queues();
  LockReport report{std::exchange(is_listing_due_, false), table_.take_events(),
                    table_.take_front_ids()};
  for (const LockEvent& event : report.events) {
    const QueuedLock* lock = queues.find_lock(event.id);
    if (event.state == LockState::granted && lock != nullptr && lock->request.has_lifetime()) {
      deadlines_.emplace(current_time_ + lock->request.lifetime, event.id);
    } else if (event.state > LockState::granted) {
      transfer_tokens_.erase(event.id);
    }
    wait_budgets_.handle_event(queues, event);
  }
  handle_turn_events(report.events);
  std::string mutations = update_stored_locks(report.events);
  if (report.is_complete) {
    std::erase_if(report.events,
                  [](const LockEvent& event) { return event.state <= LockState::granted; });
    report.front_ids.clear();
    for (const QueuedLock* lock : queues.list_locks_by_rank()) {
      if (lock->request.is_sequencer_turn()) {
        continue;
      }
      if (lock->rank == front_rank) {
        report.front_ids.push_back(lock->request.id);
      }
      report.events.push_back({lock->request.id,
                               lock->is_granted() ? LockState::granted : LockState::waiting,
                               lock->request});
    }
  }
  std::erase_if(report.front_ids,
                [this](LockId id) { return !epoch_ || id.number >= min_sequencer_turn_number; });
  return {std::move(mutations), encode_lock_report(report),
          report.is_complete || !report.events.empty() || !report.front_ids.empty()};
}

std::string LockService::update_stored_locks(std::span<const LockEvent> events) {
  // An empty value removes the row.
  std::map<std::string, std::string> changes;
  for (const LockEvent& event : events) {
    const QueuedLock* lock = table_.get_queues().find_lock(event.id);
    const auto stored = stored_keys_.find(event.id);
    if (lock == nullptr && stored != stored_keys_.end()) {
      changes[stored->second].clear();
      free_stored_keys_.insert(std::move(stored_keys_.extract(stored).mapped()));
    } else if (lock != nullptr && lock->is_granted() && lock->request.kind == LockKind::advisory &&
               stored == stored_keys_.end()) {
      const std::string& key = stored_keys_[event.id] = allocate_stored_key();
      changes[key] = encode_stored_lock(lock->request);
    }
  }
  std::string mutations;
  for (const auto& [key, value] : changes) {
    append_mutation(mutations,
                    {value.empty() ? MutationKind::remove : MutationKind::put, key, value});
  }
  return mutations;
}

std::string LockService::allocate_stored_key() {
  while (free_stored_keys_.empty()) {
    std::string key = std::string(stored_lock_range.begin) + encode(next_stored_index_++);
    if (!inherited_stored_keys_.contains(key)) {
      return key;
    }
  }
  return std::move(free_stored_keys_.extract(free_stored_keys_.begin()).value());
}

}  // namespace quorate
