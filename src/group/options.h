#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace quorate {

// These affect availability and speed, never safety.
struct GroupOptions {
  Duration heartbeat_interval = std::chrono::milliseconds(25);
  // A peer is unreachable when it has answered no heartbeat sent within this time.
  Duration suspicion_timeout = std::chrono::milliseconds(500);
  // One election attempt, not counting its syncs, or one handover.
  Duration election_timeout = std::chrono::milliseconds(300);
  // After this long without a primary component, a node refuses work.
  Duration quorum_loss_timeout = std::chrono::seconds(2);
  // A starting node waits this long for every configured node before it votes.
  Duration startup_timeout = std::chrono::seconds(2);
  // A log sync that takes longer marks the disk as stalled.
  Duration stall_timeout = std::chrono::milliseconds(700);
  // The same for the only node of a cluster. No other can take over, so waiting is usually better
  // than an error.
  Duration single_node_stall_timeout = std::chrono::seconds(15);
  // The smallest gain in latency moves the sequencer's role after two thirds of this. A node that
  // was lost within this time is the last choice as a successor.
  Duration handover_stability_period = std::chrono::seconds(30);
  // The unit of the times after which larger gains move it. See HandoverPolicy.
  Duration handover_delay = std::chrono::seconds(1);
  // Missing batches are fetched after this long without progress.
  Duration gap_timeout = std::chrono::milliseconds(200);
  Duration peer_record_interval = std::chrono::seconds(2);
  // A node further behind the sequencer's log receives no live batches and is not a member.
  std::uint64_t max_stream_lag_entry_count = 400'000;
  // Bounds both the batches that await a gap's repair and those that await the disk.
  std::size_t max_buffered_byte_count = std::size_t{64} << 20U;
};

}  // namespace quorate
