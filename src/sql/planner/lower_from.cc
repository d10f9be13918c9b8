#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/definitions/stored_definition.h"
#include "sql/functions/registry.h"
#include "sql/planner/predicates.h"
#include "sql/planner/query_lowering.h"
#include "sql/types/row_conformer.h"

namespace quorate::sql {
namespace {

// Gives a function's row the fields that FROM expects.
Value conform_record(const FunctionCall& call) {
  const std::vector<RecordField>& expected = call.function.output_columns;
  const std::vector<RecordField>& actual = *call[0].get_record_shape();
  if (are_shapes_identical(actual, expected)) {
    return call[0];
  }
  if (is_composite_type(call.function.result_type)) {
    return RowConformer(call.context)
        .conform_row(call[0], std::make_shared<std::vector<RecordField>>(expected));
  }
  std::vector<Value> fields;
  for (const RecordField& field : expected) {
    const auto cast =
        actual.size() == expected.size()
            ? find_cast(actual[fields.size()].type, field.type, CastContext::assignment)
            : std::nullopt;
    if (!cast) {
      throw SqlError(SqlState::datatype_mismatch,
                     "function return row and query-specified return row do not match");
    }
    fields.push_back(cast->apply(call[0].get_elements()[fields.size()], call.context));
  }
  return Value::from_record(std::move(fields),
                            std::make_shared<std::vector<RecordField>>(expected));
}

ExpressionPtr make_conformed_record(Slot slot, const ResolvedExpression& expansion) {
  static const FunctionDefinition definition{.name = "conform_record",
                                             .options = {.volatility = Volatility::stable},
                                             .scalar_function = conform_record};
  return make_expression({.kind = ExpressionKind::function,
                          .type = types::record,
                          .arguments = {make_slot_reference(slot, expansion.type)},
                          .function = {.definition = &definition,
                                       .result_type = expansion.type,
                                       .output_columns = *expansion.record_shape}});
}

// A condition that is true unless it raises an error for a JSON value that is not an object.
ExpressionPtr make_json_object_check(const ExpressionPtr& json_type_name) {
  static const FunctionDefinition definition{
      .name = "require_json_object",
      .options = {.is_strict = false},
      .scalar_function = [](const FunctionCall& call) {
        if (!call[0].is_null() && call.get_string(0) != "object") {
          throw_sql_error(SqlState::invalid_parameter_value, "cannot convert a JSON {} to a record",
                          call.get_string(0));
        }
        return Value::from_bool(true);
      }};
  return make_expression({.kind = ExpressionKind::function,
                          .type = types::boolean,
                          .arguments = {json_type_name},
                          .function = {.definition = &definition}});
}

// Is true without evaluating `definition`, but the optimizer substitutes both or neither.
ExpressionPtr make_definition_guard(const ExpressionPtr& definition) {
  ExpressionPtr guard = make_constant(Value::from_bool(true), types::boolean);
  return contains_subquery(*definition)
             ? make_expression(
                   ExpressionKind::coalesce, types::boolean,
                   {guard, make_expression(ExpressionKind::is_null, types::boolean, {definition})})
             : guard;
}

// False if the row type that a view's function returns has changed since the view's creation.
bool has_current_shape(const ResolvedExpression& call, const StatementContext& context) {
  return call.kind != ResolvedKind::record_columns ||
         (is_composite_type(call.type) &&
          *context.evaluation->catalog->find_record_shape(call.type.oid) == *call.record_shape);
}

}  // namespace

bool is_simple_query(const ResolvedQuery& query) {
  const auto is_volatile_call = [](const ResolvedExpression& node, std::size_t depth) {
    return depth == 0 && node.call != nullptr &&
           node.get_overload().options.volatility == Volatility::volatile_call;
  };
  return !query.set_operation && !query.is_limited() && !query.is_grouped() &&
         query.distinctness == Distinctness::all && query.order_by.empty() &&
         !query.has_window_calls && !query.has_set_calls &&
         std::ranges::none_of(query.targets, [&](const NamedValue& target) {
           return contains_node(*target.value, is_volatile_call);
         });
}

bool is_movable_column(const Expression& column) {
  // Nested subqueries must not double the size at each level.
  constexpr std::uint32_t max_size = 200;
  return !column.is_slot() && !column.slots.empty() && !column.is_volatile() &&
         !column.has_volatile_call && column.size <= max_size;
}

PlanNodePtr QueryLowering::lower_from_clause(PlanNodePtr input) {
  for (const FromItem& item : level_->query.from) {
    const PlanNodePtr node = lower_from_item(item);
    input = input == nullptr ? node : make_node(JoinNode{}, {input, node});
  }
  return input != nullptr ? input : make_node(SingleRowNode{});
}

PlanNodePtr QueryLowering::lower_from_item(const FromItem& item) {
  check_stack_space();
  context_.check_interrupts();
  // A subquery that a form such as BETWEEN repeats is lowered more than once.
  ranges_.erase(item.range);
  if (const auto* relation = item.find_source<RelationSource>()) {
    return lower_relation(item, context_.catalog->get_relation(relation->oid));
  }
  if (const auto* join = item.find_source<JoinSource>()) {
    return lower_join(*join);
  }
  if (const auto* reference = item.find_source<CommonTableSource>()) {
    return lower_common_table_scan(item, *reference);
  }
  if (const auto* functions = item.find_source<FunctionSource>()) {
    return lower_from_function(item, *functions);
  }
  const auto get_name = [&](std::size_t index) -> std::string_view {
    return item.column_names[index];
  };
  if (const auto* records = item.find_source<JsonRecordSource>()) {
    return define_derived_table(item, lower_json_records(*records), /*is_lateral=*/false,
                                /*is_simple=*/false, get_name);
  }
  const ResolvedQuery& query = *std::get<SubquerySource>(item.source).query;
  const LevelOptions options{find_lock_clause(item.range),
                             level_->rescans_input || (item.is_lateral && !is_simple_query(query))};
  return define_derived_table(item, lower_query(query, options), item.is_lateral,
                              is_simple_query(query), get_name);
}

// Of several clauses for one table, the strongest mode and policy apply.
std::optional<RowLockClause> QueryLowering::find_lock_clause(RangeId range) const {
  std::optional<RowLockClause> result = level_->inherited_lock;
  for (const auto& [lock, ranges] : level_->query.locking_clauses) {
    if (ranges.empty() || std::ranges::count(ranges, range) > 0) {
      const RowLockClause previous = result.value_or(RowLockClause{});
      result = {std::max(previous.mode, lock.mode), std::max(previous.policy, lock.policy)};
    }
  }
  return result;
}

std::string_view QueryLowering::get_alias(const FromItem& item) const {
  const auto* relation = item.find_source<RelationSource>();
  return item.alias.empty() && relation != nullptr
             ? context_.catalog->get_relation(relation->oid).name
             : item.alias;
}

PlanNodePtr QueryLowering::lower_relation(const FromItem& item, const Relation& relation) {
  const std::optional<RowLockClause> lock_clause = find_lock_clause(item.range);
  require_privilege(relation, Privilege::select, get_reading_role());
  if (lock_clause) {
    if (relation.is_materialized_view()) {
      throw_sql_error(SqlState::wrong_object_type, "cannot lock rows in materialized view \"{}\"",
                      relation.name);
    }
    require_privilege(relation, Privilege::update, get_reading_role());
  }
  if (relation.kind != RelationKind::view) {
    LoweredRange& range = ranges_[item.range] = make_table_range(
        relation, item.alias.empty() ? relation.name : item.alias, /*needs_indexes=*/true);
    PlanNodePtr scan =
        lower_table_scan(range, item.find_source<RelationSource>()->excludes_partitions);
    range.checks_columns = true;
    if (lock_clause && relation.kind == RelationKind::table) {
      level_->locked_tables.push_back({range.table, *lock_clause});
    }
    if (relation.has_row_security) [[unlikely]] {
      constexpr std::array commands{PolicyCommand::select, PolicyCommand::update};
      return add_policy_filter(scan, lower_policies(range, get_reading_role(),
                                                    std::span(commands).first(lock_clause ? 2 : 1),
                                                    RowVersion::existing));
    }
    return scan;
  }
  const LevelOptions options{lock_clause, level_->rescans_input};
  std::optional<OpenView> view(std::in_place, *this, relation);
  const bool is_simple = is_simple_query(view->get_query());
  LoweredQuery query = lower_query(view->get_query(), options);
  view.reset();
  convert_view_columns(query.columns, relation);
  PlanNodePtr node = define_derived_table(
      item, std::move(query), /*is_lateral=*/false, is_simple,
      [&](std::size_t index) -> std::string_view { return relation.columns[index].name; });
  ranges_[item.range].relation = &relation;
  ranges_[item.range].checks_columns = true;
  return node;
}

LoweredRange QueryLowering::make_table_range(const Relation& relation, std::string_view alias,
                                             bool needs_indexes) {
  auto table = std::make_shared<TableReference>(
      TableReference{&relation, std::string(alias), static_cast<Slot>(body_.slot_names.size())});
  for (const Column& column : relation.columns) {
    allocate_slot(fmt::format("{}.{}", alias, column.name));
  }
  if (relation.partitioning) {
    allocate_slot(fmt::format("{}.tableoid", alias));
    allocate_slot();
  }
  LoweredRange range{.relation = &relation, .table = table};
  for (const Index& index :
       needs_indexes ? std::span(relation.indexes) : std::span<const Index>()) {
    try {
      table->indexes.push_back(lower_index(index, range));
    } catch (const SqlError& error) {
      // The table stays readable without an index that an earlier release left invalid. Writes
      // fail, because they cannot maintain it.
      if (!is_definition_error(error)) {
        throw;
      }
    }
  }
  return range;
}

BoundIndex QueryLowering::lower_index(const Index& index, const LoweredRange& row) {
  BoundIndex bound{.index = &index};
  for (const IndexKey& key : index.keys) {
    bound.keys.push_back(
        key.column ? make_slot_reference(row.table->first_slot + *key.column, key.type)
                   : lower_stored_expression(key.expression, *row.relation, std::nullopt, row));
  }
  if (!index.predicate.empty()) {
    append_conjuncts(bound.predicate_conjuncts,
                     lower_stored_expression(index.predicate, *row.relation, types::boolean, row));
  }
  return bound;
}

// The text of an earlier release may resolve to more columns, or to other types, than it did there.
void QueryLowering::convert_view_columns(ExpressionList& columns, const Relation& view) {
  columns.resize(view.columns.size());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Type type = view.columns[index].type;
    if (columns[index]->type.get_base_type() != type.get_base_type()) {
      std::ignore = resolve_cast(columns[index]->type, type, CastContext::implicit);
      columns[index] = make_conversion(columns[index], type);
    }
  }
}

PlanNodePtr QueryLowering::define_derived_table(
    const FromItem& item, LoweredQuery query, bool is_lateral, bool is_simple,
    absl::FunctionRef<std::string_view(std::size_t)> get_name) {
  ProjectNode projection;
  SlotSet used_slots;
  LoweredRange& range = ranges_[item.range];
  range.level = level_;
  // The columns without a subquery share one slot.
  ExpressionPtr constant_guard;
  const auto get_guard = [&](const ExpressionPtr& definition) {
    const ExpressionPtr value = make_definition_guard(definition);
    ExpressionPtr own_guard;
    ExpressionPtr& guard = value->is_constant() ? constant_guard : own_guard;
    if (guard == nullptr) {
      guard =
          assign_to_new_slot(value, projection.assignments, fmt::format("{}.*", get_alias(item)));
    }
    return guard;
  };
  for (std::size_t index = 0; index < query.columns.size(); ++index) {
    // Outer joins and grouping sets assign NULL to single slots, so a column of an outer query, or
    // a repeated one, needs a slot of its own.
    ExpressionPtr& column = query.columns[index];
    const bool is_movable = is_simple && is_movable_column(*column);
    range.definitions.push_back(is_movable ? column : nullptr);
    range.definition_guards.push_back(is_movable ? get_guard(column) : nullptr);
    if (!column->is_slot() || !query.root->produced_slots.contains(column->index) ||
        used_slots.contains(column->index)) {
      column = assign_to_new_slot(column, projection.assignments,
                                  fmt::format("{}.{}", get_alias(item), get_name(index)));
    }
    used_slots.insert(column->index);
  }
  range.columns = std::move(query.columns);
  PlanNodePtr root =
      projection.assignments.empty() ? query.root : make_node(projection, {query.root});
  if (root->is_volatile && root->free_slots.empty() && !is_lateral && !level_->rescans_input) {
    projection.runs_once = true;
    root = make_node(std::move(projection), {query.root});
  }
  return root;
}

PlanNodePtr QueryLowering::lower_from_function(const FromItem& item, const FunctionSource& source) {
  ExpressionList columns;
  const auto add_column = [&](Type type) {
    const Slot slot =
        allocate_slot(fmt::format("{}.{}", item.alias, item.column_names[columns.size()]));
    columns.push_back(make_slot_reference(slot, type));
    return slot;
  };
  SetFunctionNode node;
  ProjectNode conversion;
  ProjectNode expansion;
  for (const ResolvedPtr& element : source.calls) {
    const bool is_expanded = element->kind == ResolvedKind::record_columns;
    const ResolvedPtr& call = is_expanded ? element->arguments[0] : element;
    SetFunctionCall& lowered = node.calls.emplace_back();
    if (call->kind == ResolvedKind::set_call) {
      lowered.function = lower_function(*call);
      lowered.arguments = lower_arguments(*call);
      if (std::optional<LoweredQuery> query =
              source.calls.size() == 1 && !source.has_ordinality &&
                      has_current_shape(*element, context_)
                  ? try_inline_function(lowered.function, lowered.arguments)
                  : std::nullopt) {
        return define_derived_table(
            item, *std::move(query), item.is_lateral, /*is_simple=*/false,
            [&](std::size_t index) -> std::string_view { return item.column_names[index]; });
      }
      register_call(lowered.function, call->type);
    } else {
      lowered.arguments = {lower_expression(*call)};
    }
    if (is_expanded) {
      lowered.first_slot = allocate_slot(item.alias);
      const ExpressionPtr record = make_conformed_record(lowered.first_slot, *element);
      const ExpressionPtr stored = assign_to_new_slot(record, conversion.assignments, item.alias);
      for (std::size_t position = 0; const RecordField& field : *element->record_shape) {
        expansion.assignments.push_back(
            {add_column(field.type), select_field(stored, position++, field.type)});
      }
      continue;
    }
    if (call->kind != ResolvedKind::set_call) {
      lowered.first_slot = add_column(call->type);
      continue;
    }
    lowered.first_slot = static_cast<Slot>(body_.slot_names.size());
    lowered.column_count = static_cast<std::uint32_t>(lowered.function.output_columns.size());
    for (const RecordField& field : lowered.function.output_columns) {
      add_column(field.type);
    }
  }
  if (source.has_ordinality) {
    node.ordinality_slot = add_column(types::int8);
  }
  ranges_[item.range].columns = std::move(columns);
  PlanNodePtr root = make_node(std::move(node), {make_node(SingleRowNode{})});
  if (!conversion.assignments.empty()) {
    root = make_node(std::move(expansion), {make_node(std::move(conversion), {root})});
  }
  // PostgreSQL calls the function again only if an argument has changed.
  if (root->is_volatile && root->free_slots.empty()) {
    root = make_node(ProjectNode{.runs_once = true}, {root});
  }
  return root;
}

// json_to_record(set) extracts each defined column from the object, or from each element.
LoweredQuery QueryLowering::lower_json_records(const JsonRecordSource& source) {
  const Type json_type = source.document->type;
  const std::string prefix = format_type(json_type);
  SetFunctionCall objects{.arguments = {lower_clause(source.document)}};
  objects.first_slot = allocate_slot(source.get_function_name());
  if (source.is_set) {
    objects.function =
        context_.functions->resolve_function(prefix + "_array_elements", {&json_type, 1});
  }
  const ExpressionPtr object = make_slot_reference(objects.first_slot, json_type);
  LoweredQuery query{make_node(
      FilterNode{{make_json_object_check(make_builtin_call(prefix + "_typeof", {object}))}},
      {make_node(SetFunctionNode{.calls = {std::move(objects)}}, {make_node(SingleRowNode{})})})};
  for (const RecordField& column : source.columns) {
    const Type type = column.type;
    const ExpressionPtr key = make_constant(Value::from_string(column.name), types::text);
    ExpressionPtr value = make_builtin_call("->>", {object, key});
    if (type.is(types::json) || type.is(types::jsonb)) {
      // JSON null becomes NULL, and a string keeps its quotes.
      value =
          finish_expression(ExpressionKind::case_when, json_type,
                            {make_expression(ExpressionKind::is_null, types::boolean, {value}),
                             make_constant({}, json_type), make_builtin_call("->", {object, key})});
    }
    if (is_composite_type(type)) {
      // A member that is a string holds the text form of the row.
      const ExpressionPtr member = make_builtin_call("->", {object, key});
      const ExpressionPtr is_object =
          make_builtin_call("=", {make_builtin_call(prefix + "_typeof", {member}),
                                  make_constant(Value::from_string("object"), types::text)});
      value =
          finish_expression(ExpressionKind::case_when, type.get_base_type(),
                            {is_object,
                             make_builtin_call(prefix + "_populate_record",
                                               {make_constant({}, type.get_base_type()), member}),
                             make_conversion(value, type.get_base_type())});
    }
    if (type.is(types::interval)) {
      // As in a literal, the modifier decides the unit of a bare number.
      value = make_conversion(relabel_expression(value, types::unknown), type);
    }
    query.columns.push_back(make_conversion(make_conversion(value, type.drop_typmod()), type));
  }
  return query;
}

PlanNodePtr QueryLowering::lower_join(const JoinSource& join) {
  const bool is_right = join.kind == JoinKind::right;
  // PostgreSQL may keep the rows of any input but the preserved one of a left or right join. It
  // removes an inner join with a simple subquery that has no FROM.
  const auto is_removed = [&](const FromItem& input) {
    const auto* subquery = input.find_source<SubquerySource>();
    return join.kind == JoinKind::inner && subquery != nullptr && subquery->query->from.empty() &&
           subquery->query->values.size() <= 1 && is_simple_query(*subquery->query);
  };
  const auto lower_input = [&](const FromItem& input, bool is_preserved) {
    const ScopedAssignment rescans(level_->rescans_input, level_->rescans_input && is_preserved);
    return lower_from_item(input);
  };
  ranges_.erase(join.using_range);
  PlanNodePtr left =
      lower_input(join.inputs[0], join.kind == JoinKind::left || is_removed(join.inputs[1]));
  PlanNodePtr right = lower_input(join.inputs[1], is_right || is_removed(join.inputs[0]));

  JoinNode node{is_right ? JoinKind::left : join.kind, lower_conjuncts(join.condition)};
  for (const MergedColumn& column : join.merged_columns) {
    node.conditions.push_back(lower_expression(*column.condition));
  }
  if (is_right || join.kind == JoinKind::full) {
    left = mark_nullable_side(join.inputs[0], left);
  }
  if (join.kind == JoinKind::left || join.kind == JoinKind::full) {
    right = mark_nullable_side(join.inputs[1], right);
  }
  return make_node(std::move(node), {is_right ? right : left, is_right ? left : right});
}

PlanNodePtr QueryLowering::mark_nullable_side(const FromItem& side, PlanNodePtr node) {
  for (const auto& [table, clause] : level_->locked_tables) {
    if (node->produced_slots.contains(table->first_slot)) {
      throw SqlError(SqlState::feature_not_supported,
                     "FOR UPDATE cannot be applied to the nullable side of an outer join");
    }
  }
  ProjectNode projection;
  ExpressionPtr marker;
  const auto add_presence_test = [&](RangeId id, std::string_view alias) {
    if (alias.empty() || ranges_[id].presence_test != nullptr) {
      return;
    }
    LoweredRange& range = ranges_[id];
    const ExpressionPtr key =
        range.table != nullptr ? range.table->find_presence_marker() : nullptr;
    if (key == nullptr && marker == nullptr) {
      marker = assign_to_new_slot(make_constant(Value::from_bool(true), types::boolean),
                                  projection.assignments, fmt::format("{}.*", alias));
    }
    range.presence_test = make_expression(ExpressionKind::is_not_null, types::boolean,
                                          {key != nullptr ? key : marker});
  };
  visit_from_items(side, [&](const FromItem& item) {
    add_presence_test(item.range, get_alias(item));
    if (const auto* join = item.find_source<JoinSource>()) {
      add_presence_test(join->using_range, join->using_alias);
    }
  });
  return marker != nullptr ? make_node(std::move(projection), {std::move(node)}) : node;
}

}  // namespace quorate::sql
