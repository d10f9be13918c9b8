#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/cluster_version.h"
#include "common/effect_set.h"
#include "common/identifiers.h"
#include "common/mutation.h"
#include "common/time.h"
#include "storage/snapshot.h"
#include "transaction/errors.h"
#include "transaction/options.h"
#include "transaction/statement/retry_policy.h"

namespace quorate {

class CommandTrace;
struct Workspace;
class DirectWorkspace;
class KeyIntervalSet;
class RowDeadlines;
struct TransactionServices;
class TransactionLocks;
struct WriteSet;
enum class LogRecordKind : std::uint8_t;

// The least key that is greater than every key that starts with `prefix`.
[[nodiscard]] std::string get_prefix_end(std::string_view prefix);

// Iterates a key range. Only the part of the range that next() has passed is certified. Writes
// made after it was opened are invisible to it, and do not invalidate it. It may be destroyed
// after its transaction, but not used after that or after commit().
class Cursor {
 public:
  struct State;
  struct Position {
    // Null before the first row and at the end.
    const StoredRow* current_row = nullptr;
    // The rows of the current batch through this one need no further certification of deadlines.
    const StoredRow* last_observed_row = nullptr;
  };

  explicit Cursor(std::unique_ptr<State> state);
  Cursor(Cursor&&) noexcept;
  Cursor& operator=(Cursor&&) noexcept;
  ~Cursor();

  // Moves to the first row, then to each following one. Returns false at the end.
  [[nodiscard]] bool next() {
    if (position_->current_row == position_->last_observed_row) {
      return observe_next_rows();
    }
    ++position_->current_row;
    return true;
  }
  [[nodiscard]] bool has_row() const { return position_->current_row != nullptr; }
  // See RowIterator.
  void expect_bulk_read(FieldSet fields);
  // Valid until the next call of next().
  [[nodiscard]] std::string_view get_key() const { return position_->current_row->key; }
  [[nodiscard]] std::string_view get_value() const { return position_->current_row->value; }
  [[nodiscard]] WallTime get_expiry() const;
  // Of the commit that wrote the row.
  [[nodiscard]] SequenceNumber get_sequence_number() const;
  // As Transaction::read_dependent_value(), in the state that the cursor iterates. After its first
  // prefix_size bytes, `key` is a suffix of the current key, whose rest all rows share.
  [[nodiscard]] std::optional<std::string_view> read_dependent_value(std::string_view key,
                                                                     std::size_t prefix_size,
                                                                     std::string& buffer) const;

 private:
  bool observe_next_rows();

  std::unique_ptr<State> state_;
  // Part of *state_.
  Position* position_;
};

// What Transaction::take_reads() passes to add_reads().
struct RecordedReads {
  std::string encoded_reads;
  WallTime earliest_expiry = no_expiry;
  SequenceNumber latest_version;
};

// Reads one snapshot and buffers its writes until commit(). Destruction rolls back. Methods throw
// subclasses of TransactionError. Those marked "Waits" suspend the calling fiber, or block the
// thread if there is none; reads do so while they wait for the disk. Not thread-safe.
// common/mutation.h defines valid keys, and statement_frame.h what a statement sees.
class Transaction {
 public:
  struct State;

  // Use TransactionManager::begin(). See RunningTransaction for `release_position`.
  Transaction(TransactionServices& services, std::shared_ptr<const Snapshot> snapshot,
              const TransactionOptions& options, std::uint64_t release_position = 0);
  // In direct mode, on `workspace`, which has begun and must outlive it.
  explicit Transaction(DirectWorkspace& workspace);
  Transaction(Transaction&&) noexcept;
  Transaction& operator=(Transaction&&) noexcept;
  ~Transaction();

  [[nodiscard]] bool is_direct() const { return state_.direct != nullptr; }
  // Throws DirectModeExceeded in direct mode. Call it before work that must not end halfway.
  void reject_direct_mode() const { static_cast<void>(state_.get()); }

  // Assigns to `value`, and to `*expiry` unless it is null, and returns true if the row exists.
  // `value` is assigned after any suspension, so it may be a buffer that fibers share.
  [[nodiscard]] bool get(std::string_view key, std::string& value, ReadMode mode = {},
                         WallTime* expiry = nullptr);
  [[nodiscard]] bool contains(std::string_view key, ReadMode mode = {});
  // Reads a key that is only ever written together with a row that the caller has just read, so it
  // records nothing. The result may refer to `buffer`, and is valid until the next such read.
  [[nodiscard]] std::optional<std::string_view> read_dependent_value(std::string_view key,
                                                                     Visibility visibility,
                                                                     std::string& buffer);
  // The commit that wrote the snapshot's row, or zero if it is absent. Ignores the transaction's
  // own writes. Certified at every level.
  [[nodiscard]] SequenceNumber read_commit_sequence_number(std::string_view key);
  // Copies the bounds of `range`.
  [[nodiscard]] Cursor scan(KeyRange range, ScanDirection direction = ScanDirection::forward,
                            ReadMode mode = {});
  [[nodiscard]] Cursor scan_prefix(std::string_view prefix,
                                   ScanDirection direction = ScanDirection::forward,
                                   ReadMode mode = {});
  // The approximate bytes of the rows in `range`, for planning. Not certified.
  [[nodiscard]] std::uint64_t estimate_range_size(KeyRange range) const;
  // Spares later point reads their storage access where the snapshot has no rows: in all of `range`
  // if it is empty, otherwise from `start_key`, unless that is empty, up to the next row. It
  // changes no result and no certification.
  void find_empty_range(KeyRange range, std::string_view start_key);
  // Certifies `key` at every level without reading it. Cheap to repeat for the same key.
  void certify_key(std::string_view key);
  void certify_range(KeyRange range);
  // Forgets the reads of `key`, before the caller changes it in a transaction of its own.
  void uncertify_key(std::string_view key);
  // The caller has committed `entry` separately. The single keys that it has put do not conflict
  // with this transaction's reads, unless a later commit changes them.
  void ignore_own_commit(SequenceNumber entry);
  // One of those entries has removed `key`. Its absence does not conflict with this transaction's
  // reads.
  void ignore_own_removal(std::string_view key);
  [[nodiscard]] bool has_own_commits() const;

  // Returns a transaction for another thread, which reads the snapshot of the innermost view and
  // must not write. It lacks this one's writes. Thread-safe on a result of itself.
  [[nodiscard]] Transaction fork_reader(TransactionClient* client) const;
  // On such a reader: returns and forgets what it has read.
  [[nodiscard]] RecordedReads take_reads();
  // Has the effect of performing those reads here, so it may wait and throw RetryRequest.
  void add_reads(const RecordedReads& reads, ReadIntent intent);
  // Includes writes that were rolled back.
  [[nodiscard]] bool has_written_in(KeyRange range) const;

  // Written keys are certified at every level. Copies the arguments, then waits
  // if large transactions have used up the memory for writes.
  void put(std::string_view key, std::string_view value, WallTime expiry = no_expiry);
  void remove(std::string_view key);
  // Removes `range` at commit, after all other writes, in constant time. For dropped tables and
  // indexes: the caller ensures, through a certified schema key, that no later transaction uses the
  // range. This transaction's reads do not observe the removal.
  void discard_range(KeyRange range);
  // A write that only LogFollower reads. Precondition: the cluster version is at least 4.
  void append_log_record(LogRecordKind kind, std::string_view payload);
  [[nodiscard]] RowDeadlines& get_deadlines();
  // Those of RowDeadlines, which direct mode supports too.
  [[nodiscard]] WallTime estimate_lifetime_start() const;
  void certify_deadline(WallTime deadline);

  [[nodiscard]] WritePosition get_write_position() const;
  // With `end`, only the writes before that position count.
  [[nodiscard]] bool is_written_by_current_statement(
      std::string_view key, std::optional<WritePosition> end = std::nullopt) const;
  [[nodiscard]] bool has_written_key(std::string_view key) const;
  // The position directly before the last write of `key` that precedes `end`. Not in direct mode.
  [[nodiscard]] std::optional<WritePosition> find_write_position(std::string_view key,
                                                                 WritePosition end) const;
  // Whether its last write of `key` is a removal. Cheap until it has removed any key.
  [[nodiscard]] bool has_removed_key(std::string_view key) const;

  [[nodiscard]] Savepoint create_savepoint();
  // Undoes the later writes and releases the later locks. Reads stay certified.
  void roll_back_to(const Savepoint& savepoint);
  // Undoes the reads and writes of a statement whose frames and cursors have ended, and which has
  // had no result. Its locks last until TransactionLocks::release_unused_locks().
  void discard_statement(const Savepoint& start);

  // Adds to the effects of every active frame.
  void record_effect(Effect effect);
  // Those of the outermost frame.
  [[nodiscard]] EffectSet get_statement_effects() const;
  [[nodiscard]] bool is_in_statement() const;
  // Whether the innermost frame has a view.
  [[nodiscard]] bool is_in_query() const;
  // Whether that view may lack schema changes, of any transaction, that the current catalog has.
  [[nodiscard]] bool may_view_precede_catalog() const;
  // Performs the recovery that the retry policy chooses, so it may wait or throw RetryRequest.
  void request_retry(RetryReason reason);
  // The same, but throws ConflictError if nothing can be retried.
  [[noreturn]] void require_retry(RetryReason reason);

  // Call before each statement of a block. Those with one `receive_count`, other than zero, share
  // the barrier that confirms their negative answers: their client had sent them all before it.
  void set_receive_count(std::uint64_t receive_count);
  // Waits for a barrier, and throws ConflictError if a read is stale. Call it before reporting an
  // error or a missing row to a write.
  void validate_reads(ReadScope scope);
  // Moves to this node's latest snapshot, on which the transaction might as well have started.
  // Throws ConflictError if anything that it has read or written differs there. Returns false,
  // without an effect, if a view pins the snapshot.
  [[nodiscard]] bool refresh_snapshot();
  [[nodiscard]] bool is_snapshot_pinned() const;
  // Call before each statement. Refreshes, if that shows it the commits of its locks' previous
  // holders. If not, its reads are certified at every level.
  void refresh_after_grants(bool is_for_write);
  // The next two return whether the snapshot now includes every commit that was acknowledged before
  // the statement. The first refreshes only if an earlier attempt has lost on a row that it read.
  [[nodiscard]] bool refresh_after_lost_search();
  [[nodiscard]] bool refresh_for_retry(RetryReason reason);
  // Takes its place before a final run, at READ COMMITTED with write locks. The snapshot then
  // includes those commits.
  void refresh_for_final_run();

  // Precondition: no row has been read.
  void set_isolation_level(IsolationLevel level);
  // Then refresh_snapshot() compares no rows, and existing views keep their snapshots.
  [[nodiscard]] bool is_read_committed() const;
  // While `is_enabled`, ReadIntent::plain means ReadIntent::uncertified, except for reads that must
  // follow the previous holder of a lock. Enabling it may wait and throw as in
  // prepare_skipping_search().
  void skip_plain_read_certification(bool is_enabled);
  // Continues a READ COMMITTED transaction at IsolationLevel::snapshot, for a schema statement. A
  // commit with writes then certifies the later queries.
  void keep_snapshot();
  // Unless `is_enabled`, the first write ends READ COMMITTED. Reads after a write are certified.
  void enable_write_locks(bool is_enabled);
  [[nodiscard]] bool are_write_locks_enabled() const;
  // At READ COMMITTED, call after a statement that has neither written nor locked.
  void forget_schema_reads(const Savepoint& start);
  // At READ COMMITTED, makes `key` count as a row that a query has read in the current view.
  void record_query_read(std::string_view key);
  // Makes the commit certify the reads of queries at every level, as a schema change does.
  void certify_queries();
  // Whether a READ COMMITTED query has read within `range` in a snapshot that the transaction has
  // left.
  [[nodiscard]] bool has_earlier_read(KeyRange range) const;
  // Turns such reads of `key` into a certified read of the current snapshot, to which
  // ignore_own_commit() applies. Throws ConflictError if `key` has changed since them.
  void renew_earlier_read(std::string_view key);

  // Call at the start of an outermost frame. Precondition: `run` is optimistic unless the level is
  // READ COMMITTED.
  void begin_run(StatementRun run);
  [[nodiscard]] StatementRun get_statement_run() const;
  // Whether the run is speculative, and its end will lock its writes.
  [[nodiscard]] bool is_speculating() const;
  // Whether it has also neither read a row nor begun a write.
  [[nodiscard]] bool is_speculation_empty() const;
  // Call before something that depends on when a speculative run's writes are locked. If the run
  // has already written without locks, it starts the final run.
  void require_write_locks();
  // At READ COMMITTED, call before a statement's result or error is reported. Locks what it has
  // written and referenced, and starts its final run if its reads were stale. Waits.
  void lock_statement_writes(StatementValidation validation);
  // Call between two statements of a routine. Moves a final run, or an empty speculative one that
  // has waited, to this node's latest snapshot. Existing views keep theirs. Returns false if the
  // snapshot stays. With `replaces_catalog`, the caller then uses the new snapshot's catalog.
  [[nodiscard]] bool refresh_within_statement(bool has_slept, bool replaces_catalog);
  // How another transaction has changed the row that the innermost view shows at `key`, as of the
  // transaction's snapshot. Ignores the transaction's own writes after the view.
  [[nodiscard]] ConcurrentChange find_concurrent_change(std::string_view key) const;
  // Whether this node's latest snapshot has changed a read that is still to be validated.
  [[nodiscard]] bool has_stale_reads();
  // Above READ COMMITTED: whether a query has followed a grant that the snapshot precedes. Its
  // reads then need a validation, however recent the snapshot was.
  [[nodiscard]] bool has_reads_after_grant() const;
  // Above READ COMMITTED, retries the statement if what it has read after a grant lacks the commit
  // of an earlier holder. The retry keeps the locks.
  void validate_reads_after_grants();
  // Call before a plan with SKIP LOCKED reads. Returns the intent with which its search sees the
  // earlier holders of what the transaction has locked or written. May wait, and retry the
  // statement.
  [[nodiscard]] ReadIntent prepare_skipping_search();

  // Enclose an execution that the sequencer could repeat. The first returns no_command, and the
  // second is then not called, if the transaction cannot be replayed.
  [[nodiscard]] CommandId begin_traced_command();
  void end_traced_command(bool is_replayable);
  [[nodiscard]] CommandTrace& get_trace();
  [[nodiscard]] const Workspace& get_workspace() const;
  // See CommandTrace.
  [[nodiscard]] CommandId find_last_outdated_reader(const CommandList& replayed_commands) const;
  void record_untraced_read();
  [[nodiscard]] CommandId find_last_untraced_reader(const CommandList& replayed_commands) const;
  // Call when the statement turns out to write or lock. At every level, commit() then certifies all
  // that it has read and will read, even if nothing is written. Throws NotPrimaryError outside the
  // primary component.
  void require_certification();
  // Throws NotPrimaryError outside the primary component.
  void check_primary() const;
  // Reverses require_certification(), for a linearizable transaction whose client has seen nothing
  // of it yet: without writes, it is then as good as a read-only one. Has no effect
  // with has_reads_after_grant().
  void waive_certification();
  // Waits until this node has applied every commit acknowledged so far. The snapshot stays.
  void wait_for_barrier();
  // Calls `visit` with the last write of each key under catalog_key_prefix.
  void visit_catalog_writes(const std::function<void(const Mutation&)>& visit) const;
  // Leaves the writes of `keys` out of the commit, and does not certify them. Only certify_key()
  // may follow before commit().
  void omit_writes(KeyIntervalSet keys);
  // Waits until the commit is stable and visible on this node, and returns its sequence number.
  // Returns zero at once if there is nothing to certify and no lock to confirm. The transaction is
  // finished either way.
  SequenceNumber commit() { return commit({}).sequence_number; }
  CommitResult commit(const CommitOptions& options);
  // In a replay, call it before each command.
  void begin_replayed_command();
  // Takes the place of commit() in a replay.
  [[nodiscard]] WriteSet make_write_set();

  // Whether it has read or written within `range`. True while any cursor exists.
  [[nodiscard]] bool has_used_range(KeyRange range) const;
  [[nodiscard]] TransactionLocks& get_locks();
  // May be null.
  [[nodiscard]] TransactionClient* get_client() const;

  // Equal values mean equal rows under catalog_key_prefix. Nullopt, as after this transaction wrote
  // such a key, means that the rows must be read and must not enter a shared cache. Costs no read.
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const;
  [[nodiscard]] SequenceNumber get_snapshot_sequence_number() const;
  // That of the innermost view, for TransactionOptions::imported_snapshot.
  [[nodiscard]] std::shared_ptr<const Snapshot> share_snapshot() const;
  // At least the version at the snapshot, and at most the version at the commit.
  [[nodiscard]] ClusterVersion get_cluster_version() const;
  // The current time by the nodes' clocks, which one fast clock cannot raise.
  [[nodiscard]] WallTime estimate_earliest_time() const;
  // At the snapshot. See StorageState.
  [[nodiscard]] WallTime get_expiry_clock() const;
  [[nodiscard]] bool has_writes() const;
  [[nodiscard]] bool requires_certification() const;
  [[nodiscard]] std::size_t get_written_byte_count() const;
  // True within ReplayExecutor::execute_commands().
  [[nodiscard]] bool is_replay() const;

 private:
  friend class BulkInserter;
  friend class CatalogMerge;
  friend class MovedRows;
  friend class ReadView;
  friend class ReportCommit;
  friend class SourceReadScope;
  friend class StatementFrame;

  // In direct mode there is no State, so whatever uses it throws DirectModeExceeded.
  struct StatePointer {
    [[nodiscard]] State* get() const {
      if (direct != nullptr) [[unlikely]] {
        throw_exceeded();
      }
      return state.get();
    }
    State* operator->() const { return get(); }
    State& operator*() const { return *get(); }
    [[noreturn]] void throw_exceeded() const;

    std::unique_ptr<State> state;
    DirectWorkspace* direct = nullptr;
  };

  StatePointer state_;
};

}  // namespace quorate
