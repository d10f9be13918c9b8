#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "common/file_system.h"
#include "replication/replica.h"
#include "runtime/worker_thread.h"
#include "server/admin_protocol.h"

namespace quorate {

namespace sql {
class NodeSchemaService;
}

struct VerifierStatistics {
  // Comparisons in which this node agreed with a majority.
  std::uint64_t agreement_count = 0;
  // Results of other nodes that differed from this node's, and indexes that differed from rows.
  std::uint64_t mismatch_count = 0;
  // Results, of this node or of others, that have an error instead of a checksum.
  std::uint64_t failure_count = 0;
};

// Compares the nodes' data online. A marker in the log makes every synced node compute a checksum
// of the same snapshot, and each publishes its result by another marker. Thread-safe.
class Verifier {
 public:
  // The sequencer starts a comparison every `interval`, unless that is zero. `root_files`
  // keeps that timer across restarts. `handle_divergence` is invoked if a quorum agrees on a
  // checksum other than this node's.
  Verifier(Replica& replica, Storage& storage, sql::NodeSchemaService& schema_service,
           FileSystem& root_files, std::string node_name, Duration interval,
           std::function<void()> handle_divergence);
  ~Verifier() { stop(); }

  void start_comparison(std::uint64_t comparison_id, OutcomeCallback callback);
  // For ReplicaHooks::handle_marker.
  void handle_marker(std::string_view payload, std::shared_ptr<const Snapshot> snapshot);
  // As ChecksumRequest.
  [[nodiscard]] absl::StatusOr<std::optional<ChecksumResult>> get_result(
      std::uint64_t comparison_id) const;
  [[nodiscard]] VerifierStatistics get_statistics() const;
  // Cancels the running computation and joins its thread.
  void stop();

 private:
  struct Marker;
  struct Comparison {
    std::uint64_t id = 0;
    bool is_decided = false;
    mutable MonotonicTime poll_time = SystemClock().get_monotonic_time();
    // By node name.
    std::map<std::string, ChecksumResult> results;
  };

  void load_timer();
  void store_timer(WallTime start_time);
  void schedule_periodic_comparison();
  void submit_marker(const Marker& marker, OutcomeCallback callback);
  void begin_computation(const Marker& request, std::shared_ptr<const Snapshot> snapshot);
  // Forgets a requested comparison whose command no longer polls. Returns whether it is forgotten.
  bool forget_if_abandoned(const Marker& request);
  ChecksumResult compute_result(const Marker& request, const Snapshot& snapshot);
  void record_result(std::uint64_t comparison_id, const std::string& node_name,
                     const ChecksumResult& result);

  Replica& replica_;
  Storage& storage_;
  sql::NodeSchemaService& schema_service_;
  FileSystem& root_files_;
  const std::string node_name_;
  const Duration interval_;
  std::function<void()> handle_divergence_;
  // When the latest comparison began.
  std::atomic<WallTime> timer_start_ = SystemClock().get_wall_time();
  std::atomic<bool> is_stopping_ = false;
  // Computations that are queued or running.
  std::atomic<int> pending_count_ = 0;
  mutable std::mutex mutex_;
  // The latest few, oldest first.
  std::deque<Comparison> comparisons_;
  VerifierStatistics statistics_;
  WorkerThread thread_{"verify"};
};

}  // namespace quorate
