#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "certification/write_set.h"
#include "transaction/options.h"

namespace quorate {

// False for the catalog, sequences and the expiry history.
[[nodiscard]] bool is_row_key(std::string_view key);

// Which rows each command of a transaction has read and written, its own writes included. Commands
// that share no written row are independent, so one can be replayed without the other.
class CommandTrace {
 public:
  enum class AccessKind : std::uint8_t { uncertified_read, certified_read, write };
  struct Access {
    CommandId command = no_command;
    AccessKind kind = AccessKind::write;
    CertifiedRead keys;
  };
  using AccessPredicate = absl::FunctionRef<bool(const Access&)>;

  // Call before the first access. The trace disables itself beyond max_command_trace_size, and at a
  // write of anything but a row.
  void enable_recording() { is_enabled_ = true; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  // Accesses outside these calls belong to no_command, which is never replayed.
  CommandId begin_command();
  void end_command(bool is_replayable);
  [[nodiscard]] TracePosition get_position() const {
    return {get_last_command(), static_cast<std::uint32_t>(accesses_.size())};
  }
  // The commands after `position` can no longer be replayed.
  void roll_back_to(TracePosition position);
  // Forgets those commands and their accesses.
  void discard_after(TracePosition position);
  // The accesses so far have read a snapshot that the transaction leaves without validating them.
  void mark_accesses_outdated() { outdated_size_ = accesses_.size(); }
  // The commands below the result precede such an access that none of `replayed_commands` has made.
  // A new result for one of them could show a commit which that access has missed.
  [[nodiscard]] CommandId find_last_outdated_reader(const CommandList& replayed_commands) const;
  // For a read that no access describes, and that no replay therefore validates.
  void record_untraced_read();
  // The commands below the result precede such a read that none of `replayed_commands` has made.
  // It is no_command only if there is no such read.
  [[nodiscard]] CommandId find_last_untraced_reader(const CommandList& replayed_commands) const;
  void record_access(AccessKind kind, const CertifiedRead& keys) {
    if (is_enabled_) {
      append_access(kind, keys);
    }
  }

  // Calls `predicate` with each access until it returns true, and returns whether it did.
  bool find_access(AccessPredicate predicate) const;
  // Returns the commands that have an access for which `predicate` holds, and all that depend on
  // them or that they depend on.
  [[nodiscard]] CommandList find_related_commands(AccessPredicate predicate) const;
  // The same, without those that are related to a command that cannot be replayed.
  [[nodiscard]] CommandList find_replayable_commands(AccessPredicate predicate) const;
  [[nodiscard]] bool is_in_command() const { return current_command_ != no_command; }
  [[nodiscard]] CommandId get_last_command() const {
    return static_cast<CommandId>(commands_.size());
  }

 private:
  struct Command {
    bool is_replayable = false;
    bool has_untraced_read = false;
  };

  static bool find_encoded_access(std::string_view accesses, AccessPredicate predicate);
  void append_access(AccessKind kind, const CertifiedRead& keys);
  // By command: the representative of all commands that are related to it.
  [[nodiscard]] CommandList group_commands() const;
  [[nodiscard]] CommandList select_groups(AccessPredicate predicate, bool requires_replay) const;

  bool is_enabled_ = false;
  CommandId current_command_ = no_command;
  // The command that follows the last untraced read outside any command.
  CommandId untraced_read_successor_ = no_command;
  // Command n has index n - 1.
  absl::InlinedVector<Command, 4> commands_;
  // Encoded.
  std::string accesses_;
  // Of the outdated accesses at the start of accesses_.
  std::size_t outdated_size_ = 0;
};

}  // namespace quorate
