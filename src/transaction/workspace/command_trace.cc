#include "transaction/workspace/command_trace.h"

#include <algorithm>
#include <numeric>
#include <span>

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
  current_row_ = no_batch_row;
}

void CommandTrace::stop_recording() {
  is_enabled_ = is_recording_ = false;
  batch_command_ = no_command;
  batch_.reset();
  accesses_.resize(outdated_size_);
  accesses_.shrink_to_fit();
}

bool CommandTrace::try_begin_batch(bool scans_range) {
  if (!is_recording_ || !is_in_command() || batch_command_ != no_command) {
    return false;
  }
  batch_command_ = current_command_;
  batch_ = std::make_unique<Batch>(pool_, scans_range);
  return true;
}

void CommandTrace::cancel_batch() {
  if (batch_command_ != current_command_) {
    return;
  }
  batch_command_ = no_command;
  batch_.reset();
  if (!is_enabled_) {
    stop_recording();
  }
}

// The rows that run again see a later snapshot than all other reads, so those must be certified.
CommandId CommandTrace::find_batch() const {
  return batch_command_ != no_command && is_recording_ &&
                 commands_[batch_command_ - 1].is_replayable && outdated_size_ == 0 &&
                 find_last_untraced_reader({}) == no_command
             ? batch_command_
             : no_command;
}

void CommandTrace::record_log_record(WritePosition position) {
  if (current_row_ != no_batch_row && batch_command_ == current_command_ && batch_ != nullptr) {
    auto& rows = batch_->log_record_rows;
    // A routine's handler may have rolled records back.
    while (!rows.empty() && rows.back().first >= position.write_count) {
      rows.pop_back();
    }
    rows.emplace_back(position.write_count, current_row_);
    ++batch_->effect_count;
  }
}

BatchRowId CommandTrace::find_log_record_row(WritePosition position) const {
  const auto& rows = batch_->log_record_rows;
  const auto found = std::ranges::lower_bound(rows, std::pair(position.write_count, no_batch_row));
  return found != rows.end() && found->first == position.write_count ? found->second : no_batch_row;
}

CommandList CommandTrace::group_batch_rows(std::size_t row_count) const {
  return group_members(row_count + 1, [this](const Access& access) { return get_row_of(access); });
}

void CommandTrace::roll_back_to(TracePosition position) {
  for (std::size_t index = position.command_count; index < commands_.size(); ++index) {
    commands_[index].is_replayable = false;
  }
}

void CommandTrace::discard_after(TracePosition position) {
  if (batch_command_ > position.command_count) {
    batch_command_ = no_command;
    batch_.reset();
  }
  commands_.resize(position.command_count);
  accesses_.resize(std::min<std::size_t>(position.offset, accesses_.size()));
  outdated_size_ = std::min(outdated_size_, accesses_.size());
}

void CommandTrace::append_access(AccessKind kind, const CertifiedRead& keys) {
  if (!is_row_key(keys.key)) {
    if (kind == AccessKind::write) {
      stop_recording();
    }
    return;
  }
  accesses_.reserve(initial_capacity);
  // A cursor records its range when it closes, and later rows may use what it has read.
  const bool has_row = (keys.kind == ReadKind::range) == (current_row_ == input_range_row);
  Encoder{accesses_}(current_command_, kind, has_row ? current_row_ : no_batch_row);
  append_read(accesses_, keys);
  is_enabled_ = accesses_.size() <= max_command_trace_size;
  if (batch_ == nullptr) {
    is_recording_ = is_enabled_;
    return;
  }
  ++batch_->effect_count;
  if (!batch_->memory.try_grow_to(accesses_.size() +
                                  std::span(batch_->log_record_rows).size_bytes())) {
    stop_recording();
  }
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
    decoder(access.command, access.kind, access.row);
    access.keys = decode_read(decoder);
    if (predicate(access)) {
      return true;
    }
  }
  return false;
}

// Union-find. A reference to a row is independent of the row's updates; combine_write_sets() checks
// that the row is not removed.
CommandList CommandTrace::group_members(
    std::size_t member_count, absl::FunctionRef<std::uint32_t(const Access&)> get_member) const {
  CommandList groups(member_count);
  std::iota(groups.begin(), groups.end(), 0);
  const auto find_group = [&](std::uint32_t member) {
    while (groups[member] != member) {
      member = groups[member] = groups[groups[member]];
    }
    return member;
  };
  const auto merge_groups = [&](std::uint32_t left, std::uint32_t right) {
    left = find_group(left);
    right = find_group(right);
    groups[std::max(left, right)] = std::min(left, right);
  };
  using Write = std::pair<std::string_view, std::uint32_t>;
  absl::InlinedVector<Write, 16> writes;
  find_access([&](const Access& access) {
    if (access.kind == AccessKind::write) {
      writes.emplace_back(access.keys.key, get_member(access));
    }
    return false;
  });
  // One writer of each key suffices, because a write is an access too.
  std::ranges::sort(writes, is_key_less, &Write::first);
  writes.erase(std::ranges::unique(writes, {}, &Write::first).begin(), writes.end());
  find_access([&](const Access& access) {
    for (const Write* write =
             std::ranges::lower_bound(writes, access.keys.key, is_key_less, &Write::first);
         write != writes.end() && access.keys.conflicts_with({.key = write->first}); ++write) {
      merge_groups(write->second, get_member(access));
    }
    return false;
  });
  for (std::uint32_t member = 0; member < groups.size(); ++member) {
    groups[member] = find_group(member);
  }
  return groups;
}

CommandList CommandTrace::select_groups(AccessPredicate predicate, bool requires_replay) const {
  const CommandList groups =
      group_members(commands_.size() + 1, [](const Access& access) { return access.command; });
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
