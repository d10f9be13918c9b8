#include "sql/ddl/stored_text.h"

#include <algorithm>
#include <array>

#include "sql/catalog/extensions.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

bool is_string_constant(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
         node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
}

bool is_regclass_cast(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
         node.type_cast->type_name->n_array_bounds == 0 &&
         get_string(*QUORATE_NODES(*node.type_cast->type_name, names).back()) == "regclass";
}

class NameQualifier {
 public:
  NameQualifier(SyntaxTree& tree, const StatementContext& context)
      : tree_(tree), context_(context), catalog_(*context.catalog) {}

  void qualify_names(ProtobufCMessage& message) {
    if (auto* select =
            cast_message<PgQuery__SelectStmt>(message, pg_query__select_stmt__descriptor);
        select != nullptr && select->with_clause != nullptr) {
      qualify_with_clause(*select);
      return;
    }
    if (message.descriptor == &pg_query__locking_clause__descriptor) {
      return;  // It names aliases, not relations.
    }
    visit_child_messages(message, [&](ProtobufCMessage& child) { qualify_names(child); });
    if (auto* range = cast_message<PgQuery__RangeVar>(message, pg_query__range_var__descriptor)) {
      qualify_relation(*range);
    } else if (auto* type =
                   cast_message<PgQuery__TypeName>(message, pg_query__type_name__descriptor)) {
      qualify_type(*type);
    } else if (auto* reference =
                   cast_message<PgQuery__ColumnRef>(message, pg_query__column_ref__descriptor)) {
      // An expression has one table, which may be renamed.
      if (tree_.get_root().node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
        reference->fields += std::exchange(reference->n_fields, 1) - 1;
      }
    } else if (auto* call =
                   cast_message<PgQuery__FuncCall>(message, pg_query__func_call__descriptor)) {
      const std::string_view name = get_string(*QUORATE_NODES(*call, funcname).back());
      if (name.starts_with("uuid_") || name.find("_advisory_") != name.npos ||
          name == "pg_stat_statements_reset") {
        require_cluster_version_2(name);
      }
      if (is_extension_function(name)) {
        call->funcname += std::exchange(call->n_funcname, 1) - 1;
      }
    } else if (auto* node = cast_message<Node>(message, pg_query__node__descriptor)) {
      resolve_literal(*node);
    }
  }

 private:
  void qualify_with_clause(PgQuery__SelectStmt& select) {
    const std::size_t outer_name_count = cte_names_.size();
    const std::span ctes(select.with_clause->ctes, select.with_clause->n_ctes);
    if (select.with_clause->recursive != 0) {
      for (const Node* cte : ctes) {
        cte_names_.emplace_back(cte->common_table_expr->ctename);
      }
    }
    for (Node* cte : ctes) {
      qualify_names(cte->base);
      cte_names_.emplace_back(cte->common_table_expr->ctename);
    }
    PgQuery__WithClause* with_clause = std::exchange(select.with_clause, nullptr);
    qualify_names(select.base);
    select.with_clause = with_clause;
    cte_names_.resize(outer_name_count);
  }

  // Every node binds the text, and release 0.1 lacks `name` or some of its columns.
  void require_cluster_version_2(std::string_view name) const {
    if (context_.transaction->get_cluster_version() < ClusterVersion::v2) {
      throw_sql_error(SqlState::object_not_in_prerequisite_state,
                      "a definition cannot use \"{}\" until every node is upgraded", name);
    }
  }

  void qualify_relation(PgQuery__RangeVar& range) {
    constexpr std::array<std::string_view, 5> version_2_names = {"pg_available_extensions",
                                                                 "pg_locks", "pg_stat_activity",
                                                                 "pg_stat_statements", "sessions"};
    if (*range.schemaname == '\0' && std::ranges::count(cte_names_, range.relname) > 0) {
      return;
    }
    if (const Relation* relation = catalog_.find_relation(get_name(range), context_.search_path)) {
      range.schemaname = tree_.copy_string(catalog_.get_schema(relation->schema_oid).name);
      // No cluster version shows that every node has it.
      if (relation->kind == RelationKind::virtual_table &&
          relation->name == "pg_statio_all_tables") {
        throw_unsupported("a view of pg_statio_all_tables");
      }
      if (relation->kind == RelationKind::virtual_table &&
          std::ranges::count(version_2_names, relation->name) > 0) {
        require_cluster_version_2(relation->name);
      }
    }
  }

  void qualify_type(PgQuery__TypeName& type) {
    const std::vector<std::string> names = get_strings(QUORATE_NODES(type, names));
    if (names.size() != 1 || find_builtin_type(names[0])) {
      return;
    }
    const auto* enumeration = catalog_.find_enum({{}, names[0]}, context_.search_path);
    if (enumeration == nullptr && names[0].starts_with('_')) {
      enumeration = catalog_.find_enum({{}, names[0].substr(1)}, context_.search_path);
    }
    if (enumeration != nullptr) {
      tree_.assign_strings(type.names, type.n_names,
                           {catalog_.get_schema(enumeration->schema_oid).name, names[0]});
    }
  }

  void resolve_literal(Node& node) {
    if (is_string_constant(node)) {
      const auto found =
          context_.resolved_literals->find({node.a_const->location, node.a_const->sval->sval});
      if (found != context_.resolved_literals->end()) {
        node = *tree_.make_expression(found->second);
      }
    } else if (is_regclass_cast(node) && is_regclass_cast(*node.type_cast->arg)) {
      node = *node.type_cast->arg;
    }
  }

  SyntaxTree& tree_;
  const StatementContext& context_;
  const Catalog& catalog_;
  std::vector<std::string_view> cte_names_;
};

}  // namespace

std::string make_stored_text(const Node& node, const StatementContext& context) {
  SyntaxTree tree(node);
  NameQualifier(tree, context).qualify_names(tree.get_root().base);
  return tree.print_text();
}

}  // namespace quorate::sql
