#include "transaction/barrier.h"

#include "storage/storage.h"
#include "transaction/interruptible_wait.h"
#include "transaction/transaction_services.h"

namespace quorate {

Outcome wait_for_barrier_outcome(TransactionServices& services, TransactionClient* client,
                                 BarrierScope scope) {
  const auto wait_for_scope = [&](BarrierScope submitted_scope) {
    return wait_for_auxiliary_outcome(client, [&](OutcomeCallback callback) {
      services.channel->submit_barrier(submitted_scope, std::move(callback));
    });
  };
  const auto is_time_needed = [&] {
    return scope == BarrierScope::commits_and_time &&
           services.storage.get_snapshot()->get_catalog_version() !=
               services.catalog_version_without_expiry.load();
  };
  if (!is_time_needed()) {
    Outcome outcome = wait_for_scope(BarrierScope::commits);
    // The barrier may have brought a table with a ttl.
    if (outcome.kind != OutcomeKind::committed || !is_time_needed()) {
      return outcome;
    }
  }
  return wait_for_scope(BarrierScope::commits_and_time);
}

}  // namespace quorate
