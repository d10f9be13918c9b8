#include "sql/planner/query_lowering.h"

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/definitions/stored_definition.h"
#include "sql/expression/constant_folding.h"
#include "sql/functions/registry.h"
#include "sql/planner/row_locators.h"
#include "sql/types/row_locator.h"

namespace quorate::sql {
namespace {

std::set<const ResolvedExpression*> collect_skippable_columns(const ResolvedExpression& root) {
  std::set<const ResolvedExpression*> columns;
  const auto add_column = [&](const ResolvedExpression& node, std::size_t /*depth*/) {
    if (node.kind == ResolvedKind::column) {
      columns.insert(&node);
    }
    return true;
  };
  walk_expressions(root, [&](const ResolvedExpression& node, std::size_t /*depth*/) {
    if (node.kind == ResolvedKind::searched_case || node.kind == ResolvedKind::simple_case ||
        node.kind == ResolvedKind::coalesce) {
      for (const ResolvedPtr& argument : std::span(node.arguments).subspan(1)) {
        walk_expressions(*argument, add_column);
      }
    }
    return true;
  });
  return columns;
}

class RelationCollector final : public TreeVisitor {
 public:
  bool visit_expression(const ResolvedExpression& /*expression*/, std::size_t /*depth*/) override {
    return true;
  }
  void visit_item(const FromItem& item) override {
    if (const auto* source = item.find_source<RelationSource>()) {
      relation_oids.insert(source->oid);
    }
  }

  std::set<Oid> relation_oids;
};

}  // namespace

void throw_view_recursion(const Relation& view) {
  throw_sql_error(SqlState::invalid_object_definition,
                  "infinite recursion detected in rules for relation \"{}\"", view.name);
}

QueryLowering::NestedLevel::NestedLevel(QueryLowering& lowering, const ResolvedQuery& query,
                                        LevelOptions options)
    : level_{lowering.level_, query, options.inherited_lock}, current_(lowering.level_, &level_) {
  const auto is_join = [](const FromItem& item) {
    return item.find_source<JoinSource>() != nullptr;
  };
  level_.rescans_input =
      options.is_rescanned && (query.from.size() == 1 || std::ranges::none_of(query.from, is_join));
}

QueryLowering::OpenView::OpenView(QueryLowering& lowering, const Relation& view)
    : lowering_(lowering),
      query_(load_view_query(view, lowering.context_)),
      ranges_(lowering.ranges_, {}),
      level_(lowering.level_, nullptr),
      reading_role_oid_(lowering.reading_role_oid_,
                        has_invoker_security(view) ? 0 : view.access.owner) {
  check_stack_space();
  if (std::ranges::count(lowering.open_views_, &view) > 0) {
    throw_view_recursion(view);
  }
  if (!view.skips_schema_usage) {
    RelationCollector collector;
    walk_tree(*query_, collector);
    for (const Oid oid : collector.relation_oids) {
      lowering.body_.view_schema_usages.emplace(
          lowering.get_reading_role(), lowering.context_.catalog->get_relation(oid).schema_oid);
    }
  }
  lowering.open_views_.push_back(&view);
}

LoweredQuery QueryLowering::lower_query(const ResolvedQuery& query, LevelOptions options) {
  check_stack_space();
  const NestedLevel level(*this, query, options);
  lower_common_tables();
  return query.modification != nullptr ? lower_modification(*query.modification)
                                       : assign_start_markers(lower_select(query));
}

ExpressionPtr QueryLowering::lower_reference(const ResolvedExpression& reference) {
  if (reference.call != nullptr && reference.call->function.overload != nullptr) {
    register_call(reference.call->function, reference.type);
  }
  switch (reference.kind) {
    case ResolvedKind::aggregate_call:
    case ResolvedKind::grouping_call:
      return lower_aggregate(reference);
    case ResolvedKind::window_call:
      return lower_window_call(reference);
    case ResolvedKind::set_call:
      return lower_set_call(reference);
    case ResolvedKind::subquery:
      return lower_subquery(reference);
    default:
      return lower_range_read(reference);
  }
}

ExpressionPtr QueryLowering::lower_range_read(const ResolvedExpression& reference) {
  const LoweredRange& range = ranges_[reference.range];
  if (range.is_target || (range.checks_columns && !range.relation->column_grants.empty())) {
    require_read_privilege(*range.relation, reference);
  }
  const bool is_column = reference.kind == ResolvedKind::column;
  const bool has_definition =
      is_column && !range.definitions.empty() && range.definitions[reference.index] != nullptr;
  const bool is_skippable = has_definition && range.level->skippable_columns.contains(&reference);
  if (is_column && !is_skippable && !(has_definition && range.level->uses_definitions)) {
    return relabel_expression(range.get_column(reference.index), reference.type);
  }
  ExpressionPtr value =
      is_column ? relabel_expression(range.definitions[reference.index], reference.type)
      : reference.kind == ResolvedKind::table_oid
          ? (range.relation->partitioning && range.table != nullptr
                 ? range.table->find_presence_marker()
                 : make_constant(Value::from_integer(range.relation->oid), types::oid))
      : reference.relation_oid != 0
          ? make_relation_row(*range.relation,
                              [&](ColumnIndex index) { return range.get_column(index); })
          : make_row(lower_expressions(reference.arguments), reference.record_shape);
  if (!is_column && reference.type.is(types::tid)) {
    value = make_row_locator(range, std::move(value), *context_.catalog);
  }
  const ExpressionPtr& guard =
      is_skippable ? range.definition_guards[reference.index] : range.presence_test;
  if (guard == nullptr) {
    return value;
  }
  return finish_expression(ExpressionKind::case_when, reference.type,
                           {guard, value, make_constant({}, reference.type)});
}

ExpressionPtr QueryLowering::find_substitute(const ResolvedExpression& expression) {
  if (level_ != nullptr && level_->replaces_keys) {
    if (ExpressionPtr reference = find_key_reference(expression)) {
      return reference;
    }
  }
  return expression.notation == Notation::row_list && !forbids_subqueries_ && !level_->replaces_keys
             ? try_lower_row_list(expression)
             : nullptr;
}

void QueryLowering::register_call(const ResolvedFunction& function, Type result_type) {
  const Oid routine_oid = function.definition->routine_oid;
  if (routine_oid == 0) {
    return;
  }
  body_.calls_routine = true;
  const auto is_record = [](Type type) { return get_scalar_type(type).is(types::record); };
  if (!is_record(result_type)) {
    return;
  }
  const Routine* routine = context_.catalog->find_routine(routine_oid);
  const std::vector<RecordField> fields =
      routine != nullptr ? routine->list_result_fields() : std::vector<RecordField>();
  body_.has_record_from_routine |=
      fields.empty() || std::ranges::any_of(fields, [&](const RecordField& field) {
        return is_record(field.type) || (is_polymorphic_type(field.type) &&
                                         std::ranges::any_of(function.argument_types, is_record));
      });
}

void QueryLowering::register_operation(Expression& operation) {
  body_.calls_routine |= operation.calls_routine;
  if (operation.kind == ExpressionKind::function) {
    register_call(operation.function, operation.type);
    const std::string& name = operation.function.definition->name;
    body_.has_advisory_lock_call |= name.starts_with("pg_try_advisory_") ||
                                    name.starts_with("pg_advisory_lock") ||
                                    name.starts_with("pg_advisory_xact_");
    body_.has_setval_call |= operation.function.definition->name == "setval";
    body_.has_nextval_call |= operation.function.definition->name == "nextval";
  }
  // An invariant value, or the hash set of an invariant array, is computed once per execution.
  if (operation.is_invariant ||
      (operation.kind == ExpressionKind::any_element && operation.arguments[1]->is_invariant)) {
    operation.cache_index = body_.cache_count++;
  }
}

ExpressionPtr QueryLowering::lower_clause(const ResolvedPtr& expression) {
  if (expression == nullptr) {
    return nullptr;
  }
  ExpressionPtr result = lower_expression(*expression);
  record_constant_parts(result);
  return result;
}

ExpressionList QueryLowering::lower_conjuncts(const ResolvedPtr& condition) {
  ExpressionList conjuncts;
  if (condition != nullptr) {
    const ScopedAssignment join_condition(level_->join_condition, condition.get());
    const ScopedAssignment skippable_columns(level_->skippable_columns,
                                             collect_skippable_columns(*condition));
    append_conjuncts(conjuncts, lower_clause(condition));
  }
  // An equality of ctid implies one of the row's key.
  for (const ExpressionPtr& conjunct : ExpressionList(conjuncts)) {
    const bool is_array = conjunct->kind == ExpressionKind::any_element;
    if ((!is_array && conjunct->kind != ExpressionKind::comparison) ||
        conjunct->function.definition->comparison != Comparison::equal) {
      continue;
    }
    for (std::size_t side = 0; side < (is_array ? 1 : 2); ++side) {
      for (const auto& [column, value] :
           list_located_keys(*conjunct->arguments[side], conjunct->arguments[1 - side])) {
        conjuncts.push_back(finish_expression({.kind = conjunct->kind,
                                               .type = types::boolean,
                                               .arguments = {column, value},
                                               .function = context_.functions->resolve_operator(
                                                   "=", std::array{column->type, column->type})}));
      }
    }
  }
  return conjuncts;
}

void QueryLowering::record_constant_parts(const ExpressionPtr& expression) {
  // PostgreSQL discards unused subqueries and their unused outputs without evaluating them.
  if (level_->parent == nullptr && open_views_.empty() && inlined_arguments_ == nullptr) {
    collect_constant_parts(expression, body_.constant_parts);
  }
}

ExpressionPtr QueryLowering::lower_stored_expression(const StoredDefinition& definition,
                                                     const Relation& table,
                                                     std::optional<Type> target_type,
                                                     const LoweredRange& row) {
  const ScopedAssignment forbidden(forbids_subqueries_, true);
  ranges_[table_range] = {.relation = &table, .table = row.table, .columns = row.columns};
  return lower_expression(*load_expression(definition, table, target_type, context_));
}

Slot QueryLowering::allocate_slot(std::string name) {
  if (body_.slot_names.size() == max_slot_count) {
    throw_plan_too_complex(fmt::format("{} columns", max_slot_count));
  }
  body_.slot_names.push_back(std::move(name));
  return static_cast<Slot>(body_.slot_names.size() - 1);
}

ExpressionPtr QueryLowering::assign_to_new_slot(const ExpressionPtr& expression,
                                                std::vector<Assignment>& assignments,
                                                std::string name) {
  assignments.push_back({allocate_slot(std::move(name)), expression});
  return make_slot_reference(assignments.back().slot, expression->type);
}

Oid QueryLowering::get_reading_role() const {
  return reading_role_oid_;
}

void QueryLowering::require_privilege(const Relation& relation, Privilege privilege, Oid role_oid,
                                      std::span<const ColumnIndex> columns) {
  std::vector<RequiredPrivilege>& entries = body_.required_privileges;
  auto entry = std::ranges::find_if(entries, [&](const RequiredPrivilege& required) {
    return required.relation == &relation && required.privilege == privilege &&
           required.role_oid == role_oid;
  });
  if (entry == entries.end()) {
    entry = entries.insert(entry, {&relation, privilege, role_oid});
  }
  if (relation.column_grants.empty()) {
    return;
  }
  for (const ColumnIndex column : columns) {
    if (std::ranges::count(entry->columns, column) == 0) {
      entry->columns.push_back(column);
    }
  }
}

void QueryLowering::require_read_privilege(const Relation& relation,
                                           const ResolvedExpression& reference) {
  std::vector<ColumnIndex> columns;
  if (reference.kind == ResolvedKind::column) {
    columns = {static_cast<ColumnIndex>(reference.index)};
  } else if (reference.kind == ResolvedKind::table_oid) {
    // Also ctid, which contains the primary key.
    columns = {system_column_index};
  } else if (reference.relation_oid != 0) {
    for (std::size_t index = 0; index < relation.columns.size(); ++index) {
      if (relation.columns[index].is_visible()) {
        columns.push_back(static_cast<ColumnIndex>(index));
      }
    }
  }
  require_privilege(relation, Privilege::select, get_reading_role(), columns);
}

}  // namespace quorate::sql
