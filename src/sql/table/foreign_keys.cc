#include "sql/table/foreign_keys.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/definition_keys.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/expression/plan_node.h"
#include "sql/table/column_defaults.h"
#include "sql/table/index_cursor.h"
#include "sql/table/index_entry.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/pending_change_wait.h"
#include "sql/table/row_locks.h"
#include "sql/table/table_keys.h"
#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "sql/types/comparison.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

using EventKind = ForeignKeyEvent::Kind;

Row project_columns(std::span<const Value> row, std::span<const ColumnIndex> columns) {
  Row values;
  values.reserve(columns.size());
  for (const ColumnIndex column : columns) {
    values.push_back(row[column]);
  }
  return values;
}

bool are_columns_equal(std::span<const Value> left, std::span<const Value> right,
                       std::span<const ColumnIndex> columns) {
  return std::ranges::all_of(
      columns, [&](ColumnIndex column) { return are_values_equal(left[column], right[column]); });
}

// The referenced table, or its partition that would have the key. Null if there is none.
const Relation* locate_parent(const ForeignKey& foreign_key, auto get_value,
                              Transaction& transaction) {
  const Relation* table = foreign_key.parent;
  while (table != nullptr && table->partitioning) {
    const std::vector<ColumnIndex>& columns = foreign_key.constraint->referenced_columns;
    Row partition_key;
    for (const IndexKey& key : table->partitioning->keys) {
      partition_key.push_back(get_value(static_cast<std::size_t>(
          std::ranges::find(columns, map_column(*table, *key.column, *foreign_key.parent)) -
          columns.begin())));
    }
    const Catalog& catalog = *foreign_key.partition_catalog;
    const Oid oid = find_partition(*table->partitioning, partition_key);
    transaction.certify_key(oid != 0 ? make_definition_key(catalog, oid)
                                     : make_descriptor_key(table->oid));
    table = catalog.find_relation(oid);
  }
  return table;
}

struct ParentEntry {
  const Relation* table = nullptr;
  const Index* index = nullptr;
  std::string key;
};

// `get_value` maps an index into the constraint's columns to a value that is not NULL. Returns
// nullopt if no row can have that key.
std::optional<ParentEntry> encode_parent_entry(const ForeignKey& foreign_key, auto get_value,
                                               Transaction& transaction) {
  const Relation* table = locate_parent(foreign_key, get_value, transaction);
  if (table == nullptr) {
    return std::nullopt;
  }
  const Index& index = table == foreign_key.parent
                           ? *foreign_key.parent_index
                           : *find_partition_index(*foreign_key.partition_catalog, *table,
                                                   foreign_key.parent_index->oid);
  if (has_foreign_text_rules(index)) [[unlikely]] {
    throw make_foreign_text_rules_error(index);
  }
  std::string key = make_storage_prefix(index.storage_id);
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    append_key(key, get_value(foreign_key.parent_key_order[key_index]),
               index.keys[key_index].order);
  }
  if (key.size() > max_key_size) {
    return std::nullopt;
  }
  return ParentEntry{table, &index, std::move(key)};
}

bool contains_parent(const ForeignKey& foreign_key, auto get_value, Transaction& transaction,
                     ReadIntent intent) {
  std::optional<ParentEntry> entry = encode_parent_entry(foreign_key, get_value, transaction);
  if (!entry) {
    return false;
  }
  const Index& index = *entry->index;
  std::string& key = entry->key;
  const ReadMode mode{intent, Visibility::latest};
  if (intent != ReadIntent::existence) {
    return transaction.contains(key, mode);
  }
  const StorageId row_storage_id = entry->table->get_clustered_index().storage_id;
  const bool is_clustered = index.storage_id == row_storage_id;
  std::string clustered_key;
  if (!(is_clustered ? transaction.contains(key, mode)
                     : transaction.get(key, clustered_key, mode))) {
    return false;
  }
  const std::string prefix = make_storage_prefix(row_storage_id);
  if (WriteDependencies* dependencies = transaction.get_locks().find_write_dependencies()) {
    dependencies->require_table_lock(make_referenced_table_key(foreign_key.parent->oid));
    if (entry->table != foreign_key.parent) {
      dependencies->require_table_lock(make_referenced_table_key(entry->table->oid));
    }
    dependencies->add_reference(make_storage_prefix(index.storage_id), key);
    if (TransactionLocks& locks = transaction.get_locks();
        locks.is_generated_insert && !transaction.has_written_key(key)) {
      // Only then does the absence of a locked key prove a violation.
      locks.is_generated_insert = is_clustered && !foreign_key.constraint->is_deferrable;
      locks.get_pending_inserts().add_parent(key, foreign_key.constraint->oid);
    }
    if (!is_clustered) {
      dependencies->add_reference(prefix, prefix + clustered_key);
    }
  }
  // READ COMMITTED lists them too, because a statement may leave that level before it takes locks.
  // A written row waits for every lock that a referenced one does.
  if (!is_clustered || !transaction.has_written_key(key)) {
    ReferencedRows& references = transaction.get_locks().get_implicit_locks().get_referenced_rows();
    if (!is_clustered) {
      references.add_index_entry(key);
    }
    // A lock on the parent names its row, not an entry of a secondary index.
    references.add_row(is_clustered ? std::move(key) : prefix + clustered_key, prefix.size(),
                       is_clustered);
  }
  return true;
}

// Whether a final run has yet to lock a parent or a child that it has found.
bool has_required_locks(Transaction& transaction) {
  return is_locking_run(transaction) &&
         transaction.get_locks().find_write_dependencies()->has_required_locks();
}

// A row of a unique index loses its entry to another one that now has the same key.
bool may_lack_rows(const IndexEntryEncoder& encoder, const Catalog& catalog) {
  const Index& index = encoder.get_index();
  return encoder.calls_routine() ? index.is_unique || catalog.is_index_unverified(index.oid)
                                 : encoder.may_have_wrong_entries();
}

// Finds the rows that reference a key, through the index with the longest usable prefix.
class ChildFinder {
 public:
  ChildFinder(const ForeignKey& foreign_key, StatementContext& context)
      : foreign_key_(foreign_key),
        index_(choose_index(context)),
        layout_(*foreign_key.child, index_, list_all_columns(*foreign_key.child),
                entry_encoder_.has_value()) {}

  // Stops when `visit` returns false. `visit` may change or delete the row that it receives.
  void visit_children(const Row& key, StatementContext& context,
                      absl::FunctionRef<bool(const Row&)> visit) const {
    Row prefix;
    for (const std::size_t key_index : prefix_order_) {
      prefix.push_back(key[key_index]);
    }
    WriteDependencies* dependencies = context.transaction->get_locks().find_write_dependencies();
    if (dependencies != nullptr) {
      std::string first_key = make_storage_prefix(index_.storage_id);
      for (std::size_t key_index = 0; key_index < prefix.size(); ++key_index) {
        append_key(first_key, prefix[key_index], index_.keys[key_index].order);
      }
      dependencies->add_search({first_key, get_prefix_end(first_key)});
    }
    IndexCursor cursor(layout_);
    cursor.seek(*context.transaction, {.equal_prefix = prefix}, ScanDirection::forward,
                constraint_read_mode);
    Row row(foreign_key_.child->columns.size());
    // An entry over a routine may be stale, or one of several for its row.
    const auto try_fetch_row = [&] {
      return cursor.try_fetch_matching_row(row, *entry_encoder_, *context.evaluation);
    };
    // Of the rare children that `visit` has left as children.
    std::set<std::string, std::less<>> visited_keys;
    while (entry_encoder_ ? cursor.read_next_entry(row) : cursor.next(row)) {
      context.check_interrupts();
      if (entry_encoder_ && (visited_keys.contains(cursor.get_row_key()) || !try_fetch_row())) {
        continue;
      }
      const bool is_child = references_key(row, key);
      if (is_child && !visit(row)) {
        return;
      }
      if (is_child && entry_encoder_ && try_fetch_row() && references_key(row, key)) {
        visited_keys.emplace(cursor.get_row_key());
      }
      // The index lacks a column of the key, so the row can become a child with the same entry.
      if (!is_child && dependencies != nullptr &&
          &index_ != &foreign_key_.child->get_clustered_index()) {
        std::string row_key;
        encode_row_key(row_key, *foreign_key_.child, row);
        dependencies->add_search(KeyInterval::from_keys(row_key, row_key));
      }
    }
  }

  // The same for a final run, which first locks the children with one request. `visit` may move the
  // transaction's snapshot, so it runs after the search.
  void visit_locked_children(const Row& key, LockMode mode, StatementContext& context,
                             absl::FunctionRef<bool(const Row&)> visit) const {
    const Relation& table = *foreign_key_.child;
    WriteDependencies* dependencies = context.transaction->get_locks().find_write_dependencies();
    EventQueue children;
    const auto add_child = [&](const Row& row) {
      ForeignKeyEvent child{.kind = EventKind::missing_parent, .foreign_key = &foreign_key_};
      encode_row_key(child.child_row_key, table, row);
      if (dependencies != nullptr) {
        dependencies->require_lock(child.child_row_key, mode);
      }
      children.push_event(child, context);
      return true;
    };
    for (visit_children(key, context, add_child); has_required_locks(*context.transaction);
         visit_children(key, context, add_child)) {
      lock_plan_writes(context);
      children = {};
    }
    Row row(table.columns.size());
    while (const std::optional<ForeignKeyEvent> child = children.pop_event()) {
      context.check_interrupts();
      if (read_latest_row(context, table, child->child_row_key, row) && references_key(row, key) &&
          !visit(row)) {
        return;
      }
    }
  }

 private:
  [[nodiscard]] bool references_key(const Row& row, const Row& key) const {
    return std::ranges::equal(foreign_key_.constraint->columns, key,
                              [&](ColumnIndex column, const Value& value) {
                                return are_values_equal(row[column], value);
                              });
  }

  const Index& choose_index(StatementContext& context) {
    const std::vector<ColumnIndex>& columns = foreign_key_.constraint->columns;
    const Index* best_index = &foreign_key_.child->get_clustered_index();
    for (const Index& index : foreign_key_.child->indexes) {
      std::vector<std::size_t> order;
      for (const IndexKey& key : index.keys) {
        const auto found = std::find(columns.begin(), columns.end(), key.column);
        if (found == columns.end()) {
          break;
        }
        order.push_back(static_cast<std::size_t>(found - columns.begin()));
      }
      if (!index.is_ready || !index.predicate.empty() || !index.token_method.empty() ||
          has_foreign_text_rules(index) || order.size() <= prefix_order_.size()) {
        continue;
      }
      std::optional<IndexEntryEncoder> encoder;
      if (index.has_expressions() &&
          may_lack_rows(encoder.emplace(*foreign_key_.child, index, context), *context.catalog)) {
        continue;
      }
      prefix_order_ = std::move(order);
      best_index = &index;
      entry_encoder_ = encoder && encoder->calls_routine() ? std::move(encoder) : std::nullopt;
    }
    for (std::size_t position = 0; entry_encoder_ && position < best_index->keys.size();
         ++position) {
      entry_encoder_->omitted_key_mask |= std::uint64_t{!best_index->keys[position].column}
                                          << position;
    }
    return *best_index;
  }

  const ForeignKey& foreign_key_;
  // Per leading key of the chosen index, the index into the constraint's columns.
  std::vector<std::size_t> prefix_order_;
  // Set if that index calls a routine. It computes only the keys that are columns.
  std::optional<IndexEntryEncoder> entry_encoder_;
  const Index& index_;
  ScanLayout layout_;
};

ReferentialAction get_action(const ForeignKeyEvent& event) {
  const Constraint& constraint = *event.foreign_key->constraint;
  switch (event.kind) {
    case EventKind::parent_deleted:
      return constraint.delete_action;
    case EventKind::parent_updated:
      return constraint.update_action;
    default:
      return ReferentialAction::no_action;
  }
}

std::optional<Row> search_orphan(const ForeignKeyEvent& event, StatementContext& context) {
  const ForeignKey& foreign_key = *event.foreign_key;
  Transaction& transaction = *context.transaction;
  std::optional<Row> orphan;
  if (event.kind == EventKind::missing_parent) {
    Row row(foreign_key.child->columns.size());
    if (RowDecoder(*foreign_key.child, foreign_key.constraint->columns)
            .read_row(transaction, event.child_row_key, constraint_read_mode, row) &&
        !is_reference_satisfied(foreign_key, row, transaction, ReadIntent::existence)) {
      orphan = std::move(row);
    }
  } else if (get_action(event) == ReferentialAction::restrict ||
             !contains_parent(
                 foreign_key, [&](std::size_t index) { return event.key[index]; }, transaction,
                 ReadIntent::existence)) {
    ChildFinder(foreign_key, context).visit_children(event.key, context, [&](const Row& row) {
      orphan = row;
      return false;
    });
  }
  return orphan;
}

// Returns the referencing row that violates the constraint now, if any.
std::optional<Row> find_orphan(const ForeignKeyEvent& event, StatementContext& context) {
  std::optional<Row> orphan = search_orphan(event, context);
  for (; !orphan && has_required_locks(*context.transaction);
       orphan = search_orphan(event, context)) {
    lock_plan_writes(context);
  }
  return orphan;
}

[[noreturn]] void throw_orphan(const ForeignKeyEvent& event, const Row& orphan,
                               StatementContext& context) {
  const ForeignKey& foreign_key = *event.foreign_key;
  if (event.kind == EventKind::missing_parent) {
    throw_missing_parent(foreign_key, orphan, context);
  }
  const Constraint& constraint = *foreign_key.constraint;
  throw_violation(
      context, *foreign_key.child,
      {.sqlstate = SqlState::foreign_key_violation,
       .message = fmt::format(
           R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
           foreign_key.parent->name, constraint.name, foreign_key.child->name),
       .detail = fmt::format("Key {} is still referenced from table \"{}\".",
                             describe_columns(*foreign_key.parent, constraint.referenced_columns,
                                              event.key, *context.evaluation),
                             foreign_key.child->name),
       .constraint_name = constraint.name,
       .shown_table = foreign_key.parent});
}

void check_event(const ForeignKeyEvent& event, StatementContext& context) {
  while (const std::optional<Row> orphan = find_orphan(event, context)) {
    std::string child_row_key;
    encode_row_key(child_row_key, *event.foreign_key->child, *orphan);
    if (event.kind == EventKind::missing_parent ||
        !context.transaction->get_locks().wait_for_key_removal(child_row_key)) {
      throw_orphan(event, *orphan, context);
    }
  }
}

// Whether the transaction's write at `position` of the row at `row_key`, which is now `row`, calls
// for a check. In PostgreSQL, all do but a first update that keeps the reference.
bool requires_check(const ForeignKey& foreign_key, std::string_view row_key, const Row& row,
                    WritePosition position, const StatementContext& context) {
  const auto& moved_children = SchemaSession::from_context(context).moved_children;
  if (const auto moves = moved_children.find(foreign_key.constraint->oid);
      moves != moved_children.end() && moves->second.contains_write(position)) {
    return false;
  }
  const Transaction& transaction = *context.transaction;
  const std::shared_ptr<const Snapshot> snapshot = transaction.share_snapshot();
  std::string value;
  if (transaction.find_write_position(row_key, position) ||
      !read_row(*snapshot, row_key, &value).is_present()) {
    return true;
  }
  const auto read_value = [&](std::string_view key, std::string& buffer) -> std::string_view {
    read_row(*snapshot, key, &buffer);
    return buffer;
  };
  const std::vector<ColumnIndex>& columns = foreign_key.constraint->columns;
  Row committed_row(row.size());
  RowDecoder(*foreign_key.child, columns)
      .decode_row(row_key, value, committed_row, ValueSource(read_value));
  return !are_columns_equal(committed_row, row, columns);
}

// See DeferredCheck::check_written_children. `key` is that of the removed parent.
std::optional<WritePosition> check_written_children(const ForeignKey& foreign_key, const Row& key,
                                                    WritePosition start, WritePosition end,
                                                    StatementContext& context) {
  Transaction& transaction = *context.transaction;
  const ConstraintTiming& timing =
      SchemaSession::from_context(context).savepoint_state.constraint_timing;
  start.write_count =
      std::max(start.write_count, timing.get_deferral_start(*foreign_key.constraint).write_count);
  // Another removal would queue another check.
  if (contains_parent(
          foreign_key, [&](std::size_t index) { return key[index]; }, transaction,
          ReadIntent::existence)) {
    return std::nullopt;
  }
  std::optional<WritePosition> next_position;
  ChildFinder(foreign_key, context).visit_children(key, context, [&](const Row& row) {
    std::string row_key;
    encode_row_key(row_key, *foreign_key.child, row);
    const auto position =
        transaction.find_write_position(row_key, transaction.get_write_position());
    if (position && position->write_count >= start.write_count &&
        requires_check(foreign_key, row_key, row, *position, context)) {
      if (position->write_count < end.write_count) {
        throw_missing_parent(foreign_key, row, context);
      }
      next_position = {
          std::min(next_position.value_or(*position).write_count, position->write_count)};
    }
    return true;
  });
  return next_position;
}

// The schema may change before the commit, so the check resolves the constraint again.
void defer_check(ForeignKeyEvent event, SchemaSession& session) {
  const Oid child_oid = event.foreign_key->child->oid;
  const Oid constraint_oid = event.foreign_key->constraint->oid;
  const auto resolve_foreign_key = [=](StatementContext& context) -> std::optional<ForeignKey> {
    context.check_interrupts();
    const Relation* child = context.catalog->find_relation(child_oid);
    const Constraint* constraint =
        child != nullptr ? child->find_constraint(constraint_oid) : nullptr;
    return constraint != nullptr ? std::optional(ForeignKey(*context.catalog, *child, *constraint))
                                 : std::nullopt;
  };
  DeferredCheck check{.constraint_oid = constraint_oid, .table_oid = child_oid};
  if (event.kind != EventKind::missing_parent) {
    check.table_oid = event.foreign_key->parent->oid;
    check.check_written_children = [=, key = event.key](WritePosition start, WritePosition end,
                                                        StatementContext& context) {
      const std::optional<ForeignKey> foreign_key = resolve_foreign_key(context);
      return foreign_key ? check_written_children(*foreign_key, key, start, end, context)
                         : std::nullopt;
    };
  }
  check.run_check = [=, event = std::move(event)](StatementContext& context) mutable {
    if (const std::optional<ForeignKey> foreign_key = resolve_foreign_key(context)) {
      event.foreign_key = &*foreign_key;
      check_event(event, context);
    }
  };
  session.defer_check(std::move(check));
}

// Passes the deferred ones of `events` to the transaction, and returns the others. No trigger runs
// meanwhile, so its SET CONSTRAINTS and its own events find all of them there.
EventQueue defer_events(EventQueue events, StatementModifications& statement,
                        StatementContext& context) {
  const auto is_deferrable = [](const ForeignKey* foreign_key) {
    return foreign_key != nullptr && foreign_key->constraint->is_deferrable;
  };
  if (!statement.has_deferrable_trigger_events() &&
      std::ranges::none_of(events.get_foreign_keys(), is_deferrable)) {
    return events;
  }
  SchemaSession& session = SchemaSession::from_context(context);
  EventQueue due_events;
  while (std::optional<ForeignKeyEvent> event = events.pop_event()) {
    context.check_interrupts();
    const BatchRowScope batch_row(context.transaction->get_trace(), event->batch_row);
    if (event->kind == EventKind::trigger &&
        statement.get_triggers(context).try_defer_queued_trigger()) {
      event->kind = EventKind::deferred_trigger;
    }
    if (!is_deferrable(event->foreign_key) || get_action(*event) != ReferentialAction::no_action ||
        !session.savepoint_state.constraint_timing.is_deferred(*event->foreign_key->constraint)) {
      due_events.push_event(*event, context);
    } else if (find_orphan(*event, context)) {
      defer_check(std::move(*event), session);
    }
  }
  return due_events;
}

struct DeclaredConstraint {
  const Relation* table = nullptr;
  const Constraint* constraint = nullptr;
};

// For a partition's foreign key, that of the partitioned table from which it is inherited.
DeclaredConstraint resolve_root_constraint(const ForeignKey& foreign_key, const Catalog& catalog) {
  DeclaredConstraint root{foreign_key.child, foreign_key.constraint};
  while (root.constraint->parent_oid != 0) {
    root.table = &catalog.get_relation(root.table->parent_oid);
    root.constraint = root.table->find_constraint(root.constraint->parent_oid);
  }
  return root;
}

// Applies one constraint's CASCADE, SET NULL or SET DEFAULT to referencing rows.
class ActionRunner {
 public:
  ActionRunner(const ForeignKey& foreign_key, ReferentialAction action,
               StatementModifications& statement, StatementContext& context)
      : action_(action),
        statement_(statement),
        context_(context),
        finder_(foreign_key, context),
        child_plan_(
            create_write_plan(*foreign_key.child, ModificationCause::referential_action, context)),
        pipeline_(*child_plan_, statement, context),
        root_(resolve_root_constraint(foreign_key, *context.catalog)),
        defaults_(*root_.table,
                  action == ReferentialAction::set_default ? std::span(root_.constraint->columns)
                                                           : std::span<const ColumnIndex>(),
                  context),
        uses_root_triggers_(
            foreign_key.constraint->parent_oid != 0 &&
            (has_statement_trigger(*root_.table) || has_statement_trigger(*foreign_key.child))) {}

  void run_action(const ForeignKeyEvent& event) {
    // The defaults and checks are the owner's code, which must not get the caller's privileges.
    const IdentityScope owner(context_, {.role_oid = event.foreign_key->child->access.owner,
                                         .calling_role_oid = context_.role_oid});
    const Constraint& constraint = *event.foreign_key->constraint;
    const bool deletes =
        action_ == ReferentialAction::cascade && event.kind == EventKind::parent_deleted;
    const TriggerEvent operation = deletes ? TriggerEvent::remove : TriggerEvent::update;
    if (uses_root_triggers_) {
      open_root_pipeline(operation);
    } else {
      pipeline_.begin_operation(operation, constraint.columns);
    }
    const auto change_child = [&](const Row& row) {
      if (constraint.pending_validation == PendingValidation::drop_on_failure) {
        retry_after_pending_change(context_, *event.foreign_key->child, constraint.oid);
      }
      if (!deletes) {
        update_row(row, make_updated_row(event, row));
      } else if (uses_root_triggers_) {
        root_pipeline_->delete_row(make_root_row(row));
      } else {
        pipeline_.delete_row(row);
      }
      return true;
    };
    if (context_.transaction->get_statement_run() == StatementRun::final) [[unlikely]] {
      finder_.visit_locked_children(event.key,
                                    deletes ? LockMode::exclusive : LockMode::share_row_exclusive,
                                    context_, change_child);
    } else {
      finder_.visit_children(event.key, context_, change_child);
    }
    pipeline_.end_operations();
    if (root_pipeline_) {
      root_pipeline_->end_operations();
      root_pipeline_.reset();
    }
  }

 private:
  static bool has_statement_trigger(const Relation& table) {
    return !std::ranges::all_of(table.triggers, &Trigger::is_for_each_row);
  }

  ModificationPipeline& open_root_pipeline(TriggerEvent operation) {
    if (root_plan_ == nullptr) {
      root_plan_ = create_write_plan(*root_.table, ModificationCause::referential_action, context_);
    }
    if (!root_pipeline_) {
      root_pipeline_.emplace(*root_plan_, statement_, context_)
          .begin_operation(operation, root_.constraint->columns);
    }
    return *root_pipeline_;
  }

  [[nodiscard]] Row make_root_row(const Row& leaf_row) const {
    const Relation& leaf = *child_plan_->table;
    Row row(count_row_slots(*root_.table));
    for (const auto& [root_column, leaf_column] : map_columns(*root_.table, leaf)) {
      row[root_column] = leaf_row[leaf_column];
    }
    const auto fields = std::span(row).subspan(root_.table->columns.size());
    fields[PartitionFields::table_oid] = Value::from_integer(leaf.oid);
    fields[PartitionFields::row_id] =
        child_plan_->row_id_column ? leaf_row[*child_plan_->row_id_column] : Value();
    return row;
  }

  void update_row(const Row& old_row, Row new_row) {
    if (uses_root_triggers_ ||
        (root_.table->oid != child_plan_->table->oid &&
         !child_plan_->partition_constraint->is_satisfied(new_row, *context_.evaluation))) {
      Row root_row = make_root_row(new_row);
      open_root_pipeline(TriggerEvent::update).update_row(make_root_row(old_row), root_row);
    } else {
      pipeline_.update_row(old_row, new_row);
    }
  }

  Row make_updated_row(const ForeignKeyEvent& event, Row row) const {
    const ForeignKey& foreign_key = *event.foreign_key;
    const Constraint& constraint = *foreign_key.constraint;
    for (std::size_t index = 0; index < constraint.columns.size(); ++index) {
      const ColumnIndex column = constraint.columns[index];
      row[column] =
          action_ != ReferentialAction::cascade
              ? Value()
              : resolve_cast(foreign_key.parent->columns[constraint.referenced_columns[index]].type,
                             foreign_key.child->columns[column].type, CastContext::assignment)
                    .apply(event.new_key[index], *context_.evaluation);
    }
    if (action_ == ReferentialAction::set_default) {
      const IdentityScope owner(context_, {.role_oid = root_.table->access.owner});
      Row root_row(root_.table->columns.size());
      defaults_.complete_row(root_row, *context_.evaluation);
      for (std::size_t index = 0; index < constraint.columns.size(); ++index) {
        row[constraint.columns[index]] = root_row[root_.constraint->columns[index]];
      }
    }
    return row;
  }

  ReferentialAction action_;
  StatementModifications& statement_;
  StatementContext& context_;
  ChildFinder finder_;
  std::shared_ptr<const WritePlan> child_plan_;
  ModificationPipeline pipeline_;
  DeclaredConstraint root_;
  // Those of root_.table: a partition's own defaults do not apply.
  ColumnDefaults defaults_;
  // The statement triggers of root_.table fire instead of the partition's.
  bool uses_root_triggers_;
  // Only for those triggers, and for rows that leave their partition.
  std::shared_ptr<const WritePlan> root_plan_;
  std::optional<ModificationPipeline> root_pipeline_;
};

}  // namespace

ForeignKey::ForeignKey(const Catalog& catalog, const Relation& child_table,
                       const Constraint& definition)
    : child(&child_table),
      constraint(&definition),
      parent(&catalog.get_relation(definition.referenced_table_oid)),
      parent_index(parent->find_index(definition.index_oid)),
      referenced_columns(definition.referenced_columns),
      partition_catalog(parent->partitioning ? catalog.make_shared_copy() : nullptr) {
  const std::vector<ColumnIndex>& columns = definition.referenced_columns;
  for (const IndexKey& key : parent_index->keys) {
    parent_key_order.push_back(
        static_cast<std::size_t>(std::ranges::find(columns, *key.column) - columns.begin()));
  }
}

std::vector<ForeignKey> list_outgoing_foreign_keys(const Catalog& catalog, const Relation& table) {
  std::vector<ForeignKey> foreign_keys;
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::foreign_key) {
      foreign_keys.emplace_back(catalog, table, constraint);
    }
  }
  return foreign_keys;
}

std::vector<ForeignKey> list_incoming_foreign_keys(const Catalog& catalog, const Relation& table,
                                                   const Relation* last_ancestor) {
  const Catalog uncertified(catalog, nullptr);
  std::vector<ForeignKey> foreign_keys;
  for (const Relation* parent = &table;
       parent != nullptr && (last_ancestor == nullptr || parent->oid != last_ancestor->oid);
       parent = catalog.find_relation(parent->parent_oid)) {
    for (const Oid child_oid : parent->referencing_table_oids) {
      const Relation& child = uncertified.get_relation(child_oid);
      for (const Constraint& constraint : child.constraints) {
        if (constraint.referenced_table_oid != parent->oid) {
          continue;
        }
        if (constraint.parent_oid == 0) {
          std::ignore = catalog.find_relation(child_oid);
        }
        // The rows of a partitioned child are in its partitions, which have copies of the
        // constraint.
        if (child.partitioning) {
          continue;
        }
        for (ColumnIndex& column :
             foreign_keys.emplace_back(catalog, child, constraint).referenced_columns) {
          column = parent == &table ? column : map_column(*parent, column, table);
        }
      }
    }
  }
  // Their actions run in the order of their creation.
  std::ranges::sort(foreign_keys, {}, [](const ForeignKey& key) { return key.constraint->oid; });
  return foreign_keys;
}

bool is_reference_satisfied(const ForeignKey& foreign_key, std::span<const Value> child_row,
                            Transaction& transaction, ReadIntent intent) {
  const std::vector<ColumnIndex>& columns = foreign_key.constraint->columns;
  const auto null_count = std::ranges::count_if(
      columns, [&](ColumnIndex column) { return child_row[column].is_null(); });
  if (null_count > 0) {
    return !foreign_key.constraint->is_match_full || null_count == std::ssize(columns);
  }
  return contains_parent(
      foreign_key, [&](std::size_t index) -> const Value& { return child_row[columns[index]]; },
      transaction, intent);
}

bool is_parent_inserted(const ForeignKey& foreign_key, std::span<const Value> child_row,
                        Transaction& transaction) {
  const std::vector<ColumnIndex>& columns = foreign_key.constraint->columns;
  // Another transaction could insert the same child before its deferred check.
  if (foreign_key.constraint->is_deferrable ||
      std::ranges::any_of(columns,
                          [&](ColumnIndex column) { return child_row[column].is_null(); })) {
    return false;
  }
  const std::optional<ParentEntry> entry = encode_parent_entry(
      foreign_key, [&](std::size_t index) -> const Value& { return child_row[columns[index]]; },
      transaction);
  return entry && transaction.get_locks().has_inserted_key(entry->key);
}

void throw_missing_parent(const ForeignKey& foreign_key, std::span<const Value> child_row,
                          StatementContext& context) {
  const Constraint& constraint = *foreign_key.constraint;
  const Row key = project_columns(child_row, constraint.columns);
  throw_violation(
      context, *foreign_key.child,
      {.sqlstate = SqlState::foreign_key_violation,
       .message =
           fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                       foreign_key.child->name, constraint.name),
       .detail = std::ranges::any_of(key, &Value::is_null)
                     ? "MATCH FULL does not allow mixing of null and nonnull key values."
                     : fmt::format("Key {} is not present in table \"{}\".",
                                   describe_columns(*foreign_key.child, constraint.columns, key,
                                                    *context.evaluation),
                                   foreign_key.parent->name),
       .constraint_name = constraint.name});
}

std::optional<ForeignKeyEvent> make_child_event(const ForeignKey& foreign_key,
                                                const RowChange& change, bool may_remove_parent,
                                                Transaction& transaction) {
  if (change.new_row.empty()) {
    return std::nullopt;
  }
  const Constraint& constraint = *foreign_key.constraint;
  const bool is_changed = change.old_row.empty() ||
                          !are_columns_equal(change.old_row, change.new_row, constraint.columns);
  // A queued check finds its row by key, and an online validation may have passed the new key.
  // So a moved row is checked like a new one, unless NOT VALID exempts it.
  const bool is_checked_as_new =
      change.key_change == KeyChange::moved_own_row ||
      (change.key_change == KeyChange::moved_committed_row &&
       (constraint.is_validated || constraint.pending_validation != PendingValidation::none));
  if (!is_changed && !is_checked_as_new) {
    return std::nullopt;
  }
  // The action for a later removal would delete or change this row, so the check must precede it.
  if (!(is_changed && may_remove_parent) &&
      is_reference_satisfied(foreign_key, change.new_row, transaction, ReadIntent::existence) &&
      !has_required_locks(transaction)) {
    return std::nullopt;
  }
  return ForeignKeyEvent{.kind = EventKind::missing_parent,
                         .foreign_key = &foreign_key,
                         .child_row_key = std::string(change.new_row_key)};
}

void record_child_write(const ForeignKey& foreign_key, const RowChange& change,
                        StatementContext& context) {
  const Constraint& constraint = *foreign_key.constraint;
  const Transaction& transaction = *context.transaction;
  if (!constraint.is_deferrable || change.new_row.empty() || transaction.is_direct()) {
    return;
  }
  MovedChildren& moves = SchemaSession::from_context(context).moved_children[constraint.oid];
  if (!change.old_row.empty() && change.key_change == KeyChange::moved_committed_row &&
      are_columns_equal(change.old_row, change.new_row, constraint.columns)) {
    moves.add_move(
        transaction.find_write_position(change.new_row_key, transaction.get_write_position())
            .value());
  } else {
    moves.add_other_write();
  }
}

std::optional<ForeignKeyEvent> make_parent_event(const ForeignKey& foreign_key,
                                                 const RowChange& change) {
  const std::vector<ColumnIndex>& columns = foreign_key.referenced_columns;
  const bool is_deleted = change.new_row.empty();
  // A key that only changes its representation, such as from 1.0 to 1.00, cascades too.
  const auto is_unchanged = [&change](ColumnIndex column) {
    return are_values_identical(change.old_row[column], change.new_row[column]);
  };
  if (change.old_row.empty() || (!is_deleted && std::ranges::all_of(columns, is_unchanged))) {
    return std::nullopt;
  }
  Row key = project_columns(change.old_row, columns);
  if (std::ranges::any_of(key, &Value::is_null)) {
    return std::nullopt;
  }
  return ForeignKeyEvent{.kind = is_deleted ? EventKind::parent_deleted : EventKind::parent_updated,
                         .foreign_key = &foreign_key,
                         .key = std::move(key),
                         .new_key = is_deleted ? Row() : project_columns(change.new_row, columns)};
}

void process_foreign_key_events(EventQueue& events, StatementModifications& statement,
                                StatementContext& context) {
  // Actions append to `events` instead of recursing, so a chain of any length uses no stack.
  std::map<std::pair<Oid, ReferentialAction>, ActionRunner> runners;
  for (lock_plan_writes(context); !events.empty(); lock_plan_writes(context)) {
    EventQueue round = defer_events(std::exchange(events, {}), statement, context);
    while (std::optional<ForeignKeyEvent> event = round.pop_event()) {
      context.check_interrupts();
      CommandTrace& trace = context.transaction->get_trace();
      const BatchRowScope batch_row(trace, event->batch_row);
      if (event->kind == EventKind::trigger || event->kind == EventKind::deferred_trigger) {
        statement.get_triggers(context).fire_queued_trigger(event->kind ==
                                                            EventKind::deferred_trigger);
        continue;
      }
      const ReferentialAction action = get_action(*event);
      if (action == ReferentialAction::no_action || action == ReferentialAction::restrict) {
        check_event(*event, context);
        continue;
      }
      // The actions of all rows share their statement triggers and transition tables.
      if (context.routine_depth == 0) {
        trace.cancel_batch();
      }
      const ForeignKey& foreign_key = *event->foreign_key;
      runners
          .try_emplace({foreign_key.constraint->oid, action}, foreign_key, action, statement,
                       context)
          .first->second.run_action(*event);
      if (action == ReferentialAction::set_default) {
        check_event(*event, context);  // The default may be the removed key itself.
      }
    }
  }
}

}  // namespace quorate::sql
