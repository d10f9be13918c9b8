#include "locking/lock_client.h"

#include <ranges>
#include <utility>

#include "common/codec.h"

namespace quorate {

std::shared_ptr<const LockTicket> LockClient::acquire_lock(LockAcquisition acquisition,
                                                           StateCallback callback) {
  auto ticket = std::make_shared<LockTicket>();
  ticket->number = ++last_number_;
  acquisition.request.id = {client_id_, ticket->number};
  OwnerNumbers releases;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [number, owner_number] : due_releases_) {
      if (owner_number == acquisition.request.owner_number) {
        releases.emplace(number, owner_number);
      }
    }
    requests_[ticket->number] = {acquisition, ticket, std::move(callback)};
    // The applier waits for mutex_, and the sequencer may refuse a request that adds many slots.
    constexpr std::size_t max_added_slot_count = 16'384;
    if (acquisition.policy == LockWaitPolicy::wait &&
        table_copy_.count_added_slots(acquisition.request, max_added_slot_count) <
            max_added_slot_count) {
      table_copy_.insert_lock(acquisition.request, back_rank);
    }
  }
  submit_release(std::move(releases));
  submit_acquisition(acquisition);
  return ticket;
}

void LockClient::submit_command(const LockCommand& command,
                                absl::AnyInvocable<void(bool)> completion) const {
  submit_(std::string(lock_command_prefix) + encode(command), std::move(completion));
}

void LockClient::submit_acquisition(const LockAcquisition& acquisition) {
  submit_command(acquisition, [this, id = acquisition.request.id](bool is_applied) {
    if (!is_applied) {
      const std::scoped_lock lock(mutex_);
      if (const QueuedLock* known = table_copy_.find_lock(id);
          known != nullptr && !known->request.boot) {
        update_copy({id, LockState::lost});
      }
      abandon_request(id.number);
    }
  });
}

void LockClient::submit_release(OwnerNumbers releases) {
  if (releases.empty()) {
    return;
  }
  const auto numbers = std::views::keys(releases);
  LockRelease command{client_id_, {numbers.begin(), numbers.end()}};
  {
    const std::scoped_lock lock(mutex_);
    erase_decided_successors();
    command.successor_numbers.assign(successor_numbers_.begin(), successor_numbers_.end());
  }
  submit_command(command, [this, releases = std::move(releases)](bool is_applied) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [number, owner_number] : releases) {
      if (is_applied) {
        due_releases_.erase(number);
      } else {
        due_releases_.emplace(number, owner_number);
      }
    }
  });
}

void LockClient::release_lock(std::uint64_t number) {
  std::unique_lock lock(mutex_);
  if (const auto own = requests_.extract(number)) {
    lock.unlock();
    submit_release({{number, own.mapped().acquisition.request.owner_number}});
  }
}

// A commit can outlive its epoch without its releases. If the next epoch's report has already
// listed the request, no later one would reveal it as an orphan.
void LockClient::forget_lock(std::uint64_t number) {
  if (const std::scoped_lock lock(mutex_);
      !requests_.contains(number) || !requests_.at(number).is_relisted) {
    requests_.erase(number);
    return;
  }
  release_lock(number);
}

std::uint64_t LockClient::reserve_successor(std::string_view key, MonotonicTime turn_start_time,
                                            bool may_pass_others) {
  const std::scoped_lock lock(mutex_);
  const auto find_own_waiter = [this](const LockRequest& request) -> OwnRequest* {
    const auto own =
        request.id.client == client_id_ ? requests_.find(request.id.number) : requests_.end();
    return own != requests_.end() && own->second.ticket->state < LockState::granted ? &own->second
                                                                                    : nullptr;
  };
  OwnRequest* successor = nullptr;
  table_copy_.visit_blockers(
      {{.intervals = {KeyInterval::from_keys(key, key)}}}, /*visits_only_first=*/false,
      [&](const LockRequest& request) {
        if (OwnRequest* own = find_own_waiter(request);
            own != nullptr && own->acquisition.transfer_key == key &&
            !successor_numbers_.contains(request.id.number) &&
            (successor == nullptr || own->ticket->number < successor->ticket->number)) {
          successor = own;
        }
      });
  if (successor == nullptr) {
    return 0;
  }
  bool has_rival = false;
  if (!may_pass_others) {
    table_copy_.visit_blockers(
        {successor->acquisition.request}, /*visits_only_first=*/false,
        [&](const LockRequest& request) {
          const OwnRequest* own = find_own_waiter(request);
          has_rival = has_rival || (request.id.client != client_id_ ||
                                    (own != nullptr && own->acquisition.transfer_key != key));
        });
  }
  if (has_rival) {
    return 0;
  }
  erase_decided_successors();
  successor_numbers_.insert(successor->ticket->number);
  successor->ticket->turn_start_time = turn_start_time;
  return successor->ticket->number;
}

void LockClient::erase_decided_successors() {
  std::erase_if(successor_numbers_, [this](std::uint64_t number) {
    const auto own = requests_.find(number);
    return own == requests_.end() || own->second.ticket->state >= LockState::granted;
  });
}

void LockClient::offer_transfer(std::uint64_t number, TransferOffer offer) {
  const std::scoped_lock lock(mutex_);
  if (const auto own = requests_.find(number);
      own != requests_.end() && own->second.ticket->state < LockState::granted) {
    own->second.ticket->offer = std::move(offer);
    own->second.ticket->has_offer = true;
    own->second.callback(LockState::waiting);
  }
}

bool LockClient::handle_marker(std::string_view payload) {
  if (!payload.starts_with(lock_report_prefix)) {
    return false;
  }
  const LockReport report = decode_lock_report(payload);
  // Any request of this node that it no longer wants is released, whatever became of its release.
  OwnerNumbers orphan_numbers;
  std::vector<LockAcquisition> acquisitions;
  bool may_recall_lock = false;
  {
    const std::scoped_lock lock(mutex_);
    releases_.set_position(releases_.get_position() + 1);
    if (report.is_complete) {
      table_copy_ = {};
      is_copy_complete_ = true;
      releases_.record_unknown_releases();
      for (auto& [number, own] : requests_) {
        own.is_relisted = own.ticket->state != LockState::submitted;
      }
    }
    for (const LockEvent& event : report.events) {
      update_copy(event);
      may_recall_lock |=
          event.request && !cached_locks_.empty() &&
          (event.state == LockState::waiting || event.request->kind == LockKind::cached);
      if (event.id.client == client_id_ && !handle_own_event(event) && event.request) {
        orphan_numbers.emplace(event.id.number, event.request->owner_number);
      }
    }
    for (const LockId id : report.front_ids) {
      if (const QueuedLock* waiter = table_copy_.find_lock(id)) {
        table_copy_.set_rank(*waiter, front_rank);
      }
    }
    if (report.is_complete) {
      acquisitions = reconcile_requests();
    }
    take_refused_requests(acquisitions);
  }
  if (!orphan_numbers.empty()) {
    submit_release(std::move(orphan_numbers));
  }
  for (const LockAcquisition& acquisition : acquisitions) {
    submit_acquisition(acquisition);
  }
  if (may_recall_lock) {
    release_recalled_locks();
  }
  return true;
}

bool LockClient::handle_own_event(const LockEvent& event) {
  const auto entry = requests_.find(event.id.number);
  if (entry == requests_.end()) {
    return false;
  }
  OwnRequest& own = entry->second;
  LockTicket& ticket = *own.ticket;
  if (event.state == LockState::unavailable && own.acquisition.preceding_number != 0 &&
      ticket.state < LockState::granted) {
    refused_numbers_.insert(event.id.number);
    return true;
  }
  // The origin submits a request again if its entry has ended with its epoch.
  if (ticket.awaits_report && (!event.request || event.request->epoch != ticket.epoch)) {
    abandon_request(event.id.number);
    return false;
  }
  if (ticket.awaits_report.exchange(false)) {
    own.callback(LockState::granted);
  }
  if (event.request && ticket.state < LockState::granted) {
    ticket.epoch = event.request->epoch;
    if (own.acquisition.policy == LockWaitPolicy::skip_locked) {
      ticket.selected_intervals = event.request->intervals;
    }
  }
  set_state(event.id.number, event.state);
  return true;
}

void LockClient::take_refused_requests(std::vector<LockAcquisition>& acquisitions) {
  std::set<std::uint64_t> taken_numbers;
  for (const std::uint64_t number : std::exchange(refused_numbers_, {})) {
    const auto own = requests_.find(number);
    if (own == requests_.end()) {
      continue;
    }
    LockAcquisition& acquisition = own->second.acquisition;
    const auto preceding = requests_.find(acquisition.preceding_number);
    if (preceding == requests_.end() || preceding->second.ticket->state == LockState::granted) {
      acquisition.preceding_number = 0;
    } else if (!taken_numbers.contains(acquisition.preceding_number)) {
      refused_numbers_.insert(number);
      continue;
    }
    // The waiters are no longer those of one round trip.
    acquisition.passes_waiters = false;
    taken_numbers.insert(number);
    acquisitions.push_back(acquisition);
  }
}

void LockClient::handle_grant_notice(const GrantNotice& notice) {
  const std::scoped_lock lock(mutex_);
  for (const LockId id : notice.ids) {
    const auto entry = id.client == client_id_ ? requests_.find(id.number) : requests_.end();
    if (entry != requests_.end() && entry->second.ticket->state == LockState::submitted) {
      OwnRequest& own = entry->second;
      own.ticket->epoch = notice.epoch;
      own.ticket->is_early = own.ticket->awaits_report = true;
      set_state(id.number, LockState::granted);
    }
  }
}

void LockClient::handle_log_gap() {
  const std::scoped_lock lock(mutex_);
  is_copy_complete_ = false;
}

std::vector<QueuedLock> LockClient::list_logged_locks() const {
  const std::scoped_lock lock(mutex_);
  std::vector<QueuedLock> locks;
  for (const QueuedLock* queued : table_copy_.list_locks_by_rank()) {
    if (is_copy_complete_ && queued->request.boot) {
      locks.push_back(*queued);
    }
  }
  return locks;
}

void LockClient::update_copy(const LockEvent& event) {
  const LockRank rank = event.state == LockState::granted ? granted_rank : back_rank;
  const QueuedLock* known = table_copy_.find_lock(event.id);
  if (known != nullptr && (event.request || event.state > LockState::granted)) {
    if (event.state > LockState::granted && known->request.is_explicit()) {
      releases_.record_release(known->request);
    }
    table_copy_.erase_lock(*known);
  } else if (known != nullptr && event.state == LockState::granted) {
    table_copy_.set_rank(*known, rank);
  }
  if (event.request) {
    table_copy_.insert_lock(*event.request, rank);
  }
}

void LockClient::set_state(std::uint64_t number, LockState state) {
  const auto own = requests_.find(number);
  if (own == requests_.end() || own->second.ticket->state.exchange(state) == state) {
    return;
  }
  if (state == LockState::waiting) {
    own->second.ticket->has_waited = true;
  } else if (state == LockState::lost) {
    ++loss_count_;
  }
  if (state >= LockState::granted) {
    own->second.callback(state);
  }
  if (state > LockState::granted) {
    requests_.erase(own);
  }
}

void LockClient::abandon_request(std::uint64_t number) {
  if (const auto own = requests_.find(number); own != requests_.end()) {
    due_releases_.emplace(number, own->second.acquisition.request.owner_number);
    set_state(number, LockState::lost);
  }
}

// A request that no report has listed is ordered after the report, or its submission fails.
std::vector<LockAcquisition> LockClient::reconcile_requests() {
  std::vector<LockAcquisition> acquisitions;
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto& [number, own] = *next++;
    if (own.ticket->awaits_report || table_copy_.find_lock({client_id_, number}) != nullptr) {
      continue;
    }
    if (own.ticket->state == LockState::waiting) {
      acquisitions.push_back(own.acquisition);
      set_state(number, LockState::submitted);
    } else if (own.ticket->state == LockState::granted) {
      set_state(number, LockState::lost);
    }
  }
  return acquisitions;
}

void LockClient::request_listing() {
  std::unique_lock lock(mutex_);
  OwnerNumbers releases = due_releases_;
  lock.unlock();
  submit_release(std::move(releases));
  submit_command(LockListing{}, [](bool) {});
}

void LockClient::request_report() const {
  submit_command(LockRelease{client_id_}, [](bool) {});
}

void LockClient::abandon_locks() {
  const std::scoped_lock lock(mutex_);
  while (!requests_.empty()) {
    abandon_request(requests_.begin()->first);
  }
}

void LockClient::abandon_waiting_requests() {
  const std::scoped_lock lock(mutex_);
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto& [number, own] = *next++;
    if (own.ticket->state < LockState::granted) {
      abandon_request(number);
    }
  }
}

std::uint64_t LockClient::get_release_position() const {
  const std::scoped_lock lock(mutex_);
  return releases_.get_position();
}

bool LockClient::has_released_conflict(const LockRequest& request, std::uint64_t position) const {
  const std::scoped_lock lock(mutex_);
  return releases_.has_conflict_after(request, position);
}

bool LockClient::is_blocked(KeyRange range, LockMode mode, LockId owner) const {
  const std::scoped_lock lock(mutex_);
  return table_copy_.is_blocked(range, mode, owner, back_rank);
}

bool LockClient::has_independent_blocker(LockRequest request, LockId owner) const {
  request.id.client = owner.client;
  request.owner_number = owner.number;
  const std::scoped_lock lock(mutex_);
  return table_copy_.has_independent_blocker(request);
}

bool LockClient::has_independent_blocker(KeyRange range, LockMode mode, LockId owner,
                                         LockQueues::DependencyCache& cache) const {
  const std::scoped_lock lock(mutex_);
  return table_copy_.has_independent_blocker(range, mode, owner, cache);
}

bool LockClient::is_being_removed(std::string_view key, LockId owner) const {
  const std::scoped_lock lock(mutex_);
  const auto is_selected = [owner](const LockRequest& holder) {
    return holder.kind == LockKind::modification && holder.get_owner() != owner;
  };
  return table_copy_.find_held_key({key, {}}, LockMode::row_share, is_selected).has_value();
}

std::set<LockId> LockClient::list_holders(const LockRequest& request, LockId owner,
                                          bool includes_cached) const {
  const std::scoped_lock lock(mutex_);
  std::set<LockId> ids;
  const auto add_holder = [&](const LockRequest& holder) {
    if (holder.get_owner() != owner && (includes_cached || holder.kind != LockKind::cached)) {
      ids.insert(holder.id);
    }
    return false;
  };
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    std::ignore = table_copy_.find_held_key(request.intervals[index].get_range(),
                                            request.get_mode(index), add_holder);
  }
  return ids;
}

std::size_t LockClient::get_table_size() const {
  const std::scoped_lock lock(mutex_);
  return table_copy_.get_encoded_size();
}

std::set<LockId> LockClient::list_lasting_blockers(std::uint64_t number) const {
  const std::scoped_lock lock(mutex_);
  std::set<LockId> ids;
  if (const QueuedLock* waiter = table_copy_.find_lock({client_id_, number})) {
    table_copy_.visit_blockers(*waiter, /*visits_only_first=*/true,
                               [&ids](const LockRequest& blocker) {
                                 if (!blocker.is_for_retry()) {
                                   ids.insert(blocker.id);
                                 }
                               });
  }
  return ids;
}

std::set<std::int32_t> LockClient::list_blocking_processes(std::int32_t process_id) const {
  const std::scoped_lock lock(mutex_);
  std::set<std::int32_t> process_ids;
  const auto add_process = [&](const LockRequest& blocker) {
    if (blocker.kind != LockKind::cached) {
      process_ids.insert(blocker.process_id);
    }
  };
  // Only a request's own node knows whether its session waits, which it usually does not for its
  // references.
  const auto is_waiting = [&](const QueuedLock& lock) {
    const bool is_reference = lock.request.kind == LockKind::reference;
    if (lock.request.id.client != client_id_) {
      return !is_reference && !lock.is_granted();
    }
    const auto own = requests_.find(lock.request.id.number);
    return own != requests_.end() && own->second.ticket->state == LockState::waiting &&
           (!is_reference || own->second.ticket->is_awaited);
  };
  for (const auto& [id, lock] : table_copy_.get_locks()) {
    if (lock.request.process_id == process_id && is_waiting(lock)) {
      table_copy_.visit_blockers(lock, /*visits_only_first=*/false, add_process);
    }
  }
  return process_ids;
}

std::vector<QueuedLock> LockClient::list_locks() const {
  const std::scoped_lock lock(mutex_);
  std::vector<QueuedLock> locks;
  for (const auto& [id, queued] : table_copy_.get_locks()) {
    locks.push_back(queued);
  }
  return locks;
}

}  // namespace quorate
