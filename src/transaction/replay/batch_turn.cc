#include "transaction/replay/batch_turn.h"

#include <algorithm>
#include <utility>

#include "locking/lock_messages.h"

namespace quorate {
namespace {

// A few holders in a row need this much. Behind a longer one, the origin waits instead, where
// timeouts, cancellation and the detection of deadlocks reach it.
constexpr Duration max_wait = std::chrono::milliseconds(200);

}  // namespace

BatchTurn::BatchTurn(OrderingService& service, LockRequest request, std::string_view lock_claim)
    : service_(service) {
  LockClaim claim = detach_lock_claim(lock_claim);
  request.id.client = claim.owner.client;
  request.owner_number = claim.owner.number;
  id_ = service.request_turn(std::move(request), [grant = grant_] { grant->signal(); });
  if (claim.owner.client == 0) {
    claim.owner = id_;
  }
  claim.released_numbers.push_back(id_.number);
  attach_lock_claim(lock_claim_, claim);
}

std::optional<Verdict> BatchTurn::wait_for_grant(MonotonicTime deadline) {
  const Duration timeout = std::clamp<Duration>(deadline - SystemClock().get_monotonic_time(),
                                                Duration::zero(), max_wait);
  if (grant_->is_signaled() || grant_->wait_for(timeout)) {
    return std::nullopt;
  }
  return Verdict{VerdictKind::locked, service_.find_turn_blocker(id_)};
}

}  // namespace quorate
