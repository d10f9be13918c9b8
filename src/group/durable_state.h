#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "common/batch.h"
#include "group/messages.h"
#include "group/view.h"

namespace quorate {

// What a node keeps on disk besides its log.
struct DurableState {
  // The highest cluster version that the log has held. A release that does not support it refuses
  // to start.
  ClusterVersion format_version = ClusterVersion::v1;
  Incarnation incarnation;
  bool is_restored = false;
  Epoch promised_epoch;
  std::map<NodeId, PeerRecord> peer_records;
  // The log was stable and synced through this entry. Earlier releases, which refuse this one's
  // data directory, did not always store it.
  LogPosition stable_position;
  // The view at that entry, and at the log's base if that is later; without nodes if unknown. With
  // it, a node that has lost its storage still knows the configuration, and keeps its vote.
  View stable_view;

  bool operator==(const DurableState&) const = default;
  void serialize(auto& archive) {
    archive(format_version, incarnation, is_restored, promised_epoch, peer_records);
    if (archive.has_trailing_fields(true)) {
      archive(stable_position, stable_view);
    }
  }
};

// What a node has synced, and so may have promised and acknowledged.
struct DurableProgress {
  ClusterId cluster_id;
  Incarnation incarnation;
  Epoch promised_epoch;
  LogPosition last_position;
  // The last synced entry that is known to be stable, and so may be acknowledged to a client.
  LogPosition stable_position;

  bool operator==(const DurableProgress&) const = default;
  void serialize(auto& archive) {
    archive(cluster_id, incarnation, promised_epoch, last_position, stable_position);
  }
};

// Disk work, to be done in the order of the fields and then synced.
struct LogWrite {
  std::optional<DurableState> state;
  // With reset_position: the discarded log was known to be stable through this entry.
  SequenceNumber stable_sequence_number;
  std::optional<LogPosition> reset_position;
  std::optional<SequenceNumber> truncation_sequence_number;
  std::vector<Batch> batches;
  // Only the peer records and the stable prefix in `state` have changed. Nothing waits for them,
  // but they must be durable before the next eviction.
  bool is_state_deferrable = false;

  [[nodiscard]] bool is_empty() const {
    return !state && !reset_position && !truncation_sequence_number && batches.empty();
  }
};

}  // namespace quorate
