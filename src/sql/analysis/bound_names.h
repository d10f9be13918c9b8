#pragma once

// A RETURN or BEGIN ATOMIC body is text that must keep the meaning of its creation. Its first
// analysis fills a NameRecord, and each later one sees only the BoundNames.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/catalog.h"
#include "sql/context/identity_scope.h"
#include "sql/context/statement_context.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

struct BoundNames {
  // Users' relations, types and routines.
  std::set<Oid> oids;
  // Otherwise a call may resolve to any overload.
  bool binds_routines = true;
  // Nullopt binds no column.
  std::optional<std::set<std::pair<Oid, std::size_t>>> columns;
  // Whether `columns` has those that only the alias list of a join names.
  bool has_aliased_columns = false;
  // Whether the names in a field that analysis discards, as in (ROW(a, f())).f1, are bound too.
  bool has_discarded_names = true;
  // The executing role needs USAGE on the schemas of the relations.
  bool requires_schema_usage = false;
  // See Routine.
  std::map<Oid, std::size_t> inherited_column_counts;
  // The routine returns rows of this relation, so the `*` of a statement's own result follows it.
  Oid result_relation_oid = 0;
  // For the result relation and each target of an INSERT without a column list, every prefix of the
  // names of its later columns. Release 0.4.0 copied those, so in its bodies the `*` of a select
  // list includes later columns for as long as their names form such a prefix, provided that
  // only_appends_later_columns() holds for the statement.
  std::set<std::vector<std::string>> copied_column_prefixes;
  // Ranks the objects that have one unqualified name. It may contain "$user" and "pg_temp".
  std::vector<std::string> search_path;

  // True for the columns of system tables, and for one that belongs to no relation.
  [[nodiscard]] bool contains_column(ColumnOrigin column) const;
  // False for a column that is known to be later than a body of release 0.4.0.
  [[nodiscard]] bool counts_column(ColumnOrigin column) const;
  // Replaces the aliases of `search_path` by the schemas of `oids`, whoever runs the statement.
  [[nodiscard]] std::vector<std::string> expand_search_path(const Catalog& catalog) const;
};

// The keys are byte offsets in the analyzed text.
struct NameRecord {
  // The schema of each unqualified name of a relation, or of a user's type or routine.
  std::map<int, Oid> schema_oids;
  // The routine of each `row.function`.
  std::map<int, Oid> row_call_oids;
  // The references of the form `routine.parameter`.
  std::set<int> qualified_parameters;
  // The constants of the literals whose meaning depends on the session or the catalog. Null for
  // any other reading of a literal.
  std::multimap<int, ResolvedPtr> literals;
  // These three include what the resolved tree omits.
  std::set<Oid> type_oids;
  std::set<Oid> routine_oids;
  std::set<std::pair<Oid, std::size_t>> columns;

  void add_column(ColumnOrigin column);
  void add_type(const PgQuery__TypeName& type_name, Type type, const Catalog& catalog);
};

// Until its destruction, a lookup of the unqualified `name` in context.search_path prefers the
// relations and types of `bound_names`, which may be null.
class BoundNameScope {
 public:
  BoundNameScope(StatementContext& context, const BoundNames* bound_names, std::string_view name);

 private:
  std::vector<std::string> schema_names_;
  IdentityScope search_path_;
};

// `widened` is the statement `bound`, analyzed with copied_column_prefixes. True if it stores or
// returns further columns, each in the column of its name, and moves no other value.
[[nodiscard]] bool only_appends_later_columns(const ResolvedQuery& bound,
                                              const ResolvedQuery& widened,
                                              const Relation* result_relation);

// The name in the text of a regclass or regtype constant. Empty if that is not a plain name.
[[nodiscard]] std::string get_last_identifier(std::string_view text);

// As Catalog::list_routines(), but only those of `bound_names` unless that is null.
[[nodiscard]] std::vector<const Routine*> list_bound_routines(QualifiedName name,
                                                              const BoundNames* bound_names,
                                                              const StatementContext& context);

}  // namespace quorate::sql
