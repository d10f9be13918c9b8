#include "sql/planner/binder.h"

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/parser/parser.h"

namespace quorate::sql {

Binder::Binder(StatementContext& context, const PlanOptions& options, PlanBody& body,
               DefinitionBindings* bindings)
    : context_(context),
      catalog_(*context.catalog),
      body_(body),
      bindings_(bindings),
      source_text_(options.source_text),
      allows_parameters_(options.allows_parameters),
      literal_context_(options.literal_context) {
  for (const Type hint : options.parameter_type_hints) {
    parameter_types_.push_back(hint.oid == 0 ? types::unknown : hint);
  }
}

BoundQuery Binder::bind_statement(const Node& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    return bind_query(*statement.select_stmt);
  }
  return bind_modification(statement);
}

BoundQuery Binder::bind_view_query(const Relation& view, const PgQuery__SelectStmt& query) {
  const ScopedAssignment open_views(open_views_, {&view});
  return bind_query(query);
}

ExpressionPtr Binder::bind_standalone(const Node& expression, const ExpressionOptions& options) {
  is_standalone_ = true;
  const NestedScope scope(*this, nullptr);
  if (options.table != nullptr) {
    scope_->entries.push_back(make_table_entry(*options.table, options.table->name));
  }
  const ExpressionPtr bound = bind_in_clause(expression, {.name = options.clause_name});
  if (!options.target_type) {
    return resolve_unknown_type(bound);
  }
  if (ExpressionPtr converted = try_coerce(bound, *options.target_type, CastContext::assignment)) {
    return converted;
  }
  throw SqlError(SqlState::datatype_mismatch,
                 fmt::format("argument of {} must be type {}, not type {}", options.clause_name,
                             describe_type(*options.target_type), describe_type(bound->type)))
      .with_hint("You will need to rewrite or cast the expression.");
}

std::vector<Type> Binder::take_parameter_types() {
  for (std::size_t index = 0; index < parameter_types_.size(); ++index) {
    if (parameter_types_[index].is(types::unknown)) {
      throw_sql_error(SqlState::indeterminate_datatype,
                      "could not determine data type of parameter ${}", index + 1);
    }
  }
  if (!untyped_parameters_.empty()) {
    const ExpressionPtr parameter = *std::ranges::min_element(
        untyped_parameters_, {}, [](const ExpressionPtr& element) { return element->location; });
    throw SqlError(
        SqlState::ambiguous_parameter,
        fmt::format("could not determine data type of parameter ${}", parameter->index + 1))
        .with_position(get_error_position(source_text_, parameter->location));
  }
  return std::move(parameter_types_);
}

Slot Binder::allocate_slot(std::string name) {
  if (body_.slot_names.size() == max_slot_count) {
    throw_plan_too_complex(fmt::format("{} columns", max_slot_count));
  }
  body_.slot_names.push_back(std::move(name));
  return static_cast<Slot>(body_.slot_names.size() - 1);
}

ExpressionPtr Binder::assign_to_new_slot(const ExpressionPtr& expression,
                                         std::vector<Assignment>& assignments, std::string name) {
  assignments.push_back({allocate_slot(std::move(name)), expression});
  return make_expression({.kind = ExpressionKind::slot,
                          .type = expression->type,
                          .index = assignments.back().slot,
                          .record_shape = expression->record_shape});
}

void Binder::require_relation_privilege(const Relation& relation, Privilege privilege) {
  const RequiredPrivilege requirement{&relation, privilege, view_owner_oid_};
  if (std::ranges::count(body_.required_privileges, requirement) == 0) {
    body_.required_privileges.push_back(requirement);
  }
}

RelationDependency* Binder::record_dependency(Oid relation_oid) {
  if (!open_views_.empty() || is_in_stored_expression_) {
    return nullptr;
  }
  const auto existing =
      std::ranges::find(body_.dependencies, relation_oid, &RelationDependency::relation_oid);
  if (existing != body_.dependencies.end()) {
    return &*existing;
  }
  return &body_.dependencies.emplace_back(RelationDependency{.relation_oid = relation_oid});
}

const ExpressionPtr& Binder::use_column(const ScopeColumn& column) {
  if (column.relation != nullptr && !is_in_stored_expression_) {
    require_relation_privilege(*column.relation, Privilege::select);
    if (bindings_ != nullptr) {
      bindings_->read_columns.emplace_back(column.relation->oid, column.column_index);
    }
    if (RelationDependency* dependency = record_dependency(column.relation->oid)) {
      std::vector<std::uint16_t>& positions = dependency->column_positions;
      const auto position = std::ranges::lower_bound(positions, column.column_index);
      if (position == positions.end() || *position != column.column_index) {
        positions.insert(position, static_cast<std::uint16_t>(column.column_index));
      }
    }
  }
  return column.expression;
}

ExpressionPtr Binder::track_implicit_casts(ExpressionPtr expression, const Node& node) {
  if (bindings_ != nullptr && is_standalone_) {
    // All references to one column share an expression.
    expression = std::make_shared<Expression>(*expression);
    tracked_expressions_.emplace(expression, &node);
  }
  return expression;
}

ExpressionPtr Binder::bind_stored_expression(std::string_view text, const RangeEntry* entry) {
  const ParsedStatement parsed = parse_expression(text);
  const ScopedAssignment source(source_text_, {});
  const ScopedAssignment stored(is_in_stored_expression_, true);
  const NestedScope scope(*this, nullptr);
  if (entry != nullptr) {
    scope_->entries.push_back(*entry);
    scope_->entries.back().alias = entry->relation->name;
  }
  return bind_in_clause(*parsed.node, {.name = "stored expressions"});
}

std::string Binder::describe_type(Type type) const {
  return format_type(type.drop_typmod(), get_type_catalog());
}

void Binder::set_error_position(SqlError& error, int location) const {
  if (error.position == 0) {
    error.position = get_error_position(source_text_, location);
  }
}

std::string_view get_unqualified_name(NodeList name, const Catalog& catalog) {
  const std::string_view last_part = get_string(*name.back());
  if (name.size() > 1) {
    const Schema& schema = catalog.resolve_schema(get_string(*name[name.size() - 2]));
    if (schema.oid != pg_catalog_schema_oid && schema.oid != information_schema_oid &&
        schema.oid != quorate_schema_oid && !is_extension_function(last_part)) {
      throw_sql_error(SqlState::undefined_function, "function or operator {}.{} does not exist",
                      schema.name, last_part);
    }
  }
  return last_part;
}

const Node* unwrap_view_query(const Node* query) {
  const PgQuery__SelectStmt& select = *query->select_stmt;
  if (select.n_from_clause != 1 ||
      select.from_clause[0]->node_case != PG_QUERY__NODE__NODE_RANGE_SUBSELECT ||
      select.with_clause != nullptr || select.where_clause != nullptr ||
      select.having_clause != nullptr || select.limit_count != nullptr ||
      select.limit_offset != nullptr ||
      select.n_distinct_clause + select.n_group_clause + select.n_sort_clause > 0) {
    return query;
  }
  const PgQuery__RangeSubselect& source = *select.from_clause[0]->range_subselect;
  const auto selects_column = [](const Node* target, const Node* name) {
    const Node& value = *target->res_target->val;
    return value.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && value.column_ref->n_fields == 1 &&
           get_string(*value.column_ref->fields[0]) == get_string(*name);
  };
  const bool is_wrapper =
      source.alias != nullptr && std::string_view(source.alias->aliasname) == "source" &&
      std::ranges::equal(QUORATE_NODES(select, target_list), QUORATE_NODES(*source.alias, colnames),
                         selects_column);
  return is_wrapper ? unwrap_view_query(source.subquery) : query;
}

void apply_column_aliases(std::vector<ScopeColumn>& columns, NodeList aliases,
                          std::string_view object_description) {
  if (aliases.size() > columns.size()) {
    throw_sql_error(SqlState::invalid_column_reference,
                    "{} has {} columns available but {} columns specified", object_description,
                    columns.size(), aliases.size());
  }
  for (std::size_t index = 0; index < aliases.size(); ++index) {
    columns[index].name = get_string(*aliases[index]);
  }
}

std::vector<Type> get_types(const ExpressionList& expressions) {
  std::vector<Type> result;
  result.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) {
    result.push_back(expression->type);
  }
  return result;
}

}  // namespace quorate::sql
