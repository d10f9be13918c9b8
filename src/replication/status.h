#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/time.h"
#include "group/node_load.h"
#include "group/quorum_wait.h"
#include "group/view.h"
#include "replication/commit_stages.h"

namespace quorate {

enum class NodeState : std::uint8_t { uninitialized, non_primary, catching_up, synced };

enum class TransferKind : std::uint8_t { incremental, snapshot };

constexpr std::string_view get_state_name(NodeState state) {
  constexpr std::string_view names[] = {"uninitialized", "non_primary", "catching_up", "synced"};
  return names[static_cast<std::size_t>(state)];
}

constexpr std::string_view get_transfer_kind_name(TransferKind kind) {
  return kind == TransferKind::incremental ? "incremental" : "snapshot";
}

// One catch-up. A snapshot's includes the log entries fetched after it.
struct TransferStatus {
  TransferKind kind = TransferKind::incremental;
  std::string donor;
  std::uint64_t write_set_count = 0;
  std::uint64_t byte_count = 0;
  Duration duration{0};
  bool is_complete = false;
  // Estimates for the current phase, while !is_complete.
  double completed_fraction = 0;
  std::optional<Duration> remaining_duration;
};

// What a peer last reported.
struct PeerSummary {
  std::string name;
  bool is_reachable = false;
  NodeState state = NodeState::non_primary;
  Duration round_trip_time{0};
  SequenceNumber durable_sequence_number;
  SequenceNumber applied_sequence_number;
};

// Since this process started.
struct ReplicaCounters {
  std::uint64_t applied_commit_count = 0;
  std::uint64_t applied_small_commit_count = 0;
  std::uint64_t applied_conflict_count = 0;
  std::uint64_t appended_batch_count = 0;
  std::uint64_t appended_byte_count = 0;
  std::uint64_t log_sync_count = 0;
  Duration log_sync_duration{0};
  std::uint64_t view_change_count = 0;
  std::uint64_t donated_byte_count = 0;
  // The present value of the TransferRate.
  std::uint64_t donation_bytes_per_second = 0;
  StageHistograms stage_histograms;
  SlowCommitStatistics slow_commits;
};

// A node of kind "replica", as the catalog has it. The weight of its descriptor is zero.
struct RegisteredReplica {
  NodeDescriptor descriptor;
  // Like ViewNode::index, and distinct from those.
  std::uint8_t index = 0;
  // The voters drop its submissions.
  bool is_read_only = false;

  bool operator==(const RegisteredReplica&) const = default;
  void serialize(auto& archive) { archive(descriptor, index, is_read_only); }
};

enum class NodeKind : std::uint8_t { voter, replica, read_only_replica };

// Ascending by index.
using ReplicaRegistry = std::vector<RegisteredReplica>;

// A node's position in the tree that carries the stable entries to the nodes of kind "replica".
struct TreeStatus {
  bool is_replica = false;
  // Empty for a voter, and while no node has accepted this one.
  std::string parent_name;
  // The number of links between this node and a voter.
  std::uint32_t depth = 0;
  // Why no node has accepted this one, if one has given a reason.
  std::string refusal;
  // It holds entries that the cluster's history lacks.
  bool has_diverged = false;
  std::uint64_t parent_change_count = 0;
  std::vector<PeerSummary> children;
  // The voter through which a replica reaches the sequencer. Empty while none answers.
  std::string gateway_name;
  // The indexes of the replicas whose heartbeats have recently reached the sequencer.
  std::vector<std::uint8_t> connected_indexes;
  // Null until it has been read.
  std::shared_ptr<const ReplicaRegistry> registry;
};

struct ReplicaStatus {
  NodeState state = NodeState::uninitialized;
  BootId boot;
  Incarnation incarnation;
  bool is_sequencer = false;
  // See Quorum.
  bool is_confirmed = false;
  std::optional<QuorumWait> quorum_wait;
  Epoch promised_epoch;
  // The latest view in this node's log; without nodes while uninitialized.
  View view;
  SequenceNumber first_retained_sequence_number;
  LogPosition last_position;
  SequenceNumber durable_sequence_number;
  SequenceNumber stable_sequence_number;
  SequenceNumber applied_sequence_number;
  // How long ago the storage last had every stable entry.
  Duration lag{0};
  // How far the log's timestamp is ahead of the nodes' clocks.
  Duration timestamp_lead{0};
  // How far the expiry clock was behind them when the node was last synced. Negative if ahead.
  Duration expiry_lag{0};
  NodeLoad load;
  std::uint64_t log_byte_count = 0;
  bool is_disk_stalled = false;
  std::optional<TransferStatus> last_transfer;
  std::vector<PeerSummary> peers;
  TreeStatus tree;
  ReplicaCounters counters;
};

}  // namespace quorate
