#include "sql/planner/definition_rewriter.h"

#include <algorithm>

#include "sql/planner/binder.h"
#include "sql/planner/definition_text.h"
#include "sql/planner/from_item_rewriter.h"
#include "sql/planner/join_alias_repair.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using NamedValues = std::vector<std::pair<Node*, std::string>>;

class DefinitionRewriter {
 public:
  // `bound` comes from `old_catalog`. See FromItemRewriter for `is_portable`.
  DefinitionRewriter(BoundDefinition& bound, const Catalog& old_catalog, StatementContext& context,
                     bool is_portable)
      : bound_(bound),
        tree_(bound.tree),
        bindings_(bound.bindings),
        old_catalog_(old_catalog),
        context_(context),
        is_portable_(is_portable),
        from_items_(bound, *context.catalog, is_portable) {}

  void rewrite_tree() {
    std::vector<std::pair<PgQuery__ResTarget*, std::string>> derived_names;
    visit_all_nodes(tree_.get_root(), [&](Node& node) {
      if (node.node_case == PG_QUERY__NODE__NODE_RES_TARGET && *node.res_target->name == '\0') {
        derived_names.emplace_back(node.res_target, derive_column_name(*node.res_target->val));
      }
    });
    rewrite_type_names();
    visit_all_nodes(tree_.get_root(), [&](Node& node) { rewrite_name(node); });
    for (const auto& [target, name] : derived_names) {
      if (!name.empty() && name != derive_column_name(*target->val)) {
        target->name = tree_.copy_string(name);
      }
    }
    visit_all_messages(tree_.get_root().base,
                       [&](ProtobufCMessage& message) { expand_stars(message); });
  }

  // Gives the outputs of a query of one relation the names of the view's columns. Precondition:
  // each `*` was expanded.
  void rename_outputs() {
    PgQuery__SelectStmt& select = *tree_.get_root().select_stmt;
    for (Node* key : std::span(select.sort_clause, select.n_sort_clause)) {
      Node*& value = key->sort_by->node;
      if (value->node_case != PG_QUERY__NODE__NODE_COLUMN_REF || value->column_ref->n_fields != 1) {
        continue;
      }
      // ORDER BY prefers an output to an input of the same name.
      const std::string_view name = get_string(*value->column_ref->fields[0]);
      const auto output = std::ranges::find(bound_.results, name, &ScopeColumn::name);
      if (output != bound_.results.end()) {
        value = tree_.make_expression(std::to_string(output - bound_.results.begin() + 1));
      } else if (bound_.relation.find_column(name)) {
        tree_.assign_strings(
            value->column_ref->fields, value->column_ref->n_fields,
            {from_items_.get_item(select.from_clause[0]).new_qualifier, std::string(name)});
      }
    }
    for (std::size_t index = 0; const Column& column : bound_.relation.columns) {
      Node*& target = select.target_list[index++];
      target = make_named_target(*target->res_target->val, column.name);
    }
  }

 private:
  Node* make_named_target(Node& value, std::string_view name) {
    return tree_.make_target(value, derive_column_name(value) == name ? "" : name);
  }

  [[nodiscard]] const std::string& get_new_name(const ScopeColumn& field) const {
    return field.relation != nullptr ? context_.catalog->get_relation(field.relation->oid)
                                           .columns[field.column_index]
                                           .name
                                     : field.name;
  }

  void rewrite_type_names() {
    for (const auto& [name, old_type] : bound_.enum_types) {
      if (const EnumDescriptor* type = context_.catalog->find_enum(old_type->oid)) {
        auto& edited = const_cast<PgQuery__TypeName&>(*name);
        const bool is_array_name =
            get_string(*QUORATE_NODES(edited, names).back()) != old_type->name;
        tree_.assign_strings(edited.names, edited.n_names,
                             {context_.catalog->get_schema(type->schema_oid).name,
                              (is_array_name ? "_" : "") + type->name});
      }
    }
  }

  void rewrite_name(Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
      rewrite_column_reference(*node.column_ref);
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
               node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL) {
      rewrite_literal(*node.a_const);
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) {
      rewrite_table_field(*node.a_indirection);
    } else if (const auto fields = bindings_.selected_fields.find(&node);
               fields != bindings_.selected_fields.end() &&
               node.node_case == PG_QUERY__NODE__NODE_STRING) {
      node.string->sval = tree_.copy_string(get_new_name(fields->second[0]));
    }
  }

  void rewrite_column_reference(PgQuery__ColumnRef& reference) {
    const auto qualifier = bindings_.qualifiers.find(reference.fields[0]);
    const bool names_item = qualifier != bindings_.qualifiers.end();
    Node* last_part = reference.fields[reference.n_fields - 1];
    if (bound_.relation.kind != RelationKind::view) {
      const Relation& table = context_.catalog->get_relation(bound_.relation.oid);
      if (const std::optional<ColumnIndex> column =
              bound_.relation.find_column(get_string(*last_part))) {
        tree_.assign_strings(reference.fields, reference.n_fields, {table.columns[*column].name});
      } else if (names_item && reference.n_fields == 1) {
        tree_.assign_strings(reference.fields, reference.n_fields, {table.name});
      }
    } else if (names_item && qualifier->second != nullptr) {
      const std::string& name = from_items_.get_item(qualifier->second).new_qualifier;
      if (!name.empty()) {
        std::vector<Node*> parts = {tree_.make_string(name), last_part};
        parts.resize(std::min(parts.size(), reference.n_fields));
        tree_.assign_nodes(reference.fields, reference.n_fields, std::move(parts));
      }
    }
  }

  // In an expression, the table has no alias list that would keep the name in `(table).name`.
  void rewrite_table_field(const PgQuery__AIndirection& indirection) {
    Node*& step = indirection.indirection[0];
    const std::optional<ColumnIndex> column = bound_.relation.find_column(get_string(*step));
    if (bound_.relation.kind != RelationKind::view && column &&
        !bindings_.selected_fields.contains(step)) {
      step =
          tree_.make_string(get_new_name({.relation = &bound_.relation, .column_index = *column}));
    }
  }

  void rewrite_literal(PgQuery__AConst& constant) {
    const auto found = bindings_.catalog_literals.find(constant.location);
    if (found == bindings_.catalog_literals.end()) {
      return;
    }
    const Expression& literal = *found->second;
    if (is_object_name_type(literal.type) && !is_array_type(literal.type) &&
        constant.sval->sval == std::to_string(literal.value.get_integer())) {
      return;
    }
    const auto format_literal = [&](const Catalog* catalog) {
      const ScopedAssignment qualified_names(context_.search_path, {});
      const ScopedAssignment selected_catalog(context_.catalog, catalog);
      return format_value(literal.value, literal.type, *context_.evaluation);
    };
    const std::string new_text = format_literal(context_.catalog);
    if (new_text != format_literal(&old_catalog_)) {
      constant.sval->sval = tree_.copy_string(new_text);
    }
  }

  // Nullopt if `value` stays as it is.
  std::optional<NamedValues> expand_star(const Node& value) {
    if (const auto items = bindings_.expanded_items.find(&value);
        items != bindings_.expanded_items.end()) {
      return is_portable_ && items->second[0] != nullptr
                 ? std::optional(from_items_.expand_items(items->second))
                 : std::nullopt;
    }
    if (value.node_case != PG_QUERY__NODE__NODE_A_INDIRECTION) {
      return std::nullopt;
    }
    const Node* step = QUORATE_NODES(*value.a_indirection, indirection).back();
    const auto fields = bindings_.selected_fields.find(step);
    if (step->node_case != PG_QUERY__NODE__NODE_A_STAR ||
        fields == bindings_.selected_fields.end() ||
        (!is_portable_ && std::ranges::all_of(fields->second, [&](const ScopeColumn& field) {
          return field.name == get_new_name(field);
        }))) {
      return std::nullopt;
    }
    NamedValues values;
    for (const ScopeColumn& field : fields->second) {
      Node* copy = tree_.copy_node(value);
      copy->a_indirection->indirection[copy->a_indirection->n_indirection - 1] =
          tree_.make_string(get_new_name(field));
      values.emplace_back(copy, field.name);
    }
    return values;
  }

  void expand_list(Node**& nodes, std::size_t& node_count) {
    std::vector<Node*> result;
    for (Node* node : std::span(nodes, node_count)) {
      const bool is_target = node->node_case == PG_QUERY__NODE__NODE_RES_TARGET;
      if (const std::optional<NamedValues> values =
              expand_star(is_target ? *node->res_target->val : *node)) {
        for (const auto& [value, name] : *values) {
          result.push_back(is_target ? make_named_target(*value, name) : value);
        }
      } else {
        result.push_back(node);
      }
    }
    tree_.assign_nodes(nodes, node_count, std::move(result));
  }

  void expand_stars(ProtobufCMessage& message) {
    if (auto* row = cast_message<PgQuery__RowExpr>(message, pg_query__row_expr__descriptor)) {
      expand_list(row->args, row->n_args);
    } else if (auto* select =
                   cast_message<PgQuery__SelectStmt>(message, pg_query__select_stmt__descriptor)) {
      expand_list(select->target_list, select->n_target_list);
      for (Node* values : std::span(select->values_lists, select->n_values_lists)) {
        expand_list(values->list->items, values->list->n_items);
      }
    }
  }

  BoundDefinition& bound_;
  SyntaxTree& tree_;
  const DefinitionBindings& bindings_;
  const Catalog& old_catalog_;
  StatementContext& context_;
  bool is_portable_;
  FromItemRewriter from_items_;
};

// Returns `text`, from which `bound` was parsed, if nothing needs rewriting.
std::string rewrite_text(BoundDefinition& bound, std::string_view text, const Catalog& old_catalog,
                         StatementContext& context, bool is_portable) {
  const std::string old_tree = pack_without_locations(bound.tree.get_root());
  DefinitionRewriter(bound, old_catalog, context, is_portable).rewrite_tree();
  return pack_without_locations(bound.tree.get_root()) == old_tree ? std::string(text)
                                                                   : bound.tree.print_text();
}

bool have_same_bindings(const BoundDefinition& left, const BoundDefinition& right) {
  const auto have_same_type = [](const ScopeColumn& first, const ScopeColumn& second) {
    return first.expression->type == second.expression->type;
  };
  return left.bindings.read_columns == right.bindings.read_columns &&
         (left.relation.kind != RelationKind::view ||
          std::ranges::equal(left.results, right.results, have_same_type));
}

// The only queries that can be updatable, which an outer query for their names would prevent.
bool is_projection(const PgQuery__SelectStmt& select) {
  return select.n_from_clause == 1 &&
         select.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
         select.with_clause == nullptr && select.n_group_clause + select.n_distinct_clause == 0;
}

}  // namespace

std::string translate_definition(const StoredDefinition& definition, const Catalog& old_catalog,
                                 StatementContext& context) {
  std::unique_ptr<BoundDefinition> bound;
  {
    const ScopedAssignment selected_catalog(context.catalog, &old_catalog);
    bound = try_bind_definition(definition, context);
  }
  if (bound == nullptr) {
    return std::string(definition.text);
  }
  std::string text =
      rewrite_text(*bound, definition.text, old_catalog, context, /*is_portable=*/false);
  const Relation& relation = context.catalog->get_relation(definition.relation->oid);
  const std::unique_ptr<BoundDefinition> rebound =
      try_bind_definition({&relation, text, definition.target_type}, context);
  if (rebound == nullptr || !have_same_bindings(*bound, *rebound)) {
    throw_unsupported(fmt::format("a change that alters the meaning of a definition in {} \"{}\"",
                                  relation.get_kind_name(), relation.name));
  }
  return text;
}

std::string make_portable_view_query(const Relation& view, StatementContext& context) {
  const std::optional<std::string> repaired = repair_join_aliases(view, view.view_query, context);
  if (!repaired) {
    // A restore of the stored text would read other columns, and an error here would fail the whole
    // dump. The undefined column makes only this view's restore fail.
    return fmt::format(
        R"(SELECT "remove the join aliases of dropped columns" FROM ({}) stored_query)",
        view.view_query);
  }
  std::string query = *repaired;
  const ParsedStatement parsed = parse_statements(query).at(0);
  const Node& inner_query = *unwrap_view_query(parsed.node);
  if (&inner_query != parsed.node && is_projection(*inner_query.select_stmt)) {
    if (const auto bound = try_bind_definition(view, inner_query, std::nullopt, context)) {
      DefinitionRewriter rewriter(*bound, *context.catalog, context, /*is_portable=*/true);
      rewriter.rewrite_tree();
      if (bound->results.size() == view.columns.size() &&
          bound->tree.get_root().select_stmt->n_target_list == view.columns.size()) {
        rewriter.rename_outputs();
        return bound->tree.print_text();
      }
    }
  }
  const auto bound = try_bind_definition(view, *parsed.node, std::nullopt, context);
  if (bound == nullptr) {
    return query;
  }
  const bool has_later_columns =
      std::ranges::any_of(bound->bindings.from_items,
                          [](const auto& item) { return !item.second.later_columns.empty(); });
  const std::string text =
      rewrite_text(*bound, query, *context.catalog, context, has_later_columns);
  return std::ranges::equal(bound->results, view.columns, {}, &ScopeColumn::name, &Column::name)
             ? text
             : wrap_view_query(text, view);
}

}  // namespace quorate::sql
