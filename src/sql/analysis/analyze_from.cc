#include <algorithm>

#include "sql/analysis/bound_names.h"
#include "sql/analysis/column_names.h"
#include "sql/analysis/query_analyzer.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/statement_variables.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/routine.h"
#include "sql/functions/registry.h"

namespace quorate::sql {
namespace {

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

JoinKind get_join_kind(PgQuery__JoinType type) {
  return type == PG_QUERY__JOIN_TYPE__JOIN_LEFT    ? JoinKind::left
         : type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ? JoinKind::right
         : type == PG_QUERY__JOIN_TYPE__JOIN_FULL  ? JoinKind::full
                                                   : JoinKind::inner;
}

// The name that a function gives its only column, or the empty string.
std::string get_declared_column_name(const ResolvedExpression& call, const Catalog& catalog) {
  if (call.call != nullptr && call.get_overload().routine_oid != 0) {
    const auto& parameters = catalog.resolve_routine(call.get_overload().routine_oid).parameters;
    const auto output = std::ranges::find_if(parameters, &RoutineParameter::is_output);
    return output != parameters.end() ? output->name : "";
  }
  return call.kind == ResolvedKind::set_call ? call.get_overload().output_columns[0].name : "";
}

// The ranges that a FROM item defines and reads, at any depth.
struct ItemRanges final : TreeVisitor {
  explicit ItemRanges(const FromItem& item) { walk_tree(item, *this); }

  bool visit_expression(const ResolvedExpression& expression, std::size_t /*depth*/) override {
    if (expression.reads_range()) {
      read_ranges.insert(expression.range);
    }
    return true;
  }
  void visit_item(const FromItem& item) override { defined_ranges.insert(item.range); }

  std::set<RangeId> defined_ranges;
  std::set<RangeId> read_ranges;
};

void reject_lateral_reference(const FromItem& left, const FromItem& right) {
  const ItemRanges ranges(right);
  visit_from_items(left, [&](const FromItem& item) {
    if (ranges.read_ranges.contains(item.range)) {
      throw SqlError(SqlState::invalid_column_reference, "invalid reference to FROM-clause entry")
          .with_detail("The combining JOIN type must be INNER or LEFT for a LATERAL reference.");
    }
  });
}

}  // namespace

void QueryAnalyzer::analyze_from_clause(NodeList items) {
  for (const Node* node : items) {
    AnalyzedItem analyzed = analyze_from_item(*node);
    names_.append_entries(get_scope().entries, std::move(analyzed.entries));
    get_query().from.push_back(std::move(analyzed.item));
  }
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_from_item(const Node& node) {
  check_stack_space();
  context_.check_interrupts();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return analyze_relation(*node.range_var);
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
      return analyze_from_subquery(*node.range_subselect);
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
      return analyze_from_function(*node.range_function);
    case PG_QUERY__NODE__NODE_JOIN_EXPR:
      return analyze_join(*node.join_expr);
    case PG_QUERY__NODE__NODE_RANGE_TABLE_SAMPLE:
      throw_unsupported("TABLESAMPLE");
    default:
      throw_unsupported("XMLTABLE");
  }
}

const Relation& QueryAnalyzer::resolve_relation(const PgQuery__RangeVar& range) {
  try {
    context_.catalog->require_current_database(range.catalogname);
    const BoundNameScope bound_name(context_, options_.bound_names, range.relname);
    const Relation& relation =
        context_.catalog->resolve_relation({range.schemaname, range.relname}, context_.search_path);
    coercer_.record_relation_schema(relation.schema_oid);
    if (options_.name_record != nullptr && *range.schemaname == '\0') {
      options_.name_record->schema_oids[range.location] = relation.schema_oid;
    }
    if (relation.kind == RelationKind::composite_type) {
      throw_sql_error(SqlState::wrong_object_type, "\"{}\" is a composite type", relation.name);
    }
    return relation;
  } catch (SqlError& error) {
    coercer_.set_error_position(error, range.location);
    throw;
  }
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::finish_item(FromItem item, RangeEntry entry,
                                                       const PgQuery__Alias* alias) {
  std::vector<const Node*> column_aliases;
  std::size_t leading_alias_count = 0;
  if (alias != nullptr) {
    entry.alias = alias->aliasname;
    entry.has_explicit_alias = true;
    const StoredTextRules* rules = options_.stored_text_rules;
    std::ranges::copy_if(
        QUORATE_NODES(*alias, colnames), std::back_inserter(column_aliases),
        [&](const Node* name) { return rules == nullptr || !rules->is_stale_alias(*name); });
    // A later column of a function's row type precedes the ordinality and the next function.
    if (options_.bound_names != nullptr && item.find_source<FunctionSource>() != nullptr) {
      std::vector<ScopeColumn> bound_columns;
      std::ranges::copy_if(entry.columns, std::back_inserter(bound_columns),
                           [&](const ScopeColumn& column) {
                             return options_.bound_names->contains_column(column.attribute);
                           });
      apply_column_aliases(bound_columns, column_aliases, "table", entry.alias);
      for (const ScopeColumn& column : bound_columns) {
        entry.columns[column.index].name = column.name;
      }
    } else {
      apply_column_aliases(entry.columns, column_aliases, "table", entry.alias);
      leading_alias_count = column_aliases.size();
    }
  }
  item.range = entry.range;
  item.alias = entry.relation == nullptr || alias != nullptr ? entry.alias : "";
  item.has_alias_list = !column_aliases.empty();
  if (entry.relation != nullptr || item.find_source<JoinSource>() != nullptr) {
    std::ranges::transform(std::span(entry.columns).first(column_aliases.size()),
                           std::back_inserter(item.renamed_columns),
                           &ScopeColumn::make_named_reference);
  } else {
    std::ranges::transform(entry.columns, std::back_inserter(item.column_names),
                           &ScopeColumn::name);
  }
  if (!entry.is_subquery && item.find_source<JoinSource>() == nullptr) {
    column_count_ += entry.columns.size();
    if (column_count_ > max_slot_count) {
      throw_plan_too_complex(fmt::format("{} columns", max_slot_count));
    }
  }
  if (keeps_unbound_columns_) {
    names_.hide_uncounted_columns(entry);
  } else {
    names_.hide_unbound_columns(entry, leading_alias_count);
  }
  AnalyzedItem result{std::move(item)};
  result.entries.push_back(std::move(entry));
  return result;
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_relation(const PgQuery__RangeVar& range) {
  if (CommonTableBinding* binding =
          *range.schemaname == '\0' ? find_common_table(range.relname) : nullptr) {
    return analyze_common_table_reference(*binding, range.alias);
  }
  if (options_.variables != nullptr && *range.schemaname == '\0' &&
      options_.variables->tables.contains(range.relname)) {
    FunctionSource source;
    RangeEntry entry{.alias = range.relname, .range = names_.allocate_range()};
    add_from_call(make_resolved_call(ResolvedKind::set_call,
                                     {options_.variables->tables.at(range.relname)}, {}),
                  {}, {}, source, entry);
    return finish_item({.source = std::move(source)}, std::move(entry), range.alias);
  }
  const Relation& relation = resolve_relation(range);
  return finish_item(
      {.source = RelationSource{relation.oid, relation.partitioning && range.inh == 0}},
      names_.make_relation_entry(relation, relation.name, names_.allocate_range()), range.alias);
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_from_subquery(
    const PgQuery__RangeSubselect& range) {
  const ScopedAssignment hidden(get_scope().hides_entries, range.lateral == 0);
  const QueryPtr query = analyze_select(*range.subquery->select_stmt);
  RangeEntry entry{
      .alias = "unnamed_subquery", .range = names_.allocate_range(), .is_subquery = true};
  for (const NamedValue& column : query->get_columns()) {
    entry.add_column(column);
  }
  return finish_item({.source = SubquerySource{query}, .is_lateral = range.lateral != 0},
                     std::move(entry), range.alias);
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_from_function(
    const PgQuery__RangeFunction& range) {
  const ScopedAssignment clause(get_scope().clause, {.name = "functions in FROM"});
  const NodeList functions = QUORATE_NODES(range, functions);
  const Node& first_call = *get_list_items(*functions[0])[0];
  if (range.n_coldeflist > 0 && (functions.size() > 1 || range.ordinality != 0)) {
    throw SqlError(SqlState::syntax_error,
                   "here, a column definition list must follow its function inside ROWS FROM()");
  }
  if (const std::string name = derive_column_name(first_call);
      range.n_coldeflist > 0 &&
      (name.starts_with("json_to_record") || name.starts_with("jsonb_to_record"))) {
    return analyze_json_records(first_call, range);
  }
  FunctionSource source{.has_ordinality = range.ordinality != 0};
  RangeEntry entry{.alias = derive_column_name(first_call), .range = names_.allocate_range()};
  for (const Node* function : functions) {
    const NodeList parts = get_list_items(*function);
    for (const ResolvedPtr& call : analyze_from_calls(*parts[0])) {
      add_from_call(
          call, derive_column_name(*parts[0]),
          range.n_coldeflist > 0 ? QUORATE_NODES(range, coldeflist) : get_list_items(*parts[1]),
          source, entry);
    }
  }
  const ResolvedExpression& call = *source.calls[0];
  const bool is_scalar = entry.columns.size() == 1 && call.kind != ResolvedKind::record_columns;
  entry.is_scalar_function = is_scalar && !source.has_ordinality;
  if (source.calls.size() == 1 && !source.has_ordinality && is_composite_type(call.type)) {
    entry.row_type = call.type.get_base_type();
  }
  entry.has_fixed_row = !is_composite_type(entry.row_type);
  if (is_scalar && range.alias != nullptr &&
      get_declared_column_name(call, *context_.catalog).empty()) {
    entry.columns[0].name = range.alias->aliasname;
  }
  if (source.has_ordinality) {
    entry.add_column("ordinality", types::int8);
  }
  const bool is_lateral =
      range.lateral != 0 || std::ranges::any_of(source.calls, [&](const ResolvedPtr& call) {
        return reads_ranges(*call, get_scope().ranges);
      });
  return finish_item({.source = std::move(source), .is_lateral = is_lateral}, std::move(entry),
                     range.alias);
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_json_records(
    const Node& call, const PgQuery__RangeFunction& range) {
  const std::string name = derive_column_name(call);
  JsonRecordSource source{.is_set = name == "json_to_recordset" || name == "jsonb_to_recordset"};
  if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || call.func_call->n_args != 1 ||
      (!source.is_set && name != "json_to_record" && name != "jsonb_to_record")) {
    throw_unsupported(fmt::format("a column definition list for function {}", name));
  }
  source.document = coercer_.coerce(analyze_expression(*call.func_call->args[0]),
                                    name.starts_with("jsonb") ? types::jsonb : types::json);
  RangeEntry entry{.alias = name, .range = names_.allocate_range()};
  for (const Node* node : QUORATE_NODES(range, coldeflist)) {
    const Type type =
        apply_collation(node->column_def->coll_clause,
                        coercer_.resolve_type(*node->column_def->type_name), context_);
    if (is_array_type(type)) {
      throw_unsupported(fmt::format("an array column in the definition list of {}", name));
    }
    source.columns.push_back({node->column_def->colname, type});
    entry.add_column(node->column_def->colname, type);
  }
  const bool is_lateral = range.lateral != 0 || reads_ranges(*source.document, get_scope().ranges);
  return finish_item({.source = std::move(source), .is_lateral = is_lateral}, std::move(entry),
                     range.alias);
}

ResolvedList QueryAnalyzer::analyze_from_calls(const Node& call) {
  if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) {
    return {coercer_.resolve_unknown_type(analyze_expression(call))};
  }
  try {
    if (derive_column_name(call) != "unnest" || call.func_call->n_args <= 1) {
      return {analyze_function_call(*call.func_call, /*is_from_item=*/true)};
    }
    ResolvedList calls;
    for (const ResolvedPtr& array : analyze_call_arguments(*call.func_call, "unnest")) {
      ResolvedList arguments = {array};
      ResolvedFunction function = coercer_.resolve_call("unnest", arguments);
      calls.push_back(
          make_resolved_call(ResolvedKind::set_call, {std::move(function)}, std::move(arguments)));
    }
    return calls;
  } catch (SqlError& error) {
    coercer_.set_error_position(error, call.func_call->location);
    throw;
  }
}

void QueryAnalyzer::add_from_call(ResolvedPtr call, std::string_view name, NodeList definitions,
                                  FunctionSource& source, RangeEntry& entry) {
  RecordShape fields = names_.find_shape(*call);
  const bool needs_definitions = fields == nullptr && call->type.is(types::record);
  if (!definitions.empty() && !needs_definitions) {
    throw SqlError(SqlState::syntax_error,
                   "a column definition list is only allowed for functions returning \"record\"");
  }
  if (!definitions.empty()) {
    auto defined = std::make_shared<std::vector<RecordField>>();
    for (const Node* node : definitions) {
      defined->push_back(
          {node->column_def->colname,
           apply_collation(node->column_def->coll_clause,
                           coercer_.resolve_type(*node->column_def->type_name), context_)});
    }
    fields = std::move(defined);
  } else if (needs_definitions && call->call != nullptr && call->get_overload().routine_oid != 0) {
    throw SqlError(SqlState::syntax_error,
                   "a column definition list is required for functions returning \"record\"");
  }
  const bool is_expanded =
      call->kind == ResolvedKind::set_call && call->call->function.output_columns.size() > 1;
  if (fields == nullptr || (!is_expanded && options_.stored_text_rules != nullptr)) {
    const std::string declared_name = get_declared_column_name(*call, *context_.catalog);
    entry.add_column(declared_name.empty() ? std::string(name) : declared_name, call->type);
    source.calls.push_back(std::move(call));
    return;
  }
  for (const RecordField& field : *fields) {
    entry.add_column(field.name, field.type);
    if (is_composite_type(call->type)) {
      const Relation& relation = context_.catalog->get_relation(call->type.oid);
      entry.columns.back().attribute = {relation.oid, *relation.find_column(field.name)};
    }
  }
  const std::size_t index = is_composite_type(call->type)
                                ? context_.catalog->get_relation(call->type.oid).columns.size()
                                : std::min<std::size_t>(definitions.size(), 1);
  source.calls.push_back(is_expanded ? call
                                     : make_resolved({.kind = ResolvedKind::record_columns,
                                                      .type = call->type,
                                                      .arguments = {call},
                                                      .index = static_cast<std::uint32_t>(index),
                                                      .record_shape = fields}));
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_join(const PgQuery__JoinExpr& join) {
  // The alias list counts the columns of both inputs.
  const ScopedAssignment keeps_columns(
      keeps_unbound_columns_,
      keeps_unbound_columns_ ||
          (options_.bound_names != nullptr && !options_.bound_names->has_aliased_columns &&
           join.alias != nullptr && join.alias->n_colnames > 0));
  std::vector<RangeEntry>& scope_entries = get_scope().entries;
  AnalyzedItem left = analyze_from_item(*join.larg);
  // LATERAL items of the right side see the left side.
  const std::size_t outer_entry_count = scope_entries.size();
  std::ranges::move(left.entries, std::back_inserter(scope_entries));
  AnalyzedItem right = analyze_from_item(*join.rarg);
  std::ranges::move(std::span(scope_entries).subspan(outer_entry_count), left.entries.begin());
  scope_entries.resize(outer_entry_count);

  JoinSource source{.kind = get_join_kind(join.jointype)};
  if (source.kind == JoinKind::right || source.kind == JoinKind::full) {
    reject_lateral_reference(left.item, right.item);
    reject_recursive_reference(left.item);
  }
  if (source.kind == JoinKind::left || source.kind == JoinKind::full) {
    reject_recursive_reference(right.item);
  }
  RangeEntry joined{.range = names_.allocate_range(),
                    .columns = merge_join_columns(join, left, right, source)};
  for (ScopeColumn& column : joined.columns) {
    column.is_unbound =
        keeps_unbound_columns_ && !options_.bound_names->contains_column(column.attribute);
  }
  if (!keeps_unbound_columns_ && names_.counts_unbound_columns(StarPosition::selected_row)) {
    const auto merged = std::span(joined.columns).first(source.merged_columns.size());
    joined.join_columns.assign(merged.begin(), merged.end());
    // The last entry of an input exposes its columns.
    for (const AnalyzedItem* input : {&left, &right}) {
      std::ranges::copy_if(names_.list_counted_columns(input->entries.back()),
                           std::back_inserter(joined.join_columns), [&](const ScopeColumn& column) {
                             return std::ranges::count(merged, column.name, &ScopeColumn::name) ==
                                    0;
                           });
    }
  }
  std::vector<RangeEntry> entries = std::move(left.entries);
  if (join.alias == nullptr || join.quals != nullptr) {
    names_.append_entries(entries, std::move(right.entries));
  }
  // ON sees only the inputs of this join.
  scope_entries.swap(entries);
  source.condition = analyze_condition(join.quals, {.name = "JOIN conditions"});
  scope_entries.swap(entries);
  // A NATURAL join may have no common column.
  if (join.quals == nullptr && source.merged_columns.empty() && source.kind != JoinKind::inner) {
    source.condition = make_resolved_constant(Value::from_bool(true), types::boolean);
  }

  if (join.alias != nullptr) {
    entries.clear();
  } else if (join.join_using_alias != nullptr) {
    const auto merged = std::span(joined.columns).first(source.merged_columns.size());
    source.using_range = names_.allocate_range();
    source.using_alias = join.join_using_alias->aliasname;
    names_.append_entries(
        entries, {{source.using_alias, source.using_range, {merged.begin(), merged.end()}}});
  }
  std::erase_if(entries, [](const RangeEntry& entry) { return entry.alias.empty(); });
  for (RangeEntry& entry : entries) {
    entry.exposes_columns = false;
  }
  source.inputs.reserve(2);
  source.inputs.push_back(std::move(left.item));
  source.inputs.push_back(std::move(right.item));
  AnalyzedItem result = finish_item({.source = std::move(source)}, std::move(joined), join.alias);
  entries.push_back(std::move(result.entries[0]));
  result.entries = std::move(entries);
  return result;
}

std::vector<ScopeColumn> QueryAnalyzer::merge_join_columns(const PgQuery__JoinExpr& join,
                                                           const AnalyzedItem& left,
                                                           const AnalyzedItem& right,
                                                           JoinSource& source) {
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
    const ScopeColumn left_column = take_join_column(left_columns, name, "left");
    columns.push_back(
        merge_column(left_column, take_join_column(right_columns, name, "right"), source));
  }
  std::ranges::move(left_columns, std::back_inserter(columns));
  std::ranges::move(right_columns, std::back_inserter(columns));
  return columns;
}

ScopeColumn QueryAnalyzer::merge_column(const ScopeColumn& left, const ScopeColumn& right,
                                        JoinSource& source) {
  MergedColumn& merged = source.merged_columns.emplace_back(
      MergedColumn{left.name, left.make_reference(), right.make_reference()});
  const Type type = select_common_type(std::array{left.type, right.type}, "JOIN/USING",
                                       coercer_.get_type_catalog());
  merged.condition = coercer_.make_operator("=", {merged.left, merged.right});
  // An inner join prefers the column that needs no conversion.
  const bool is_right =
      source.kind == JoinKind::right || (source.kind == JoinKind::inner && left.type != type &&
                                         right.type == type && !options_.uses_version_3_types);
  const ScopeColumn& chosen = is_right ? right : left;
  if (source.kind == JoinKind::full) {
    merged.value = make_resolved(
        ResolvedKind::coalesce, type,
        {coercer_.coerce_exactly(merged.left, type), coercer_.coerce_exactly(merged.right, type)});
  } else {
    merged.value = coercer_.coerce_exactly(is_right ? merged.right : merged.left, type);
    if (chosen.type == type) {
      return chosen;
    }
  }
  return {.name = left.name, .type = type, .merged_value = merged.value};
}

void QueryAnalyzer::reject_recursive_reference(const FromItem& nullable_side) const {
  for (const CommonTableBinding* binding : open_recursive_tables_) {
    if (binding->self_reference &&
        ItemRanges(nullable_side).defined_ranges.contains(*binding->self_reference)) {
      throw_sql_error(SqlState::invalid_recursion,
                      "recursive reference to query \"{}\" must not appear within an outer join",
                      binding->name);
    }
  }
}

}  // namespace quorate::sql
