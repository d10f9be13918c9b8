#pragma once

#include <optional>

#include "common/codec.h"
#include "sql/catalog/publication.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// The progress of a subscription. It commits with each batch of applied changes.
struct SubscriptionState {
  // The source transactions that commit before this position are applied. Zero before the start.
  Lsn applied_lsn = 0;
  // Values of timestamptz: when the source reached that position, and when this cluster did.
  std::int64_t source_time = 0;
  std::int64_t apply_time = 0;
  // Of the last attempt, until there is progress.
  std::optional<SqlError> error;
  // The commit LSN of the source transaction that caused it, or zero.
  Lsn error_lsn = 0;
  std::uint64_t apply_error_count = 0;
  std::uint64_t copy_error_count = 0;

  void serialize(auto& archive) {
    archive(applied_lsn, source_time, apply_time, error, error_lsn, apply_error_count,
            copy_error_count);
  }
};

inline constexpr std::string_view subscription_state_prefix = "\001gs";

[[nodiscard]] inline std::string make_subscription_state_key(Oid subscription_oid) {
  return std::string(subscription_state_prefix) + encode(subscription_oid);
}

[[nodiscard]] inline std::string make_subscription_lock_key(Oid subscription_oid) {
  return "\001gl" + encode(subscription_oid);
}

[[nodiscard]] inline SubscriptionState read_subscription_state(Transaction& transaction,
                                                               Oid subscription_oid) {
  std::string value;
  return transaction.get(make_subscription_state_key(subscription_oid), value,
                         {ReadIntent::uncertified, Visibility::latest})
             ? decode<SubscriptionState>(value)
             : SubscriptionState{};
}

[[nodiscard]] inline std::uint64_t count_failed_subscriptions(Transaction& transaction) {
  std::uint64_t count = 0;
  for (Cursor cursor = transaction.scan_prefix(subscription_state_prefix); cursor.next();) {
    count += decode<SubscriptionState>(cursor.get_value()).error ? 1 : 0;
  }
  return count;
}

}  // namespace quorate::sql
