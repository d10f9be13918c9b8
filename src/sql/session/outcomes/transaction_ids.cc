#include "sql/session/outcomes/transaction_ids.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/fiber.h"
#include "sql/catalog/version_requirements.h"
#include "sql/session/engine/engine_state.h"

namespace quorate::sql {
namespace {

constexpr Duration reservation_poll_interval = std::chrono::milliseconds(1);

}  // namespace

TransactionId TransactionIdRegistry::assign_id(const Transaction& transaction,
                                               TransactionClient& client) {
  require_cluster_version(transaction.get_cluster_version(), ClusterVersion::v6,
                          "a transaction identifier");
  while (true) {
    const WallTime min_expiry = transaction.estimate_lifetime_start() + outcome_retention;
    std::unique_lock lock(mutex_);
    if (next_id_ < block_.end_id && block_.expiry >= min_expiry) {
      active_ids_.insert(next_id_);
      return {next_id_++, block_.expiry};
    }
    const bool must_wait = std::exchange(is_reserving_, true);
    lock.unlock();
    if (must_wait) {
      sleep_for(reservation_poll_interval);
      throw_if_interrupted(&client);
      continue;
    }
    const absl::Cleanup end_reservation = [this] {
      const std::lock_guard guard(mutex_);
      is_reserving_ = false;
    };
    const TransactionIdBlock block =
        reserve_id_block(engine_.transaction_manager, client, engine_.options.get_node_index(),
                         engine_.options.get_log_status().history_id);
    const std::lock_guard guard(mutex_);
    block_ = block;
    next_id_ = block.first_id;
  }
}

void TransactionIdRegistry::release_id(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  active_ids_.erase(id);
}

TransactionIdState TransactionIdRegistry::get_id_state(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (next_id_ <= id && id < block_.end_id) {
    return TransactionIdState::unassigned;
  }
  return active_ids_.contains(id) ? TransactionIdState::active : TransactionIdState::ended;
}

}  // namespace quorate::sql
