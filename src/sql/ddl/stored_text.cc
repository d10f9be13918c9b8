#include "sql/ddl/stored_text.h"

#include <algorithm>

#include "sql/catalog/definition_text.h"
#include "sql/catalog/extensions.h"
#include "sql/planner/plan.h"
#include "sql/planner/standalone_expression.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

bool is_string_constant(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
         node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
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
      if (is_extension_function(get_string(*QUORATE_NODES(*call, funcname).back()))) {
        call->funcname += std::exchange(call->n_funcname, 1) - 1;
      }
    } else if (auto* node = cast_message<Node>(message, pg_query__node__descriptor)) {
      resolve_time_literal(*node);
      resolve_regclass_constant(*node);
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

  void qualify_relation(PgQuery__RangeVar& range) {
    if (*range.schemaname == '\0' && std::ranges::count(cte_names_, range.relname) == 0) {
      if (const Relation* relation =
              catalog_.find_relation(get_name(range), context_.search_path)) {
        range.schemaname = tree_.copy_string(catalog_.get_schema(relation->schema_oid).name);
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

  void resolve_time_literal(Node& node) {
    if (is_string_constant(node)) {
      char*& text = node.a_const->sval->sval;
      const auto found = context_.resolved_literals->find({node.a_const->location, text});
      if (found != context_.resolved_literals->end()) {
        text = tree_.copy_string(found->second);
      }
    }
  }

  void resolve_regclass_constant(Node& node) {
    const auto replace_with_oid = [&](Node& replaced, const Node& constant) {
      const Value oid =
          parse_text_value(constant.a_const->sval->sval, types::regclass, *context_.evaluation);
      replaced =
          *tree_.make_expression(format_stored_regclass(static_cast<Oid>(oid.get_integer())));
    };
    if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      const PgQuery__TypeName& type = *node.type_cast->type_name;
      if (is_string_constant(*node.type_cast->arg) && type.n_array_bounds == 0 &&
          get_string(*QUORATE_NODES(type, names).back()) == "regclass") {
        replace_with_oid(node, *node.type_cast->arg);
      }
    } else if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->n_args > 0) {
      const std::string_view name = get_string(*QUORATE_NODES(*node.func_call, funcname).back());
      Node& argument = *node.func_call->args[0];
      if ((name == "nextval" || name == "currval" || name == "setval") &&
          is_string_constant(argument)) {
        replace_with_oid(argument, argument);
      }
    }
  }

  SyntaxTree& tree_;
  const StatementContext& context_;
  const Catalog& catalog_;
  std::vector<std::string_view> cte_names_;
};

void rewrite_text(std::string& text, const Node& parsed_text, MessageRewriter rewriter) {
  SyntaxTree tree(parsed_text);
  bool is_changed = false;
  visit_all_messages(tree.get_root().base,
                     [&](ProtobufCMessage& message) { is_changed |= rewriter(tree, message); });
  if (is_changed) {
    text = tree.print_text();
  }
}

void rewrite_view_query(Relation& view, MessageRewriter rewriter) {
  rewrite_text(view.view_query, *parse_statements(view.view_query).at(0).node, rewriter);
}

}  // namespace

std::string make_stored_text(const Node& node, const StatementContext& context) {
  SyntaxTree tree(node);
  NameQualifier(tree, context).qualify_names(tree.get_root().base);
  return tree.print_text();
}

void visit_expression_texts(Relation& table, absl::FunctionRef<void(std::string&)> visitor) {
  const auto visit_text = [&](std::string& text) {
    if (!text.empty()) {
      visitor(text);
    }
  };
  for (Column& column : table.columns) {
    visit_text(column.default_expression);
  }
  if (table.column_rewrite) {
    visit_text(table.column_rewrite->expression);
    visit_text(table.column_rewrite->column.default_expression);
  }
  for (Constraint& constraint : table.constraints) {
    visit_text(constraint.check_expression);
  }
  for (Index& index : table.indexes) {
    visit_text(index.predicate);
    for (IndexKey& key : index.keys) {
      visit_text(key.expression);
    }
  }
}

void rewrite_expression_texts(Relation& table, MessageRewriter rewriter) {
  visit_expression_texts(table, [&](std::string& text) {
    rewrite_text(text, *parse_expression(text).node, rewriter);
  });
}

void rewrite_catalog_texts(DdlContext& ddl, MessageRewriter rewriter) {
  for (const Relation* original : ddl.list_user_relations()) {
    Relation relation = *original;
    bool is_changed = false;
    const auto track_changes = [&](SyntaxTree& tree, ProtobufCMessage& message) {
      const bool is_rewritten = rewriter(tree, message);
      is_changed |= is_rewritten;
      return is_rewritten;
    };
    if (relation.kind == RelationKind::view) {
      rewrite_view_query(relation, track_changes);
    }
    rewrite_expression_texts(relation, track_changes);
    if (is_changed) {
      ddl.editor.put_descriptor(std::move(relation));
    }
  }
}

void rewrite_view_references(
    DdlContext& ddl, const Relation& relation,
    absl::FunctionRef<void(SyntaxTree&, PgQuery__RangeVar&, const ViewDependency&)> rewriter) {
  const std::string& schema_name = ddl.catalog.get_schema(relation.schema_oid).name;
  for (const Relation* view : ddl.list_dependent_views(relation.oid)) {
    ddl.editor.edit_relation(view->oid, [&](Relation& edited) {
      rewrite_view_query(edited, [&](SyntaxTree& tree, ProtobufCMessage& message) {
        auto* range = cast_message<PgQuery__RangeVar>(message, pg_query__range_var__descriptor);
        if (range == nullptr || range->schemaname != schema_name ||
            range->relname != relation.name) {
          return false;
        }
        rewriter(tree, *range,
                 *std::ranges::find(view->view_dependencies, relation.oid,
                                    &ViewDependency::relation_oid));
        return true;
      });
    });
  }
}

const Relation* find_unbindable_relation(DdlContext& ddl) {
  for (const Relation* original : ddl.list_user_relations()) {
    Relation relation = *original;
    try {
      if (relation.kind == RelationKind::view) {
        std::ignore = create_plan(
            *parse_statements("SELECT FROM " + quote_relation_name(ddl.catalog, relation))
                 .at(0)
                 .node,
            ddl.context);
      }
      for (Column& column : relation.columns) {
        if (!column.default_expression.empty()) {
          std::ignore = bind_standalone_expression(column.default_expression, ddl.context,
                                                   {.table = original, .target_type = column.type});
        }
      }
      visit_expression_texts(relation, [&](std::string& text) {
        std::ignore = bind_standalone_expression(text, ddl.context, {.table = original});
      });
    } catch (const SqlError&) {
      return original;
    }
  }
  return nullptr;
}

void require_bindable_texts(DdlContext& ddl, std::string_view feature) {
  if (const Relation* relation = find_unbindable_relation(ddl)) {
    throw make_unsupported_error(feature).with_detail(
        fmt::format("The definition of {} {} would become invalid.", relation->get_kind_name(),
                    relation->name));
  }
}

}  // namespace quorate::sql
