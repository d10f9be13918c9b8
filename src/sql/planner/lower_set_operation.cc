// Set operations and WITH queries.

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/planner/query_lowering.h"

namespace quorate::sql {
namespace {

std::size_t count_references(RangeId table, const ResolvedQuery& query) {
  struct ReferenceCounter final : TreeVisitor {
    bool visit_expression(const ResolvedExpression& /*expression*/,
                          std::size_t /*depth*/) override {
      return true;
    }
    void visit_item(const FromItem& item) override {
      const auto* source = item.find_source<CommonTableSource>();
      count += source != nullptr && source->table == table ? 1 : 0;
    }
    void visit_query(const ResolvedQuery& part) override { walk_actions(part, *this); }

    RangeId table{};
    std::size_t count = 0;
  } counter;
  counter.table = table;
  walk_tree(query, counter);
  return counter.count;
}

// The inputs of an unmodified UNION ALL become inputs of the enclosing one, so that a long chain is
// one node.
void add_append_input(SetOperationNode& node, std::vector<PlanNodePtr>& children,
                      const LoweredQuery& query) {
  const auto* nested = query.root->find_details<SetOperationNode>();
  if (node.kind == SetOperationKind::append && nested != nullptr && nested->kind == node.kind &&
      std::ranges::equal(query.columns, nested->slots, [](const ExpressionPtr& column, Slot slot) {
        return column->is_slot() && column->index == slot;
      })) {
    node.inputs.insert(node.inputs.end(), nested->inputs.begin(), nested->inputs.end());
    children.insert(children.end(), query.root->children.begin(), query.root->children.end());
    return;
  }
  node.inputs.push_back(query.columns);
  children.push_back(query.root);
}

}  // namespace

LoweredQuery QueryLowering::lower_set_operation(const ResolvedQuery& query) {
  const SetOperation& operation = *query.set_operation;
  const bool is_union = operation.set_operator == SetOperator::set_union;
  SetOperationNode node;
  if (!is_union) {
    node.kind = operation.set_operator == SetOperator::intersect ? SetOperationKind::intersect
                                                                 : SetOperationKind::except;
    node.keeps_duplicates = operation.keeps_duplicates;
  }
  std::vector<PlanNodePtr> children;
  add_append_input(node, children, lower_set_input(query, *operation.left));
  add_append_input(node, children, lower_set_input(query, *operation.right));
  LoweredQuery result{.columns = allocate_result_slots(query, node)};
  result.root = make_node(std::move(node), std::move(children));
  if (is_union && !operation.keeps_duplicates) {
    result.root = add_distinct(result.root, result.columns);
  }
  return result;
}

LoweredQuery QueryLowering::lower_set_input(const ResolvedQuery& query,
                                            const ResolvedQuery& input) {
  LoweredQuery result = lower_query(input, {.is_rescanned = level_->rescans_input});
  for (std::size_t index = 0; index < result.columns.size(); ++index) {
    result.columns[index] =
        make_conversion(result.columns[index], query.targets[index].value->type);
  }
  return result;
}

ExpressionList QueryLowering::allocate_result_slots(const ResolvedQuery& query,
                                                    SetOperationNode& node) {
  ExpressionList columns;
  for (const NamedValue& column : query.get_columns()) {
    node.slots.push_back(allocate_slot(column.name));
    columns.push_back(make_slot_reference(node.slots.back(), column.value->type));
  }
  return columns;
}

void QueryLowering::lower_common_tables() {
  for (const CommonTableDefinition& definition : level_->query.common_tables) {
    const bool was_writing = std::exchange(is_writing_, false);
    const LoweredQuery query = definition.is_recursive ? lower_recursive_query(definition)
                                                       : lower_query(*definition.query);
    auto table = std::make_shared<CommonTable>(
        CommonTable{.name = definition.name,
                    .root = query.root,
                    .outputs = query.columns,
                    .is_writing = definition.query->modification != nullptr,
                    .index = static_cast<std::uint32_t>(body_.common_tables.size())});
    table->free_slots = collect_slots(table->outputs).get_difference(query.root->produced_slots);
    table->free_slots.insert_all(query.root->free_slots);
    const bool is_volatile =
        query.root->is_volatile || std::ranges::any_of(table->outputs, &Expression::is_volatile);
    if (is_volatile && !table->free_slots.empty()) {
      add_start_marker(*table);
    }
    table->is_inlinable = !is_writing_ && !definition.is_recursive && !is_volatile &&
                          definition.materialization != Materialization::always;
    is_writing_ |= was_writing;
    body_.common_tables.push_back(table);
    const bool is_merged = table->is_inlinable && is_simple_query(*definition.query) &&
                           std::ranges::any_of(table->outputs,
                                               [](const ExpressionPtr& column) {
                                                 return is_movable_column(*column);
                                               }) &&
                           count_references(definition.id, level_->query) == 1;
    ranges_[definition.id] = {.level = level_,
                              .common_table = std::move(table),
                              .merged_query = is_merged ? definition.query.get() : nullptr};
  }
}

void QueryLowering::add_start_marker(CommonTable& table) {
  // The other arguments are never evaluated. They make the level volatile and correlated.
  ExpressionList arguments = {make_builtin_call("gen_random_uuid", {})};
  for (const Slot slot : table.free_slots) {
    arguments.push_back(make_slot_reference(slot, types::uuid));
  }
  const ExpressionPtr marker =
      make_expression(ExpressionKind::coalesce, types::uuid, std::move(arguments));
  table.free_slots.insert(assign_to_new_slot(marker, level_->start_markers)->index);
}

LoweredQuery QueryLowering::assign_start_markers(LoweredQuery query) {
  if (!level_->start_markers.empty()) {
    query.root = make_node(
        ProjectNode{.assignments = level_->start_markers, .assigns_at_start = true}, {query.root});
  }
  return query;
}

LoweredQuery QueryLowering::lower_recursive_query(const CommonTableDefinition& definition) {
  const ResolvedQuery& query = *definition.query;
  const SetOperation& operation = *query.set_operation;
  const NestedLevel level(*this, query);
  lower_common_tables();
  const LoweredQuery initial = lower_set_input(query, *operation.left);
  const WorkTableScanNode work_table{.name = definition.name,
                                     .iteration_slot = allocate_slot(),
                                     .work_table_index = body_.work_table_count++};
  const ScopedAssignment open_table(ranges_[definition.id], {.work_table = &work_table});
  const LoweredQuery recursive = lower_set_input(query, *operation.right);

  SetOperationNode node{.kind = SetOperationKind::recursive_union,
                        .keeps_duplicates = operation.keeps_duplicates,
                        .inputs = {initial.columns, recursive.columns},
                        .iteration_slot = work_table.iteration_slot,
                        .work_table_index = work_table.work_table_index};
  LoweredQuery result{.columns = allocate_result_slots(query, node)};
  result.root = make_node(std::move(node), {initial.root, recursive.root});
  return assign_start_markers(std::move(result));
}

LoweredQuery QueryLowering::take_merged_query(RangeId table) {
  LoweredRange& definition = ranges_[table];
  if (const std::shared_ptr<CommonTable> unused = std::exchange(definition.common_table, nullptr)) {
    return {unused->root, unused->outputs};
  }
  // The subquery of an expression may be lowered again, and then needs other slots.
  const ScopedAssignment defining_level(level_, definition.level);
  return lower_query(*definition.merged_query);
}

PlanNodePtr QueryLowering::lower_common_table_scan(const FromItem& item,
                                                   const CommonTableSource& source) {
  if (ranges_[source.table].merged_query != nullptr) {
    return define_derived_table(
        item, take_merged_query(source.table), /*is_lateral=*/false, /*is_simple=*/true,
        [&](std::size_t index) -> std::string_view { return item.column_names[index]; });
  }
  std::vector<Slot> slots;
  for (const Type type : source.column_types) {
    slots.push_back(
        allocate_slot(fmt::format("{}.{}", item.alias, item.column_names[slots.size()])));
    ranges_[item.range].columns.push_back(make_slot_reference(slots.back(), type));
  }
  const LoweredRange& definition = ranges_[source.table];
  if (definition.work_table != nullptr) {
    WorkTableScanNode scan = *definition.work_table;
    scan.slots = std::move(slots);
    return make_node(std::move(scan));
  }
  ++definition.common_table->reference_count;
  return make_node(CommonTableScanNode{definition.common_table, std::move(slots)});
}

}  // namespace quorate::sql
