#pragma once

// A replay runs some commands of a transaction again, on the sequencer. The others are retained:
// they keep their writes, and are certified from the origin's snapshot. See
// docs/formats/forwarding.md and journal/replay.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/cluster_version.h"
#include "replication/submission.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

struct ReplayRequest {
  // The first one that identifies a release.
  static constexpr ClusterVersion min_format_version = ClusterVersion::v5;

  // The commands have the meaning that the release of this cluster version gives them. Another
  // release may derive other types or results from their text, and must then decline the request.
  ClusterVersion format_version = latest_cluster_version;
  // Counted from the arrival at the sequencer.
  Duration timeout{0};
  // Keys that the commands will probably write. Replays that share one run one at a time.
  std::vector<std::string_view> contended_keys;
  // The dependencies and the writes of the retained commands.
  WriteSet retained;
  // From CommandEncoder, for ReplayExecutor.
  std::string_view commands;
  // Below version 6, such a transaction must lock the rows that it leaves unchanged, which a replay
  // cannot.
  bool has_been_read_committed = false;
  // From version 6: an encoded BatchRows, or nothing. With one, `retained` has the whole first
  // execution, and `commands` is EncodedBatch::command.
  std::string_view batch_rows;
  // The rest of the encoding: what attach_lock_claim() adds to a read-set, or nothing.
  std::string_view lock_claim;

  // See ParkedReplays. Throws DecodeError.
  [[nodiscard]] bool may_be_parked() const;
  // The result refers to `bytes`. Throws DecodeError.
  [[nodiscard]] static ReplayRequest from_bytes(std::string_view bytes);

  void serialize(auto& archive) {
    archive(format_version);
    if (format_version < min_format_version || format_version > latest_cluster_version) {
      throw DecodeError(
          fmt::format("replay request has format version {}", fmt::underlying(format_version)));
    }
    archive(timeout, contended_keys, retained.read_set, retained.mutations, commands,
            has_been_read_committed);
    if (format_version >= ClusterVersion::v6) {
      archive(batch_rows);
    }
  }
};

// The start of a retained read-set.
[[nodiscard]] std::string begin_retained_read_set(const Workspace& workspace,
                                                  SequenceNumber valid_sequence_number);

// Returns the write-set of all commands but `replayed_commands`. It claims that their dependencies
// hold at `valid_sequence_number`.
[[nodiscard]] WriteSet make_retained_write_set(const Workspace& workspace,
                                               const CommandList& replayed_commands,
                                               SequenceNumber valid_sequence_number);

// Returns the reads of `replayed` with the mutations of both, or nullopt if either depends on a
// write of the other: neither has seen the other's writes.
[[nodiscard]] std::optional<WriteSet> combine_write_sets(WriteSet replayed,
                                                         const WriteSet& retained);

// Ends the request `id`, whose commands produced `replayed` and `result`: orders, rejects or
// declines it. Returns false instead if the commands lost to a commit that was ordered while they
// ran, and should run again. If a written key is locked, `try_park` may take the request over.
[[nodiscard]] bool try_finish_replay(
    OrderingService& service, SubmissionId id, const ReplayRequest& request, WriteSet replayed,
    std::string_view result, absl::FunctionRef<bool(std::string_view key, LockMode)> try_park);

}  // namespace quorate
