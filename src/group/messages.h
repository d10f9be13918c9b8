#pragma once

// The group protocol has three messages. Heartbeats and acknowledgements state the sender's whole
// position, so losing, repeating or reordering them is harmless, and elections and handovers need
// no requests of their own.

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/cluster_version.h"
#include "common/delays.h"
#include "common/identifiers.h"
#include "common/shared_bytes.h"
#include "common/tagged_fields.h"
#include "common/time.h"
#include "group/epoch_history.h"
#include "group/node_load.h"

namespace quorate {

enum class Role : std::uint8_t { follower, candidate, sequencer };

// "My synced log is contiguous and equal to position.epoch's log through position.sequence_number,
// and I have promised no later epoch."
struct Acknowledgement {
  Incarnation incarnation;
  LogPosition position;

  bool operator==(const Acknowledgement&) const = default;
  void serialize(auto& archive) { archive(incarnation, position); }
};

// The last state that one node saw of a peer's disk. A later boot of the same incarnation that
// recovers less has been restored from a copy.
struct PeerRecord {
  Incarnation incarnation;
  BootId boot;
  Epoch promised_epoch;
  // Durable and stable, so never truncated.
  SequenceNumber held_sequence_number;

  bool operator==(const PeerRecord&) const = default;
  void serialize(auto& archive) {
    archive(incarnation, boot, promised_epoch, held_sequence_number);
  }
};

// What the layer above reports about a node.
struct ServiceStatus {
  SequenceNumber applied_sequence_number;
  bool is_synced = false;
  // Its storage is too slow or stalled, so it should not be the sequencer.
  bool is_lagging = false;
  bool is_leaving = false;
  // Heartbeat::serialize encodes the remaining fields.
  NodeLoad load;
  // A checkpoint of a damaged storage would be rejected.
  bool is_storage_damaged = false;
  // It awaits a checkpoint, or applies the entries that it has logged meanwhile.
  bool is_replacing_storage = false;
  // It is slow, and sends its clients to other nodes.
  bool is_degraded = false;

  void serialize(auto& archive) {
    archive(applied_sequence_number, is_synced, is_lagging, is_leaving);
  }
};

// The part of a heartbeat that is the same for every destination.
struct MemberStatus {
  ClusterId cluster_id;
  Incarnation incarnation;
  // The incarnation replaced one whose directory was copied or rolled back.
  bool is_restored = false;

  // A candidate's or sequencer's epoch is promised_epoch.
  Role role = Role::follower;
  Epoch promised_epoch;
  Epoch durable_promised_epoch;
  // The one candidate that durable_promised_epoch was promised to; zero after a restart.
  BootId promised_boot;
  // The pre-vote: false invites an election.
  bool has_sequencer = false;
  bool is_starting = false;

  // The log is a prefix of promised_epoch's log.
  bool is_verified = false;
  LogPosition base_position;
  LogPosition last_position;
  SequenceNumber durable_sequence_number;
  SequenceNumber stable_sequence_number;
  // Zero unless its epoch is promised_epoch.
  LogPosition acknowledged_position;

  bool is_disk_stalled = false;
  // See compute_distance(). The lowest makes the best candidate.
  Duration distance{0};
  ServiceStatus service;

  // Set by a sequencer whose epoch is established and that hears from a working quorum.
  bool has_quorum = false;
  // Set by a sequencer that has stopped ordering so that this node can open the next epoch.
  NodeId successor;

  // Heartbeat::serialize encodes the remaining fields.
  ClusterVersion supported_cluster_version = min_member_cluster_version;
  // The process is known to have forgotten no promise or acknowledgement that still matters.
  bool is_confirmed = false;
  // The nodes in the configuration file of an unconfirmed process.
  std::vector<NodeId> file_nodes;
  // Set by a sequencer whose log does not reach `successor` in time. The followers in other sites,
  // and those that lack entries, then elect one among them, as if it had failed.
  bool requests_election = false;
  // For `successor`: how many sequencers in a row have given up the role because of their hosts.
  std::uint8_t slow_sequencer_count = 0;

  void serialize(auto& archive) {
    archive(cluster_id, incarnation, is_restored, role, promised_epoch, durable_promised_epoch,
            promised_boot, has_sequencer, is_starting, is_verified, base_position, last_position,
            durable_sequence_number, stable_sequence_number, acknowledged_position, is_disk_stalled,
            distance, service, has_quorum, successor);
  }
};

// Returns the destination's latest heartbeat to it. This proves that the link works in both
// directions, measures the round trip, and shows that the destination's PeerRecord was checked.
struct HeartbeatEcho {
  BootId boot;
  MonotonicTime send_time;
  Duration hold_duration{0};

  void serialize(auto& archive) { archive(boot, send_time, hold_duration); }
};

// In the sender's verified log, `end` is the last entry whose epoch is at most `epoch`.
struct EpochEnd {
  Epoch epoch;
  LogPosition end;

  void serialize(auto& archive) { archive(epoch, end); }
};

struct Heartbeat {
  std::uint64_t counter = 0;
  MonotonicTime send_time;
  WallTime wall_time;
  HeartbeatEcho echo;
  MemberStatus status;
  PeerRecord destination_record;
  // For the epoch of the destination's last entry, unless the destination is verified.
  std::optional<EpochEnd> epoch_end;
  // From a sequencer: the first entry that it sent live to the destination; zero if it sends none.
  SequenceNumber stream_start;
  // Of the sender's stable view; only the last epoch if the destination is known to share the log.
  std::optional<EpochHistory> epoch_history;
  // Only to the sender's sequencer.
  NodeDelays delays;
  // The destination's recent acknowledgements all arrived when their entries were already stable.
  bool accepts_sparse_acknowledgements = false;
  // See ExpiryLimit::compute_limit().
  WallTime expiry_limit;
  // The expiry clock plus the time for which it has stood still. Zero unless the wall clocks are
  // behind it.
  WallTime continued_expiry_clock;

  void serialize(auto& archive) {
    archive(counter, send_time, wall_time, echo, status, destination_record, epoch_end,
            stream_start);
    archive(status.supported_cluster_version, status.service.load, epoch_history,
            status.service.is_storage_damaged, status.service.is_replacing_storage);
    // Release 0.5.0 omits these until it has received a heartbeat from the destination.
    if (archive.has_trailing_fields(true)) {
      serialize_tagged_fields(
          archive, tag_field<1>(status.is_confirmed), tag_field<2>(status.file_nodes),
          tag_field<10>(delays), tag_field<11>(status.requests_election),
          tag_field<12>(status.slow_sequencer_count),
          tag_field<50>(accepts_sparse_acknowledgements), tag_field<60>(expiry_limit),
          tag_field<61>(continued_expiry_clock), tag_field<70>(status.service.is_degraded));
    }
  }
};

// Identifies a node's stable view. It travels in handshakes, so it also reaches a node that refuses
// the sender.
struct CommittedView {
  ClusterId cluster_id;
  SequenceNumber sequence_number;
  EpochOpening epoch_opening;

  void serialize(auto& archive) { archive(cluster_id, sequence_number, epoch_opening); }
};

// One batch, from the sequencer that ordered it.
struct LiveBatch {
  SharedBytes bytes;

  void serialize(auto& archive) { archive(bytes); }
};

using GroupMessage = std::variant<Heartbeat, Acknowledgement, LiveBatch>;

}  // namespace quorate
