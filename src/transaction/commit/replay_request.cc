#include "transaction/commit/replay_request.h"

#include <algorithm>
#include <utility>

#include <absl/container/inlined_vector.h>

namespace quorate {
namespace {

using Access = CommandTrace::Access;

bool contains_command(const CommandList& commands, CommandId command) {
  return std::ranges::binary_search(commands, command);
}

std::string encode_writes_of_other_commands(const Workspace& workspace,
                                            const CommandList& commands) {
  absl::InlinedVector<std::string_view, 8> keys;
  workspace.trace.find_access([&](const Access& access) {
    if (access.kind == CommandTrace::AccessKind::write &&
        !contains_command(commands, access.command)) {
      keys.push_back(access.keys.key);
    }
    return false;
  });
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  std::string mutations;
  for (const std::string_view key : keys) {
    if (const BufferedWrite* write =
            workspace.writes.find_write(key, workspace.writes.get_position())) {
      mutations.reserve(workspace.writes.get_encoded_size());
      append_mutation(mutations, write->mutation);
    }
  }
  return mutations;
}

std::vector<ConditionalGroup> make_conditional_groups(const CommandTrace& trace,
                                                      const CommandList& encoded_commands,
                                                      const CommandList& replayed_commands) {
  if (encoded_commands.size() == replayed_commands.size()) {
    return {};
  }
  const CommandList representatives = trace.group_commands();
  // By the command that represents the group.
  std::vector<ConditionalGroup> groups(representatives.size());
  for (std::uint32_t index = 0; const CommandId command : encoded_commands) {
    if (!contains_command(replayed_commands, command)) {
      groups[representatives[command]].command_indexes.push_back(index);
    }
    ++index;
  }
  Access previous;
  trace.find_access([&](const Access& access) {
    ConditionalGroup& group = groups[representatives[access.command]];
    // A write usually follows the read of its key.
    if (!group.command_indexes.empty() &&
        (access.command != previous.command || access.keys != previous.keys)) {
      append_read(group.dependencies, access.keys);
    }
    previous = access;
    return false;
  });
  std::erase_if(groups, [](const auto& group) { return group.command_indexes.empty(); });
  return groups;
}

}  // namespace

ReplayRequest ReplayRequest::from_bytes(std::string_view bytes) {
  if (bytes.starts_with(legacy_request_prefix)) {
    return {.timeout = Duration::max(), .commands = bytes};
  }
  ReplayRequest request;
  Decoder decoder(bytes);
  decoder(request);
  request.lock_claim = decoder.get_remaining();
  return request;
}

void ReplayRequest::retain_commands(const Workspace& workspace, const CommandList& encoded_commands,
                                    const CommandList& replayed_commands,
                                    SequenceNumber valid_sequence_number) {
  const WallTime earliest_expiry =
      std::min(workspace.reads.get_earliest_expiry(), workspace.query_reads.get_earliest_expiry());
  retained = {begin_read_set({valid_sequence_number, earliest_expiry}) +
                  workspace.encode_dependencies([&](CommandId command) {
                    return !contains_command(encoded_commands, command);
                  }),
              encode_writes_of_other_commands(workspace, replayed_commands)};
  conditional_groups =
      make_conditional_groups(workspace.trace, encoded_commands, replayed_commands);
}

}  // namespace quorate
