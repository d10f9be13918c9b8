// How a transaction that may be replayed moves to a snapshot in which its rows have changed. See
// journal/local-replay.md.

#include <algorithm>
#include <vector>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

using Access = CommandTrace::Access;

// Whether command n of `replayed` has the accesses of commands[n - 1] in `original`. The recorded
// reads, and the dependencies between all commands, then hold for the replay too.
bool have_equal_accesses(const CommandTrace& original, const CommandList& commands,
                         const CommandTrace& replayed, bool compares_read_kinds) {
  using AccessList = std::vector<std::tuple<CommandId, CommandTrace::AccessKind, CertifiedRead>>;
  const auto add_access = [&](AccessList& list, CommandId command, Access access) {
    if (!compares_read_kinds && access.kind == CommandTrace::AccessKind::uncertified_read) {
      access.kind = CommandTrace::AccessKind::certified_read;
    }
    // An open cursor records its range repeatedly.
    if (const std::tuple element(command, access.kind, access.keys);
        list.empty() || list.back() != element || access.kind == CommandTrace::AccessKind::write) {
      list.push_back(element);
    }
  };
  AccessList expected;
  original.find_access([&](const Access& access) {
    if (std::ranges::binary_search(commands, access.command)) {
      add_access(expected, access.command, access);
    }
    return false;
  });
  AccessList actual;
  replayed.find_access([&](const Access& access) {
    add_access(actual, commands.at(access.command - 1), access);
    return false;
  });
  return replayed.is_enabled() && actual == expected;
}

}  // namespace

bool Transaction::State::replay_changed_commands(const std::shared_ptr<const Snapshot>& later) {
  record_cursor_ranges();
  if (local_replayer == nullptr || !trace.is_enabled() ||
      later->get_expiry_clock() >=
          std::min(reads.get_earliest_expiry(), query_reads.get_earliest_expiry())) {
    return false;
  }
  SnapshotComparison comparison(*this, *later);
  const CommandList commands = trace.find_replayable_commands(
      [&](const Access& access) { return comparison.find_conflict(access.keys).has_value(); });
  if (commands.empty()) {
    return false;
  }
  comparison.validate_reads(encode_dependencies(
      [&](CommandId command) { return !std::ranges::binary_search(commands, command); }));

  Transaction replay(services, later,
                     {.isolation_level = isolation_level,
                      .is_replayable = true,
                      .is_replay = true,
                      .has_been_read_committed = has_been_read_committed});
  for (const CommandId command : commands) {
    std::ignore = replay.begin_traced_command();
    if (!local_replayer->replay_command(replay, command)) {
      return false;
    }
    replay.end_traced_command(/*is_replayable=*/true);
  }
  const State& replayed = *replay.state_;
  // After READ COMMITTED, a query is certified if it follows a write, which the replay may lack.
  if (!have_equal_accesses(trace, commands, replayed.trace,
                           /*compares_read_kinds=*/read_committed == nullptr) ||
      !writes.replace_values(replayed.writes, commands)) {
    return false;
  }
  // For the deadlines of the rows' new versions.
  reads.add_expiries(replayed.reads);
  query_reads.add_expiries(replayed.query_reads);
  return true;
}

}  // namespace quorate
