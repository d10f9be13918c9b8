#include "sql/definitions/version_3_text.h"

#include <algorithm>
#include <array>
#include <set>

#include <re2/re2.h>

#include "sql/analysis/analysis.h"
#include "sql/analysis/bound_names.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/catalog/version_3_system_tables.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/join_alias_repair.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/types/catalog_types.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

bool may_precede_release_3(const Relation& relation, const StatementContext& context) {
  std::string limit;
  return context.transaction == nullptr ||
         (context.transaction->get(inherited_oid_limit_key, limit) &&
          relation.oid < decode<Oid>(limit));
}

// While it exists, `context` has only the functions and operators of release 0.3.
class Version3Rules final : public StoredTextRules {
 public:
  // `owner` is the view or the table that has the text.
  Version3Rules(const Relation& owner, StatementContext& context, NodeList stale_aliases = {})
      : owner_(owner),
        context_(context),
        catalog_(*context.catalog),
        evaluation_(*context.evaluation),
        stale_aliases_(stale_aliases),
        functions_(context.functions, &context.functions->get_version_3_subset()) {}

  [[nodiscard]] AnalysisOptions make_options() const {
    return {.uses_version_3_types = true, .stored_text_rules = this};
  }

  [[nodiscard]] bool is_later_column(const Relation& relation,
                                     std::size_t column_index) const override {
    if (relation.kind == RelationKind::virtual_table) {
      return !is_version_3_column(relation, column_index) ||
             is_later_system_column(relation, relation.columns[column_index].name);
    }
    const ViewDependency* dependency = find_dependency(relation.oid);
    return dependency != nullptr && column_index >= dependency->column_count;
  }

  [[nodiscard]] bool is_stale_alias(const Node& alias) const override {
    return std::ranges::count(stale_aliases_, &alias) > 0;
  }

  // Release 0.1 stored some constants without their schema, and resolved them at each use.
  [[nodiscard]] ResolvedPtr resolve_object_literal(std::string_view text,
                                                   Type type) const override {
    const Type element_type = get_scalar_type(type);
    const Value names = is_array_type(type)
                            ? parse_text_value(text, get_array_type(types::text), evaluation_)
                            : Value::from_string(text);
    const IdentityScope role(context_, {.role_oid = administrator_role_oid});
    std::vector<Value> objects;
    for (const Value& name : is_array_type(type) ? names.get_elements() : std::span(&names, 1)) {
      const std::vector<Oid> oids =
          name.is_null() ? std::vector<Oid>() : list_named_objects(name.get_string(), element_type);
      if (oids.size() > 1) {
        // Only the search path of each use tells which one is meant.
        return make_resolved(ResolvedKind::cast, type,
                             {make_resolved_constant(Value::from_string(text), types::text)});
      }
      objects.push_back(name.is_null() ? Value() : Value::from_integer(oids[0]));
    }
    return make_resolved_constant(
        is_array_type(type) ? Value::from_array(std::move(objects), names.list_dimensions())
                            : objects[0],
        type);
  }

 private:
  // Throws unless some search path gives `name` a meaning.
  [[nodiscard]] std::vector<Oid> list_named_objects(std::string_view name, Type type) const {
    const bool is_number = name == "-" || std::ranges::all_of(name, is_digit);
    if (is_number && type.is(types::regclass)) {
      reject_renumbered_view(name);
    }
    std::set<Oid> oids;
    if (!is_number && type.is(types::regclass)) {
      collect_relations(oids, name);
    } else if (!is_number && type.is(types::regtype)) {
      collect_types(oids, name);
    }
    if (oids.empty()) {
      return {parse_object_reference(name, type, evaluation_)};
    }
    // A view depends on the relation that its constant named.
    std::vector<Oid> dependencies;
    std::ranges::copy_if(oids, std::back_inserter(dependencies),
                         [&](Oid oid) { return find_dependency(oid) != nullptr; });
    return dependencies.size() == 1 ? dependencies : std::vector(oids.begin(), oids.end());
  }

  void collect_relations(std::set<Oid>& oids, std::string_view name) const {
    for (const auto& [schema_oid, schema] : catalog_.get_schemas()) {
      const IdentityScope search_path(context_, {.search_path = SearchPath(&schema->name, 1)});
      if (const std::optional<Oid> oid = find_referenced_oid(name, types::regclass, evaluation_)) {
        oids.insert(*oid);
      }
    }
  }

  // Enums were the only users' types, and no built-in type of a later release hid them.
  void collect_types(std::set<Oid>& oids, std::string_view name) const {
    std::string_view base_name = trim_whitespace(name);
    const bool has_brackets = base_name.ends_with("[]");
    base_name.remove_suffix(has_brackets ? 2 : 0);
    const std::string identifier =
        base_name.find('.') != std::string_view::npos ? "" : get_last_identifier(base_name);
    for (const auto& [oid, enumeration] : catalog_.get_enums()) {
      if (identifier == enumeration->name || identifier == "_" + enumeration->name) {
        const bool is_array = has_brackets || identifier != enumeration->name;
        oids.insert(is_array ? get_array_type(enumeration->get_type()).oid : oid);
      }
    }
    if (!oids.empty() && std::ranges::any_of(get_builtin_types(), [&](const TypeDescriptor& type) {
          return type.min_cluster_version < ClusterVersion::v4 &&
                 (type.name == identifier || type.sql_name == identifier);
        })) {
      oids.clear();
    }
  }

  // These numbers denoted other system views in release 0.1. Later releases write the key of a
  // name when they create a relation.
  void reject_renumbered_view(std::string_view number) const {
    if (number.size() == 5 && number >= "12003" && number <= "12030" &&
        context_.transaction != nullptr && may_precede_release_3(owner_, context_) &&
        !context_.transaction->contains(
            make_name_key({NameKind::relation, owner_.schema_oid, owner_.name}))) {
      throw_sql_error(SqlState::ambiguous_alias,
                      "it names a system view by the OID {}, which release 0.2 gave to another one",
                      number);
    }
  }

  [[nodiscard]] const ViewDependency* find_dependency(Oid relation_oid) const {
    const std::vector<ViewDependency>& dependencies = owner_.view_text_dependencies;
    const auto found = std::ranges::find(dependencies, relation_oid, &ViewDependency::relation_oid);
    return found != dependencies.end() ? &*found : nullptr;
  }

  // Release 0.1 numbered most system tables differently, so a dependency identifies one only
  // together with its column count. The tables of sessions have gained columns before their end.
  [[nodiscard]] bool is_later_system_column(const Relation& table, std::string_view name) const {
    constexpr std::array<std::string_view, 3> added_names = {"state_change", "wait_event_type",
                                                             "wait_event"};
    const ViewDependency* dependency = find_dependency(table.name == "pg_stat_activity" ? 12003
                                                       : table.name == "sessions"       ? 12004
                                                                                        : 0);
    const std::size_t old_column_count = table.name == "sessions" ? 18 : 14;
    return dependency != nullptr && std::ranges::count(added_names, name) > 0 &&
           dependency->column_count == old_column_count;
  }

  const Relation& owner_;
  StatementContext& context_;
  const Catalog& catalog_;
  const EvaluationContext& evaluation_;
  NodeList stale_aliases_;
  ScopedAssignment<const FunctionRegistry*> functions_;
};

// Removes the outer queries that only give a view's columns their names.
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

}  // namespace

ResolvedPtr resolve_expression_text(std::string_view text, const Relation& table,
                                    std::optional<Type> target_type, StatementContext& context) {
  const Version3Rules rules(table, context);
  return analyze_standalone_expression(*parse_expression(text).node,
                                       {&table, target_type, "stored expressions"}, context,
                                       rules.make_options());
}

QueryPtr resolve_view_text(const Relation& view, StatementContext& context) {
  const ParsedStatement parsed = parse_statements(view.view_query.bytes).at(0);
  const Node& select = *unwrap_view_query(parsed.node);
  const auto analyze_query = [&](NodeList stale_aliases) {
    const Version3Rules rules(view, context, stale_aliases);
    return analyze_statement(select, context, rules.make_options()).query;
  };
  QueryPtr query = may_precede_release_3(view, context)
                       ? repair_join_aliases(view, select, context, analyze_query)
                       : analyze_query({});
  if (query->column_count < view.columns.size()) {
    throw_sql_error(SqlState::invalid_object_definition, "it returns {} columns instead of {}",
                    query->column_count, view.columns.size());
  }
  return query;
}

std::vector<ObjectReference> list_unresolved_references(
    std::string_view text, std::span<const ViewDependency> dependencies) {
  static const RE2 regclass_pattern(R"('(\d+)'::regclass)");
  std::set<ObjectReference> references;
  re2::StringPiece remaining(text.data(), text.size());
  for (Oid oid = 0; RE2::FindAndConsume(&remaining, regclass_pattern, &oid);) {
    references.insert({oid});
  }
  for (const ViewDependency& dependency : dependencies) {
    references.insert({dependency.relation_oid});
    for (const ColumnIndex column : dependency.read_columns) {
      references.insert({dependency.relation_oid, column});
    }
  }
  return {references.begin(), references.end()};
}

}  // namespace quorate::sql
