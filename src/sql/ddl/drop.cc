#include "sql/ddl/drop.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/schema_session.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/row_type_dependents.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/table/partitions.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_parts.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

// The cluster version can rise before the commit, so the absence of values is certified.
bool may_have_external_values(Transaction& transaction, const Relation& table) {
  if (transaction.get_cluster_version() >= ClusterVersion::v6) {
    return true;
  }
  const KeyInterval rows = get_index_keys(table.get_clustered_index());
  return transaction
      .scan({rows.end, get_prefix_end(rows.begin)}, ScanDirection::forward, {ReadIntent::certified})
      .next();
}

std::string describe_relation(const Relation& relation) {
  return fmt::format("{} {}", relation.get_kind_name(), relation.name);
}

std::string describe_column(const Relation& relation, ColumnIndex column) {
  return fmt::format("column {} of {}", relation.columns[column].name, describe_relation(relation));
}

// Returns zero, after a notice, if there is no such relation or index and IF EXISTS is set.
Oid resolve_dropped_class(DdlContext& ddl, const PgQuery__DropStmt& statement, const Node& object) {
  const QualifiedName name = get_name(get_list_items(object));
  if (statement.missing_ok == 0 && !name.schema.empty()) {
    std::ignore = ddl.catalog.resolve_schema(name.schema, ddl.context.search_path);
  }
  const Oid oid = ddl.catalog.find_class_oid(name, ddl.context.search_path);
  const bool is_index = statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX;
  const std::string kind_name = absl::AsciiStrToLower(get_object_type_name(statement.remove_type));
  if (oid == 0) {
    ddl.report_unless_skipped(statement.missing_ok != 0,
                              is_index ? SqlState::undefined_object : SqlState::undefined_table,
                              fmt::format("{} \"{}\" does not exist", kind_name, name.name));
    return 0;
  }
  const Relation* relation =
      is_index ? ddl.catalog.find_table_of_index(oid) : ddl.catalog.find_relation(oid);
  if (relation == nullptr || (!is_index && relation->get_kind_name() != kind_name)) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not {} {}", name.name,
                    is_index ? "an" : "a", kind_name);
  }
  ddl.require_owner(*relation);
  return oid;
}

[[noreturn]] void throw_required_by(std::string_view dropped, std::string_view owner) {
  throw SqlError(SqlState::dependent_objects_still_exist,
                 fmt::format("cannot drop {} because {} requires it", dropped, owner))
      .with_hint(fmt::format("You can drop {} instead.", owner));
}

void drop_named_index(DdlContext& ddl, ObjectDropper& dropper, Oid index_oid) {
  const Relation& table = *ddl.catalog.find_table_of_index(index_oid);
  if (const Constraint* constraint = table.find_constraint_of_index(index_oid)) {
    throw_required_by("index " + constraint->name,
                      fmt::format("constraint {} on table {}", constraint->name, table.name));
  }
  ddl.get_client().require_unused_relation(table, "DROP INDEX");
  dropper.drop_index(table.oid, index_oid);
}

}  // namespace

void erase_index(Relation& table, Oid index_oid) {
  std::erase_if(table.indexes, [&](const Index& index) { return index.oid == index_oid; });
  std::erase_if(table.constraints, [&](const Constraint& constraint) {
    return constraint.has_own_index() && constraint.index_oid == index_oid;
  });
}

void erase_constraint(CatalogEditor& editor, Oid table_oid, Oid constraint_oid) {
  const Constraint& erased =
      *editor.get_catalog().get_relation(table_oid).find_constraint(constraint_oid);
  const Oid parent_oid = erased.referenced_table_oid;
  const Relation& table = editor.edit_relation(table_oid, [&](Relation& edited) {
    std::erase_if(edited.constraints,
                  [&](const Constraint& constraint) { return constraint.oid == constraint_oid; });
  });
  if (parent_oid != 0 &&
      std::ranges::count(table.constraints, parent_oid, &Constraint::referenced_table_oid) == 0) {
    const auto erase_reference = [&](Relation& parent) {
      std::erase(parent.referencing_table_oids, table_oid);
    };
    if (erased.parent_oid != 0) {
      editor.edit_partition_list(parent_oid, erase_reference);
    } else {
      editor.edit_relation(parent_oid, erase_reference);
    }
  }
}

void ObjectDropper::require_cascade(std::string_view dropped, std::string_view dependent) {
  if (!is_cascade_) {
    throw SqlError(SqlState::dependent_objects_still_exist,
                   fmt::format("cannot drop {} because other objects depend on it", dropped))
        .with_detail(fmt::format("{} depends on {}", dependent, dropped))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
  }
  ddl_.send_notice(fmt::format("drop cascades to {}", dependent));
}

void ObjectDropper::drop_relations(const std::set<Oid>& relation_oids) {
  for (const Oid oid : relation_oids) {
    if (const Relation* relation = ddl_.catalog.find_relation(oid)) {
      std::ranges::transform(list_partition_tree(ddl_.catalog, *relation),
                             std::inserter(target_oids_, target_oids_.end()), &Relation::oid);
    }
  }
  for (const Oid oid : relation_oids) {
    drop_relation(oid);
  }
  drop_dependent_definitions();
}

const std::vector<Oid>& ObjectDropper::get_owned_sequence_oids(Oid table_oid) {
  if (!owned_sequence_oids_) {
    owned_sequence_oids_.emplace();
    for (const Relation* relation : ddl_.list_user_relations()) {
      if (relation->sequence) {
        (*owned_sequence_oids_)[relation->sequence->owning_table_oid].push_back(relation->oid);
      }
    }
  }
  return (*owned_sequence_oids_)[table_oid];
}

void ObjectDropper::drop_relation(Oid relation_oid) {
  // A chain of views can be as long as the catalog, so this does not recurse.
  std::vector<Oid> oids = {relation_oid};
  target_oids_.insert(relation_oid);
  for (std::size_t index = 0; index < oids.size(); ++index) {
    ddl_.check_limits();
    const Relation* relation = ddl_.catalog.find_relation(oids[index]);
    if (relation == nullptr) {
      continue;
    }
    for (const DefinitionSite& site :
         ddl_.get_dependency_graph().find_dependents({relation->oid})) {
      if (site.kind == DefinitionSite::Kind::view &&
          ddl_.catalog.find_relation(site.relation_oid) != nullptr &&
          target_oids_.insert(site.relation_oid).second) {
        require_cascade(describe_relation(*relation),
                        describe_relation(ddl_.catalog.get_relation(site.relation_oid)));
        oids.push_back(site.relation_oid);
      }
    }
    if (relation->partitioning) {
      for (const PartitionScheme::Partition& partition : relation->partitioning->partitions) {
        target_oids_.insert(oids.emplace_back(partition.oid));
      }
    }
    std::ranges::copy(get_owned_sequence_oids(relation->oid), std::back_inserter(oids));
    remove_relation(relation->oid);
  }
}

void ObjectDropper::remove_relation(Oid relation_oid) {
  const Relation* relation = &ddl_.catalog.get_relation(relation_oid);
  ddl_.get_client().require_unused_relation(*relation, "DROP TABLE");
  const std::string description = describe_relation(*relation);
  dropped_descriptions_.emplace(relation_oid, description);
  for (const Index& index : relation->indexes) {
    if (index.oid != 0) {
      dropped_descriptions_.emplace(index.oid, description);
    }
  }
  if (relation->column_rewrite) {
    // The rewrite would refuse the edits that follow.
    ddl_.editor.edit_relation(relation_oid,
                              [](Relation& edited) { edited.column_rewrite.reset(); });
  }
  for (const Relation* ancestor : list_ancestors(ddl_.catalog, *relation)) {
    drop_incoming_foreign_keys(ancestor->oid, 0, description);
  }
  if (ddl_.catalog.find_relation(relation->parent_oid) != nullptr) {
    ddl_.editor.edit_partition_list(
        relation->parent_oid, [&](Relation& parent) { erase_partition(parent, relation_oid); });
  }
  for (const Constraint& constraint : ddl_.catalog.get_relation(relation_oid).constraints) {
    if (constraint.kind == ConstraintKind::foreign_key) {
      erase_constraint(ddl_.editor, relation_oid, constraint.oid);
    }
  }
  // Without its foreign keys, only a pending trigger can fail.
  SchemaSession::from_context(ddl_.context).run_deferred_checks(relation_oid);
  ddl_.editor.remove_descriptor(relation_oid);
}

void ObjectDropper::drop_dependent_definitions() {
  while (!dropped_descriptions_.empty()) {
    for (const auto& [oid, description] : std::exchange(dropped_descriptions_, {})) {
      ddl_.context.check_interrupts();
      for (const DefinitionSite& site : ddl_.get_dependency_graph().find_dependents({oid})) {
        if (!keeps_former_domain(site, oid)) {
          drop_definition(site, description);
        }
      }
    }
  }
  rewrite_tables_without_key();
}

// Whether a default mentions the object only as the former domain of its column, which release
// 0.4.0 did not remove.
bool ObjectDropper::keeps_former_domain(const DefinitionSite& site, Oid oid) {
  const Catalog& catalog = ddl_.editor.get_old_catalog();
  if (site.kind != DefinitionSite::Kind::column || catalog.find_domain(oid) == nullptr) {
    return false;
  }
  const ScopedAssignment old_catalog(ddl_.context.catalog, &catalog);
  const Relation& table = catalog.get_relation(site.relation_oid);
  return !std::ranges::binary_search(
      collect_references(*load_default_value(table.columns[site.element], table, ddl_.context),
                         table),
      ObjectReference{oid});
}

// Does nothing if an earlier cascade has dropped the definition.
void ObjectDropper::drop_definition(const DefinitionSite& site, std::string_view description) {
  const Oid relation_oid = site.relation_oid;
  const Relation* relation = ddl_.catalog.find_relation(relation_oid);
  if (relation == nullptr) {
    return drop_dependent_object(site, description);
  }
  const auto column = static_cast<ColumnIndex>(site.element);
  switch (site.kind) {
    case DefinitionSite::Kind::column_type:
      if (!relation->columns[column].is_dropped) {
        require_cascade(description, describe_column(*relation, column));
        !relation->view_query.empty() || is_partition_key_column(ddl_, *relation, column)
            ? drop_relation(relation_oid)
            : remove_column(relation_oid, column);
      }
      return;
    case DefinitionSite::Kind::publication:
      if (relation->feed.members.contains(site.element)) {
        require_cascade(description, "publication of " + describe_relation(*relation));
        ddl_.editor.edit_relation(
            relation_oid, [&](Relation& edited) { edited.feed.members.erase(site.element); });
      }
      return;
    case DefinitionSite::Kind::trigger:
      if (const auto trigger = std::ranges::find(relation->triggers, site.element, &Trigger::oid);
          trigger != relation->triggers.end()) {
        require_cascade(description, fmt::format("trigger {} on {}", trigger->name,
                                                 describe_relation(*relation)));
        ddl_.editor.edit_relation(relation_oid, [&](Relation& edited) {
          edited.triggers.erase(edited.triggers.begin() + (trigger - relation->triggers.begin()));
        });
      }
      return;
    case DefinitionSite::Kind::policy:
      if (const auto policy = std::ranges::find(relation->policies, site.element, &Policy::oid);
          policy != relation->policies.end()) {
        require_cascade(description,
                        fmt::format("policy {} on {}", policy->name, describe_relation(*relation)));
        ddl_.editor.edit_relation(relation_oid, [&](Relation& edited) {
          edited.policies.erase(edited.policies.begin() + (policy - relation->policies.begin()));
        });
      }
      return;
    case DefinitionSite::Kind::partition_key:
    case DefinitionSite::Kind::view:
      require_cascade(description, describe_relation(*relation));
      return drop_relation(relation_oid);
    case DefinitionSite::Kind::column_rewrite:
      throw_required_by(description, describe_relation(*relation));
    case DefinitionSite::Kind::constraint:
      if (const Constraint* constraint = relation->find_constraint(site.element)) {
        require_cascade(description,
                        fmt::format("constraint {} on table {}", constraint->name, relation->name));
        remove_constraint(relation_oid, site.element);
      }
      return;
    case DefinitionSite::Kind::index:
      if (const Index* index = relation->find_index(site.element)) {
        require_cascade(description, "index " + index->name);
        drop_index(relation_oid, site.element);
      }
      return;
    case DefinitionSite::Kind::column:
      return drop_default(*relation, column, description);
    // No relation has these.
    case DefinitionSite::Kind::routine:
    case DefinitionSite::Kind::parameter_default:
    case DefinitionSite::Kind::domain:
    case DefinitionSite::Kind::domain_constraint:
      return;
  }
}

void ObjectDropper::drop_default(const Relation& relation, ColumnIndex column,
                                 std::string_view description) {
  if (relation.columns[column].is_identity()) {
    throw_required_by(description, describe_column(relation, column));
  }
  if (relation.columns[column].generation == ColumnGeneration::stored) {
    require_cascade(description, describe_column(relation, column));
    remove_column(relation.oid, column);
  } else if (!relation.columns[column].default_expression.empty()) {
    // A partition is about to lose the column that its root has lost.
    if (list_ancestors(ddl_.catalog, relation).back()->find_column(relation.columns[column].name)) {
      require_cascade(description, "default value for " + describe_column(relation, column));
    }
    ddl_.editor.edit_relation(
        relation.oid, [&](Relation& edited) { edited.columns[column].default_expression = {}; });
  }
}

void ObjectDropper::drop_incoming_foreign_keys(Oid table_oid, Oid index_oid,
                                               std::string_view description) {
  for (const Oid child_oid : ddl_.catalog.get_relation(table_oid).referencing_table_oids) {
    const Relation& child = ddl_.catalog.get_relation(child_oid);
    for (const Constraint& constraint : child.constraints) {
      if (constraint.referenced_table_oid != table_oid ||
          (index_oid != 0 && constraint.index_oid != index_oid)) {
        continue;
      }
      if (!target_oids_.contains(child_oid)) {
        require_cascade(description,
                        fmt::format("constraint {} on table {}", constraint.name, child.name));
      }
      erase_constraint(ddl_.editor, child_oid, constraint.oid);
    }
  }
}

void ObjectDropper::drop_index(Oid table_oid, Oid index_oid) {
  const std::string& name = ddl_.catalog.get_relation(table_oid).find_index(index_oid)->name;
  drop_incoming_foreign_keys(table_oid, index_oid, "index " + name);
  const Relation& table = ddl_.catalog.get_relation(table_oid);
  dropped_descriptions_.emplace(index_oid, "index " + name);
  ddl_.editor.edit_relation(table_oid, [&](Relation& edited) {
    erase_index(edited, index_oid);
    if (Index rows = table.get_clustered_index(); rows.oid == index_oid) {
      rows.oid = 0;
      rows.name.clear();
      edited.indexes.insert(edited.indexes.begin(), std::move(rows));
      tables_without_key_.push_back(&table);
    }
  });
}

// The rewrite evaluates the table's expressions, so it must follow the last cascade.
void ObjectDropper::rewrite_tables_without_key() {
  for (const Relation* old_table : std::exchange(tables_without_key_, {})) {
    if (const Relation* table = ddl_.catalog.find_relation(old_table->oid)) {
      Relation new_table = *table;
      new_table.indexes.erase(new_table.indexes.begin());
      add_row_id(new_table);
      rewrite_table(ddl_.editor, ddl_.context, *old_table, std::move(new_table));
    }
  }
}

void ObjectDropper::drop_constraint(Oid table_oid, Oid constraint_oid) {
  remove_constraint(table_oid, constraint_oid);
  drop_dependent_definitions();
}

void ObjectDropper::remove_constraint(Oid table_oid, Oid constraint_oid) {
  const Constraint* constraint =
      ddl_.catalog.get_relation(table_oid).find_constraint(constraint_oid);
  if (constraint != nullptr && constraint->has_own_index()) {
    drop_index(table_oid, constraint->index_oid);
  } else if (constraint != nullptr) {
    erase_constraint(ddl_.editor, table_oid, constraint_oid);
  }
}

void ObjectDropper::drop_column(Oid table_oid, ColumnIndex column) {
  remove_column(table_oid, column);
  drop_dependent_definitions();
}

void ObjectDropper::remove_column(Oid table_oid, ColumnIndex column) {
  ddl_.check_limits();
  const Relation& table = ddl_.catalog.get_relation(table_oid);
  reject_partition_key_column(ddl_, table, column);
  const std::string description = describe_column(table, column);
  if (table.expiry && table.expiry->column == column) {
    throw_required_by(description, "option ttl_column of table " + table.name);
  }
  // A definition that reads the whole row continues with the remaining columns.
  std::set<Oid> element_oids;
  for (const DefinitionSite& site : list_column_users(ddl_.editor, table, column)) {
    if (site.relation_oid == table_oid && (site.kind == DefinitionSite::Kind::index ||
                                           site.kind == DefinitionSite::Kind::constraint)) {
      element_oids.insert(site.element);
    } else if (site.relation_oid != table_oid ||
               (site.kind != DefinitionSite::Kind::column_rewrite &&
                (site.kind != DefinitionSite::Kind::column || site.element != column))) {
      drop_definition(site, description);
    }
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::check
            ? element_oids.contains(constraint.oid)
            : !constraint.has_own_index() && std::ranges::count(constraint.columns, column) != 0) {
      remove_constraint(table_oid, constraint.oid);
    }
  }
  for (const Index& index : table.indexes) {
    if (ddl_.catalog.find_table_of_index(index.oid) != nullptr &&
        (element_oids.contains(index.oid) ||
         std::ranges::count(index.included_columns, column) != 0 ||
         std::ranges::count(index.keys, column, &IndexKey::column) != 0)) {
      drop_index(table_oid, index.oid);
    }
  }
  ddl_.editor.edit_relation(table_oid, [&](Relation& edited) {
    Column& dropped = edited.columns[column];
    const bool may_be_external =
        dropped.storage.has_irregular_values ||
        (edited.kind == RelationKind::table && get_type_length(dropped.type) == -1 &&
         may_have_external_values(*ddl_.context.transaction, edited));
    dropped = {.type = types::int8,
               .is_dropped = true,
               .storage = {.has_irregular_values = may_be_external}};
    edited.column_grants.erase(column);
    for (Constraint& constraint : edited.constraints) {
      std::erase(constraint.columns, column);
    }
  });
  for (const Relation* sequence : ddl_.list_owned_sequences(table_oid, column)) {
    drop_relation(sequence->oid);
  }
}

std::string ObjectDropper::describe_type_or_routine(Oid oid) const {
  if (const Routine* routine = ddl_.catalog.find_routine(oid)) {
    // The types of its parameters may have been dropped.
    const ScopedAssignment catalog(ddl_.context.catalog, &ddl_.editor.get_old_catalog());
    return routine->describe_signature(ddl_.context.evaluation->catalog);
  }
  const std::optional<CatalogName> name = ddl_.catalog.find_type_name(oid);
  return name ? fmt::format("type {}", name->name) : "";
}

void ObjectDropper::drop_type_or_routine(Oid oid) {
  ddl_.check_limits();
  if (std::string description = describe_type_or_routine(oid); !description.empty()) {
    ddl_.editor.remove_descriptor(oid);
    dropped_descriptions_.emplace(oid, std::move(description));
  }
}

void ObjectDropper::drop_dependent_object(const DefinitionSite& site,
                                          std::string_view description) {
  const std::string dependent = describe_type_or_routine(site.relation_oid);
  if (dependent.empty()) {
    return;
  }
  if (site.kind != DefinitionSite::Kind::domain_constraint) {
    require_cascade(description, dependent);
    return drop_type_or_routine(site.relation_oid);
  }
  Domain domain = *ddl_.catalog.find_domain(site.relation_oid);
  if (const auto check = std::ranges::find(domain.constraints, site.element, &Constraint::oid);
      check != domain.constraints.end()) {
    require_cascade(description, "constraint " + check->name);
    domain.constraints.erase(check);
    ddl_.editor.put_descriptor(std::move(domain));
  }
}

void ObjectDropper::drop_schema(const Schema& schema) {
  const std::string description = "schema " + schema.name;
  std::set<Oid> relation_oids;
  for (const Relation* relation : ddl_.list_user_relations()) {
    if (relation->schema_oid == schema.oid) {
      require_cascade(description, describe_relation(*relation));
      relation_oids.insert(relation->oid);
    }
  }
  drop_relations(relation_oids);
  const auto drop_members = [&](const auto& descriptors) {
    for (const auto& [oid, descriptor] : descriptors) {
      if (descriptor->schema_oid == schema.oid) {
        drop_dependent_object({oid}, description);
      }
    }
  };
  drop_members(ddl_.catalog.get_routines());
  drop_members(ddl_.catalog.get_domains());
  drop_members(ddl_.catalog.get_enums());
  drop_default_privileges(ddl_, schema.oid);
  ddl_.editor.remove_descriptor(schema.oid);
  dropped_descriptions_.emplace(schema.oid, description);
}

void drop_objects(DdlContext& ddl, const PgQuery__DropStmt& statement) {
  if (statement.concurrent != 0 && !ddl.allows_online_change) {
    throw_sql_error(SqlState::active_sql_transaction,
                    "DROP INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  ObjectDropper dropper(ddl, statement.behavior);
  const bool if_exists = statement.missing_ok != 0;
  std::set<Oid> relation_oids;
  // All names are resolved before any object is dropped, because an object can be named twice.
  std::vector<Oid> other_oids;
  for (const Node* object : QUORATE_NODES(statement, objects)) {
    switch (statement.remove_type) {
      case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      case PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW:
      case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
        relation_oids.insert(resolve_dropped_class(ddl, statement, *object));
        break;
      case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
        if (const Oid index_oid = resolve_dropped_class(ddl, statement, *object)) {
          other_oids.push_back(index_oid);
        }
        break;
      case PG_QUERY__OBJECT_TYPE__OBJECT_POLICY:
        drop_policy(ddl, get_list_items(*object), if_exists);
        break;
      case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
        drop_trigger(ddl, get_list_items(*object), if_exists);
        break;
      case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
        if (if_exists && ddl.catalog.find_schema(get_string(*object)) == nullptr) {
          ddl.send_notice(
              fmt::format("schema \"{}\" does not exist, skipping", get_string(*object)));
        } else {
          other_oids.push_back(ddl.resolve_owned_schema(get_string(*object)).oid);
        }
        break;
      default:
        if (!is_schema_object_type(statement.remove_type)) {
          throw_unsupported("DROP " + get_object_type_name(statement.remove_type));
        }
        if (const auto found = find_owned_object(ddl, statement.remove_type, *object, if_exists)) {
          other_oids.push_back(
              std::visit([](const auto& descriptor) { return descriptor.oid; }, *found));
        }
    }
  }
  for (const Oid oid : other_oids) {
    if (statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
      if (ddl.catalog.find_table_of_index(oid) != nullptr) {
        drop_named_index(ddl, dropper, oid);
      }
    } else if (ddl.catalog.find_relation(oid) != nullptr) {
      relation_oids.insert(oid);
    } else if (is_schema_object_type(statement.remove_type)) {
      dropper.drop_type_or_routine(oid);
    } else if (const Schema* schema = ddl.catalog.find_schema(oid)) {
      dropper.drop_schema(*schema);
    }
  }
  dropper.drop_relations(relation_oids);
}

}  // namespace quorate::sql
