#include "sql/table/row_mirror.h"

#include <algorithm>
#include <random>

#include "common/random.h"
#include "sql/definitions/stored_definition.h"
#include "sql/table/external_value_writer.h"
#include "sql/table/row_expiry.h"
#include "sql/table/violations.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

std::optional<ColumnIndex> find_distinguishing_column(const Relation& table) {
  return table.has_pending_primary_key() ? table.get_clustered_index().keys[0].column
                                         : std::nullopt;
}

Relation make_mirrored_table(const Relation& table) {
  Relation mirrored_table = make_rewritten_table(table);
  if (const std::optional<ColumnIndex> column = find_distinguishing_column(table)) {
    mirrored_table.columns[*column].is_dropped = false;
  }
  return mirrored_table;
}

}  // namespace

Relation make_rewritten_table(const Relation& table) {
  Relation new_table = table;
  if (const std::optional<PendingExpiry> pending = std::exchange(new_table.pending_expiry, {})) {
    new_table.expiry = pending->expiry;
    new_table.options = pending->options;
  }
  if (const std::optional<ColumnRewrite> rewrite = std::exchange(new_table.column_rewrite, {})) {
    new_table.completed_rewrite_oid = rewrite->oid;
    new_table.columns.resize(std::max<std::size_t>(table.columns.size(), rewrite->position + 1));
    Column& column = new_table.columns[rewrite->position];
    const bool keeps_type = column.type == rewrite->column.type;
    const ColumnStorage storage = std::exchange(column, rewrite->column).storage;
    column.storage = keeps_type ? storage : ColumnStorage();
    column.missing_value.reset();
    // No SET STORAGE can overlap this rewrite.
    for (Column& rewritten : new_table.columns) {
      rewritten.storage.reset_after_rewrite();
    }
    for (const auto& [oid, definition] : std::exchange(new_table.rewritten_checks, {})) {
      std::ranges::find(new_table.constraints, oid, &Constraint::oid)->check_expression =
          definition;
    }
    for (Index& index : new_table.indexes) {
      for (IndexKey& key : index.keys) {
        if (key.column == rewrite->position) {
          key.follow_column_type(table.columns[*key.column].type, rewrite->column.type);
        }
      }
    }
  } else {
    const ColumnIndex row_id_column = *table.get_clustered_index().keys[0].column;
    new_table.columns[row_id_column] = {.type = types::int8, .is_dropped = true};
    const auto primary_index =
        std::ranges::find(new_table.indexes, table.find_primary_key()->index_oid, &Index::oid);
    new_table.indexes.front() = *primary_index;
    new_table.indexes.front().text_library_version.clear();
    std::ranges::for_each(new_table.indexes.front().keys, [](IndexKey& key) { key.order = {}; });
    new_table.indexes.erase(primary_index);
  }
  for (Index& index : new_table.indexes) {
    index.storage_id = std::exchange(index.next_storage_id, {});
  }
  return new_table;
}

RowMirror::RowMirror(const Relation& table, StatementContext& context)
    : table_(make_mirrored_table(table)),
      encoder_(table_),
      decoder_(table_, list_all_columns(table_)),
      row_id_column_(find_distinguishing_column(table)),
      has_pending_expiry_(table.pending_expiry.has_value()) {
  for (const Index& index : std::span(table_.indexes).subspan(1)) {
    secondary_indexes_.emplace_back(table_, index, context);
  }
  const std::optional<ColumnRewrite>& rewrite = table.column_rewrite;
  if (!rewrite) {
    return;
  }
  Conversion& conversion = conversion_.emplace(Conversion{});
  conversion.column = rewrite->position;
  conversion.expression =
      bind_column_expression(rewrite->expression, context, table, rewrite->column);
  const std::optional<TimeZone> time_zone = TimeZone::find_by_setting(rewrite->time_zone_name);
  if (!time_zone) {
    throw_sql_error(SqlState::invalid_parameter_value, "time zone \"{}\" not recognized",
                    rewrite->time_zone_name);
  }
  conversion.evaluation.settings.time_zone = *time_zone;
  conversion.evaluation.transaction_time = rewrite->statement_time;
  conversion.evaluation.statement_time = rewrite->statement_time;
  conversion.evaluation.settings.extra_float_digits = rewrite->extra_float_digits;
  // VACUUM FULL and a first ttl_column change no value, and an old row may fail a check by now.
  if (const ResolvedPtr source =
          load_expression(rewrite->expression, table, rewrite->column.type, context);
      source->kind == ResolvedKind::column && source->index == rewrite->position &&
      source->type == rewrite->column.type && table.rewritten_checks.empty()) {
    return;
  }
  for (const Constraint& constraint : table_.constraints) {
    if (constraint.kind == ConstraintKind::check && constraint.is_validated &&
        std::ranges::count(constraint.columns, rewrite->position) != 0) {
      conversion.checks.emplace_back(table, table_, constraint, context);
    }
  }
}

bool RowMirror::put_row(std::span<const Value> row, WallTime expiry,
                        StatementContext& context) const {
  if (contains_duplicate(row, *context.transaction)) {
    return false;
  }
  // A step may overwrite a writer's copy, whose values have been separated by another descriptor.
  if (!conversion_) {
    std::string row_key;
    encode_row_key(row_key, table_, row);
    remove_external_values(row_key, *context.transaction);
  }
  encode_copy(row, expiry, context, [&](const Mutation& put, bool /*is_row*/) {
    context.transaction->put(put.key, put.value, put.expiry);
  });
  return true;
}

void RowMirror::encode_copy(std::span<const Value> row, WallTime expiry, StatementContext& context,
                            absl::FunctionRef<void(const Mutation&, bool)> add_put) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  Row copy;
  if (conversion_) {
    copy = convert_row(row, context);
    row = copy;
  }
  if (has_pending_expiry_) {
    expiry = compute_row_deadline(table_.expiry, row, context);
  }
  ValueBuffer buffer;
  encoder_.encode_value(buffer.bytes, row);
  encoder_.separate_values(row_key, buffer.bytes, *context.transaction,
                           [&](std::string_view key, std::string_view encoding) {
                             add_put({MutationKind::put, key, encoding, expiry}, false);
                           });
  add_put({MutationKind::put, row_key, buffer.bytes, expiry}, true);
  const std::string_view clustered_key = strip_storage_prefix(row_key);
  for (const IndexEntryEncoder& index : secondary_indexes_) {
    index.visit_entries(buffer.bytes, row, clustered_key, *context.evaluation, [&](EntryKind kind) {
      add_put({MutationKind::put, buffer.bytes, get_entry_value(kind, clustered_key), expiry},
              false);
    });
  }
}

// The entries are those of the stored copy: converting `row` again may fail or give another value.
void RowMirror::remove_row(std::span<const Value> row, StatementContext& context) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  Row copy;
  const KeyState state = read_copy(row_key, row, *context.transaction, copy);
  if (state == KeyState::own_copy && encoder_.may_have_references(copy)) {
    remove_external_values(row_key, *context.transaction);
  }
  if (state != KeyState::other_row) {
    context.transaction->remove(row_key);
  } else if (auto* dependencies = context.transaction->get_locks().find_write_dependencies()) {
    dependencies->add_unchanged_key(row_key);
  }
  if (state != KeyState::own_copy) {
    return;
  }
  std::string entry_key;
  for (const IndexEntryEncoder& index : secondary_indexes_) {
    index.visit_existing_entries(entry_key, copy, strip_storage_prefix(row_key),
                                 *context.evaluation,
                                 [&](EntryKind) { context.transaction->remove(entry_key); });
  }
}

void RowMirror::remove_external_values(std::string_view row_key, Transaction& transaction) const {
  ExternalValueWriter values(encoder_, transaction);
  values.read_old_row(row_key, ReadIntent::uncertified);
  values.remove_old_values();
}

void RowMirror::find_unused_key_range(std::span<const Value> row, Transaction& transaction) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  const std::string prefix = make_storage_prefix(table_.get_clustered_index().storage_id);
  transaction.find_empty_range({prefix, get_prefix_end(prefix)}, row_key);
}

bool RowMirror::contains_duplicate(std::span<const Value> row, Transaction& transaction) const {
  return row_id_column_ && read_key_state(row, transaction) == KeyState::other_row;
}

bool RowMirror::contains_row(std::span<const Value> row, Transaction& transaction) const {
  return read_key_state(row, transaction) == KeyState::own_copy;
}

RowMirror::KeyState RowMirror::read_key_state(std::span<const Value> row,
                                              Transaction& transaction) const {
  std::string row_key;
  encode_row_key(row_key, table_, row);
  Row copy;
  return read_copy(row_key, row, transaction, copy);
}

RowMirror::KeyState RowMirror::read_copy(std::string_view row_key, std::span<const Value> row,
                                         Transaction& transaction, Row& copy) const {
  ValueBuffer buffer;
  if (!transaction.get(row_key, buffer.bytes, {ReadIntent::uncertified, Visibility::latest})) {
    return KeyState::unused;
  }
  copy.resize(table_.columns.size());
  decoder_.decode_row(row_key, buffer.bytes, copy, {transaction, Visibility::latest});
  if (!row_id_column_ ||
      copy[*row_id_column_].get_integer() == row[*row_id_column_].get_integer()) {
    return KeyState::own_copy;
  }
  // The caller does not write this key, and yet depends on its owner.
  transaction.certify_key(row_key);
  return KeyState::other_row;
}

Row RowMirror::convert_row(std::span<const Value> row, StatementContext& context) const {
  EvaluationContext evaluation = conversion_->evaluation;
  evaluation.catalog = context.evaluation->catalog;
  evaluation.check_interrupts = context.evaluation->check_interrupts;
  evaluation.check_memory = context.evaluation->check_memory;
  // Otherwise random() would read the system's entropy source for each row.
  thread_local std::mt19937_64 generator(generate_random_id());
  evaluation.variables.random_state = {generator(), generator()};
  Row new_row(table_.columns.size());
  std::ranges::copy(row, new_row.begin());
  const ColumnIndex column = conversion_->column;
  new_row[column] = conversion_->expression.evaluate(row, evaluation);
  if (table_.columns[column].is_not_null) {
    require_existing_values(context, table_, std::span(&column, 1), new_row);
  }
  for (const RetypedCheck& check : conversion_->checks) {
    check.require_valid_row(row, new_row, context);
  }
  return new_row;
}

}  // namespace quorate::sql
