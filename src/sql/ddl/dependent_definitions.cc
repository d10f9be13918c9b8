#include "sql/ddl/dependent_definitions.h"

#include <algorithm>
#include <tuple>

#include <absl/strings/ascii.h>

#include "sql/planner/definition_rewriter.h"

namespace quorate::sql {
namespace {

// `Descriptor` is Relation or const Relation.
template <typename Descriptor>
void visit_texts(Descriptor& relation, const auto& visitor) {
  using Kind = DefinitionSite::Kind;
  const auto visit_text = [&](auto& text, const DefinitionSite& site) {
    if (!text.empty()) {
      visitor(text, site);
    }
  };
  visit_text(relation.view_query, {});
  for (Oid index = 0; auto& column : relation.columns) {
    visit_text(column.default_expression, {Kind::column, index++, column.type});
  }
  if (auto& rewrite = relation.column_rewrite) {
    const DefinitionSite site{Kind::column_rewrite, rewrite->position, rewrite->column.type};
    visit_text(rewrite->expression, site);
    visit_text(rewrite->column.default_expression, site);
  }
  for (auto& constraint : relation.constraints) {
    visit_text(constraint.check_expression, {Kind::constraint, constraint.oid, types::boolean});
  }
  for (auto& index : relation.indexes) {
    visit_text(index.predicate, {Kind::index, index.oid, types::boolean});
    for (auto& key : index.keys) {
      visit_text(key.expression, {Kind::index, index.oid});
    }
  }
}

// Stores the relation with the texts that `rewriter` returns, if any of them differs.
const Relation& rewrite_definitions(
    DdlContext& ddl, const Relation& relation,
    absl::FunctionRef<std::string(const std::string&, const DefinitionSite&)> rewriter) {
  Relation edited = relation;
  bool is_changed = false;
  visit_texts(edited, [&](std::string& text, const DefinitionSite& site) {
    std::string new_text = rewriter(text, site);
    is_changed |= new_text != text;
    text = std::move(new_text);
  });
  if (is_changed) {
    ddl.editor.put_descriptor(std::move(edited));
  }
  return ddl.catalog.get_relation(relation.oid);
}

// No quoting or escaping changes a run of ASCII letters and digits.
std::vector<std::string> split_words(std::string_view text) {
  std::vector<std::string> words(1);
  for (const char character : text) {
    if (absl::ascii_isalnum(character)) {
      words.back().push_back(absl::ascii_tolower(character));
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
  }
  return words;
}

void add_changed_names(const Relation& before, const Relation& after, NameFilter& names) {
  const bool is_moved = before.schema_oid != after.schema_oid;
  const auto columns =
      std::span(after.columns).first(std::min(before.columns.size(), after.columns.size()));
  if (is_moved || before.name != after.name ||
      !std::ranges::equal(before.columns, columns, {}, &Column::name, &Column::name)) {
    names.add_name(before.name);
  }
  for (const Index& index : before.indexes) {
    const Index* new_index = after.find_index(index.oid);
    if (index.oid != 0 && new_index != nullptr && (is_moved || index.name != new_index->name)) {
      names.add_name(index.name);
    }
  }
}

void add_changed_names(const EnumDescriptor& before, const EnumDescriptor& after,
                       NameFilter& names) {
  if (before.schema_oid != after.schema_oid || before.name != after.name) {
    names.add_name(before.name);
  }
  if (before.labels.size() == after.labels.size()) {
    for (std::size_t index = 0; index < before.labels.size(); ++index) {
      if (before.labels[index].name != after.labels[index].name) {
        names.add_name(before.labels[index].name);
      }
    }
  }
}

// For a schema or a role.
void add_changed_names(const auto& before, const auto& after, NameFilter& names) {
  if (before.name != after.name) {
    names.add_name(before.name);
  }
}

NameFilter collect_changed_names(const DdlContext& ddl) {
  const Catalog& old_catalog = ddl.editor.get_old_catalog();
  NameFilter names;
  const auto compare_descriptors = [&](const auto* before, const auto* after) {
    if (before != nullptr && after != nullptr) {
      add_changed_names(*before, *after, names);
    }
  };
  for (const Oid oid : ddl.editor.get_changed_oids()) {
    compare_descriptors(old_catalog.find_relation(oid), ddl.catalog.find_relation(oid));
    compare_descriptors(old_catalog.find_enum(oid), ddl.catalog.find_enum(oid));
    compare_descriptors(old_catalog.find_schema(oid), ddl.catalog.find_schema(oid));
    compare_descriptors(old_catalog.find_role(oid), ddl.catalog.find_role(oid));
  }
  return names;
}

void translate_relation(DdlContext& ddl, const Relation& relation, const NameFilter& names) {
  const Catalog& old_catalog = ddl.editor.get_old_catalog();
  const Relation* old_relation = old_catalog.find_relation(relation.oid);
  if (old_relation == nullptr) {
    return;
  }
  const bool has_other_columns = relation.kind == RelationKind::table &&
                                 !std::ranges::equal(old_relation->columns, relation.columns, {},
                                                     &Column::name, &Column::name);
  std::set<std::tuple<DefinitionSite::Kind, Oid, std::string>> affected_texts;
  const auto make_key = [](const std::string& text, const DefinitionSite& site) {
    return std::tuple(site.kind, site.element, text);
  };
  visit_definitions(*old_relation, [&](const std::string& text, const DefinitionSite& site) {
    if (has_other_columns || names.matches_text(text)) {
      affected_texts.insert(make_key(text, site));
    }
  });
  if (affected_texts.empty()) {
    return;
  }
  // The other texts are unaffected, or this statement has written them.
  rewrite_definitions(ddl, relation, [&](const std::string& text, const DefinitionSite& site) {
    return affected_texts.contains(make_key(text, site))
               ? translate_definition({old_relation, text, site.target_type}, old_catalog,
                                      ddl.context)
               : text;
  });
}

}  // namespace

void visit_definitions(const Relation& relation,
                       absl::FunctionRef<void(const std::string&, const DefinitionSite&)> visitor) {
  visit_texts(relation, visitor);
}

void NameFilter::add_name(std::string_view name) {
  const std::vector<std::string> words = split_words(name);
  words_.insert(*std::ranges::max_element(words, {}, &std::string::size));
}

bool NameFilter::matches_text(std::string_view text) const {
  return words_.contains("") ||
         std::ranges::any_of(split_words(text),
                             [&](const std::string& word) { return words_.contains(word); });
}

void translate_dependent_definitions(DdlContext& ddl) {
  const NameFilter names = collect_changed_names(ddl);
  std::vector<const Relation*> relations;
  if (!names.is_empty()) {
    relations = ddl.list_user_relations();
  } else {
    for (const Oid oid : ddl.editor.get_changed_oids()) {
      if (const Relation* relation = ddl.catalog.find_relation(oid)) {
        relations.push_back(relation);
      }
    }
  }
  for (const Relation* relation : relations) {
    ddl.context.check_interrupts();
    translate_relation(ddl, *relation, names);
  }
}

const Relation& pin_expression_types(DdlContext& ddl, const Relation& table,
                                     const std::vector<Column>& new_columns) {
  Relation new_table = table;
  new_table.columns = new_columns;
  return rewrite_definitions(ddl, table, [&](const std::string& text, const DefinitionSite& site) {
    const std::optional<Type> new_target_type = site.kind == DefinitionSite::Kind::column
                                                    ? new_columns[site.element].type
                                                    : site.target_type;
    const auto bound = try_bind_definition({&table, text, site.target_type}, ddl.context);
    const auto is_retyped = [&](Slot column) {
      return table.columns[column].type != new_columns[column].type;
    };
    if (bound == nullptr ||
        (new_target_type == site.target_type &&
         std::ranges::none_of(bound->results[0].expression->slots, is_retyped))) {
      return text;
    }
    const std::string explicit_text =
        make_casts_explicit({&table, text, site.target_type}, ddl.context);
    // An operand that is converted to two types, as BETWEEN can do, has no explicit form.
    const bool is_needed =
        are_definitions_equal({&table, text, site.target_type},
                              {&table, explicit_text, site.target_type}, ddl.context) &&
        !are_definitions_equal({&new_table, text, new_target_type},
                               {&new_table, explicit_text, new_target_type}, ddl.context);
    return is_needed ? explicit_text : text;
  });
}

std::vector<const Relation*> list_reading_views(DdlContext& ddl, Oid table_oid,
                                                ColumnIndex column) {
  std::vector<const Relation*> views;
  for (const Relation* view : ddl.list_dependent_views(table_oid)) {
    if (!view->reads_column(table_oid, column)) {
      continue;
    }
    const ScopedAssignment old_catalog(ddl.context.catalog, &ddl.editor.get_old_catalog());
    const auto bound = try_bind_definition({view, view->view_query}, ddl.context);
    if (bound == nullptr ||
        std::ranges::count(bound->bindings.read_columns, std::pair(table_oid, column)) > 0) {
      views.push_back(view);
      continue;
    }
    ddl.editor.edit_relation(view->oid, [&](Relation& edited) {
      std::erase(
          std::ranges::find(edited.view_dependencies, table_oid, &ViewDependency::relation_oid)
              ->read_columns,
          column);
    });
  }
  return views;
}

}  // namespace quorate::sql
