#include <algorithm>
#include <array>

#include "sql/analysis/type_names.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/functions/registry.h"
#include "sql/types/collation.h"

namespace quorate::sql {
namespace {

std::optional<Type> find_serial_type(const PgQuery__TypeName& type_name) {
  const std::string_view name = type_name.n_names == 1 ? get_string(*type_name.names[0]) : "";
  if (name == "smallserial" || name == "serial2") {
    return types::int2;
  }
  if (name == "serial" || name == "serial4") {
    return types::int4;
  }
  return name == "bigserial" || name == "serial8" ? std::optional(types::int8) : std::nullopt;
}

StoredDefinition make_generation_definition(DdlContext& ddl, const Relation& table,
                                            ColumnIndex column, const Node& expression) {
  const ResolvedPtr value = analyze_definition(
      ddl, expression, {&table, table.columns[column].type, "column generation expressions"});
  for (const ColumnIndex source : list_read_columns(*value, table)) {
    if (table.columns[source].generation == ColumnGeneration::stored) {
      throw_sql_error(SqlState::invalid_object_definition,
                      "cannot use generated column \"{}\" in column generation expression",
                      table.columns[source].name);
    }
  }
  if (!is_immutable(*value, table, ddl.context)) {
    throw_sql_error(SqlState::invalid_object_definition, "generation expression is not immutable");
  }
  return store_expression(*value, table, ddl.context);
}

void apply_constraint_attribute(std::vector<ConstraintClause>& clauses, PgQuery__ConstrType type) {
  if (clauses.empty() || clauses.back().syntax->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
    throw_sql_error(SqlState::syntax_error, "misplaced DEFERRABLE or INITIALLY clause");
  }
  ConstraintClause& clause = clauses.back();
  clause.is_initially_deferred |= type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
  clause.is_deferrable |=
      clause.is_initially_deferred || type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE;
}

bool is_generated(const PgQuery__ColumnDef& definition) {
  return std::ranges::any_of(QUORATE_NODES(definition, constraints), [](const Node* node) {
    return node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED;
  });
}

struct ColumnSequence {
  ColumnIndex column;
  NodeList options;
};

std::vector<ConstraintClause> define_column(DdlContext& ddl, Relation& table,
                                            const PgQuery__ColumnDef& definition,
                                            std::vector<ColumnSequence>& sequences) {
  const ColumnIndex index = resolve_column(table, definition.colname);
  Column& column = table.columns[index];
  std::vector<ConstraintClause> clauses;
  bool has_sequence =
      definition.type_name != nullptr && find_serial_type(*definition.type_name).has_value();
  NodeList sequence_options;
  bool is_declared_nullable = false;
  int default_count = has_sequence ? 1 : 0;
  for (const Node* node : QUORATE_NODES(definition, constraints)) {
    const PgQuery__Constraint& syntax = *node->constraint;
    switch (syntax.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_NULL:
        is_declared_nullable = true;
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
        column.is_not_null = true;
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        ++default_count;
        column.default_expression = make_default_definition(ddl, table, column, *syntax.raw_expr);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY:
        ++default_count;
        has_sequence = true;
        sequence_options = QUORATE_NODES(syntax, options);
        column.generation = get_identity_generation(*syntax.generated_when);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
        ++default_count;
        column.generation = ColumnGeneration::stored;
        column.default_expression = make_generation_definition(ddl, table, index, *syntax.raw_expr);
        break;
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE:
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_NOT_DEFERRABLE:
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED:
      case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_IMMEDIATE:
        apply_constraint_attribute(clauses, syntax.contype);
        break;
      default:
        clauses.push_back({.syntax = &syntax, .column_names = {column.name}});
    }
  }
  if (default_count > 1) {
    throw_sql_error(SqlState::syntax_error,
                    R"(multiple default values specified for column "{}" of table "{}")",
                    column.name, table.name);
  }
  if (is_declared_nullable && (column.is_not_null || has_sequence)) {
    throw_sql_error(SqlState::syntax_error,
                    R"(conflicting NULL/NOT NULL declarations for column "{}" of table "{}")",
                    column.name, table.name);
  }
  if (has_sequence) {
    sequences.push_back({index, sequence_options});
  }
  return clauses;
}

}  // namespace

Type resolve_column_type(const PgQuery__ColumnDef& definition, const StatementContext& context) {
  const std::optional<Type> serial_type = find_serial_type(*definition.type_name);
  if (serial_type && definition.type_name->n_array_bounds > 0) {
    throw_unsupported("an array of serial");
  }
  require_type_usage(*definition.type_name, context);
  const Type type = serial_type ? *serial_type : resolve_type_name(*definition.type_name, context);
  validate_compression(definition.compression, type);
  return apply_collation(definition.coll_clause, type, context);
}

void reject_system_column_name(const Relation& relation, std::string_view name) {
  constexpr std::array system_names = {"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"};
  if (relation.kind == RelationKind::table && std::ranges::count(system_names, name) != 0) {
    throw_sql_error(SqlState::duplicate_column,
                    "column name \"{}\" conflicts with a system column name", name);
  }
}

ColumnIndex append_column(Relation& relation, Column column) {
  if (relation.find_column(column.name)) {
    throw_sql_error(SqlState::duplicate_column, "column \"{}\" specified more than once",
                    column.name);
  }
  reject_system_column_name(relation, column.name);
  require_determinate_collation(column.type.collation, fmt::format("column \"{}\"", column.name));
  const TypeCategory category = get_type_category(column.type);
  if (category == TypeCategory::pseudo || category == TypeCategory::unknown) {
    throw_sql_error(SqlState::invalid_table_definition, "column \"{}\" has pseudo-type {}",
                    column.name, format_type(column.type));
  }
  if (relation.columns.size() >= max_column_count) {
    throw_sql_error(SqlState::too_many_columns, "tables can have at most {} columns",
                    max_column_count);
  }
  relation.columns.push_back(std::move(column));
  return static_cast<ColumnIndex>(relation.columns.size() - 1);
}

StoredDefinition make_default_definition(DdlContext& ddl, const Relation& table,
                                         const Column& column, const Node& expression) {
  visit_nodes(expression, [](const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      throw_sql_error(SqlState::feature_not_supported,
                      "cannot use column reference in DEFAULT expression");
    }
    return node.node_case != PG_QUERY__NODE__NODE_SUB_LINK;
  });
  const ResolvedPtr value =
      analyze_definition(ddl, expression, {nullptr, column.type, "DEFAULT expressions"});
  // NULL overrides the default of a domain.
  if (!is_domain_type(column.type) &&
      ((value->is_constant() && value->value.is_null()) ||
       (expression.node_case == PG_QUERY__NODE__NODE_A_CONST && expression.a_const->isnull != 0))) {
    return {};
  }
  return store_expression(*value, table, ddl.context);
}

ColumnGeneration get_identity_generation(char generated_when) {
  return generated_when == 'a' ? ColumnGeneration::identity_always
                               : ColumnGeneration::identity_by_default;
}

void attach_sequence(DdlContext& ddl, Oid table_oid, ColumnIndex column,
                     ColumnGeneration generation, NodeList sequence_options) {
  const Oid sequence_oid =
      create_column_sequence(ddl, ddl.catalog.get_relation(table_oid), column, sequence_options);
  const ResolvedPtr next_value = make_resolved_call(
      ResolvedKind::function_call,
      {ddl.context.functions->resolve_function("nextval", {&types::regclass, 1})},
      {make_resolved_constant(Value::from_integer(sequence_oid), types::regclass)});
  ddl.editor.edit_relation(table_oid, [&](Relation& table) {
    table.columns[column].is_not_null = true;
    table.columns[column].generation = generation;
    table.columns[column].default_expression = store_expression(*next_value, table, ddl.context);
  });
}

std::vector<ConstraintClause> define_columns(DdlContext& ddl, Oid table_oid, NodeList elements) {
  std::vector<ConstraintClause> clauses;
  std::vector<ColumnSequence> sequences;
  const Relation& table = ddl.editor.edit_relation(table_oid, [&](Relation& edited) {
    // A generation expression must not read any generated column, even a later one.
    for (const Node* element : elements) {
      if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF &&
          is_generated(*element->column_def)) {
        edited.columns[resolve_column(edited, element->column_def->colname)].generation =
            ColumnGeneration::stored;
      }
    }
    for (const Node* element : elements) {
      if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF) {
        std::ranges::move(define_column(ddl, edited, *element->column_def, sequences),
                          std::back_inserter(clauses));
      } else if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
        clauses.push_back(make_table_constraint_clause(*element->constraint));
      }
    }
  });
  for (const auto& [column, options] : sequences) {
    attach_sequence(ddl, table_oid, column, table.columns[column].generation, options);
  }
  return clauses;
}

}  // namespace quorate::sql
