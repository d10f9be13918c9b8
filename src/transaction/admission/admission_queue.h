#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "replication/cluster_load.h"
#include "transaction/admission/bulk_pacer.h"
#include "transaction/transaction_client.h"

namespace quorate {

struct AdmittedWriteSet {
  // Its holder sets it before releasing the permit.
  bool has_committed = false;
};

// Holds bytes of the BulkPacer's window until its last copy is destroyed, on any thread. Null for a
// write-set that is no bulk work.
using AdmissionPermit = std::shared_ptr<AdmittedWriteSet>;

struct AdmissionStatistics {
  ClusterLoad load;
  std::uint64_t waiter_count = 0;
  std::uint64_t window_size = 0;
  std::uint64_t admitted_byte_count = 0;
  Duration wait_duration{0};
  std::uint64_t disk_refusal_count = 0;
};

// Delays this node's bulk writes before they are numbered, so that small commits pass them, and
// refuses writes for which the cluster has no disk space. Thread-safe. Owned by a shared_ptr.
class AdmissionQueue : public std::enable_shared_from_this<AdmissionQueue> {
 public:
  // With one, a commit that is revalidated for long would delay all others.
  static constexpr std::size_t max_staged_commit_count = 3;

  void set_cluster_load(ClusterLoad load);

  // Waits until a write-set of `byte_count` bytes may be submitted. Keep the permit until the
  // outcome. Throws the error of an interrupted `client`, which may be null.
  [[nodiscard]] AdmissionPermit acquire_permit(std::size_t byte_count, TransactionClient* client) {
    return is_bulk_size(byte_count) ? acquire_bulk_permit(byte_count, client) : nullptr;
  }
  [[nodiscard]] bool is_bulk_size(std::size_t byte_count) const {
    return byte_count >= bulk_threshold_.load(std::memory_order_relaxed);
  }
  // The same for a part of a large transaction or one with many keys, however small it is.
  [[nodiscard]] AdmissionPermit acquire_bulk_permit(std::size_t byte_count,
                                                    TransactionClient* client);
  // The same for the entry that ends a staged commit. It is small, but takes a table of every
  // node's storage until that is flushed, and the load reports show that only later. Keep the
  // permit across resubmissions, but not while waiting for a lock. A commit that has_waited for
  // one goes first, because its turn expires.
  [[nodiscard]] AdmissionPermit acquire_staged_commit_permit(TransactionClient* client,
                                                             bool has_waited = false);
  // Throws DiskFullError unless a transaction of `byte_count` bytes fits on the disks of a quorum.
  // Only one that adds no rows may use their reserve.
  void require_disk_space(std::size_t byte_count, bool adds_rows) {
    if (disk_bytes_per_written_byte * byte_count >=
        new_data_capacity_.load(std::memory_order_relaxed)) [[unlikely]] {
      require_reserved_disk_space(byte_count, adds_rows);
    }
  }
  [[nodiscard]] AdmissionStatistics get_statistics() const;

 private:
  struct Waiter;

  // The log or the fragments, and the rows.
  static constexpr std::uint64_t disk_bytes_per_written_byte = 2;

  // Fair queuing: the key is virtual_time_ at the arrival plus the size. Smaller write-sets pass
  // larger ones, and none starves.
  using WaiterQueue = std::multimap<std::uint64_t, Waiter*>;

  // Returns the time of the admission.
  MonotonicTime wait_for_admission(WaiterQueue& queue, std::size_t byte_count,
                                   TransactionClient* client);
  void release_permit(std::size_t byte_count, MonotonicTime admission_time, bool has_committed);
  void require_reserved_disk_space(std::size_t byte_count, bool adds_rows);
  // Requires mutex_.
  void admit_waiters();

  // Every write reads these.
  std::atomic<std::size_t> bulk_threshold_ = BulkPacer().get_bulk_threshold();
  std::atomic<std::uint64_t> new_data_capacity_ = ClusterLoad().new_data_capacity;

  alignas(64) mutable std::mutex mutex_;
  BulkPacer pacer_;
  WaiterQueue waiters_;
  WaiterQueue staged_commit_waiters_;
  // Those that have waited for a lock.
  WaiterQueue returning_commit_waiters_;
  std::size_t staged_commit_count_ = 0;
  MonotonicTime next_staged_commit_time_;
  // The key of the last admitted waiter.
  std::uint64_t virtual_time_ = 0;
  AdmissionStatistics statistics_;
};

}  // namespace quorate
