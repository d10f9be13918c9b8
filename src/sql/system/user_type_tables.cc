#include "sql/catalog/domain.h"
#include "sql/definitions/definition_text.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/function_arguments.h"
#include "sql/system/information_schema.h"
#include "sql/system/routine_tables.h"

// Domains and composite types.

namespace quorate::sql {
namespace {

Value format_default(const Domain& domain, StatementContext& context) {
  return domain.default_expression.empty()
             ? Value()
             : Value::from_string(format_expression({}, domain.default_expression, {}, context));
}

std::string format_check(const Domain& domain, const Constraint& check, StatementContext& context,
                         bool is_pretty) {
  return format_expression(domain.make_value_relation(), check.check_expression, types::boolean,
                           context, is_pretty);
}

void scan_domain_constraints(SystemScan& scan) {
  for (const auto& [oid, domain] : scan.catalog.get_domains()) {
    for (const Constraint& check : domain->constraints) {
      scan.emit_row({check.oid, check.name, domain->schema_oid, check.is_validated, oid,
                     make_node_tree(check.check_expression, types::boolean)});
    }
  }
}

void scan_standard_domains(SystemScan& scan) {
  for (const auto& [oid, domain] : scan.catalog.get_domains()) {
    set_type_columns(scan, domain->base_type);
    set_dimension_columns(scan, domain->base_type);
    scan.emit_row({scan.catalog.get_database().name,
                   scan.catalog.get_schema(domain->schema_oid).name, domain->name,
                   format_default(*domain, scan.context)});
  }
}

void scan_standard_constraints(SystemScan& scan) {
  for (const auto& [oid, domain] : scan.catalog.get_domains()) {
    set_type_columns(scan, domain->get_type());
    scan.set_column("is_deferrable", "NO");
    scan.set_column("initially_deferred", "NO");
    for (const Constraint& check : domain->constraints) {
      scan.set_column("check_clause",
                      "(" + format_check(*domain, check, scan.context, false) + ")");
      scan.emit_row({scan.catalog.get_schema(domain->schema_oid).name, check.name});
    }
  }
}

void scan_attributes(SystemScan& scan, const Relation& type) {
  for (int number = 1; const Column& column : type.columns) {
    if (type.kind == RelationKind::composite_type && column.is_visible()) {
      set_type_columns(scan, column.type, "attribute_udt");
      set_dimension_columns(scan, column.type);
      scan.emit_row(
          {scan.get_schema_name(type), type.name, column.name, number, std::to_string(number)});
    }
    ++number;
  }
}

}  // namespace

Value get_other_constraint_definition(const FunctionCall& call) {
  for (const auto& [oid, domain] : get_catalog(call).get_domains()) {
    for (const Constraint& check : domain->constraints) {
      if (check.oid == get_oid(call, 0)) {
        return Value::from_string(format_constraint_definition(
            domain->make_value_relation(), check, get_context(call), get_optional_bool(call, 1)));
      }
    }
  }
  for (const auto& [oid, relation] : get_catalog(call).get_relations()) {
    for (const Trigger& trigger : relation->triggers) {
      if (trigger.is_constraint && trigger.oid + 1 == get_oid(call, 0)) {
        return Value::from_string(
            fmt::format("TRIGGER{}{}", trigger.is_deferrable ? " DEFERRABLE" : "",
                        trigger.is_initially_deferred ? " INITIALLY DEFERRED" : ""));
      }
    }
  }
  return {};
}

std::vector<SystemRowSource> list_user_type_sources() {
  constexpr std::string_view constraint_columns =
      "constraint_catalog=CURRENT, constraint_schema, constraint_name";
  return {
      {"pg_constraint",
       "oid, conname, connamespace, contype=c, condeferrable=f, condeferred=f, convalidated, "
       "conrelid=0, "
       "contypid, conindid=0, conparentid=0, confrelid=0, confupdtype= , confdeltype= , "
       "confmatchtype= , conislocal=t, coninhcount=0, connoinherit=f, conbin",
       scan_domain_constraints},
      {"information_schema.domains",
       "domain_catalog, domain_schema, domain_name, domain_default, dtd_identifier=1",
       scan_standard_domains},
      {"information_schema.domain_constraints", constraint_columns, scan_standard_constraints},
      {"information_schema.check_constraints", constraint_columns, scan_standard_constraints},
      {"information_schema.column_domain_usage",
       "table_catalog=CURRENT, table_schema, table_name, column_name", nullptr,
       [](SystemScan& scan, const Relation& relation) {
         for (const Column& column : relation.columns) {
           if (is_domain_type(column.type) && is_shown(scan, relation)) {
             set_type_columns(scan, column.type);
             scan.emit_row({scan.get_schema_name(relation), relation.name, column.name});
           }
         }
       }},
      {"information_schema.attributes",
       "udt_catalog=CURRENT, udt_schema, udt_name, attribute_name, ordinal_position, "
       "dtd_identifier, "
       "is_nullable=YES, is_derived_reference_attribute=NO",
       nullptr, scan_attributes},
      {"information_schema.user_defined_types",
       "user_defined_type_catalog=CURRENT, user_defined_type_schema, user_defined_type_name, "
       "user_defined_type_category=STRUCTURED, is_instantiable=YES",
       nullptr,
       [](SystemScan& scan, const Relation& type) {
         if (type.kind == RelationKind::composite_type) {
           scan.emit_row({scan.get_schema_name(type), type.name});
         }
       }},
  };
}

void set_user_type_columns(SystemScan& scan, Type type) {
  const Domain* domain = is_domain_type(type) ? scan.catalog.find_domain(type.domain_oid) : nullptr;
  const Type base_type = domain != nullptr ? domain->base_type : Type{};
  scan.set_column("typrelid", is_composite_type(type) && domain == nullptr ? type.oid : 0);
  scan.set_column("typnotnull", domain != nullptr && domain->is_not_null);
  scan.set_column("typbasetype", base_type.get_declared_oid());
  scan.set_column("typtypmod", base_type.get_declared_typmod());
  scan.set_column("typndims", is_array_type(base_type) ? 1 : 0);
  scan.set_column("typdefault",
                  domain != nullptr ? format_default(*domain, scan.context) : Value());
  scan.set_column("typdefaultbin", domain != nullptr
                                       ? make_node_tree(domain->default_expression, base_type)
                                       : Value());
}

}  // namespace quorate::sql
