#include "sql/definitions/definition_site.h"

namespace quorate::sql {
namespace {

using Kind = DefinitionSite::Kind;

template <typename Owner, typename Expected>
concept IsOwner = std::same_as<std::remove_const_t<Owner>, Expected>;

// Reports what one owner stores. `Definition` is StoredDefinition, or const.
template <typename Definition>
struct SiteWalker {
  void add_definition(Definition& definition, Kind kind, Oid element = 0,
                      std::optional<Type> target_type = std::nullopt) const {
    if (!definition.empty()) {
      visit_definition(definition, {owner_oid, kind, element, target_type});
    }
  }
  void add_object(Oid oid, Kind kind, Oid element = 0) const {
    if (oid >= first_user_oid) {
      visit_reference({owner_oid, kind, element}, {oid});
    }
  }
  void add_type(Type type, Kind kind, Oid element = 0) const {
    add_object(get_defining_oid(type.get_declared_oid()), kind, element);
  }
  void add_columns(std::span<const ColumnIndex> columns, Kind kind, Oid element) const {
    for (const ColumnIndex column : columns) {
      visit_reference({owner_oid, kind, element}, {owner_oid, column});
    }
  }

  void walk_owner(IsOwner<Relation> auto& relation) const {
    add_definition(relation.view_query, Kind::view);
    for (Oid index = 0; auto& column : relation.columns) {
      add_type(column.type, Kind::column_type, index);
      add_definition(column.default_expression, Kind::column, index++, column.type);
    }
    if (auto& rewrite = relation.column_rewrite) {
      for (auto* definition : {&rewrite->expression, &rewrite->column.default_expression}) {
        add_definition(*definition, Kind::column_rewrite, rewrite->position, rewrite->column.type);
      }
    }
    if (relation.partitioning) {
      for (auto& key : relation.partitioning->keys) {
        add_definition(key.expression, Kind::partition_key);
      }
    }
    for (auto& constraint : relation.constraints) {
      add_definition(constraint.check_expression, Kind::constraint, constraint.oid, types::boolean);
    }
    for (auto& [oid, check_expression] : relation.rewritten_checks) {
      add_definition(check_expression, Kind::constraint, oid, types::boolean);
    }
    for (auto& index : relation.indexes) {
      add_definition(index.predicate, Kind::index, index.oid, types::boolean);
      for (auto& key : index.keys) {
        add_definition(key.expression, Kind::index, index.oid);
      }
    }
    for (auto& trigger : relation.triggers) {
      add_object(trigger.function_oid, Kind::trigger, trigger.oid);
      add_columns(trigger.columns, Kind::trigger, trigger.oid);
      add_definition(trigger.condition, Kind::trigger, trigger.oid, types::boolean);
    }
    for (auto& policy : relation.policies) {
      for (auto* query : {&policy.using_query, &policy.check_query}) {
        add_definition(*query, Kind::policy, policy.oid, types::boolean);
      }
    }
    for (auto& [publication_oid, member] : relation.feed.members) {
      add_columns(member.columns, Kind::publication, publication_oid);
      add_definition(member.filter, Kind::publication, publication_oid, types::boolean);
    }
  }

  void walk_owner(IsOwner<Routine> auto& routine) const {
    add_type(routine.result_type, Kind::routine);
    if (const auto& aggregate = routine.aggregate) {
      add_type(aggregate->state_type, Kind::routine);
      for (const Oid oid :
           {aggregate->transition_oid, aggregate->final_oid, aggregate->combine_oid}) {
        add_object(oid, Kind::routine);
      }
    }
    add_definition(routine.body_references, Kind::routine);
    for (auto& parameter : routine.parameters) {
      add_type(parameter.type, Kind::routine);
      add_definition(parameter.default_expression, Kind::parameter_default);
    }
  }

  void walk_owner(IsOwner<Domain> auto& domain) const {
    add_type(domain.base_type, Kind::domain);
    add_definition(domain.default_expression, Kind::domain);
    for (auto& check : domain.constraints) {
      add_definition(check.check_expression, Kind::domain_constraint, check.oid, types::boolean);
    }
  }

  Oid owner_oid;
  absl::FunctionRef<void(Definition&, const DefinitionSite&)> visit_definition;
  ReferenceVisitor visit_reference;
};

constexpr auto ignore_site = [](const auto& /*first*/, const auto& /*second*/) {};

}  // namespace

DefinitionForm DefinitionSite::get_form() const {
  switch (kind) {
    case Kind::view:
    case Kind::policy:
      return DefinitionForm::query;
    case Kind::column_type:
    case Kind::routine:
      return DefinitionForm::references;
    case Kind::column:
    case Kind::column_rewrite:
    case Kind::constraint:
    case Kind::index:
    case Kind::partition_key:
    case Kind::trigger:
    case Kind::publication:
    case Kind::parameter_default:
    case Kind::domain:
    case Kind::domain_constraint:
      break;
  }
  return DefinitionForm::expression;
}

template <typename Owner>
void visit_definitions(const Owner& owner, DefinitionVisitor visitor) {
  SiteWalker<const StoredDefinition>{owner.oid, visitor, ignore_site}.walk_owner(owner);
}

template <typename Owner>
void edit_definitions(Owner& owner, DefinitionEditor editor) {
  SiteWalker<StoredDefinition>{owner.oid, editor, ignore_site}.walk_owner(owner);
}

template <typename Owner>
void visit_direct_references(const Owner& owner, ReferenceVisitor visitor) {
  SiteWalker<const StoredDefinition>{owner.oid, ignore_site, visitor}.walk_owner(owner);
}

template void visit_definitions(const Relation&, DefinitionVisitor);
template void edit_definitions(Relation&, DefinitionEditor);
template void visit_direct_references(const Relation&, ReferenceVisitor);
template void visit_definitions(const Routine&, DefinitionVisitor);
template void edit_definitions(Routine&, DefinitionEditor);
template void visit_direct_references(const Routine&, ReferenceVisitor);
template void visit_definitions(const Domain&, DefinitionVisitor);
template void edit_definitions(Domain&, DefinitionEditor);
template void visit_direct_references(const Domain&, ReferenceVisitor);

bool has_text_definition(const Relation& relation) {
  bool has_text = false;
  visit_definitions(relation, [&](const StoredDefinition& definition, const DefinitionSite&) {
    has_text |= definition.is_text();
  });
  return has_text;
}

std::string describe_definition(const Relation& relation, const StoredDefinition& definition) {
  std::string prefix;
  visit_definitions(relation, [&](const StoredDefinition& candidate, const DefinitionSite& site) {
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
