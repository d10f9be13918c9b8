#include "transaction/workspace/command_trace.h"

#include <algorithm>
#include <numeric>

#include "storage/expiry_history.h"
#include "transaction/limits.h"

namespace quorate {
namespace {

constexpr std::size_t initial_capacity = 255;

}  // namespace

bool is_row_key(std::string_view key) {
  return !is_key_less(key, first_row_key) && key.front() != expiry_history_prefix;
}

CommandId CommandTrace::begin_command() {
  commands_.emplace_back();
  return current_command_ = get_last_command();
}

void CommandTrace::end_command(bool is_replayable) {
  commands_.back().is_replayable = is_replayable;
  current_command_ = no_command;
}

void CommandTrace::roll_back_to(TracePosition position) {
  for (std::size_t index = position.command_count; index < commands_.size(); ++index) {
    commands_[index].is_replayable = false;
  }
}

void CommandTrace::discard_after(TracePosition position) {
  commands_.resize(position.command_count);
  accesses_.resize(position.offset);
  outdated_size_ = std::min(outdated_size_, accesses_.size());
}

void CommandTrace::append_access(AccessKind kind, const CertifiedRead& keys) {
  if (!is_row_key(keys.key)) {
    is_enabled_ = kind != AccessKind::write;
    return;
  }
  accesses_.reserve(initial_capacity);
  Encoder{accesses_}(current_command_, kind);
  append_read(accesses_, keys);
  is_enabled_ = accesses_.size() <= max_command_trace_size;
}

bool CommandTrace::find_access(AccessPredicate predicate) const {
  return find_encoded_access(accesses_, predicate);
}

CommandId CommandTrace::find_last_outdated_reader(const CommandList& replayed_commands) const {
  CommandId previous_command = no_command;
  CommandId last_reader = no_command;
  find_encoded_access(std::string_view(accesses_).substr(0, outdated_size_),
                      [&](const Access& access) {
                        if (access.command == no_command) {
                          last_reader = previous_command + 1;
                        } else if (!std::ranges::binary_search(replayed_commands, access.command)) {
                          last_reader = access.command;
                        }
                        previous_command = std::max(previous_command, access.command);
                        return false;
                      });
  return last_reader;
}

void CommandTrace::record_untraced_read() {
  if (is_in_command()) {
    commands_.back().has_untraced_read = true;
  } else {
    untraced_read_successor_ = get_last_command() + 1;
  }
}

CommandId CommandTrace::find_last_untraced_reader(const CommandList& replayed_commands) const {
  for (CommandId command = get_last_command(); command > untraced_read_successor_; --command) {
    if (commands_[command - 1].has_untraced_read &&
        !std::ranges::binary_search(replayed_commands, command)) {
      return command;
    }
  }
  return untraced_read_successor_;
}

bool CommandTrace::find_encoded_access(std::string_view accesses, AccessPredicate predicate) {
  for (Decoder decoder{accesses}; !decoder.is_at_end();) {
    Access access;
    decoder(access.command, access.kind);
    access.keys = decode_read(decoder);
    if (predicate(access)) {
      return true;
    }
  }
  return false;
}

// Union-find. A reference to a row is independent of the row's updates; combine_write_sets() checks
// that the row is not removed.
CommandList CommandTrace::group_commands() const {
  CommandList groups(commands_.size() + 1);
  std::iota(groups.begin(), groups.end(), no_command);
  const auto find_group = [&](CommandId command) {
    while (groups[command] != command) {
      command = groups[command] = groups[groups[command]];
    }
    return command;
  };
  using Write = std::pair<std::string_view, CommandId>;
  absl::InlinedVector<Write, 16> writes;
  find_access([&](const Access& access) {
    if (access.kind == AccessKind::write) {
      writes.emplace_back(access.keys.key, access.command);
    }
    return false;
  });
  std::ranges::sort(writes);
  find_access([&](const Access& access) {
    for (const Write* write = std::ranges::lower_bound(writes, access.keys.key, {}, &Write::first);
         write != writes.end() && access.keys.conflicts_with({.key = write->first}); ++write) {
      groups[find_group(write->second)] = find_group(access.command);
    }
    return false;
  });
  for (CommandId command = no_command; command < groups.size(); ++command) {
    groups[command] = find_group(command);
  }
  return groups;
}

CommandList CommandTrace::select_groups(AccessPredicate predicate, bool requires_replay) const {
  const CommandList groups = group_commands();
  absl::InlinedVector<bool, 16> is_selected(groups.size());
  find_access([&](const Access& access) {
    is_selected[groups[access.command]] |= predicate(access);
    return false;
  });
  for (CommandId command = no_command; requires_replay && command < groups.size(); ++command) {
    is_selected[groups[command]] &= command != no_command && commands_[command - 1].is_replayable;
  }
  CommandList selected;
  for (CommandId command = no_command; command < groups.size(); ++command) {
    if (is_selected[groups[command]]) {
      selected.push_back(command);
    }
  }
  return selected;
}

CommandList CommandTrace::find_related_commands(AccessPredicate predicate) const {
  return select_groups(predicate, /*requires_replay=*/false);
}

CommandList CommandTrace::find_replayable_commands(AccessPredicate predicate) const {
  return is_enabled_ ? select_groups(predicate, /*requires_replay=*/true) : CommandList();
}

}  // namespace quorate
