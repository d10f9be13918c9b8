#include "sql/analysis/analysis.h"

#include "sql/analysis/bound_names.h"
#include "sql/analysis/query_analyzer.h"
#include "sql/context/identity_scope.h"

namespace quorate::sql {
namespace {

class StandaloneAnalyzer final : public ExpressionAnalyzer {
 public:
  using ExpressionAnalyzer::ExpressionAnalyzer;

  ResolvedPtr analyze_at_site(const Node& node, const ExpressionSite& site) {
    const NestedScope scope(names_);
    scope->rejects_columns = site.table == nullptr;
    if (site.has_old_row) {
      scope->ranges = {table_range, old_row_range};
      scope->entries = {names_.make_relation_entry(*site.table, "new", table_range),
                        names_.make_relation_entry(*site.table, "old", old_row_range)};
    } else if (site.table != nullptr) {
      scope->ranges = {table_range};
      scope->entries.push_back(
          names_.make_relation_entry(*site.table, site.table->name, table_range));
    }
    const ResolvedPtr value = analyze_in_clause(node, {.name = site.clause_name});
    if (!site.target_type) {
      return coercer_.resolve_unknown_type(value);
    }
    try {
      return coercer_.coerce_argument(value, *site.target_type, site.clause_name);
    } catch (SqlError& error) {
      if (error.sqlstate == SqlState::datatype_mismatch) {
        error.hint = "You will need to rewrite or cast the expression.";
      }
      throw;
    }
  }

 private:
  QueryPtr analyze_subquery_body(const Node& /*select*/) override {
    throw_sql_error(SqlState::feature_not_supported, "cannot use subquery in {}",
                    get_scope().clause.name);
  }
};

auto run_with_bound_names(StatementContext& context, const AnalysisOptions& options,
                          const auto& analyze) {
  if (options.bound_names == nullptr) [[likely]] {
    return analyze();
  }
  const std::vector<std::string> schema_names =
      options.bound_names->expand_search_path(*context.catalog);
  const IdentityScope search_path(context, {.search_path = schema_names});
  return analyze();
}

// Each `*` has the columns of the body's creation, unless later ones are known to fit.
AnalyzedStatement analyze_copying_statement(const Node& statement, StatementContext& context,
                                            const AnalysisOptions& options) {
  BoundNames names = *options.bound_names;
  names.copied_column_prefixes.clear();
  AnalysisOptions bound_options = options;
  bound_options.bound_names = &names;
  AnalyzedStatement bound = QueryAnalyzer(context, bound_options).analyze_root(statement);
  try {
    AnalyzedStatement widened = QueryAnalyzer(context, options).analyze_root(statement);
    if (only_appends_later_columns(*bound.query, *widened.query,
                                   context.catalog->find_relation(names.result_relation_oid))) {
      return widened;
    }
  } catch (const SqlError& error) {
    if (!format_sqlstate(error.sqlstate).starts_with("42")) {
      throw;
    }
  }
  return bound;
}

}  // namespace

AnalyzedStatement analyze_statement(const Node& statement, StatementContext& context,
                                    const AnalysisOptions& options) {
  AnalyzedStatement analyzed = run_with_bound_names(context, options, [&] {
    return options.bound_names == nullptr || options.bound_names->copied_column_prefixes.empty()
               ? QueryAnalyzer(context, options).analyze_root(statement)
               : analyze_copying_statement(statement, context, options);
  });
  if (options.bound_names != nullptr) {
    analyzed.used_schema_oids = options.bound_names->requires_schema_usage
                                    ? analyzed.relation_schema_oids
                                    : std::set<Oid>();
  }
  return analyzed;
}

ResolvedPtr analyze_standalone_expression(const Node& expression, const ExpressionSite& site,
                                          StatementContext& context,
                                          const AnalysisOptions& options) {
  const EvaluationScope scope(*context.evaluation);
  return run_with_bound_names(context, options, [&] {
    return StandaloneAnalyzer(context, options).analyze_at_site(expression, site);
  });
}

}  // namespace quorate::sql
