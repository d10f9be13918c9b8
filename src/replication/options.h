#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "group/options.h"
#include "group/view.h"

namespace quorate {

// While the storage has `trigger_key` and lacks `release_key`, a sequencer does not advance the
// log's timestamp, so no row expires. The commit that writes `release_key` must not be staged.
struct TimestampFreeze {
  std::string trigger_key;
  std::string release_key;
};

struct ReplicaOptions {
  std::string node_name;
  // The configuration file's nodes. They create the cluster and supply addresses; quorums are
  // always counted against the configuration in the log.
  std::vector<NodeDescriptor> nodes;
  // The same for the nodes of kind "replica", until the storage has their registry.
  std::vector<NodeDescriptor> replicas;
  // Whether this node is one of those.
  bool is_tree_replica = false;
  // For such a node: it submits nothing, even if the registry allows that.
  bool is_read_only = false;
  // The source of boot, incarnation and cluster identifiers. Must differ on every start.
  std::uint64_t random_seed = 0;
  GroupOptions group;
  std::optional<TimestampFreeze> timestamp_freeze;

  Duration tick_interval = std::chrono::milliseconds(5);
  // Work that arrives sooner after the previous batch or submission message waits for the next
  // one. An idle node sends at once. BatchPacing lengthens it between distant sites.
  Duration min_batch_interval = std::chrono::microseconds(400);
  // An idle sequencer orders an empty entry this often, which advances the cluster's clock.
  Duration idle_entry_interval = std::chrono::seconds(1);
  Duration resend_timeout = std::chrono::milliseconds(250);
  std::size_t target_batch_size = std::size_t{512} << 10U;
  std::size_t max_apply_byte_count = std::size_t{4} << 20U;

  // An origin sends no more while this much awaits its outcome.
  std::size_t max_outstanding_byte_count = std::size_t{32} << 20U;
  // The sequencer orders no more while this much is unstable.
  std::size_t max_unstable_byte_count = std::size_t{32} << 20U;
  // A node whose storage lags by more leaves `synced`. The sequencer orders no more while every
  // quorum has a node that lags by half of this.
  Duration max_lag = std::chrono::seconds(2);
  // After one task of the applier has run for this long, the node counts in no working quorum.
  Duration apply_stall_timeout = std::chrono::seconds(10);
  // A joiner fetches no more while this many entries await its storage.
  std::uint64_t max_unapplied_entry_count = 400'000;
  std::size_t batch_cache_byte_count = std::size_t{48} << 20U;
  std::size_t conflict_index_byte_count = std::size_t{32} << 20U;

  // See choose_log_retention().
  std::optional<std::uint64_t> log_retention_byte_count;
  // See choose_slot_retention().
  std::optional<std::uint64_t> max_slot_retention_byte_count;
  // The replication slots in the storage need the entries after each of these. May block.
  std::function<std::vector<SequenceNumber>()> list_slot_positions;
  // Of log eviction, and of measuring the node's load.
  Duration maintenance_interval = std::chrono::milliseconds(25);

  std::size_t transfer_chunk_size = std::size_t{2} << 20U;
  // Of all that a node donates, and of all that it receives. Lifted while the quorum needs the
  // joiner.
  std::uint64_t transfer_bytes_per_second = std::uint64_t{200} << 20U;
  Duration transfer_timeout = std::chrono::seconds(2);
  // A donor keeps a joiner's log range for this long after its last request.
  Duration pin_timeout = std::chrono::seconds(30);
  // The same for a checkpoint and the log after it.
  Duration lease_timeout = std::chrono::minutes(15);
};

}  // namespace quorate
