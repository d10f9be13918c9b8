#include <algorithm>

#include "sql/analysis/type_names.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/stored_definition.h"
#include "sql/expression/stored_expression.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/table/check_condition.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

Domain resolve_owned_domain(DdlContext& ddl, NodeList name_parts) {
  return std::get<Domain>(*find_owned_type(ddl, PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN, name_parts));
}

std::string describe_missing_constraint(const Domain& domain, std::string_view name) {
  return fmt::format(R"(constraint "{}" of domain "{}" does not exist)", name, domain.name);
}

Constraint& resolve_constraint(Domain& domain, std::string_view name) {
  const auto constraint = std::ranges::find(domain.constraints, name, &Constraint::name);
  if (constraint == domain.constraints.end()) {
    throw SqlError(SqlState::undefined_object, describe_missing_constraint(domain, name));
  }
  return *constraint;
}

void require_unused_name(const Domain& domain, std::string_view name) {
  if (std::ranges::count(domain.constraints, name, &Constraint::name) > 0) {
    throw_sql_error(SqlState::duplicate_object, R"(constraint "{}" for domain "{}" already exists)",
                    name, domain.name);
  }
}

void store_domain(DdlContext& ddl, Domain domain) {
  std::ranges::sort(domain.constraints, {}, &Constraint::name);
  ddl.editor.put_descriptor(std::move(domain));
}

void set_default(DdlContext& ddl, Domain& domain, const Node* expression) {
  domain.default_expression =
      is_present(expression)
          ? store_expression(
                *analyze_definition(ddl, *expression,
                                    {nullptr, domain.base_type, "DEFAULT expressions"}),
                {}, ddl.context)
          : StoredDefinition();
}

Constraint& add_check(DdlContext& ddl, Domain& domain, const PgQuery__Constraint& syntax) {
  if (syntax.contype != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
    throw SqlError(SqlState::syntax_error, "a domain can have only NOT NULL and CHECK constraints");
  }
  std::string name = syntax.conname;
  for (int number = 0; *syntax.conname == '\0'; ++number) {
    name = fmt::format("{}_check{}", domain.name, number > 0 ? std::to_string(number) : "");
    if (std::ranges::count(domain.constraints, name, &Constraint::name) == 0) {
      break;
    }
  }
  require_unused_name(domain, name);
  const Relation value = domain.make_value_relation();
  const ResolvedPtr condition =
      analyze_definition(ddl, *syntax.raw_expr, {&value, types::boolean, "check constraints"});
  return domain.constraints.emplace_back(
      Constraint{.oid = ddl.editor.allocate_oid(),
                 .name = name,
                 .check_expression = store_expression(*condition, value, ddl.context),
                 .is_validated = syntax.skip_validation == 0});
}

// Throws `sqlstate` unless `is_valid` accepts every stored value of the domain.
void validate_stored_values(DdlContext& ddl, const Domain& domain, SqlState sqlstate,
                            absl::FunctionRef<bool(const Value&)> is_valid) {
  for (const Relation* table : ddl.list_user_relations()) {
    const auto uses_domain = [&](const Column& column) {
      const bool is_used = contains_type(ddl.catalog, column.type, domain.oid);
      if (is_used && (!column.type.is(domain.base_type) || table->column_rewrite)) {
        throw_sql_error(SqlState::feature_not_supported,
                        R"(cannot alter type "{}" because column "{}.{}" uses it)", domain.name,
                        table->name, column.name);
      }
      return is_used;
    };
    if (table->column_rewrite) {
      uses_domain(table->column_rewrite->column);
    }
    for (ColumnIndex index = 0; table->kind == RelationKind::table && index < table->columns.size();
         ++index) {
      const Column& column = table->columns[index];
      if (!uses_domain(column)) {
        continue;
      }
      // A writer that copies a value of the domain does not read the domain's descriptor. A new
      // version of the table's makes it finish first, or fail.
      ddl.editor.put_descriptor(*table);
      lock_nonempty_table(ddl.context, *table);
      const ScanLayout layout(*table, table->get_clustered_index());
      IndexCursor cursor(layout);
      cursor.seek(*ddl.context.transaction, {}, ScanDirection::forward,
                  {ReadIntent::certified, Visibility::latest});
      for (Row row(table->columns.size()); cursor.next(row); ddl.context.check_interrupts()) {
        if (!is_valid(row[index])) {
          throw_sql_error(
              sqlstate,
              R"(column "{}" of table "{}" contains values that violate the new constraint)",
              column.name, table->name);
        }
      }
    }
  }
}

void validate_check(DdlContext& ddl, const Domain& domain, Constraint& constraint) {
  const MaintenanceScope maintenance(ddl.context, domain.access.owner);
  const CheckCondition condition(domain.make_value_relation(), constraint, ddl.context);
  validate_stored_values(ddl, domain, SqlState::check_violation, [&](const Value& value) {
    return condition.accepts_row({&value, 1}, ddl.context);
  });
  constraint.is_validated = true;
}

}  // namespace

void create_domain(DdlContext& ddl, const PgQuery__CreateDomainStmt& statement) {
  const QualifiedName name = get_name(QUORATE_NODES(statement, domainname));
  const Schema& schema = ddl.resolve_creation_schema(name.schema);
  require_unused_type_name(ddl, schema, name.name);
  require_type_usage(*statement.type_name, ddl.context);
  Domain domain{.oid = ddl.editor.allocate_oid(),
                .schema_oid = schema.oid,
                .name = std::string(name.name),
                .access = {.owner = ddl.context.role_oid},
                .base_type = resolve_type_name(*statement.type_name, ddl.context)};
  if (get_type_category(domain.base_type) == TypeCategory::pseudo ||
      domain.base_type.is(types::unknown)) {
    throw_sql_error(SqlState::datatype_mismatch, "\"{}\" is not a valid base type for a domain",
                    format_type(domain.base_type));
  }
  domain.base_type = apply_collation(statement.coll_clause, domain.base_type, ddl.context);
  if (const Domain* base = ddl.catalog.find_domain(domain.base_type.domain_oid)) {
    domain.default_expression = base->default_expression;
  }
  for (const Node* node : QUORATE_NODES(statement, constraints)) {
    const PgQuery__Constraint& syntax = *node->constraint;
    if (syntax.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      set_default(ddl, domain, syntax.raw_expr);
    } else if (syntax.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      domain.is_not_null = true;
    } else if (syntax.contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      add_check(ddl, domain, syntax);
    }
  }
  store_domain(ddl, std::move(domain));
}

void alter_domain(DdlContext& ddl, const PgQuery__AlterDomainStmt& statement) {
  Domain domain = resolve_owned_domain(ddl, QUORATE_NODES(statement, type_name));
  const std::string_view name = statement.name;
  switch (*statement.subtype) {
    case 'T':
      set_default(ddl, domain, statement.def);
      break;
    case 'N':
      domain.is_not_null = false;
      break;
    case 'O':
      domain.is_not_null = true;
      validate_stored_values(ddl, domain, SqlState::not_null_violation,
                             std::not_fn(&Value::is_null));
      break;
    case 'C':
      if (Constraint& check = add_check(ddl, domain, *statement.def->constraint);
          check.is_validated) {
        validate_check(ddl, domain, check);
      }
      break;
    case 'V':
      validate_check(ddl, domain, resolve_constraint(domain, name));
      break;
    default:
      if (std::erase_if(domain.constraints,
                        [&](const Constraint& check) { return check.name == name; }) == 0) {
        ddl.report_unless_skipped(statement.missing_ok != 0, SqlState::undefined_object,
                                  describe_missing_constraint(domain, name));
      }
  }
  store_domain(ddl, std::move(domain));
}

void rename_domain_constraint(DdlContext& ddl, const PgQuery__RenameStmt& statement) {
  Domain domain = resolve_owned_domain(ddl, get_list_items(*statement.object));
  require_unused_name(domain, statement.newname);
  resolve_constraint(domain, statement.subname).name = statement.newname;
  store_domain(ddl, std::move(domain));
}

void comment_on_domain_constraint(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const NodeList parts = get_list_items(*statement.object);
  Domain domain = resolve_owned_domain(ddl, QUORATE_NODES(*parts[0]->type_name, names));
  resolve_constraint(domain, get_string(*parts[1])).comment = statement.comment;
  store_domain(ddl, std::move(domain));
}

}  // namespace quorate::sql
