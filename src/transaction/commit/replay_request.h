#pragma once

// A replay runs some commands of a transaction again, on the sequencer. The others are retained:
// they keep their writes, and are certified from the origin's snapshot. See
// docs/formats/forwarding.md and journal/replay.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/submission.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Commands that start with this are a whole request of release 0.1.0, which retains nothing.
inline constexpr std::string_view legacy_request_prefix{"\0\2", 2};

// Related commands that are retained unless a key on which they depend has changed.
struct ConditionalGroup {
  // Among the request's commands.
  std::vector<std::uint32_t> command_indexes;
  // The encoded reads of all keys that they have read or written.
  std::string dependencies;

  void serialize(auto& archive) { archive(command_indexes, dependencies); }
};

// Which conditional groups a replay has run. Precedes the executor's result in the log.
struct ReplaySummary {
  // The ascending indexes of the request's commands that were retained.
  std::vector<std::uint32_t> retained_indexes;
  // The changed keys for which groups were run.
  std::vector<std::string> conflicting_keys;

  void serialize(auto& archive) { archive(retained_indexes, conflicting_keys); }
};

struct ReplayRequest {
  static constexpr std::uint8_t current_format_version = 4;

  std::uint8_t format_version = current_format_version;
  // Counted from the arrival at the sequencer.
  Duration timeout{0};
  // Keys that the commands will probably write. Replays that share one run one at a time.
  std::vector<std::string_view> contended_keys;
  // The dependencies of the commands that are not in `commands`, and the writes of those and of the
  // conditional groups.
  WriteSet retained;
  std::vector<ConditionalGroup> conditional_groups;
  // The output of CommandEncoder, which ReplayExecutor runs.
  std::string_view commands;
  // The rest of the encoding: what attach_lock_claim() adds to a read-set, or nothing.
  std::string_view lock_claim;

  // The result refers to `bytes`. Throws DecodeError.
  [[nodiscard]] static ReplayRequest from_bytes(std::string_view bytes);

  // Fills `retained` and `conditional_groups`, claiming that their dependencies hold at
  // `valid_sequence_number`. `replayed_commands` is a subset of `encoded_commands`.
  void retain_commands(const Workspace& workspace, const CommandList& encoded_commands,
                       const CommandList& replayed_commands, SequenceNumber valid_sequence_number);

  void serialize(auto& archive) {
    archive(format_version);
    if (format_version != current_format_version) {
      throw DecodeError(fmt::format("replay request has format version {}", format_version));
    }
    archive(timeout, contended_keys, retained.read_set, retained.mutations, conditional_groups,
            commands);
  }
};

}  // namespace quorate
