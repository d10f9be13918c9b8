#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/planner/binder.h"
#include "sql/planner/join_alias_repair.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

std::string_view get_alias(const PgQuery__Alias* alias, std::string_view default_alias) {
  return alias != nullptr ? alias->aliasname : default_alias;
}

void apply_alias(RangeEntry& entry, const PgQuery__Alias* alias) {
  if (alias != nullptr) {
    entry.has_explicit_alias = true;
    apply_column_aliases(entry.columns, QUORATE_NODES(*alias, colnames),
                         fmt::format("table \"{}\"", alias->aliasname));
  }
}

std::vector<ScopeColumn> list_exposed_columns(const std::vector<RangeEntry>& entries) {
  std::vector<ScopeColumn> columns;
  for (const RangeEntry& entry : entries) {
    if (entry.exposes_columns) {
      columns.insert(columns.end(), entry.columns.begin(), entry.columns.end());
    }
  }
  return columns;
}

ScopeColumn take_join_column(std::vector<ScopeColumn>& columns, std::string_view name,
                             std::string_view side) {
  const auto match_count = std::ranges::count(columns, name, &ScopeColumn::name);
  if (match_count == 0) {
    throw_sql_error(SqlState::undefined_column,
                    "column \"{}\" specified in USING clause does not exist in {} table", name,
                    side);
  }
  if (match_count > 1) {
    throw_sql_error(SqlState::ambiguous_column,
                    "common column name \"{}\" appears more than once in {} table", name, side);
  }
  const auto position = std::ranges::find(columns, name, &ScopeColumn::name);
  ScopeColumn column = std::move(*position);
  columns.erase(position);
  return column;
}

// Whether PostgreSQL merges such a subquery into the query that has it in FROM.
bool is_simple_query(const PgQuery__SelectStmt& select, const FunctionRegistry& functions) {
  bool is_simple = select.op == PG_QUERY__SET_OPERATION__SETOP_NONE &&
                   select.limit_count == nullptr && select.limit_offset == nullptr &&
                   select.having_clause == nullptr &&
                   select.n_group_clause + select.n_distinct_clause + select.n_sort_clause == 0;
  const auto is_plain_function = [](const FunctionDefinition* function) {
    return function->kind == FunctionKind::scalar &&
           function->options.volatility != Volatility::volatile_call;
  };
  for (const Node* target : QUORATE_NODES(select, target_list)) {
    visit_nodes(*target, [&](const Node& node) {
      if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
        is_simple &= std::ranges::all_of(
            functions.get_overloads(get_string(*QUORATE_NODES(*node.func_call, funcname).back())),
            is_plain_function);
      }
      return is_simple && node.node_case != PG_QUERY__NODE__NODE_SUB_LINK;
    });
  }
  return is_simple;
}

ParsedStatement parse_view_query(const Relation& view, StatementContext& context) {
  const std::optional<std::string> query = repair_join_aliases(view, view.view_query, context);
  if (!query) {
    throw SqlError(SqlState::invalid_object_definition,
                   fmt::format("a join's column aliases in view \"{}\" name other columns since a "
                               "column was dropped",
                               view.name))
        .with_hint("Create the view again.");
  }
  return parse_statements(*query).at(0);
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

}  // namespace

PlanNodePtr Binder::bind_from_clause(NodeList items, PlanNodePtr input) {
  for (const Node* node : items) {
    FromItem item = bind_from_item(*node);
    append_entries(scope_->entries, std::move(item.entries));
    scope_->input_slots.insert_all(item.node->produced_slots);
    input = input == nullptr ? item.node : make_node(JoinNode{}, {input, item.node});
  }
  return input != nullptr ? input : make_node(SingleRowNode{});
}

Binder::FromItem Binder::bind_from_item(const Node& item) {
  check_stack_space();
  context_.check_interrupts();
  FromItem result = dispatch_from_item(item);
  result.entries.back().syntax = &item;
  if (bindings_ != nullptr) {
    bindings_->from_items.emplace(&item, result.entries.back());
  }
  return result;
}

Binder::FromItem Binder::dispatch_from_item(const Node& item) {
  switch (item.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return bind_relation(*item.range_var);
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
      return bind_from_subquery(*item.range_subselect);
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
      return bind_from_function(*item.range_function);
    case PG_QUERY__NODE__NODE_JOIN_EXPR:
      return bind_join(*item.join_expr);
    case PG_QUERY__NODE__NODE_RANGE_TABLE_SAMPLE:
      throw_unsupported("TABLESAMPLE");
    default:
      throw_unsupported("XMLTABLE");
  }
}

Binder::FromItem Binder::bind_relation(const PgQuery__RangeVar& range) {
  const std::string_view alias = get_alias(range.alias, range.relname);
  std::optional<FromItem> item;
  if (*range.schemaname == '\0') {
    item = bind_common_table_reference(range.relname, alias);
  }
  if (!item) {
    const Relation& relation = resolve_relation(range);
    require_relation_privilege(relation, Privilege::select);
    const std::optional<RowLockClause> lock_clause = scope_->find_lock_clause(alias);
    if (lock_clause) {
      require_relation_privilege(relation, Privilege::update);
    }
    item = relation.kind == RelationKind::view && bindings_ == nullptr
               ? bind_view(relation, alias)
               : make_table_scan(relation, alias);
    hide_later_columns(item->entries[0]);
    if (lock_clause && relation.kind == RelationKind::table) {
      scope_->locked_tables.push_back({item->entries[0].table, *lock_clause});
    }
  }
  apply_alias(item->entries[0], range.alias);
  return std::move(*item);
}

const Relation& Binder::resolve_relation(const PgQuery__RangeVar& range) {
  try {
    if (*range.catalogname != '\0' && range.catalogname != database_name) {
      throw_unsupported("a cross-database reference");
    }
    const Relation& relation =
        catalog_.resolve_relation({range.schemaname, range.relname}, context_.search_path);
    record_dependency(relation.oid);
    return relation;
  } catch (SqlError& error) {
    set_error_position(error, range.location);
    throw;
  }
}

RangeEntry Binder::make_table_entry(const Relation& relation, std::string_view alias) {
  auto table = std::make_shared<TableReference>(
      TableReference{&relation, std::string(alias), static_cast<Slot>(body_.slot_names.size())});
  RangeEntry entry{.alias = table->alias, .relation = &relation, .table = table};
  for (const ColumnIndex index : list_all_columns(relation)) {
    const Column& column = relation.columns[index];
    const Slot slot = allocate_slot(fmt::format("{}.{}", alias, column.name));
    if (column.is_visible()) {
      entry.columns.push_back(
          {column.name, make_slot_reference(slot, column.type), &relation, index});
    }
  }
  if (!is_standalone_ && bindings_ == nullptr) {
    for (const Index& index : relation.indexes) {
      try {
        table->indexes.push_back(bind_index(index, entry));
      } catch (const SqlError& error) {
        // Version 0.1.0 accepted some malformed date literals. The table stays readable without
        // such an index; writes fail, because they cannot maintain it.
        if (!format_sqlstate(error.sqlstate).starts_with("22") &&
            error.sqlstate != SqlState::feature_not_supported) {
          throw;
        }
      }
    }
  }
  return entry;
}

Binder::FromItem Binder::make_table_scan(const Relation& relation, std::string_view alias) {
  RangeEntry entry = make_table_entry(relation, alias);
  return {make_node(ScanNode{.table = entry.table}), {std::move(entry)}};
}

BoundIndex Binder::bind_index(const Index& index, const RangeEntry& entry) {
  BoundIndex bound{.index = &index};
  for (const IndexKey& key : index.keys) {
    bound.keys.push_back(
        key.column ? make_slot_reference(entry.table->first_slot + *key.column, key.type)
                   : resolve_unknown_type(bind_stored_expression(key.expression, &entry)));
  }
  if (!index.predicate.empty()) {
    append_conjuncts(bound.predicate_conjuncts,
                     coerce(bind_stored_expression(index.predicate, &entry), types::boolean));
  }
  return bound;
}

Binder::OpenView::OpenView(Binder& binder, const Relation& view)
    : binder_(binder),
      statement_(parse_view_query(view, binder.context_)),
      source_text_(binder.source_text_, {}),
      owner_oid_(binder.view_owner_oid_, view.access.owner),
      isolated_scope_(binder, nullptr) {
  check_stack_space();
  if (std::ranges::count(binder.open_views_, &view) > 0) {
    throw_sql_error(SqlState::invalid_object_definition,
                    "infinite recursion detected in rules for relation \"{}\"", view.name);
  }
  binder.open_views_.push_back(&view);
}

Binder::FromItem Binder::bind_view(const Relation& view, std::string_view alias) {
  const std::optional<RowLockClause> lock_clause = scope_->find_lock_clause(alias);
  const bool is_rescanned = scope_->rescans_input;
  const OpenView open_view(*this, view);
  scope_->rescans_input = is_rescanned;
  BoundQuery query = bind_query(*open_view.get_query().select_stmt,
                                {.inherited_lock = lock_clause, .is_rescanned = is_rescanned});
  convert_view_columns(query.columns, view);
  FromItem item = make_derived_table(std::move(query), alias);
  item.entries[0].relation = &view;
  return item;
}

void Binder::convert_view_columns(std::vector<ScopeColumn>& columns, const Relation& view) {
  if (columns.size() < view.columns.size()) {
    throw_sql_error(SqlState::invalid_object_definition,
                    "the query of view \"{}\" returns {} columns instead of {}", view.name,
                    columns.size(), view.columns.size());
  }
  columns.resize(view.columns.size());
  for (const ColumnIndex index : list_all_columns(view)) {
    const Column& column = view.columns[index];
    columns[index] = {column.name, coerce(columns[index].expression, column.type), &view, index};
  }
}

Binder::FromItem Binder::make_derived_table(BoundQuery query, std::string_view alias,
                                            bool is_lateral) {
  ProjectNode projection;
  absl::flat_hash_set<Slot> used_slots;
  for (ScopeColumn& column : query.columns) {
    // Outer joins and grouping sets assign NULL to single slots, so a column of an outer query, or
    // a repeated one, needs a slot of its own.
    if (!column.expression->is_slot() ||
        !query.root->produced_slots.contains(column.expression->index) ||
        !used_slots.insert(column.expression->index).second) {
      column.expression = assign_to_new_slot(column.expression, projection.assignments,
                                             fmt::format("{}.{}", alias, column.name));
    }
  }
  PlanNodePtr root =
      projection.assignments.empty() ? query.root : make_node(projection, {query.root});
  if (root->is_volatile && root->free_slots.empty() && !is_lateral && !scope_->rescans_input) {
    projection.runs_once = true;
    root = make_node(std::move(projection), {query.root});
  }
  return {std::move(root),
          {RangeEntry{.alias = std::string(alias), .columns = std::move(query.columns)}}};
}

Binder::FromItem Binder::bind_from_subquery(const PgQuery__RangeSubselect& range) {
  const std::string_view alias = get_alias(range.alias, "unnamed_subquery");
  const ScopedAssignment hidden(scope_->hides_entries, range.lateral == 0);
  FromItem item = make_derived_table(
      bind_query(
          *range.subquery->select_stmt,
          {.inherited_lock = scope_->find_lock_clause(alias),
           .is_rescanned = scope_->rescans_input ||
                           (range.lateral != 0 &&
                            !is_simple_query(*range.subquery->select_stmt, *context_.functions))}),
      alias, range.lateral != 0);
  item.entries[0].is_subquery = true;
  apply_alias(item.entries[0], range.alias);
  return item;
}

Binder::FromItem Binder::bind_from_function(const PgQuery__RangeFunction& range) {
  const NodeList functions = QUORATE_NODES(range, functions);
  if (range.n_coldeflist > 0 && functions.size() == 1 && range.ordinality == 0) {
    return bind_json_records(*get_list_items(*functions[0])[0], range);
  }
  SetFunctionNode node;
  RangeEntry entry{.alias = std::string(get_alias(
                       range.alias, derive_column_name(*get_list_items(*functions[0])[0])))};
  for (const Node* function : functions) {
    const NodeList parts = get_list_items(*function);
    if (range.n_coldeflist > 0 || !get_list_items(*parts[1]).empty()) {
      throw_unsupported("a column definition list for a function");
    }
    add_from_function(*parts[0], node, entry);
  }
  entry.is_scalar_function = entry.columns.size() == 1 && range.ordinality == 0;
  if (entry.columns.size() == 1 && range.alias != nullptr) {
    const ResolvedFunction& function = node.calls[0].function;
    if (function.definition == nullptr || function.definition->output_columns[0].name.empty()) {
      entry.columns[0].name = entry.alias;
    }
  }
  if (range.ordinality != 0) {
    node.ordinality_slot = allocate_slot(fmt::format("{}.ordinality", entry.alias));
    entry.columns.push_back(
        {"ordinality", make_slot_reference(*node.ordinality_slot, types::int8)});
  }
  apply_alias(entry, range.alias);
  PlanNodePtr root = make_node(std::move(node), {make_node(SingleRowNode{})});
  // PostgreSQL calls the function again only if an argument has changed.
  if (root->is_volatile && root->free_slots.empty()) {
    root = make_node(ProjectNode{.runs_once = true}, {root});
  }
  return {std::move(root), {std::move(entry)}};
}

// json_to_record(set) extracts each defined column from the object, or from each element.
Binder::FromItem Binder::bind_json_records(const Node& call, const PgQuery__RangeFunction& range) {
  const std::string name = derive_column_name(call);
  const bool is_set = name == "json_to_recordset" || name == "jsonb_to_recordset";
  if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || call.func_call->n_args != 1 ||
      (!is_set && name != "json_to_record" && name != "jsonb_to_record")) {
    throw_unsupported(fmt::format("a column definition list for function {}", name));
  }
  const Type json_type = name.starts_with("jsonb") ? types::jsonb : types::json;
  const std::string prefix = name.substr(0, name.find('_'));
  ExpressionList arguments = {
      coerce(bind_in_clause(*call.func_call->args[0], {.name = "functions in FROM"}), json_type)};
  SetFunctionCall source{.first_slot = allocate_slot(name)};
  if (is_set) {
    source.function = resolve_call(prefix + "_array_elements", arguments);
  }
  source.arguments = std::move(arguments);
  const ExpressionPtr object = make_slot_reference(source.first_slot, json_type);
  const auto make_text = [](std::string_view text) {
    return make_constant(Value::from_string(text), types::text);
  };

  BoundQuery query{
      make_node(SetFunctionNode{.calls = {std::move(source)}}, {make_node(SingleRowNode{})})};
  query.root =
      make_node(FilterNode{{make_json_object_check(make_named_call(prefix + "_typeof", {object}))}},
                {query.root});
  for (const Node* node : QUORATE_NODES(range, coldeflist)) {
    const std::string_view column_name = node->column_def->colname;
    const Type type = bind_type_name(*node->column_def->type_name);
    if (is_array_type(type)) {
      throw_unsupported(fmt::format("an array column in the definition list of {}", name));
    }
    ExpressionPtr value = make_operator("->>", {object, make_text(column_name)});
    if (type.is(types::json) || type.is(types::jsonb)) {
      // JSON null becomes NULL, and a string keeps its quotes.
      value = finish_expression(
          ExpressionKind::case_when, json_type,
          {make_expression(ExpressionKind::is_null, types::boolean, {value}),
           make_constant({}, json_type), make_operator("->", {object, make_text(column_name)})});
    }
    if (type.is(types::interval)) {
      // As in a literal, the modifier decides the unit of a bare number.
      value = coerce(relabel_expression(value, types::unknown), type);
    }
    query.columns.push_back({std::string(column_name),
                             coerce(coerce(value, type.drop_typmod(), CastContext::explicit_cast),
                                    type, CastContext::assignment)});
  }
  return make_derived_table(std::move(query), get_alias(range.alias, name));
}

void Binder::add_from_function(const Node& call, SetFunctionNode& node, RangeEntry& entry) {
  const std::string name = derive_column_name(call);
  const ScopedAssignment clause(scope_->clause, {.name = "functions in FROM"});
  const auto add_column = [&](const std::string& column_name, Type type) {
    const Slot slot = allocate_slot(fmt::format("{}.{}", entry.alias, column_name));
    entry.columns.push_back({column_name, make_slot_reference(slot, type)});
    return slot;
  };
  const auto add_call = [&](ExpressionList arguments) {
    ResolvedFunction function = resolve_call(name, arguments);
    const auto first_slot = static_cast<Slot>(body_.slot_names.size());
    for (const RecordField& field : function.output_columns) {
      add_column(field.name.empty() ? name : field.name, field.type);
    }
    const auto column_count = static_cast<std::uint32_t>(function.output_columns.size());
    node.calls.push_back({first_slot, column_count, std::move(function), std::move(arguments)});
  };

  const auto overloads = context_.functions->get_overloads(name);
  if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || overloads.empty() ||
      overloads[0]->kind != FunctionKind::set_returning) {
    const ExpressionPtr value = resolve_unknown_type(bind_expression(call));
    node.calls.push_back({.first_slot = add_column(name, value->type), .arguments = {value}});
    return;
  }
  try {
    ExpressionList arguments = bind_call_arguments(*call.func_call, name);
    if (name != "unnest" || arguments.size() <= 1) {
      add_call(std::move(arguments));
      return;
    }
    for (const ExpressionPtr& array : arguments) {
      add_call({array});
    }
  } catch (SqlError& error) {
    set_error_position(error, call.func_call->location);
    throw;
  }
}

Binder::FromItem Binder::bind_join(const PgQuery__JoinExpr& join) {
  const bool is_right = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
  const bool is_full = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
  const bool is_inner = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER;
  // PostgreSQL may keep the rows of any input but the preserved one of a left or right join. It
  // removes an inner join with a simple subquery that has no FROM.
  const auto is_removed = [&](const Node& input) {
    if (!is_inner || input.node_case != PG_QUERY__NODE__NODE_RANGE_SUBSELECT) {
      return false;
    }
    const PgQuery__SelectStmt& select = *input.range_subselect->subquery->select_stmt;
    return select.n_from_clause == 0 && select.n_values_lists <= 1 &&
           is_simple_query(select, *context_.functions);
  };
  const auto bind_input = [&](const Node& input, bool is_preserved) {
    const ScopedAssignment rescans(scope_->rescans_input, scope_->rescans_input && is_preserved);
    return bind_from_item(input);
  };
  FromItem left = bind_input(
      *join.larg, join.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT || is_removed(*join.rarg));

  // LATERAL items of the right side see the left side.
  const std::size_t outer_entry_count = scope_->entries.size();
  std::ranges::move(left.entries, std::back_inserter(scope_->entries));
  scope_->input_slots.insert_all(left.node->produced_slots);
  FromItem right = bind_input(*join.rarg, is_right || is_removed(*join.larg));
  std::move(scope_->entries.begin() + static_cast<std::ptrdiff_t>(outer_entry_count),
            scope_->entries.end(), left.entries.begin());
  scope_->entries.resize(outer_entry_count);
  scope_->input_slots.insert_all(right.node->produced_slots);
  if ((is_right || is_full) && right.node->free_slots.intersects(left.node->produced_slots)) {
    throw SqlError(SqlState::invalid_column_reference, "invalid reference to FROM-clause entry")
        .with_detail("The combining JOIN type must be INNER or LEFT for a LATERAL reference.");
  }

  JoinNode node{.kind = is_inner ? JoinKind::inner : is_full ? JoinKind::full : JoinKind::left};
  std::size_t merged_count = 0;
  RangeEntry joined{
      .alias = std::string(get_alias(join.alias, "")),
      .columns = merge_join_columns(join, left, right, node.conditions, merged_count)};
  if (join.quals != nullptr) {
    std::vector<RangeEntry> inputs = left.entries;
    append_entries(inputs, right.entries);
    const ScopedAssignment visible_entries(scope_->entries, std::move(inputs));
    append_conjuncts(node.conditions, bind_condition(*join.quals, {.name = "JOIN conditions"}));
  }
  if (is_right || is_full) {
    mark_nullable_side(left);
  }
  if (!is_inner && !is_right) {
    mark_nullable_side(right);
  }

  FromItem result{make_node(
      std::move(node), {is_right ? right.node : left.node, is_right ? left.node : right.node})};
  if (join.alias == nullptr) {
    result.entries = std::move(left.entries);
    append_entries(result.entries, std::move(right.entries));
    if (join.join_using_alias != nullptr) {
      const auto merged = std::span(joined.columns).first(merged_count);
      append_entries(result.entries, {RangeEntry{.alias = join.join_using_alias->aliasname,
                                                 .columns = {merged.begin(), merged.end()}}});
    }
    std::erase_if(result.entries, [](const RangeEntry& entry) { return entry.alias.empty(); });
    for (RangeEntry& entry : result.entries) {
      entry.exposes_columns = false;
    }
  }
  apply_alias(joined, join.alias);
  result.entries.push_back(std::move(joined));
  return result;
}

std::vector<ScopeColumn> Binder::merge_join_columns(const PgQuery__JoinExpr& join,
                                                    const FromItem& left, const FromItem& right,
                                                    ExpressionList& conditions,
                                                    std::size_t& merged_count) {
  std::vector<ScopeColumn> left_columns = list_exposed_columns(left.entries);
  std::vector<ScopeColumn> right_columns = list_exposed_columns(right.entries);
  std::vector<std::string> names = get_strings(QUORATE_NODES(join, using_clause));
  if (join.is_natural != 0) {
    for (const ScopeColumn& column : left_columns) {
      if (std::ranges::count(right_columns, column.name, &ScopeColumn::name) > 0) {
        names.push_back(column.name);
      }
    }
  }
  std::vector<ScopeColumn> columns;
  for (const std::string& name : names) {
    if (std::ranges::count(columns, name, &ScopeColumn::name) > 0) {
      throw_sql_error(SqlState::duplicate_column,
                      "column name \"{}\" appears more than once in USING clause", name);
    }
    ScopeColumn left_column = take_join_column(left_columns, name, "left");
    ScopeColumn right_column = take_join_column(right_columns, name, "right");
    ExpressionList sides = {use_column(left_column), use_column(right_column)};
    const Type type = coerce_to_common_type(sides, "JOIN/USING");
    conditions.push_back(make_operator("=", {left_column.expression, right_column.expression}));
    if (join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL) {
      columns.push_back({name, finish_expression(ExpressionKind::coalesce, type, sides)});
    } else {
      const bool is_right = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
      columns.push_back(is_right ? right_column : left_column);
      columns.back().expression = relabel_expression(sides[is_right ? 1 : 0], type);
    }
  }
  merged_count = columns.size();
  if (bindings_ != nullptr) {
    bindings_->merged_names.emplace(&join, std::move(names));
  }
  std::ranges::move(left_columns, std::back_inserter(columns));
  std::ranges::move(right_columns, std::back_inserter(columns));
  return columns;
}

void Binder::mark_nullable_side(FromItem& side) {
  for (const auto& [table, clause] : scope_->locked_tables) {
    if (side.node->produced_slots.contains(table->first_slot)) {
      throw SqlError(SqlState::feature_not_supported,
                     "FOR UPDATE cannot be applied to the nullable side of an outer join");
    }
  }
  for (const CommonTableBinding* binding : open_recursive_tables_) {
    if (side.node->free_slots.contains(binding->work_table.iteration_slot)) {
      throw_sql_error(SqlState::invalid_recursion,
                      "recursive reference to query \"{}\" must not appear within an outer join",
                      binding->name);
    }
  }
  ProjectNode projection;
  ExpressionPtr marker;
  for (RangeEntry& entry : side.entries) {
    if (entry.presence_test != nullptr || entry.alias.empty()) {
      continue;
    }
    ExpressionPtr non_null_value;
    if (entry.table != nullptr && !entry.table->indexes.empty()) {
      non_null_value = entry.table->indexes[0].keys[0];
    } else {
      if (marker == nullptr) {
        marker = assign_to_new_slot(make_constant(Value::from_bool(true), types::boolean),
                                    projection.assignments, fmt::format("{}.*", entry.alias));
      }
      non_null_value = marker;
    }
    entry.presence_test =
        make_expression(ExpressionKind::is_not_null, types::boolean, {non_null_value});
  }
  if (marker != nullptr) {
    side.node = make_node(std::move(projection), {side.node});
  }
}

void Binder::append_entries(std::vector<RangeEntry>& entries,
                            std::vector<RangeEntry> new_entries) const {
  const std::size_t existing_count = entries.size();
  for (RangeEntry& entry : new_entries) {
    for (const RangeEntry& existing : std::span(entries).first(existing_count)) {
      // In views, earlier releases added an alias when a column was renamed.
      const bool are_different_relations =
          entry.relation != nullptr && existing.relation != nullptr &&
          entry.relation != existing.relation &&
          (!open_views_.empty() || (!entry.has_explicit_alias && !existing.has_explicit_alias));
      if (!entry.alias.empty() && entry.alias == existing.alias && !are_different_relations) {
        throw_sql_error(SqlState::duplicate_alias, "table name \"{}\" specified more than once",
                        entry.alias);
      }
    }
    entries.push_back(std::move(entry));
  }
}

}  // namespace quorate::sql
