#include "sql/ddl/definition_changes.h"

#include "sql/analysis/bound_names.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/sql_printer.h"
#include "sql/expression/stored_expression.h"
#include "sql/parser/parser.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

ResolvedPtr analyze_definition(DdlContext& ddl, const Node& expression,
                               const ExpressionSite& site) {
  return analyze_standalone_expression(expression, site, ddl.context,
                                       make_definition_options(ddl.context, ddl.source_text));
}

QueryPtr analyze_stored_query(DdlContext& ddl, const Node& query, bool uses_version_3_types) {
  AnalysisOptions options = make_definition_options(ddl.context, ddl.source_text);
  options.uses_version_3_types = uses_version_3_types;
  const AnalyzedStatement analyzed = analyze_statement(query, ddl.context, options);
  require_schema_usage(ddl.catalog, ddl.context.role_oid, analyzed.used_schema_oids);
  return analyzed.query;
}

bool is_immutable(const ResolvedExpression& expression, const Relation& table,
                  StatementContext& context) {
  return lower_standalone_expression(expression, &table, context).volatility <=
         Volatility::setting_dependent;
}

ResolvedPtr reanalyze_expression(const ResolvedExpression& expression, const Relation& old_table,
                                 const ExpressionSite& site, StatementContext& context) {
  const std::string text =
      print_expression(expression, {.name = site.table->name, .columns = old_table.columns},
                       context, SqlStyle::portable);
  // Only a change of a column's type may select other overloads.
  BoundNames bound_names{.binds_routines = site.table->oid != old_table.oid};
  for (const ObjectReference& object : collect_references(expression, old_table)) {
    bound_names.oids.insert(object.oid);
  }
  AnalysisOptions options = make_definition_options(context, {});
  options.bound_names = &bound_names;
  // The constants were checked when they were stored, and a check may run another role's code.
  const IdentityScope unchecked(context, {.checks_domains = false});
  return analyze_standalone_expression(*parse_expression(text).node, site, context, options);
}

}  // namespace quorate::sql
