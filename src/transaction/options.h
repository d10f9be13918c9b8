#pragma once

// The parameters and results of Transaction and TransactionManager.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/cluster_version.h"
#include "common/identifiers.h"
#include "common/time.h"
#include "transaction/transaction_client.h"

namespace quorate {

class LocalReplayer;
class RowReplayer;
class SessionLocks;
class Snapshot;
class Transaction;

enum class IsolationLevel : std::uint8_t { serializable, snapshot, read_committed };

// Decides which concurrent commits make this transaction abort. One that writes the catalog
// certifies its `plain` and `search` reads at every level.
enum class ReadIntent : std::uint8_t {
  // Certified, except in a command that only reads, of a transaction that is not serializable.
  plain,
  // Certified only when serializable: a retry's search for the rows to change, on a snapshot that
  // includes every commit acknowledged before the command began.
  search,
  // Certified at every level, outside a command too: unique checks, the search for referencing
  // rows.
  certified,
  // For foreign-key references, at every level: if the row is found, only its removal conflicts.
  // Same as `certified` for an absent row and for scans.
  existence,
  uncertified,
  // The search of SKIP LOCKED. At READ COMMITTED, if a lock precedes its view, it is validated
  // like the reads of an earlier query. Otherwise as `uncertified`.
  skipping_search,
  // As `plain`, except within a SourceReadScope.
  source,
};

// Which of the transaction's own writes a read sees.
enum class Visibility : std::uint8_t {
  statement_start,  // those before the current statement: scans
  latest,           // all: constraint checks
};

struct ReadMode {
  ReadIntent intent = ReadIntent::plain;
  Visibility visibility = Visibility::statement_start;
};

// A point in the transaction's sequence of writes.
struct WritePosition {
  std::uint32_t write_count = 0;
};

struct ReadSetPosition {
  // The offset is valid only while the set has this generation.
  std::uint32_t generation = 0;
  std::uint32_t offset = 0;
  WallTime earliest_expiry = WallTime::max();
};

struct TracePosition {
  std::uint32_t command_count = 0;
  std::uint32_t offset = 0;
};

// A point to which a transaction can return. The default is its start.
struct Savepoint {
  WritePosition writes;
  ReadSetPosition reads;
  ReadSetPosition query_reads;
  TracePosition trace;
  std::uint64_t lock_position = 0;
  std::uint32_t parent_count = 0;
  std::uint32_t required_lock_count = 0;
  bool certifies_queries = false;
};

// What Transaction::validate_reads() compares.
enum class ReadScope : std::uint8_t {
  // Schema objects and sequences.
  catalog,
  // Also at least the rows that the running statement depends on.
  statement,
  // All that the commit would certify, within the ConfirmationScope.
  certified,
  // Every read, at every isolation level.
  all,
};

enum class ConcurrentChange : std::uint8_t { none, update, deletion };

// How one run of an outermost statement protects what it writes. See journal/two-runs.md.
enum class StatementRun : std::uint8_t {
  // The commit certifies it. This is the only kind above READ COMMITTED.
  optimistic,
  // It reads one snapshot, and its end locks its keys with one request and validates its reads. It
  // has no irreversible effect before that. Without write locks, the commit does so instead.
  speculative,
  // It locks each row before it changes it, and each statement of a routine takes a new snapshot.
  // No concurrent write makes it run again.
  final,
};

// When Transaction::lock_statement_writes() validates the reads that no lock covers.
enum class StatementValidation : std::uint8_t {
  // The snapshot includes every commit that was acknowledged before the statement.
  none,
  if_rows_read,
  // The statement has failed or missed a row.
  always,
};

enum class ConfirmationScope : std::uint8_t {
  transaction,
  // Ignores the commands that the last one does not depend on, which a replay may yet repair.
  last_command,
};

// Who runs a transaction again after a ConflictError, which decides when it takes implicit locks.
enum class AttemptKind : std::uint8_t {
  first,
  // The server runs the session's last transaction again.
  server_rerun,
  // The client would retry it, and may be doing so now.
  client_retriable,
};

struct TransactionOptions {
  IsolationLevel isolation_level = IsolationLevel::serializable;
  // The snapshot includes every commit acknowledged, on any node, before begin() was called.
  bool is_linearizable = false;
  // If not zero, an applied entry that serves as the barrier of a linearizable transaction, in
  // place of a new one. The snapshot includes every commit acknowledged before its submission.
  SequenceNumber barrier_sequence_number;
  // A linearizable snapshot may then hold rows whose deadline has just passed.
  bool reads_only_catalog = false;
  // Permits reading the last consistent prefix outside the primary component.
  bool allows_stale_reads = false;
  // Outside the primary component, begin() then throws NotPrimaryError instead of NotSyncedError.
  bool starts_with_write = false;
  // A snapshot that is too old for the conflict index is normally validated against the stored
  // rows, in which the removal of an absent key leaves no trace. A transaction that must lose to
  // such a removal clears this, and then gets ConflictError instead.
  bool allows_revalidation = true;
  // Ends the waits of begin() and of the transaction if it is interrupted. May be null; otherwise
  // it must outlive them.
  TransactionClient* client = nullptr;
  // May be null; otherwise it must outlive the transaction.
  SessionLocks* session_locks = nullptr;
  // Has no effect without session_locks.
  AttemptKind attempt_kind = AttemptKind::first;
  // Records which command uses which row, for CommitOptions::replay_policy.
  bool is_replayable = false;
  // If set, a refresh replays the commands whose rows have changed. It must outlive the
  // transaction.
  LocalReplayer* local_replayer = nullptr;
  ConfirmationScope confirmation_scope = ConfirmationScope::transaction;
  // Set by the sequencer for a replay.
  bool is_replay = false;
  // For a replay, whether its first execution has been READ COMMITTED.
  bool has_been_read_committed = false;
  // If set, the transaction starts on this snapshot instead of the latest.
  const std::shared_ptr<const Snapshot>* imported_snapshot = nullptr;
};

// Numbers the replayable commands of one transaction, from 1.
using CommandId = std::uint32_t;
inline constexpr CommandId no_command = 0;
using CommandList = absl::InlinedVector<CommandId, 16>;

// Numbers the input rows of a batch, from 1. See CommandTrace::begin_batch().
using BatchRowId = std::uint32_t;
inline constexpr BatchRowId no_batch_row = 0;

// What ReplayExecutor needs to run some rows of a batch: `command`, followed by their inputs.
struct EncodedBatch {
  std::string command;
  // Row n has index n - 1.
  std::vector<std::string> row_inputs;
};

// The layer that runs commands, as a commit sees it.
class CommandEncoder {
 public:
  virtual ~CommandEncoder() = default;
  // Returns what ReplayExecutor needs to run the ascending `commands`, or nullopt if it cannot.
  virtual std::optional<std::string> encode_commands(const CommandList& commands) = 0;
  // See ReplayRequest::format_version. Precondition: encode_commands() has accepted `commands`.
  [[nodiscard]] virtual ClusterVersion get_replay_version(const CommandList& /*commands*/) const {
    return latest_cluster_version;
  }
  // As encode_commands(), for the command that has begun a batch.
  virtual std::optional<EncodedBatch> encode_batch(CommandId /*command*/) { return std::nullopt; }
};

// The same layer, as a refresh of the snapshot sees it.
class LocalReplayer {
 public:
  virtual ~LocalReplayer() = default;
  // Runs `command` in `replay`, and returns whether its result equals the first one. Throws only
  // the client's interruption.
  [[nodiscard]] virtual bool replay_command(Transaction& replay, CommandId command) = 0;
};

// When a commit has the sequencer run the transaction's contended commands again.
enum class ReplayPolicy : std::uint8_t {
  never,
  // A key that the transaction certifies is in the HotKeyTable.
  if_hot,
  // Also after a conflict.
  if_hot_or_conflicting,
  always,
  // For tests: as `always`, and every other row of a batch counts as changed.
  always_with_rows,
  // For tests: every batch is staged, and its origin replays some rows in each of two rounds.
  always_with_rounds,
};

struct CommitOptions {
  ReplayPolicy replay_policy = ReplayPolicy::never;
  // May be null only with ReplayPolicy::never.
  CommandEncoder* command_encoder = nullptr;
  // The client stops waiting after this, so the sequencer drops a replay that it has not yet run.
  Duration replay_timeout = Duration::max();
  // Otherwise a staged commit that keeps meeting writes between its keys gets ConflictError,
  // instead of making their writers wait.
  bool may_lock_keys = true;
  // If set, this node may replay the changed rows of a batch. See RowRounds.
  RowReplayer* row_replayer = nullptr;
};

struct CommitResult {
  // Zero if there was nothing to certify.
  SequenceNumber sequence_number;
  // From ReplayExecutor, if the commands that were encoded last committed in place of their first
  // execution.
  std::optional<std::string> replay_result;
};

}  // namespace quorate
