#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "bench/backend.h"
#include "bench/mixed_evening.h"
#include "common/time.h"

namespace quorate::bench {

enum class TransactionType : std::uint8_t {
  scan,
  block_scan,
  resend,
  reroute,
  locked_reroute,
  depot_counter,
  tracking,
  linearizable_tracking,
  retention,
  backlog,
  report,
};

// Indexed by TransactionType.
inline constexpr std::array<std::string_view, 11> transaction_type_names = {
    "scan",           "block_scan",    "resend",   "reroute",
    "locked_reroute", "depot_counter", "tracking", "linearizable_tracking",
    "retention",      "backlog",       "report"};

// Whether the type counts toward the rate and the latency of writing transactions.
constexpr bool is_counted_write(TransactionType type) {
  return type <= TransactionType::depot_counter;
}

// Whether the final check must know that it has committed.
constexpr bool is_checked_write(TransactionType type) {
  return is_counted_write(type) || type >= TransactionType::backlog;
}

// One arrival, through all its attempts.
struct Transaction {
  TransactionType type = TransactionType::scan;
  // The index of the current attempt's next round trip.
  std::uint8_t step_index = 0;
  // An earlier attempt ended with an unknown outcome.
  bool may_have_committed = false;
  bool is_started = false;
  // A reroute is one call of a stored function.
  bool calls_function = false;
  std::size_t home_node_index = 0;
  MonotonicTime scheduled_time;

  std::int64_t parcel_id = 0;
  // Retention and a report cover [parcel_id, end_parcel_id).
  std::int64_t end_parcel_id = 0;
  // A scan's device sequence number, or a reroute's or report's identifier. Unique across runs.
  std::int64_t serial_number = 0;
  // When the event happened; for retention, the cutoff; for a backlog, when its oldest scan did.
  WallTime timestamp;
  std::int32_t device_id = 0;
  std::int32_t depot_id = 0;
  std::int32_t trailer_id = 0;
  std::int32_t status = 0;
  std::int32_t route_id = 0;
  // For a reroute, what it read. For a linearizable read, the least that it may return.
  ParcelRow parcel;
  std::shared_ptr<const Backlog> backlog;
};

Request build_request(const Transaction& transaction);

// Whether the transaction's next round trip ends it.
bool is_final_step(const Transaction& transaction);

}  // namespace quorate::bench
