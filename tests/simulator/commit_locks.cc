#include "commit_locks.h"

#include "violation.h"

namespace quorate::simulation {

using namespace std::chrono_literals;

void CommitLocks::acquire_lock(LockRequest request, OutcomeCallback callback) {
  Scheduler& scheduler = environment_.scheduler;
  Task resume = [&node = node_, generation = node_.get_generation(),
                 callback = std::move(callback)]() mutable {
    if (generation == node.get_generation()) {
      callback({});
    }
  };
  if (node_.get_replica().get_cluster_version() < ClusterVersion::v2) {
    scheduler.schedule_task(0s, std::move(resume));
    return;
  }
  request.owner_number = owner_.number;
  request.lifetime = draw_duration(scheduler.get_random(), 1ms, 300ms);
  // A request reports its grant, and later its end.
  auto handle_state = [&scheduler, resume = std::move(resume)](LockState) mutable {
    if (resume) {
      scheduler.schedule_task(0s, std::exchange(resume, nullptr));
    }
  };
  auto ticket = node_.get_lock_client().acquire_lock({request}, std::move(handle_state));
  requests_.push_back({std::move(request), std::move(ticket)});
}

void CommitLocks::await_writers_turn(const std::string& key, std::vector<KeyInterval> written_keys,
                                     OutcomeCallback callback) {
  const bool is_probe = !std::exchange(has_probed_, true);
  if (is_probe) {
    written_keys.clear();
  }
  written_keys.push_back(KeyInterval::from_read({.key = key}));
  acquire_lock({.kind = is_probe ? LockKind::probe : LockKind::write,
                .mode = get_write_lock_mode(MutationKind::put),
                .intervals = std::move(written_keys)},
               std::move(callback));
}

void CommitLocks::attach_claim(std::string& read_set) const {
  LockClaim claim{owner_};
  for (const Request& request : requests_) {
    claim.released_numbers.push_back(request.ticket->number);
  }
  if (!requests_.empty()) {
    attach_lock_claim(read_set, claim);
  }
}

// A request that is still granted was held when the commit was rejected.
void CommitLocks::check_rejection(const std::string& key) const {
  for (const auto& [request, ticket] : requests_) {
    for (std::size_t index = 0; index < request.intervals.size(); ++index) {
      const auto& [begin, end] = request.intervals[index];
      QUORATE_EXPECT(ticket->state != LockState::granted || !(begin <= key && key < end) ||
                         request.get_interval_mode(index) == LockMode::share || !node_.is_synced(),
                     "locks", "a commit of n{} is rejected for key {}, which it has locked",
                     node_.get_index(), key);
    }
  }
}

void CommitLocks::release_locks() {
  for (const Request& request : std::exchange(requests_, {})) {
    node_.get_lock_client().release_lock(request.ticket->number);
  }
}

}  // namespace quorate::simulation
