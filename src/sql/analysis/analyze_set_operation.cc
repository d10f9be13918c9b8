// Set operations and WITH queries.

#include <algorithm>

#include "sql/analysis/collation_derivation.h"
#include "sql/analysis/query_analyzer.h"
#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

bool mentions_relation(const Node& query, std::string_view name) {
  bool is_mentioned = false;
  visit_nodes(query, [&](const Node& node) {
    is_mentioned |= node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
                    *node.range_var->schemaname == '\0' && node.range_var->relname == name;
    return !is_mentioned;
  });
  return is_mentioned;
}

std::vector<NamedValue> list_table_columns(const PgQuery__CommonTableExpr& definition,
                                           const ResolvedQuery& query) {
  std::vector<NamedValue> columns(query.get_columns().begin(), query.get_columns().end());
  apply_column_aliases(columns, QUORATE_NODES(definition, aliascolnames), "WITH query",
                       definition.ctename);
  return columns;
}

}  // namespace

void QueryAnalyzer::combine_queries(const PgQuery__SelectStmt& select, const MutableQuery& left,
                                    const MutableQuery& right) {
  const SetOperation operation{
      .set_operator = select.op == PG_QUERY__SET_OPERATION__SETOP_UNION ? SetOperator::set_union
                      : select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT
                          ? SetOperator::intersect
                          : SetOperator::except,
      .keeps_duplicates = select.all != 0,
      .left = left,
      .right = right};
  if (left->column_count != right->column_count) {
    throw_sql_error(SqlState::syntax_error, "each {} query must have the same number of columns",
                    operation.get_keyword());
  }
  std::vector<RecordField> columns;
  for (std::size_t index = 0; index < left->column_count; ++index) {
    ResolvedPtr& left_value = left->targets[index].value;
    ResolvedPtr& right_value = right->targets[index].value;
    Type type = select_common_type(std::array{left_value->type, right_value->type},
                                   operation.get_keyword(), coercer_.get_type_catalog());
    for (ResolvedPtr* value : {&left_value, &right_value}) {
      if ((*value)->type.is(types::unknown)) {
        *value = coercer_.coerce(*value, type);
      }
    }
    type.collation = merge_collations(std::array{left_value, right_value}).collation;
    if (operation.set_operator != SetOperator::set_union || !operation.keeps_duplicates) {
      coercer_.require_comparable_type(type, "equality");
      // A hash table would not compare the rows that differ in those fields.
      if (const auto field_types = coercer_.find_dissimilar_fields(*left_value, *right_value)) {
        require_similar_fields(field_types->first, field_types->second);
      }
    }
    columns.push_back({left->targets[index].name, type});
  }
  get_query().set_operation = operation;
  define_result_columns(columns);
}

void QueryAnalyzer::analyze_with_clause(const PgQuery__WithClause* clause) {
  if (clause == nullptr) {
    return;
  }
  get_query().has_recursive_keyword = clause->recursive != 0;
  std::vector<const PgQuery__CommonTableExpr*> definitions;
  absl::flat_hash_set<std::string_view> names;
  for (const Node* node : QUORATE_NODES(*clause, ctes)) {
    definitions.push_back(node->common_table_expr);
    if (!names.insert(definitions.back()->ctename).second) {
      throw_sql_error(SqlState::duplicate_alias, "WITH query name \"{}\" specified more than once",
                      definitions.back()->ctename);
    }
  }
  for (auto next = definitions.begin(); next != definitions.end(); ++next) {
    if (clause->recursive != 0) {
      // A query may name a later one, which is then bound first.
      const auto ready = std::find_if(next, definitions.end(), [&](const auto* candidate) {
        context_.check_interrupts();
        return std::none_of(next, definitions.end(), [&](const auto* other) {
          return other != candidate && mentions_relation(*candidate->ctequery, other->ctename);
        });
      });
      if (ready == definitions.end()) {
        throw SqlError(SqlState::feature_not_supported,
                       "mutual recursion between WITH items is not implemented");
      }
      std::rotate(next, ready, ready + 1);
    }
    analyze_common_table(
        **next, clause->recursive != 0 && mentions_relation(*(*next)->ctequery, (*next)->ctename));
  }
}

void QueryAnalyzer::analyze_common_table(const PgQuery__CommonTableExpr& definition,
                                         bool may_be_recursive) {
  if (definition.search_clause != nullptr || definition.cycle_clause != nullptr) {
    throw_unsupported("SEARCH or CYCLE in a WITH query");
  }
  Scope& scope = get_scope();
  const Node& statement = *definition.ctequery;
  const bool is_select = statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT;
  if (!is_select && scope.parent != nullptr) {
    throw SqlError(SqlState::feature_not_supported,
                   "WITH clause containing a data-modifying statement must be at the top level");
  }
  if (statement.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) {
    throw_unsupported("MERGE in a WITH query");
  }

  const RangeId id = names_.allocate_range();
  QueryPtr query = may_be_recursive ? nullptr : analyze_any_statement(statement);
  CommonTableBinding& binding = *scope.common_tables.emplace_back(
      std::make_unique<CommonTableBinding>(CommonTableBinding{definition.ctename, id}));
  if (may_be_recursive) {
    query = analyze_recursive_query(definition, binding);
  }
  binding.state = CommonTableBinding::State::complete;
  binding.columns = list_table_columns(definition, *query);
  binding.has_returning = is_select || !binding.columns.empty();
  scope.query->common_tables.push_back(
      {.id = id,
       .name = binding.name,
       .column_aliases = get_strings(QUORATE_NODES(definition, aliascolnames)),
       .query = std::move(query),
       .materialization =
           definition.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways
               ? Materialization::always
           : definition.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeNever
               ? Materialization::never
               : Materialization::automatic,
       .is_recursive = binding.self_reference.has_value()});
}

QueryPtr QueryAnalyzer::analyze_recursive_query(const PgQuery__CommonTableExpr& definition,
                                                CommonTableBinding& binding,
                                                std::vector<std::size_t> base_type_indexes) {
  const Node& statement = *definition.ctequery;
  if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT ||
      statement.select_stmt->op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    // It is valid only if an inner WITH query hides its name.
    binding.state = CommonTableBinding::State::in_other_statement;
    return analyze_any_statement(statement);
  }
  const PgQuery__SelectStmt& select = *statement.select_stmt;
  if (select.n_sort_clause > 0 || select.limit_count != nullptr || select.limit_offset != nullptr ||
      select.n_locking_clause > 0) {
    throw_unsupported("ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
  }
  std::optional<NestedScope> scope(std::in_place, names_);
  QueryPtr query = (*scope)->query;
  binding.state = CommonTableBinding::State::in_initial_term;
  analyze_with_clause(select.with_clause);
  const MutableQuery initial = analyze_select(*select.larg);

  binding.state = CommonTableBinding::State::in_recursive_term;
  binding.columns = list_table_columns(definition, *initial);
  for (NamedValue& column : binding.columns) {
    // Only the type carries over: later iterations may yield records with other fields.
    column = {column.name, make_placeholder(0, column.value->type)};
  }
  for (const std::size_t index : base_type_indexes) {
    auto& value = binding.columns[index].value;
    value = make_resolved_constant({}, value->type.get_base_type());
  }
  binding.subquery_depth = subquery_depth_;
  open_recursive_tables_.push_back(&binding);
  combine_queries(select, initial, analyze_select(*select.rarg, UnknownTypes::keep));
  open_recursive_tables_.pop_back();

  const std::size_t base_type_count = base_type_indexes.size();
  for (std::size_t index = 0; binding.self_reference && index < initial->column_count; ++index) {
    const Type initial_type = initial->targets[index].value->type;
    const Type type = query->targets[index].value->type;
    if (type.get_base_type() != initial_type.get_base_type()) {
      throw SqlError(SqlState::datatype_mismatch,
                     fmt::format("recursive query \"{}\" column {} has type {} in non-recursive "
                                 "term but type {} overall",
                                 binding.name, index + 1,
                                 format_type(initial_type, coercer_.get_type_catalog()),
                                 format_type(type, coercer_.get_type_catalog())))
          .with_hint("Cast the output of the non-recursive term to the correct type.");
    }
    if (type.collation != initial_type.collation &&
        (initial_type.collation || type.collation.has_unicode_rules())) {
      throw_sql_error(
          SqlState::collation_mismatch,
          R"(recursive query "{}" column {} has collation "{}" in non-recursive term but collation "{}" overall)",
          binding.name, index + 1, initial_type.collation.get_name(), type.collation.get_name());
    }
    if (type != initial_type && std::ranges::count(base_type_indexes, index) == 0) {
      base_type_indexes.push_back(index);
    }
  }
  if (base_type_indexes.size() > base_type_count) {
    // The recursive term yields values that the domain has not checked, so it must not read them
    // as values of the domain.
    scope.reset();
    binding.self_reference.reset();
    return analyze_recursive_query(definition, binding, std::move(base_type_indexes));
  }
  return query;
}

CommonTableBinding* QueryAnalyzer::find_common_table(std::string_view name) const {
  for (const Scope* scope = &get_scope(); scope != nullptr; scope = scope->parent) {
    for (const auto& candidate : scope->common_tables) {
      if (candidate->name == name) {
        return candidate.get();
      }
    }
  }
  return nullptr;
}

QueryAnalyzer::AnalyzedItem QueryAnalyzer::analyze_common_table_reference(
    CommonTableBinding& binding, const PgQuery__Alias* alias) {
  if (binding.state == CommonTableBinding::State::in_other_statement) {
    throw_sql_error(SqlState::invalid_recursion,
                    "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                    "recursive-term",
                    binding.name);
  }
  if (!binding.has_returning) {
    throw_sql_error(SqlState::feature_not_supported,
                    "WITH query \"{}\" does not have a RETURNING clause", binding.name);
  }
  RangeEntry entry{.alias = binding.name, .range = names_.allocate_range()};
  CommonTableSource source{binding.id};
  for (const NamedValue& column : binding.columns) {
    entry.add_column(column);
    source.column_types.push_back(column.value->type);
  }
  if (binding.state != CommonTableBinding::State::complete) {
    const std::string_view misuse = binding.state == CommonTableBinding::State::in_initial_term
                                        ? "within its non-recursive term"
                                    : subquery_depth_ != binding.subquery_depth
                                        ? "within a subquery"
                                    : binding.self_reference ? "more than once"
                                                             : "";
    if (!misuse.empty()) {
      throw_sql_error(SqlState::invalid_recursion,
                      "recursive reference to query \"{}\" must not appear {}", binding.name,
                      misuse);
    }
    binding.self_reference = entry.range;
    get_scope().has_recursive_reference = true;
  }
  return finish_item({.source = std::move(source)}, std::move(entry), alias);
}

}  // namespace quorate::sql
