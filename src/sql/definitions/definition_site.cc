#include "sql/definitions/definition_site.h"

namespace quorate::sql {
namespace {

using Kind = DefinitionSite::Kind;

// `Descriptor` is Relation or const Relation.
template <typename Descriptor>
void visit_sites(Descriptor& relation, const auto& visitor) {
  const auto visit_site = [&](auto& definition, Kind kind, Oid element, std::optional<Type> type) {
    if (!definition.empty()) {
      visitor(definition, DefinitionSite{relation.oid, kind, element, type});
    }
  };
  visit_site(relation.view_query, Kind::view, 0, std::nullopt);
  for (Oid index = 0; auto& column : relation.columns) {
    visit_site(column.default_expression, Kind::column, index++, column.type);
  }
  if (auto& rewrite = relation.column_rewrite) {
    for (auto* definition : {&rewrite->expression, &rewrite->column.default_expression}) {
      visit_site(*definition, Kind::column_rewrite, rewrite->position, rewrite->column.type);
    }
  }
  if (relation.partitioning) {
    for (auto& key : relation.partitioning->keys) {
      visit_site(key.expression, Kind::partition_key, 0, std::nullopt);
    }
  }
  for (auto& constraint : relation.constraints) {
    visit_site(constraint.check_expression, Kind::constraint, constraint.oid, types::boolean);
  }
  for (auto& index : relation.indexes) {
    visit_site(index.predicate, Kind::index, index.oid, types::boolean);
    for (auto& key : index.keys) {
      visit_site(key.expression, Kind::index, index.oid, std::nullopt);
    }
  }
}

}  // namespace

void visit_definitions(
    const Relation& relation,
    absl::FunctionRef<void(const StoredDefinition&, const DefinitionSite&)> visitor) {
  visit_sites(relation, visitor);
}

void edit_definitions(Relation& relation,
                      absl::FunctionRef<void(StoredDefinition&, const DefinitionSite&)> visitor) {
  visit_sites(relation, visitor);
}

bool has_text_definition(const Relation& relation) {
  bool has_text = false;
  visit_sites(relation, [&](const StoredDefinition& definition, const DefinitionSite&) {
    has_text |= definition.is_text();
  });
  return has_text;
}

std::string describe_definition(const Relation& relation, const StoredDefinition& definition) {
  std::string prefix;
  visit_sites(relation, [&](const StoredDefinition& candidate, const DefinitionSite& site) {
    if (candidate != definition || (!prefix.empty() && &candidate != &definition)) {
      return;
    }
    if (site.kind == Kind::column) {
      prefix = fmt::format("column \"{}\" of ", relation.columns[site.element].name);
    } else if (site.kind == Kind::constraint) {
      prefix = fmt::format("constraint \"{}\" of ", relation.find_constraint(site.element)->name);
    } else if (site.kind == Kind::index) {
      prefix = fmt::format("index \"{}\" of ", relation.find_index(site.element)->name);
    }
  });
  return fmt::format("{}{} \"{}\"", prefix, relation.get_kind_name(), relation.name);
}

}  // namespace quorate::sql
