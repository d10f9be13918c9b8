#include "sql/schema_change/existing_rows.h"

#include <algorithm>
#include <functional>

#include "common/random.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/stored_definition.h"
#include "sql/expression/expression.h"
#include "sql/table/check_condition.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/index_entry.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/partitions.h"
#include "sql/table/row_mirror.h"
#include "sql/table/table_lock.h"
#include "sql/table/table_parts.h"
#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/row_deadlines.h"

namespace quorate::sql {
namespace {

// A new transaction would lack the earlier locks, and could follow another change at each of them.
void lock_changed_table(Transaction& transaction, const Relation& table, LockMode mode) try {
  lock_table(transaction, table, mode);
} catch (const ConflictError&) {
  transaction.request_retry(RetryReason::changed_dependency);
  throw;
}

// Bounds the write-set of a step that copies wide rows.
constexpr std::size_t max_online_step_size = std::size_t{2} << 20U;

using RowVisitor = absl::FunctionRef<void(Row& row, const Cursor& cursor)>;

std::optional<std::string> scan_rows(StatementContext& context, const Relation& table,
                                     std::span<const ColumnIndex> needed_columns,
                                     const ScanStep& step, RowVisitor visitor) {
  constexpr std::size_t rows_per_report = 16384;
  if (!step.keys) {
    lock_nonempty_table(context, table);
  }
  const KeyInterval table_keys = get_index_keys(table.get_clustered_index());
  KeyRange keys = step.keys.value_or(table_keys.get_range());
  // A step that an earlier release has planned may include the keys of external values.
  keys.end = std::min<std::string_view>(keys.end, table_keys.end);
  keys.begin = std::min(keys.begin, keys.end);
  Cursor cursor = context.transaction->scan(
      keys, ScanDirection::forward,
      {step.is_online ? ReadIntent::uncertified : ReadIntent::certified, Visibility::latest});
  const RowDecoder decoder(table, needed_columns);
  Row row(table.columns.size());
  std::size_t row_count = 0;
  auto report_progress = [&, reported_key = std::string(keys.begin),
                          reported_count = row_count](std::string_view key) mutable {
    if (step.progress != nullptr) {
      step.progress->add_bytes(estimate_stored_size(*context.transaction, {reported_key, key}));
      step.progress->add_rows(row_count - std::exchange(reported_count, row_count));
      reported_key = key;
    }
  };
  // Outside a fiber, no time slice notices slow rows.
  const std::uint32_t row_step_count = get_current_fiber() != nullptr ? 1 : 64;
  for (std::size_t byte_count = 0; cursor.next(); ++row_count) {
    const bool is_full =
        row_count == step.max_row_count || (step.is_online && byte_count > max_online_step_size);
    if (is_full || row_count % rows_per_report == rows_per_report - 1) {
      report_progress(cursor.get_key());
    }
    if (is_full) {
      return std::string(cursor.get_key());
    }
    context.check_interrupts(row_step_count);
    byte_count += cursor.get_value().size() + decoder.decode_row(cursor, row);
    visitor(row, cursor);
  }
  report_progress(keys.end);
  return std::nullopt;
}

[[noreturn]] void throw_duplicated_key(StatementContext& context, const Relation& table,
                                       const Index& index, const Row& row) {
  throw_violation(
      context, table,
      {.sqlstate = SqlState::unique_violation,
       .message = fmt::format("could not create unique index \"{}\"", index.name),
       .detail = fmt::format(
           "Key {} is duplicated.",
           IndexEntryEncoder(table, index, context).describe_key(row, *context.evaluation)),
       .constraint_name = index.name});
}

std::optional<std::string> build_index(StatementContext& context, const Relation& table,
                                       const Index& index, const ScanStep& step) {
  const MaintenanceScope maintenance(context, table.access.owner);
  const IndexEntryEncoder encoder(table, index, context);
  const Constraint* primary_key = table.find_primary_key();
  const bool is_primary = primary_key != nullptr && primary_key->index_oid == index.oid;
  std::string entry_key;
  std::string entry_value;
  return scan_rows(
      context, table, encoder.get_columns(), step, [&](Row& row, const Cursor& cursor) {
        if (is_primary) {
          require_existing_values(context, table, primary_key->columns, row);
        }
        const std::string_view clustered_key = strip_storage_prefix(cursor.get_key());
        encoder.visit_entries(
            entry_key, row, clustered_key, *context.evaluation, [&](EntryKind kind) {
              if (step.sorted_puts != nullptr) {
                step.sorted_puts->add_put(entry_key, get_entry_value(kind, clustered_key),
                                          cursor.get_expiry(), kind == EntryKind::unique ? 1 : 0);
                return;
              }
              const bool exists =
                  (kind == EntryKind::unique || step.skips_existing_entries) &&
                  context.transaction->get(entry_key, entry_value,
                                           {ReadIntent::uncertified, Visibility::latest});
              if (!exists) {
                context.transaction->put(entry_key, get_entry_value(kind, clustered_key),
                                         cursor.get_expiry());
              } else if (entry_value != get_entry_value(kind, clustered_key)) {
                throw_duplicated_key(context, table, index, row);
              }
            });
      });
}

std::optional<std::string> copy_to_next_storage(StatementContext& context, const Relation& table,
                                                const ScanStep& step) {
  const MaintenanceScope maintenance(context, table.access.owner);
  const RowMirror mirror(table, context);
  const Constraint* pending_key =
      table.has_pending_primary_key() ? table.find_primary_key() : nullptr;
  bool is_first_row = true;
  return scan_rows(
      context, table, list_all_columns(table), step, [&](Row& row, const Cursor& cursor) {
        if (pending_key != nullptr) {
          require_existing_values(context, table, pending_key->columns, row);
          // Rows were usually loaded in key order.
          if (std::exchange(is_first_row, false)) {
            mirror.find_unused_key_range(row, *context.transaction);
          }
        }
        if (step.sorted_puts != nullptr) {
          mirror.encode_copy(
              row, cursor.get_expiry(), context, [&](const Mutation& put, bool is_row) {
                step.sorted_puts->add_put(put.key, put.value, put.expiry, is_row ? 1 : 0);
              });
          return;
        }
        if ((step.skips_existing_entries || mirror.is_volatile()) &&
            mirror.contains_row(row, *context.transaction)) {
          return;
        }
        if (!mirror.put_row(row, cursor.get_expiry(), context)) {
          throw_duplicated_key(context, table,
                               *table.find_index(table.find_primary_key()->index_oid), row);
        }
      });
}

std::optional<std::string> validate_constraint(StatementContext& context, const Relation& table,
                                               const Constraint& constraint, const ScanStep& step) {
  if (constraint.kind == ConstraintKind::not_null) {
    return scan_rows(context, table, constraint.columns, step, [&](Row& row, const Cursor&) {
      require_existing_values(context, table, constraint.columns, row);
    });
  }
  if (constraint.kind == ConstraintKind::foreign_key) {
    const ForeignKey foreign_key(*context.catalog, table, constraint);
    const ReadIntent intent = step.is_online ? ReadIntent::uncertified : ReadIntent::existence;
    return scan_rows(context, table, constraint.columns, step, [&](Row& row, const Cursor&) {
      if (!is_reference_satisfied(foreign_key, row, *context.transaction, intent)) {
        throw_missing_parent(foreign_key, row, context);
      }
    });
  }
  const MaintenanceScope maintenance(context, table.access.owner);
  const CheckCondition check(table, constraint, context);
  return scan_rows(context, table, check.get_expression().column_positions, step,
                   [&](Row& row, const Cursor&) {
                     if (!check.accepts_row(row, context)) {
                       throw_existing_check_violation(context, table, constraint);
                     }
                   });
}

// Whether workers, which lack the session and its writes, give the same result, and may repeat it.
bool can_validate_on_workers(StatementContext& context, const Relation& table,
                             const Constraint& constraint) {
  if (constraint.kind == ConstraintKind::foreign_key) {
    const ForeignKey foreign_key(*context.catalog, table, constraint);
    return !foreign_key.parent->partitioning &&
           !context.transaction->has_written_in(
               get_index_keys(*foreign_key.parent_index).get_range());
  }
  if (constraint.kind == ConstraintKind::not_null) {
    return true;
  }
  return !CheckCondition(table, constraint, context).depends_on_session();
}

// Whether other transactions check `foreign_key` against the parents that this one sees.
bool has_committed_parents(const Transaction& transaction, const ForeignKey& foreign_key,
                           const Catalog& committed_catalog) {
  const Relation* child = committed_catalog.find_relation(foreign_key.child->oid);
  const Relation* parent = committed_catalog.find_relation(foreign_key.parent->oid);
  const Index* index =
      parent != nullptr ? parent->find_index(foreign_key.parent_index->oid) : nullptr;
  // The transaction may have removed keys as a replica, or with disabled triggers.
  return index != nullptr && index->storage_id == foreign_key.parent_index->storage_id &&
         !child->ignores_foreign_keys && !parent->ignores_foreign_keys &&
         !transaction.has_written_in(get_index_keys(*index).get_range());
}

// Whether VALIDATE CONSTRAINT names a constraint that other transactions already obey.
bool is_enforced_by_writers(const StatementContext& context, const Relation& table,
                            const Constraint& constraint) {
  if (constraint.pending_validation != PendingValidation::keep_on_failure) {
    return false;
  }
  const std::shared_ptr<const Catalog> catalog = get_committed_catalog(context);
  const Relation* committed_table = catalog->find_relation(table.oid);
  const Constraint* committed =
      committed_table != nullptr ? committed_table->find_constraint(constraint.oid) : nullptr;
  return committed != nullptr && committed->check_expression == constraint.check_expression &&
         (constraint.kind != ConstraintKind::foreign_key ||
          has_committed_parents(*context.transaction,
                                ForeignKey(*context.catalog, table, constraint), *catalog));
}

void validate_whole_table(StatementContext& context, const Relation& table,
                          const Constraint& constraint, Progress* progress) {
  const bool allows_writers = is_enforced_by_writers(context, table, constraint);
  if (allows_writers) {
    // The grant is a barrier, so the scan reports no violation that has already been repaired.
    lock_changed_table(*context.transaction, table, LockMode::share_update_exclusive);
  } else {
    lock_nonempty_table(context, table);
  }
  const KeyInterval keys = get_index_keys(table.get_clustered_index());
  process_table_parts(
      context,
      {make_part_source(make_range_splitter(context, keys.get_range())),
       can_validate_on_workers(context, table, constraint) ? count_usable_threads(context) : 0,
       progress},
      [&](StatementContext& part_context, const RangeSplitter::Part& part) -> PartCompletion {
        const KeyRange range = part.get_range();
        for (std::optional<std::string> next_key(range.begin); next_key;) {
          next_key = validate_constraint(
              part_context, table, constraint,
              {.keys = KeyRange{*next_key, range.end}, .is_online = allows_writers});
        }
        return {};
      });
}

// Meanwhile, the queries of routines use `old_catalog`, in which the table has all its rows.
void copy_rows(StatementContext& context, const Catalog& old_catalog, const Relation& old_table,
               const Relation& new_table, std::span<const ColumnIndex> changed_columns,
               std::span<const Constraint> check_constraints, const RowTransform& transform) {
  const std::optional<RowExpiry>& expiry = new_table.expiry;
  const bool keeps_deadlines =
      expiry && expiry == old_table.expiry &&
      !(expiry->column && std::ranges::count(changed_columns, *expiry->column) != 0);
  Progress progress(describe_change(context, old_table, old_table.oid));
  MaintenanceScope maintenance(context, new_table.access.owner);
  const std::shared_ptr<const WritePlan> plan =
      create_write_plan(new_table, ModificationCause::rewrite, context);
  std::vector<RetypedCheck> checks;
  for (const Constraint& constraint : check_constraints) {
    checks.emplace_back(old_table, new_table, constraint, context);
  }
  StatementModifications modifications;
  ModificationPipeline pipeline(*plan, modifications, context);
  Row new_row(new_table.columns.size());
  const ScopedAssignment catalog(context.catalog, &old_catalog);
  const ScopedAssignment edit_id(context.catalog_edit_id, generate_random_id());
  scan_rows(context, old_table, list_all_columns(old_table), {.progress = &progress},
            [&](Row& row, const Cursor& cursor) {
              const auto kept_deadline =
                  keeps_deadlines ? std::optional(cursor.get_expiry()) : std::nullopt;
              for (std::size_t column = 0; column < new_row.size(); ++column) {
                const bool is_kept = column < row.size() && !new_table.columns[column].is_dropped;
                new_row[column] = is_kept ? row[column] : Value();
              }
              if (transform) {
                maintenance.run_outside([&] { transform(row, new_row); });
              }
              for (const RetypedCheck& check : checks) {
                check.require_valid_row(row, new_row, context);
              }
              pipeline.copy_row(new_row, kept_deadline);
            });
  modifications.finish_statement(context);
}

}  // namespace

OperationDescription describe_change(const StatementContext& context, const Relation& table,
                                     Oid pending_oid) {
  const auto describe = [&](std::string_view command, std::string_view phase) {
    return describe_operation(context, command, phase, table,
                              get_index_keys(table.get_clustered_index()).get_range());
  };
  if (pending_oid == table.oid || is_online_rewrite(table, pending_oid)) {
    return describe("CLUSTER", "writing new heap");
  }
  if (table.find_index(pending_oid) == nullptr) {
    return describe("ALTER TABLE", "validating constraint");
  }
  OperationDescription build = describe("CREATE INDEX", "building index: scanning table");
  build.index_oid = pending_oid;
  return build;
}

bool is_online_rewrite(const Relation& table, Oid pending_oid) {
  if (table.column_rewrite) {
    return pending_oid == table.column_rewrite->oid;
  }
  return table.has_next_storage() &&
         (pending_oid == table.oid || pending_oid == table.find_primary_key()->index_oid);
}

std::optional<std::string> process_existing_rows(StatementContext& context, const Relation& table,
                                                 Oid pending_oid, ScanStep step) {
  std::optional<Progress> progress;
  if (step.progress == nullptr) {
    step.progress = &progress.emplace(describe_change(context, table, pending_oid));
  }
  if (is_online_rewrite(table, pending_oid)) {
    return copy_to_next_storage(context, table, step);
  }
  if (const Index* index = table.find_index(pending_oid)) {
    return build_index(context, table, *index, step);
  }
  if (step.is_online) {
    return validate_constraint(context, table, *table.find_constraint(pending_oid), step);
  }
  validate_whole_table(context, table, *table.find_constraint(pending_oid), step.progress);
  return std::nullopt;
}

void mark_complete(Relation& table, Oid pending_oid) {
  if (is_online_rewrite(table, pending_oid)) {
    table = make_rewritten_table(table);
  }
  for (Index& index : table.indexes) {
    index.is_ready |= index.oid == pending_oid;
  }
  for (Constraint& constraint : table.constraints) {
    if (constraint.oid != pending_oid &&
        !(constraint.has_own_index() && constraint.index_oid == pending_oid)) {
      continue;
    }
    constraint.is_validated = true;
    constraint.pending_validation = PendingValidation::none;
    for (const ColumnIndex column : constraint.columns) {
      table.columns[column].is_not_null |= constraint.kind == ConstraintKind::primary_key ||
                                           constraint.kind == ConstraintKind::not_null;
    }
  }
  std::erase_if(table.constraints, [](const Constraint& constraint) {
    return constraint.kind == ConstraintKind::not_null && constraint.is_validated;
  });
}

void visit_existing_rows(StatementContext& context, const Relation& table,
                         absl::FunctionRef<void(const Row&)> visitor) {
  scan_rows(context, table, list_all_columns(table), {},
            [&](Row& row, const Cursor&) { visitor(row); });
}

std::size_t measure_table(StatementContext& context, const Relation& table, std::size_t limit) {
  Cursor cursor = context.transaction->scan_prefix(
      make_storage_prefix(table.get_clustered_index().storage_id), ScanDirection::forward,
      {ReadIntent::uncertified, Visibility::latest});
  std::size_t byte_count = 0;
  while (byte_count <= limit && cursor.next()) {
    context.check_interrupts();
    byte_count += cursor.get_key().size() + cursor.get_value().size();
  }
  return byte_count;
}

void lock_nonempty_table(StatementContext& context, const Relation& table) {
  if (measure_table(context, table, 0) > 0) {
    lock_changed_table(*context.transaction, table, LockMode::share_row_exclusive);
  }
}

bool have_common_column(std::span<const ColumnIndex> left, std::span<const ColumnIndex> right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

std::shared_ptr<const Catalog> make_routine_catalog(const CatalogEditor& editor,
                                                    const Relation& table) {
  const std::shared_ptr<Catalog> catalog = editor.get_catalog().make_shared_copy();
  const Catalog& old_catalog = editor.get_old_catalog();
  const Relation* root = old_catalog.find_relation(list_ancestors(*catalog, table).back()->oid);
  if (root != nullptr && root->partitioning) {
    for (const Relation* member : list_partition_tree(old_catalog, *root)) {
      catalog->put_descriptor(std::make_shared<const Relation>(*member));
    }
  }
  return catalog;
}

void rewrite_table(CatalogEditor& editor, StatementContext& context, const Relation& old_table,
                   Relation new_table, std::span<const ColumnIndex> changed_columns,
                   const RowTransform& transform) {
  SchemaSession::from_context(context).run_deferred_checks(old_table.oid);
  for (Index& index : new_table.indexes) {
    index.storage_id = editor.allocate_storage_id();
    index.next_storage_id = {};
    assign_text_rules(new_table, index, context);
  }
  for (Column& column : new_table.columns) {
    column.missing_value.reset();
    column.storage.reset_after_rewrite();
  }
  const std::shared_ptr<const Catalog> old_catalog = make_routine_catalog(editor, old_table);
  editor.put_descriptor(new_table);
  if (new_table.expiry) {
    context.transaction->get_deadlines().defer_expiry();
  }

  std::vector<Constraint> row_checks;
  std::vector<Constraint> later_checks;
  std::erase_if(new_table.constraints, [&](const Constraint& constraint) {
    if (constraint.kind != ConstraintKind::check) {
      return false;
    }
    if (constraint.is_validated && have_common_column(constraint.columns, changed_columns)) {
      // A check that calls a routine may read the table, so it waits until that is complete.
      const CheckCondition condition(new_table, constraint, context);
      (condition.get_expression().root->calls_routine ? later_checks : row_checks)
          .push_back(constraint);
    }
    return true;
  });
  std::ranges::sort(row_checks, {}, &Constraint::name);
  copy_rows(context, *old_catalog, old_table, new_table, changed_columns, row_checks, transform);
  const Relation& table = context.catalog->get_relation(new_table.oid);
  const KeyInterval keys = get_index_keys(table.get_clustered_index());
  for (const Constraint& check : later_checks) {
    validate_constraint(context, table, check, {.keys = keys.get_range()});
  }
}

void cluster_by_primary_key(CatalogEditor& editor, StatementContext& context,
                            const Relation& table) {
  Relation new_table = table;
  mark_complete(new_table, table.find_primary_key()->index_oid);
  rewrite_table(editor, context, table, make_rewritten_table(new_table));
}

void add_row_id(Relation& table) {
  const auto column = static_cast<ColumnIndex>(table.columns.size());
  table.columns.push_back({.type = types::int8, .is_not_null = true, .is_row_id = true});
  table.indexes.insert(table.indexes.begin(),
                       Index{.keys = {{.column = column, .type = types::int8}}, .is_unique = true});
}

}  // namespace quorate::sql
