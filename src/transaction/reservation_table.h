#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <list>
#include <mutex>
#include <vector>

#include "certification/key_interval_set.h"
#include "common/executor.h"
#include "runtime/worker_thread.h"
#include "transaction/write_buffer.h"

namespace quorate {

struct Reservation {
  std::uint64_t id = 0;
  KeyIntervalSet keys;
  // Counted on each node from the moment that it becomes active there.
  Duration timeout{0};
  // A node ends the reservation rather than delay more commits.
  std::uint64_t max_delayed_commit_count = std::numeric_limits<std::uint64_t>::max();

  void serialize(auto& archive) { archive(id, keys, timeout, max_delayed_commit_count); }
};

// The reservations that this node has applied, in log order. One is active when no earlier one
// shares a key with it. They only delay submissions, so nodes may disagree about them.
// Thread-safe. Callbacks run on any thread, under the table's mutex, and must not block.
class ReservationTable {
 public:
  static constexpr std::size_t max_reservation_count = 64;

  // Does nothing if the table is full.
  void add(Reservation reservation);
  void remove(std::uint64_t id);
  [[nodiscard]] bool contains(std::uint64_t id) const;
  [[nodiscard]] bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }

  // If the reservation is waiting for earlier ones, returns true and calls `resume` once it is
  // active or removed.
  [[nodiscard]] bool defer_until_active(std::uint64_t id, Task resume);
  // If an active reservation other than own_id covers a written key, returns true and calls
  // `resume` once that one has ended. One atomic load while there are no reservations.
  [[nodiscard]] bool defer_if_reserved(const WriteBuffer& writes, std::uint64_t own_id,
                                       Task resume);

 private:
  struct Entry {
    Reservation reservation;
    bool is_active = false;
    // Run at the next change: activation or removal.
    std::vector<Task> callbacks;
  };

  void remove_entry(std::list<Entry>::iterator entry);
  void activate_entries();

  mutable std::mutex mutex_;
  std::list<Entry> entries_;
  std::atomic<bool> is_empty_ = true;
  WorkerThread timer_thread_{"reservations"};
};

}  // namespace quorate
