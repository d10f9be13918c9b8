#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "common/identifiers.h"
#include "replication/options.h"

namespace quorate {

// A snapshot or a catch-up at one step of the protocol thread.
struct TransferSample {
  NodeId donor;
  // What a change of donors would discard.
  std::uint64_t staged_size = 0;
  std::uint64_t remaining_size = 0;
  // The joiner could take more, so the donor or the link limits the transfer.
  bool is_waiting = false;
};

// Measures the donors of one transfer, and decides when another would finish it sooner. Each change
// leads to an untried donor or to one that was measured to be faster, so changes cannot oscillate.
// See journal/donor-changes.md. Reads no clock.
class DonorChangePolicy {
 public:
  explicit DonorChangePolicy(const ReplicaOptions& options);

  void record_received(std::uint64_t byte_count) { period_.received_size += byte_count; }
  // Returns true if that completes a measurement period in which the donor was the limit. A gap of
  // transfer_timeout between two samples begins a new period.
  [[nodiscard]] bool record_sample(const TransferSample& sample, MonotonicTime current_time);
  // Call after record_sample() has returned true. `candidates` are the healthy donors, best first.
  [[nodiscard]] std::optional<NodeId> choose_faster_donor(const TransferSample& sample,
                                                          std::span<const NodeId> candidates);
  // Forgets every measurement.
  void end_transfer();

 private:
  struct Period {
    NodeId donor;
    Duration duration{0};
    Duration waiting_duration{0};
    std::uint64_t received_size = 0;
  };

  Duration max_sample_gap_;
  Duration period_duration_;
  // All rates are in bytes per second.
  double max_rate_;
  MonotonicTime sample_time_;
  Period period_;
  // Of each donor's last period. Zero for one that was chosen, until it has completed a period.
  std::map<NodeId, double> rates_;
  double highest_rate_ = 0;
  // Of the latest consecutive periods after which another donor would have finished sooner.
  Duration slow_duration_{0};
};

}  // namespace quorate
