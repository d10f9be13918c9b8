#include "sql/upgrade/deadline_verification.h"

#include <spdlog/spdlog.h>

#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/ddl/table_elements.h"
#include "sql/table/inherited_index.h"
#include "sql/table/row_expiry.h"
#include "sql/types/logged_error.h"
#include "sql/upgrade/bindable_indexes.h"
#include "sql/upgrade/step_scanner.h"
#include "storage/expiry_history.h"

namespace quorate::sql {
namespace {

// A correct start time is that of a statement, so it precedes the commit. Without this tolerance,
// every row would be written again.
constexpr Duration start_time_tolerance = std::chrono::milliseconds(250);

// The value of the table's key.
struct DeadlineProgress {
  // The clustered index's. If it has changed, the verification starts again.
  StorageId storage_id;
  // Without a ttl_column, the rows of later commits are correct.
  SequenceNumber last_unverified_commit;
  // Empty before the first step.
  std::string next_key;
  std::uint64_t corrected_row_count = 0;

  void serialize(auto& archive) {
    archive(storage_id, last_unverified_commit, next_key, corrected_row_count);
  }
};

DeadlineProgress make_initial_progress(Transaction& transaction, const Relation& table) {
  return {.storage_id = table.get_clustered_index().storage_id,
          .last_unverified_commit =
              transaction.read_commit_sequence_number(make_descriptor_key(table.oid))};
}

void change_duration(CatalogEditor& editor, const Relation& table, Duration duration) {
  editor.change_ttl(table, {.old_ttl = table.expiry->duration, .new_ttl = duration});
  editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.expiry->duration = duration;
    clear_ttl_fence(edited);
  });
}

class DeadlineVerifier {
 public:
  DeadlineVerifier(StatementContext& context, const Relation& table, CommitHistory& history,
                   DeadlineProgress& progress)
      : context_(context),
        transaction_(*context.transaction),
        table_(table),
        history_(history),
        progress_(progress),
        encoders_(bind_valid_indexes(context, table)),
        decoder_(table, list_ttl_columns(table)),
        row_(table.columns.size()) {
    indexes_.reserve(encoders_.size());
    for (const IndexEntryEncoder& encoder : encoders_) {
      if (!encoder.has_tokens()) {
        indexes_.emplace_back(table, encoder, context);
      }
    }
  }

  void verify_row(const Cursor& row) {
    const WallTime deadline = compute_correct_deadline(row);
    if (deadline == row.get_expiry()) {
      return;
    }
    ++progress_.corrected_row_count;
    // A certified read also keeps a row that expires meanwhile from coming back.
    std::ignore = transaction_.contains(row.get_key(), {ReadIntent::certified});
    transaction_.put(row.get_key(), row.get_value(), deadline);
    std::string entry_key;
    std::string entry_value;
    for (const ValueReference reference : list_value_references(row.get_value())) {
      transaction_.put(make_value_key(row.get_key(), reference.field),
                       ValueSource(row).read_encoding(row.get_key(), reference, entry_value),
                       deadline);
    }
    for (const IndexEntryEncoder& encoder : encoders_) {
      if (encoder.has_tokens()) {
        RowDecoder(decoder_.get_table(), encoder.get_columns()).decode_row(row, row_);
        encoder.visit_existing_entries(
            entry_key, row_, strip_storage_prefix(row.get_key()), *context_.evaluation,
            [&](EntryKind) { transaction_.put(entry_key, {}, deadline); });
      }
    }
    for (InheritedIndex& index : indexes_) {
      const EntryKind kind = index.compute_entry(row, entry_key);
      if (kind != EntryKind::absent &&
          transaction_.get(entry_key, entry_value, constraint_read_mode) &&
          entry_value == get_entry_value(kind, strip_storage_prefix(row.get_key()))) {
        transaction_.put(entry_key, entry_value, deadline);
      }
    }
  }

 private:
  static std::vector<ColumnIndex> list_ttl_columns(const Relation& table) {
    return table.expiry->column ? std::vector{*table.expiry->column} : std::vector<ColumnIndex>();
  }

  // Returns the row's deadline, unless the start time that it implies may be too early.
  [[nodiscard]] WallTime compute_correct_deadline(const Cursor& row) {
    const RowExpiry& expiry = *table_.expiry;
    const WallTime deadline = row.get_expiry();
    if (deadline == no_expiry) {
      return deadline;
    }
    const WallTime start_time = TtlChange{.old_ttl = expiry.duration}.convert_deadline(deadline);
    if (expiry.column) {
      decoder_.decode_row(row, row_);
      const Value& value = row_[*expiry.column];
      const bool is_early =
          value.is_null() || convert_to_timestamp(start_time) < value.get_integer();
      return is_early ? compute_row_deadline(expiry, row_, context_) : deadline;
    }
    if (row.get_sequence_number() > progress_.last_unverified_commit) {
      return deadline;
    }
    const WallTime commit_time = history_.find_latest_time(row.get_sequence_number(), transaction_);
    return start_time < commit_time - start_time_tolerance
               ? compute_stored_deadline(commit_time, expiry.duration)
               : deadline;
  }

  StatementContext& context_;
  Transaction& transaction_;
  const Relation& table_;
  CommitHistory& history_;
  DeadlineProgress& progress_;
  const std::vector<IndexEntryEncoder> encoders_;
  std::vector<InheritedIndex> indexes_;
  const RowDecoder decoder_;
  Row row_;
};

// Returns whether rows remain.
bool advance_verification(StatementContext& context, const Relation& table, CommitHistory& history,
                          DeadlineProgress& progress) {
  if (progress.storage_id != table.get_clustered_index().storage_id) {
    // A rewrite has copied the unverified deadlines in later commits.
    progress = make_initial_progress(*context.transaction, table);
  }
  if (progress.next_key.empty() && !table.expiry->column) {
    progress.last_unverified_commit =
        history.find_ttl_commit(table, progress.last_unverified_commit, context);
  }
  DeadlineVerifier verifier(context, table, history, progress);
  return scan_one_step(context, table.get_clustered_index(), progress.next_key,
                       [&](const Cursor& row) { verifier.verify_row(row); });
}

void resume_expiry(StatementContext& context, const Relation& table) {
  Duration ttl{};
  try {
    ttl = parse_ttl(table.options.at("ttl"), *context.evaluation);
  } catch (const SqlError& error) {
    spdlog::warn("no row expires until the option ttl is set again: table={:?} error={:?}",
                 table.name, format_logged_error(error));
    return;
  }
  CatalogEditor editor(context);
  change_duration(editor, table, ttl);
  editor.finish();
}

}  // namespace

void suspend_expiry(StatementContext& context, CatalogEditor& editor, const Relation& table) {
  // Release 0.1 stored this for RESET (ttl), and left the existing deadlines in force.
  if (table.expiry->duration == Duration::max()) {
    editor.change_ttl(table, {.common_deadline = no_expiry});
    editor.edit_relation(table.oid, [](Relation& edited) { edited.expiry.reset(); });
    return;
  }
  context.transaction->put(make_unverified_deadlines_key(table.oid),
                           encode(make_initial_progress(*context.transaction, table)));
  change_duration(editor, table, suspended_ttl);
}

void commit_deadline_step(StatementContext& context, std::string_view key, CommitHistory& history) {
  Transaction& transaction = *context.transaction;
  std::string value;
  std::ignore = transaction.get(key, value);
  auto progress = decode<DeadlineProgress>(value);
  transaction.remove(key);
  const Relation* table =
      context.catalog->find_relation(decode<Oid>(key.substr(unverified_deadlines_prefix.size())));
  if (table == nullptr || !table->expiry) {
    // Release 0.3 keeps the fence when it resets the ttl.
    if (table != nullptr && !table->column_rewrite &&
        std::ranges::count(table->referencing_table_oids, table->oid) > 0) {
      CatalogEditor editor(context);
      editor.edit_relation(table->oid, clear_ttl_fence);
      editor.finish();
    }
    transaction.commit();
    return;
  }
  if (!table->list_pending_oids().empty()) {
    // A copy or a pending index would miss the corrections.
    throw ConflictError(make_descriptor_key(table->oid), {}, {});
  }
  const MaintenanceScope maintenance(context, table->access.owner);
  if (advance_verification(context, *table, history, progress)) {
    transaction.put(key, encode(progress));
    transaction.commit();
    return;
  }
  resume_expiry(context, *table);
  transaction.commit();
  spdlog::info("verified the deadlines of an inherited table: table={:?} corrected_row_count={}",
               table->name, progress.corrected_row_count);
}

}  // namespace quorate::sql
