// Set operations and WITH queries.

#include <algorithm>

#include "sql/planner/binder.h"

namespace quorate::sql {
namespace {

std::string_view get_operation_name(const PgQuery__SelectStmt& select) {
  return select.op == PG_QUERY__SET_OPERATION__SETOP_UNION       ? "UNION"
         : select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT ? "INTERSECT"
                                                                 : "EXCEPT";
}

void require_equal_widths(const PgQuery__SelectStmt& select, const BoundQuery& left,
                          const BoundQuery& right) {
  if (left.columns.size() != right.columns.size()) {
    throw_sql_error(SqlState::syntax_error, "each {} query must have the same number of columns",
                    get_operation_name(select));
  }
}

bool mentions_relation(const Node& query, std::string_view name) {
  bool is_mentioned = false;
  visit_nodes(query, [&](const Node& node) {
    is_mentioned |= node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
                    *node.range_var->schemaname == '\0' && node.range_var->relname == name;
    return !is_mentioned;
  });
  return is_mentioned;
}

// The inputs of an unmodified UNION ALL become inputs of the enclosing one, so that a long chain is
// one node.
void add_append_input(SetOperationNode& node, std::vector<PlanNodePtr>& children,
                      const BoundQuery& query) {
  const auto* nested = query.root->find_details<SetOperationNode>();
  if (node.kind == SetOperationKind::append && nested != nullptr && nested->kind == node.kind &&
      std::ranges::equal(query.columns, nested->slots, [](const ScopeColumn& column, Slot slot) {
        return column.expression->is_slot() && column.expression->index == slot;
      })) {
    node.inputs.insert(node.inputs.end(), nested->inputs.begin(), nested->inputs.end());
    children.insert(children.end(), query.root->children.begin(), query.root->children.end());
    return;
  }
  node.inputs.push_back(query.get_expressions());
  children.push_back(query.root);
}

}  // namespace

BoundQuery Binder::bind_set_operation(const PgQuery__SelectStmt& select) {
  const QueryOptions options{.keeps_unknown_types = true, .is_rescanned = scope_->rescans_input};
  BoundQuery left = bind_query(*select.larg, options);
  return combine_queries(select, std::move(left), bind_query(*select.rarg, options));
}

BoundQuery Binder::combine_queries(const PgQuery__SelectStmt& select, BoundQuery left,
                                   BoundQuery right) {
  require_equal_widths(select, left, right);
  SetOperationNode node;
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    node.kind = select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT ? SetOperationKind::intersect
                                                                      : SetOperationKind::except;
    node.keeps_duplicates = select.all != 0;
  }
  BoundQuery result;
  for (std::size_t index = 0; index < left.columns.size(); ++index) {
    ExpressionList pair = {left.columns[index].expression, right.columns[index].expression};
    const Type type = coerce_to_common_type(pair, get_operation_name(select));
    if (node.kind != SetOperationKind::append) {
      require_comparable_type(type, "equality");
    }
    left.columns[index].expression = pair[0];
    right.columns[index].expression = pair[1];
    node.slots.push_back(allocate_slot(left.columns[index].name));
    result.columns.push_back(
        {left.columns[index].name, make_slot_reference(node.slots.back(), type)});
  }
  std::vector<PlanNodePtr> children;
  add_append_input(node, children, left);
  add_append_input(node, children, right);
  result.root = make_node(std::move(node), std::move(children));
  if (select.op == PG_QUERY__SET_OPERATION__SETOP_UNION && select.all == 0) {
    result.root = add_distinct(result.root, result.columns);
  }
  return result;
}

void Binder::bind_with_clause(const PgQuery__WithClause* clause) {
  if (clause == nullptr) {
    return;
  }
  auto& bindings = scope_->common_tables;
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
    const PgQuery__CommonTableExpr& definition = **next;
    if (definition.search_clause != nullptr || definition.cycle_clause != nullptr) {
      throw_unsupported("SEARCH or CYCLE in a WITH query");
    }
    const Node& statement = *definition.ctequery;
    const bool is_select = statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT;
    if (!is_select && (scope_->parent != nullptr || !open_views_.empty())) {
      throw SqlError(SqlState::feature_not_supported,
                     "WITH clause containing a data-modifying statement must be at the top level");
    }
    if (statement.node_case == PG_QUERY__NODE__NODE_MERGE_STMT) {
      throw_unsupported("MERGE in a WITH query");
    }

    auto binding = std::make_unique<CommonTableBinding>();
    binding->name = definition.ctename;
    CommonTableBinding& current = *binding;
    const bool is_recursive = clause->recursive != 0 && mentions_relation(statement, current.name);
    const bool was_writing = std::exchange(is_writing_, false);
    BoundQuery query;
    if (is_recursive) {
      bindings.push_back(std::move(binding));
      query = bind_recursive_query(definition, current);
    } else {
      query = bind_statement(statement);
      bindings.push_back(std::move(binding));
    }
    apply_column_aliases(query.columns, QUORATE_NODES(definition, aliascolnames),
                         fmt::format("WITH query \"{}\"", current.name));

    auto table = std::make_shared<CommonTable>(
        CommonTable{.name = current.name,
                    .root = query.root,
                    .outputs = query.get_expressions(),
                    .is_writing = !is_select,
                    .index = static_cast<std::uint32_t>(body_.common_tables.size())});
    table->free_slots = collect_slots(table->outputs).get_difference(query.root->produced_slots);
    table->free_slots.insert_all(query.root->free_slots);
    table->is_inlinable =
        !is_writing_ && !is_recursive && !query.root->is_volatile &&
        std::ranges::none_of(table->outputs, &Expression::is_volatile) &&
        definition.ctematerialized != PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways;
    is_writing_ |= was_writing;
    body_.common_tables.push_back(table);
    current.state = CommonTableBinding::State::complete;
    current.table = std::move(table);
    current.has_returning = is_select || !query.columns.empty();
    current.columns = std::move(query.columns);
  }
}

BoundQuery Binder::bind_recursive_query(const PgQuery__CommonTableExpr& definition,
                                        CommonTableBinding& binding) {
  const Node& statement = *definition.ctequery;
  if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT ||
      statement.select_stmt->op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    // It is valid only if an inner WITH query hides its name.
    binding.state = CommonTableBinding::State::in_other_statement;
    return bind_statement(statement);
  }
  const PgQuery__SelectStmt& select = *statement.select_stmt;
  if (select.n_sort_clause > 0 || select.limit_count != nullptr || select.limit_offset != nullptr ||
      select.n_locking_clause > 0) {
    throw_unsupported("ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
  }
  const NestedScope nested_scope(*this, scope_);
  binding.state = CommonTableBinding::State::in_initial_term;
  bind_with_clause(select.with_clause);
  BoundQuery initial = bind_query(*select.larg);
  apply_column_aliases(initial.columns, QUORATE_NODES(definition, aliascolnames),
                       fmt::format("WITH query \"{}\"", binding.name));

  binding.state = CommonTableBinding::State::in_recursive_term;
  for (const ScopeColumn& column : initial.columns) {
    // Only the type carries over: later iterations may yield records with other fields.
    binding.columns.push_back({column.name, make_constant({}, column.expression->type)});
  }
  binding.subquery_depth = subquery_depth_;
  binding.work_table = {.name = binding.name,
                        .iteration_slot = allocate_slot(),
                        .work_table_index = body_.work_table_count++};
  open_recursive_tables_.push_back(&binding);
  BoundQuery recursive = bind_query(*select.rarg, {.keeps_unknown_types = true});
  open_recursive_tables_.pop_back();
  if (binding.self_reference_count == 0) {
    return combine_queries(select, std::move(initial), std::move(recursive));
  }

  require_equal_widths(select, initial, recursive);
  SetOperationNode node{.kind = SetOperationKind::recursive_union,
                        .keeps_duplicates = select.all != 0,
                        .inputs = {initial.get_expressions(), {}},
                        .iteration_slot = binding.work_table.iteration_slot,
                        .work_table_index = binding.work_table.work_table_index};
  BoundQuery result;
  for (std::size_t index = 0; index < initial.columns.size(); ++index) {
    const ScopeColumn& column = initial.columns[index];
    ExpressionList pair = {column.expression, recursive.columns[index].expression};
    const Type type = coerce_to_common_type(pair, "UNION");
    if (type != column.expression->type) {
      throw SqlError(SqlState::datatype_mismatch,
                     fmt::format("recursive query \"{}\" column {} has type {} in non-recursive "
                                 "term but type {} overall",
                                 binding.name, index + 1,
                                 format_type(column.expression->type, get_type_catalog()),
                                 format_type(type, get_type_catalog())))
          .with_hint("Cast the output of the non-recursive term to the correct type.");
    }
    if (!node.keeps_duplicates) {
      require_comparable_type(type, "equality");
    }
    node.inputs[1].push_back(pair[1]);
    node.slots.push_back(allocate_slot(column.name));
    result.columns.push_back({column.name, make_slot_reference(node.slots.back(), type)});
  }
  result.root = make_node(std::move(node), {initial.root, recursive.root});
  return result;
}

std::optional<Binder::FromItem> Binder::bind_common_table_reference(std::string_view name,
                                                                    std::string_view alias) {
  CommonTableBinding* binding = nullptr;
  for (const Scope* scope = scope_; scope != nullptr && binding == nullptr; scope = scope->parent) {
    for (const auto& candidate : scope->common_tables) {
      binding = candidate->name == name ? candidate.get() : binding;
    }
  }
  if (binding == nullptr) {
    return std::nullopt;
  }
  if (binding->state == CommonTableBinding::State::in_other_statement) {
    throw_sql_error(SqlState::invalid_recursion,
                    "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] "
                    "recursive-term",
                    name);
  }
  if (!binding->has_returning) {
    throw_sql_error(SqlState::feature_not_supported,
                    "WITH query \"{}\" does not have a RETURNING clause", name);
  }
  RangeEntry entry{.alias = std::string(alias), .columns = binding->columns};
  std::vector<Slot> slots;
  for (ScopeColumn& column : entry.columns) {
    slots.push_back(allocate_slot(fmt::format("{}.{}", alias, column.name)));
    column.expression = make_expression({.kind = ExpressionKind::slot,
                                         .type = column.expression->type,
                                         .index = slots.back(),
                                         .record_shape = column.expression->record_shape});
  }
  if (binding->state == CommonTableBinding::State::complete) {
    ++binding->table->reference_count;
    return FromItem{make_node(CommonTableScanNode{binding->table, std::move(slots)}),
                    {std::move(entry)}};
  }

  const std::string_view misuse = binding->state == CommonTableBinding::State::in_initial_term
                                      ? "within its non-recursive term"
                                  : subquery_depth_ != binding->subquery_depth ? "within a subquery"
                                  : binding->self_reference_count++ > 0        ? "more than once"
                                                                               : "";
  if (!misuse.empty()) {
    throw_sql_error(SqlState::invalid_recursion,
                    "recursive reference to query \"{}\" must not appear {}", name, misuse);
  }
  scope_->has_recursive_reference = true;
  WorkTableScanNode scan = binding->work_table;
  scan.slots = std::move(slots);
  return FromItem{make_node(std::move(scan)), {std::move(entry)}};
}

}  // namespace quorate::sql
