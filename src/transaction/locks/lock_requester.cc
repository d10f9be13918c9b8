#include "transaction/locks/lock_requester.h"

#include <stdexcept>
#include <utility>

#include "runtime/fiber.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

class ReplicaLockError : public TransactionError {
 public:
  ReplicaLockError()
      : TransactionError("25006", "cannot take a lock on a replica with read_only = true") {}
};

}  // namespace

SessionLocks& LockRequester::get_session() {
  if (session_ == nullptr) {
    own_session_ = std::make_unique<SessionLocks>();
    session_ = own_session_.get();
  }
  return *session_;
}

LockId LockRequester::get_owner() {
  LockId& owner = get_session().owner_;
  if (owner == LockId{}) {
    owner = transaction_.services.lock_client.create_owner();
  }
  return owner;
}

std::unique_ptr<LockHandle> LockRequester::submit_request(LockAcquisition acquisition) {
  if (transaction_.is_replay) {
    throw std::runtime_error("a replay cannot take a lock");
  }
  TransactionClient* client = transaction_.client;
  // An undecided commit is one that a timeout or cancellation has abandoned.
  for (auto& decisions = get_session().commit_decisions_; !decisions.empty();
       decisions.pop_back()) {
    while (!*decisions.back()) {
      throw_if_interrupted(client);
      sleep_for(std::chrono::milliseconds(5));
    }
  }
  acquisition.request.owner_number = get_owner().number;
  acquisition.request.process_id = client != nullptr ? client->get_process_id() : 0;
  return std::make_unique<LockHandle>(transaction_.services.lock_client, std::move(acquisition),
                                      client);
}

LockState LockRequester::wait_for_decision(LockHandle& handle,
                                           std::optional<Duration> blocker_timeout,
                                           std::optional<MonotonicTime> deadline) {
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  const LockState state = handle.wait_for_decision(blocker_timeout, deadline);
  wait_duration_ += SystemClock().get_monotonic_time() - start_time;
  transaction_.services.counters.deadlock_count += state == LockState::deadlocked ? 1 : 0;
  if (state == LockState::lost &&
      transaction_.services.channel->get_kind() == NodeKind::read_only_replica) {
    throw ReplicaLockError();
  }
  if (state == LockState::lost &&
      transaction_.services.channel->get_state() == NodeState::non_primary) {
    throw NotPrimaryError();
  }
  return state;
}

}  // namespace quorate
