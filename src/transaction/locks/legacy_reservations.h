#pragma once

// What takes the place of implicit locks at cluster version 1. See docs/formats/locks.md.

#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <string_view>

#include "certification/key_interval_set.h"
#include "common/time.h"
#include "transaction/commit_channel.h"
#include "transaction/transaction_client.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

inline constexpr Duration max_reservation_timeout = std::chrono::seconds(3);

// Asks every node to delay its commits that write `keys`.
struct LegacyReservation {
  std::uint64_t id = 0;
  // Empty in the marker that ends the reservation.
  KeyIntervalSet keys;
  // Counted on each node from when no earlier reservation shares a key.
  Duration timeout{0};
  // A node ends the reservation rather than delay more commits.
  std::uint64_t max_delayed_commit_count = UINT64_MAX;

  void serialize(auto& archive) { archive(id, keys, timeout, max_delayed_commit_count); }
};

// The reservations that this node has applied. They only delay commits, so nodes may disagree about
// them. The waits throw the client's interruption. Thread-safe.
class LegacyReservations {
 public:
  explicit LegacyReservations(CommitChannel& channel) : channel_(channel) {}

  // Returns false if the marker is another module's.
  bool handle_marker(std::string_view payload);
  // Waits until the earlier reservations of the keys have ended. Call release_keys() even if it
  // throws.
  void reserve_keys(std::uint64_t id, KeyIntervalSet keys, Duration timeout,
                    TransactionClient* client);
  void release_keys(std::uint64_t id);
  // Waits for at most one reservation of a written key.
  void wait_for_written_keys(const WriteBuffer& writes, TransactionClient* client);

 private:
  struct Entry {
    LegacyReservation reservation;
    // Nullopt while it waits for an earlier one.
    std::optional<MonotonicTime> deadline;
    std::uint64_t delayed_commit_count = 0;
  };

  // Waits while the entry exists and has a deadline, or has none if not `is_active`.
  void wait_while_entry_is(std::uint64_t id, bool is_active, TransactionClient* client);
  // The following need mutex_.
  void remove_entry(std::uint64_t id, MonotonicTime time);
  void activate_entries(MonotonicTime time);
  // Returns the current time.
  MonotonicTime remove_expired_entries();

  CommitChannel& channel_;
  std::mutex mutex_;
  // In log order.
  std::list<Entry> entries_;
};

}  // namespace quorate
