#include "sql/table/partition_router.h"

#include "sql/catalog/definition_keys.h"
#include "sql/definitions/definition_text.h"
#include "sql/expression/plan_node.h"
#include "sql/table/table_lock.h"
#include "sql/table/violations.h"
#include "sql/table/write_plan.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_missing_partition(const Relation& table, const Row& key,
                                          StatementContext& context) {
  report_partition_list_read(*context.catalog, table.oid);
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const IndexKey& definition : table.partitioning->keys) {
    names.push_back(format_index_key(table, definition, context, /*is_pretty=*/true));
    const Value& value = key[values.size()];
    values.push_back(value.is_null() ? "null"
                                     : format_value(value, definition.type, *context.evaluation));
  }
  throw_violation(
      context, table,
      {.sqlstate = SqlState::check_violation,
       .message = fmt::format("no partition of relation \"{}\" found for row", table.name),
       .detail = fmt::format("Partition key of the failing row contains ({}) = ({}).",
                             fmt::join(names, ", "), fmt::join(values, ", "))});
}

}  // namespace

PartitionRouter::PartitionRouter(ModificationPipeline& root)
    : root_(root), table_(*root.plan_.table), context_(root.context_) {}

PartitionRouter::Leaf::Leaf(const WritePlan& plan, ModificationPipeline& root)
    : columns(map_columns(*root.plan_.table, *plan.table)),
      pipeline(plan, root.statement_, root.context_),
      old_row(plan.table->columns.size()),
      new_row(old_row.size()) {
  for (const ColumnIndex column : root.generated_columns_) {
    pipeline.generated_columns_.push_back(map_column(*root.plan_.table, column, *plan.table));
  }
  if (plan.triggers == nullptr) {
    return;
  }
  std::vector<ColumnIndex> updated_columns = root.updated_columns_;
  for (ColumnIndex& column : updated_columns) {
    column = map_column(*root.plan_.table, column, *plan.table);
  }
  for (const TriggerEvent event :
       {TriggerEvent::insert, TriggerEvent::update, TriggerEvent::remove}) {
    pipeline.begin_operation(event, updated_columns);
  }
}

PartitionRouter::Leaf& PartitionRouter::open_leaf(Oid oid) {
  if (const auto entry = leaves_.find(oid); entry != leaves_.end()) {
    return entry->second;
  }
  const ModificationCause cause = root_.plan_.cause;
  auto& plan = root_.statement_.partition_plans_[{oid, table_.oid, cause}];
  if (plan == nullptr) {
    plan = create_write_plan(context_.catalog->get_relation(oid), cause, context_, &table_);
    if (cause == ModificationCause::copy) {
      protect_loaded_partition(*context_.transaction, *plan->table);
    }
  }
  Leaf& leaf = leaves_.try_emplace(oid, *plan, root_).first->second;
  if (root_.check_policies) {
    leaf.pipeline.check_policies = [this, &leaf] {
      copy_to_root(leaf, leaf.new_row, new_row_);
      root_.check_policies();
    };
  }
  return leaf;
}

PartitionRouter::Leaf& PartitionRouter::load_old_row(std::span<const Value> row) {
  const std::span<const Value> fields = row.subspan(table_.columns.size());
  Leaf& leaf = open_leaf(static_cast<Oid>(fields[PartitionFields::table_oid].get_integer()));
  for (const auto& [root_column, leaf_column] : leaf.columns) {
    leaf.old_row[leaf_column] = row[root_column];
  }
  if (const std::optional<ColumnIndex> column = leaf.pipeline.plan_.row_id_column) {
    leaf.old_row[*column] = fields[PartitionFields::row_id];
  }
  return leaf;
}

PartitionRouter::Leaf& PartitionRouter::route_new_row(std::span<Value> row) {
  new_row_ = row;
  if (const auto& constraint = root_.plan_.partition_constraint) {
    constraint->check_row(row, context_);
  }
  const Relation* table = &table_;
  while (table->partitioning) {
    const PartitionKeyReader& reader =
        key_readers_.try_emplace(table->oid, *table, table_, context_).first->second;
    const Oid oid = reader.find_row_partition(row, *context_.evaluation);
    if (oid == 0) {
      throw_missing_partition(*table, reader.read_key(row, *context_.evaluation), context_);
    }
    const auto open_entry = leaves_.find(oid);
    table = open_entry != leaves_.end() ? open_entry->second.pipeline.plan_.table
                                        : &context_.catalog->get_relation(oid);
  }
  Leaf& leaf = open_leaf(table->oid);
  for (const auto& [root_column, leaf_column] : leaf.columns) {
    leaf.new_row[leaf_column] = row[root_column];
  }
  return leaf;
}

void PartitionRouter::copy_to_root(const Leaf& leaf, std::span<const Value> leaf_row,
                                   std::span<Value> row) const {
  for (const auto& [root_column, leaf_column] : leaf.columns) {
    row[root_column] = leaf_row[leaf_column];
  }
  if (const std::span<Value> fields = row.subspan(table_.columns.size()); !fields.empty()) {
    const WritePlan& plan = leaf.pipeline.plan_;
    fields[PartitionFields::table_oid] = Value::from_integer(plan.table->oid);
    fields[PartitionFields::row_id] = plan.row_id_column ? leaf_row[*plan.row_id_column] : Value();
  }
}

void PartitionRouter::end_operations() {
  for (auto& [oid, leaf] : leaves_) {
    leaf.pipeline.end_operations();
  }
}

bool PartitionRouter::insert_row(std::span<Value> row) {
  Leaf& leaf = route_new_row(row);
  if (!leaf.pipeline.insert_row(leaf.new_row)) {
    return false;
  }
  copy_to_root(leaf, leaf.new_row, row);
  root_.record_change({}, row);
  return true;
}

bool PartitionRouter::try_insert_row(std::span<Value> row, std::span<const Index* const> arbiters,
                                     std::span<Value> existing_row) {
  Leaf& leaf = route_new_row(row);
  std::vector<const Index*> leaf_arbiters;
  for (const Index* arbiter : arbiters) {
    leaf_arbiters.push_back(
        find_partition_index(*context_.catalog, *leaf.pipeline.plan_.table, arbiter->oid));
    if (leaf_arbiters.back() == nullptr) {
      throw_sql_error(SqlState::invalid_column_reference,
                      "index \"{}\" of the ON CONFLICT specification is not valid", arbiter->name);
    }
  }
  const bool is_inserted = leaf.pipeline.try_insert_row(
      leaf.new_row, leaf_arbiters, existing_row.empty() ? existing_row : leaf.old_row);
  root_.is_row_skipped_ = leaf.pipeline.is_row_skipped();
  copy_to_root(leaf, leaf.new_row, row);
  if (is_inserted) {
    root_.record_change({}, row);
  } else if (!existing_row.empty()) {
    copy_to_root(leaf, leaf.old_row, existing_row);
  }
  return is_inserted;
}

bool PartitionRouter::update_row(std::span<const Value> old_row, std::span<Value> new_row) {
  Leaf* leaf = &load_old_row(old_row);
  new_row_ = new_row;
  leaf->new_row = leaf->old_row;
  for (const auto& [root_column, leaf_column] : leaf->columns) {
    leaf->new_row[leaf_column] = new_row[root_column];
  }
  ModificationPipeline& source = leaf->pipeline;
  if (!source.fire_before_triggers(leaf->old_row, leaf->new_row)) {
    return false;
  }
  if (source.plan_.partition_constraint->is_satisfied(leaf->new_row, *context_.evaluation)) {
    source.store_update(leaf->old_row, leaf->new_row);
  } else {
    if (!source.delete_row(leaf->old_row)) {
      return false;
    }
    source.writer_.record_move();
    copy_to_root(*leaf, leaf->new_row, new_row);
    leaf = &route_new_row(new_row);
    if (!leaf->pipeline.insert_row(leaf->new_row)) {
      root_.queue_foreign_key_events(old_row, {});
      return false;
    }
  }
  copy_to_root(*leaf, leaf->new_row, new_row);
  root_.record_change(old_row, new_row);
  return true;
}

bool PartitionRouter::delete_row(std::span<const Value> old_row) {
  Leaf& leaf = load_old_row(old_row);
  if (!leaf.pipeline.delete_row(leaf.old_row)) {
    return false;
  }
  root_.record_change(old_row, {});
  return true;
}

std::pair<ModificationPipeline&, std::span<const Value>> PartitionRouter::locate_row(
    std::span<const Value> row) {
  Leaf& leaf = load_old_row(row);
  return {leaf.pipeline, leaf.old_row};
}

}  // namespace quorate::sql
