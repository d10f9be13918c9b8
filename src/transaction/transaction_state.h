#pragma once

// The state behind Transaction and Cursor, for the files that implement them.

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "common/assert.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/dependent_reader.h"
#include "transaction/earlier_reads.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/row_deadlines.h"
#include "transaction/statement_frame.h"
#include "transaction/transaction.h"

namespace quorate {

// What a transaction has once its level has been READ COMMITTED.
struct ReadCommittedState {
  explicit ReadCommittedState(const WriteBuffer& writes)
      : write_reads(writes), write_deadlines(writes) {}

  // What the running statement's writes depend on, until they are locked.
  ReadSet write_reads;
  // Its deadlines, except those that only a routine's queries have read.
  ReadSet write_deadlines;
  EarlierReads earlier_reads;
  // The speculative run has been validated, and has not begun another write.
  bool is_run_validated = false;
  // It has done something that its validation does not cover.
  bool requires_final_run = false;
  // keep_snapshot() has ended the level, which no rollback to a savepoint undoes.
  bool has_kept_snapshot = false;
  // The part of query_reads that follows a schema statement.
  std::unique_ptr<DetachedReadSet> kept_snapshot_reads;
};

struct Transaction::State final : RunningTransaction {
  State(TransactionServices& node_services, std::shared_ptr<const Snapshot> initial_snapshot,
        const TransactionOptions& options);
  ~State() override;

  // Returns the set that records a read with `intent` now, or null.
  [[nodiscard]] ReadSet* select_read_set(ReadIntent intent) {
    if (intent == ReadIntent::source) [[unlikely]] {
      return select_source_read_set();
    }
    if (intent == ReadIntent::uncertified || intent == ReadIntent::skipping_search ||
        (skips_plain_reads && intent == ReadIntent::plain && !is_view_under_lock())) {
      return nullptr;
    }
    if (read_committed) [[unlikely]] {
      if (intent == ReadIntent::plain && get_view() != nullptr && get_view()->earlier_snapshot_) {
        read_committed->requires_final_run = true;
        return get_view()->earlier_reads_;
      }
      if (is_read_committed()) {
        return intent == ReadIntent::plain && !get_statement_effects().contains(Effect::write)
                   ? &query_reads
                   : &read_committed->write_reads;
      }
      // PostgreSQL would hold the locks of those writes, and show their previous holders' commits.
      if (follows_unlocked_writes) {
        return &reads;
      }
    }
    const bool is_query = intent == ReadIntent::plain && is_plain_query();
    // One snapshot is serializable without writes, and commit() certifies query_reads with them. So
    // a lock that follows a cursor does not make the cursor's rows conflict.
    if (isolation_level == IsolationLevel::serializable
            ? is_query && get_view() != nullptr && get_view()->is_for_cursor_
            : is_query || intent == ReadIntent::search) {
      has_statement_queried = true;
      return &query_reads;
    }
    return &reads;
  }
  [[nodiscard]] ReadSet* select_source_read_set();
  // At READ COMMITTED, the set for a query's reads in the current view.
  [[nodiscard]] ReadSet& get_query_reads() {
    const ReadView* view = get_view();
    return view != nullptr && view->earlier_snapshot_ ? *view->earlier_reads_ : query_reads;
  }
  // False if the statement writes, or reads under a lock whose previous holder it may not see.
  [[nodiscard]] bool is_plain_query() const {
    const EffectSet effects = get_statement_effects();
    return !effects.contains(Effect::write) && !effects.contains(Effect::lock_grant) &&
           !(get_view() != nullptr ? get_view()->lacks_grants_ : lacks_grants);
  }
  [[nodiscard]] WritePosition get_visible_position(Visibility visibility) const {
    return visibility == Visibility::latest ? writes.get_position() : frame->write_position_;
  }
  [[nodiscard]] const std::shared_ptr<const Snapshot>& get_visible_snapshot(
      Visibility visibility) const {
    const ReadView* view = get_view();
    return view != nullptr && view->earlier_snapshot_ && visibility != Visibility::latest
               ? view->earlier_snapshot_
               : snapshot;
  }
  // The time by which the transaction's own writes expire, for a read with `visibility`.
  [[nodiscard]] WallTime get_write_expiry_time(Visibility visibility) const {
    return deadlines.is_expiry_deferred_at(get_visible_position(visibility))
               ? WallTime::min()
               : get_visible_snapshot(visibility)->get_expiry_time();
  }
  void add_write(Mutation mutation);
  void charge_write_memory() override;
  void record_cursor_ranges() override;
  void record_undone_write() {
    reads.record_undone_write();
    query_reads.record_undone_write();
    if (read_committed) {
      read_committed->write_reads.record_undone_write();
      read_committed->write_deadlines.record_undone_write();
    }
  }
  // The cursors that record their ranges in `source` use `target` instead, which may be null.
  void redirect_cursors(const ReadSet& source, ReadSet* target);

  void set_isolation_level(IsolationLevel level);
  [[nodiscard]] bool is_read_committed() const {
    return isolation_level == IsolationLevel::read_committed;
  }
  // Whether the run is speculative, takes write locks, and has yet to be validated.
  [[nodiscard]] bool is_speculating() const {
    return statement_run == StatementRun::speculative && locks_writes && is_read_committed() &&
           !read_committed->is_run_validated;
  }
  [[nodiscard]] std::string encode_speculative_reads() override;
  // Locks the keys of a speculative run and validates its reads, or starts its final run.
  void validate_speculative_run(StatementValidation validation);
  void advance_snapshot() override;
  // Empties write_reads. Only sequences and deadlines stay certified.
  void finish_write_reads(bool is_discarded);
  void validate_certified_reads(const Snapshot& latest) const;
  // Takes the place of compare_with_snapshot() at READ COMMITTED.
  void leave_snapshot(const Snapshot& latest);
  // The part of that which validates nothing.
  void retire_snapshot(bool is_before_recheck = false);
  // Both continue at IsolationLevel::snapshot. The second is for a schema change.
  void leave_read_committed();
  void keep_snapshot();

  [[nodiscard]] bool is_in_statement() const override { return frame != &root_frame; }
  [[nodiscard]] bool is_in_nested_frame() const { return frame != frame->outermost_; }
  // Holds until the innermost frame ends.
  void begin_write() const { frame->is_in_write_ = true; }
  [[nodiscard]] bool is_in_write() const { return frame->is_in_write_; }
  // That of the innermost frame, or null.
  [[nodiscard]] const ReadView* get_view() const { return frame->view_; }
  [[nodiscard]] bool is_view_under_lock() const {
    return get_view() != nullptr &&
           (is_read_committed() ? get_view()->follows_lock_ : get_view()->lacks_grants_);
  }
  [[nodiscard]] EffectSet get_statement_effects() const override {
    return frame->outermost_->effects_;
  }
  [[nodiscard]] bool is_view_in_frame(const ReadView& view) const;
  [[nodiscard]] RetryState get_retry_state(RetryReason reason) const;
  void record_effect(Effect effect) override;
  Recovery request_retry(RetryReason reason) override;
  [[noreturn]] void require_retry(RetryReason reason) override;
  // An outermost frame begins.
  void begin_statement_reads();
  void detach_views();

  [[nodiscard]] bool is_snapshot_pinned() const;
  // Throws ConflictError if anything that the transaction has read or written differs in `later`.
  void compare_with_snapshot(const Snapshot& later);
  // Makes the writes those that the transaction would have made on `later`. Returns false, without
  // an effect, if no replayable command is affected, or if one has another result or uses other
  // keys there. Throws ConflictError if another command is affected too.
  [[nodiscard]] bool replay_changed_commands(const std::shared_ptr<const Snapshot>& later);
  void record_conflict(const ConflictError& conflict);
  // Call when the running statement has looked `read` up in the catalog of an earlier snapshot.
  void validate_catalog_lookup(const CertifiedRead& read);
  // Whether the running statement, or an earlier one, is a schema change that can pass others.
  [[nodiscard]] bool merges_schema_changes() const;
  // Precondition: the reads hold in `latest`.
  void replace_snapshot(std::shared_ptr<const Snapshot> latest);
  bool move_to_snapshot(std::shared_ptr<const Snapshot> latest);
  bool refresh_snapshot() override;
  void refresh_after_grants() override;

  StatementFrame root_frame;
  // The innermost one.
  StatementFrame* frame = &root_frame;
  absl::InlinedVector<ReadView*, 2> views;
  TransactionLocks locks;
  ConfirmationScope confirmation_scope;
  LocalReplayer* local_replayer;
  WriteMemoryCharge write_memory{services.write_memory};
  // Ranges in which `snapshot` has no row.
  std::vector<KeyInterval> empty_ranges;
  RowDeadlines deadlines{*this};
  absl::InlinedVector<Cursor::State*, 4> cursors;
  // The running statement's certified reads, once the transaction has been validated often.
  std::unique_ptr<DetachedReadSet> statement_reads;
  // That of the SourceReadScope, or null.
  ReadSet* source_reads = nullptr;
  std::uint32_t full_validation_count = 0;
  CommandId replayed_command_count = 0;
  // The last charge of `writes` to write_memory, or their spill, has failed.
  bool has_uncharged_writes = false;
  // See Transaction::certify_queries().
  bool certifies_queries = false;
  // The running statement follows a write of a transaction that has left READ COMMITTED.
  bool follows_unlocked_writes = false;
  // The running statement has added to query_reads.
  bool has_statement_queried = false;
  // A view has been created on `snapshot` while that lacked a grant.
  bool has_view_after_grant = false;
  bool has_removals = false;
  bool skips_plain_reads = false;
  bool is_finished = false;
  bool locks_writes = true;
  // See CatalogMerge.
  bool has_passed_catalog_changes = false;
  // The snapshot whose catalog the running statement uses, unless that is the current one.
  std::shared_ptr<const Snapshot> statement_catalog_snapshot;
  std::unique_ptr<ReadCommittedState> read_committed;
};

struct Cursor::State : Cursor::Position {
  ~State();
  void record_passed_range() const;
  // Makes the next step certify its row's deadline.
  void forget_observed_rows() {
    last_observed_row = current_row;
    observed_expiry = no_expiry;
  }

  // Null once the transaction is destroyed.
  Transaction::State* transaction = nullptr;
  // Replaces `transaction` and `read_set` in direct mode, and outlives the cursor.
  DirectWorkspace* direct = nullptr;
  // That of `rows`.
  std::shared_ptr<const Snapshot> snapshot;
  std::unique_ptr<RowIterator> rows;
  // Null until it is used.
  std::unique_ptr<DependentReader> dependent_reader;
  // `rows` has the transaction's writes before it.
  WritePosition write_position;
  ScanDirection direction = ScanDirection::forward;
  // The transaction's set that records the passed range, or null.
  ReadSet* read_set = nullptr;
  // Empty unless the range is recorded.
  std::string begin;
  std::string end;
  // Otherwise the cursor itself pins the snapshot.
  bool has_view = false;
  bool is_started = false;
  bool is_bulk_read = false;
  // Doubles with each batch, so that a short scan decodes few rows in vain.
  std::uint16_t max_batch_size = 1;
  const StoredRow* batch_end = nullptr;
  // The earliest deadline of a committed row that read_set has received during the current batch.
  WallTime observed_expiry = no_expiry;
};

}  // namespace quorate
