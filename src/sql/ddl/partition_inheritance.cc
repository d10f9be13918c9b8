// A statement changes a partitioned table like an empty ordinary one. The difference between its
// old and new descriptor is then applied to each partition. A command whose property may differ
// between them, such as a default, visits the partitions itself.

#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/alter_column.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/stored_definition.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/partitions.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

template <typename Element>
const Element* find_by_oid(const std::vector<Element>& elements, Oid oid,
                           Oid Element::* field = &Element::oid) {
  const auto element = std::ranges::find(elements, oid, field);
  return element != elements.end() ? &*element : nullptr;
}

// Whether `element` copies one that `parent_elements` no longer has.
bool is_orphan(const auto& element, const auto& parent_elements) {
  return element.parent_oid != 0 && find_by_oid(parent_elements, element.parent_oid) == nullptr;
}

bool has_column(const Relation& table, std::size_t index) {
  return index < table.columns.size() && table.columns[index].is_visible();
}

bool are_equivalent_indexes(DdlContext& ddl, const Relation& parent, const Index& parent_index,
                            const Relation& table, const Index& index) {
  const auto describe_index = [&](const Relation& owner, Index described) {
    // Only the names of the columns may appear.
    described.name.clear();
    const Relation anonymous{
        .oid = owner.oid, .schema_oid = parent.schema_oid, .columns = owner.columns};
    return format_index_definition(anonymous, described, ddl.context, /*is_pretty=*/false);
  };
  const Constraint* parent_key = parent.find_constraint_of_index(parent_index.oid);
  return index.oid != 0 && index.is_ready &&
         (parent_key == nullptr || table.find_constraint_of_index(index.oid) != nullptr) &&
         index.exclusion_elements.empty() &&
         describe_index(parent, parent_index) == describe_index(table, index);
}

// What of the statement concerns its partitions.
struct Propagation {
  // A cascade or an attachment needs no privilege on them.
  bool requires_ownership = false;
  bool creates_trigger = false;
  // For CREATE OR REPLACE TRIGGER, whose copy replaces a partition's own trigger of that name.
  bool replaces_triggers = false;
};

// Applies the changes from `old_parent` to `parent` to one partition, and to its descendants.
class PartitionUpdater {
 public:
  PartitionUpdater(DdlContext& ddl, const Relation& old_parent, const Relation& parent,
                   Oid partition_oid, Propagation propagation = {})
      : ddl_(ddl),
        old_parent_(old_parent),
        parent_(parent),
        oid_(partition_oid),
        propagation_(propagation) {}

  void update_partition() {
    ddl_.check_limits();
    // A partition's change is online only as a part of its parent's (change_parts.h).
    const ScopedAssignment offline(ddl_.allows_online_change, false);
    const Relation& old_table = get_table();
    require_privileges();
    drop_orphans();
    update_columns();
    for (const Index& index : parent_.indexes) {
      if (index.oid != 0 && old_parent_.find_index(index.oid) == nullptr) {
        add_inherited_index(index);
      }
    }
    for (const Constraint& constraint : parent_.constraints) {
      if (!constraint.has_own_index() && is_changed(constraint, old_parent_.constraints)) {
        update_constraint(constraint);
      }
    }
    for (const Trigger& trigger : parent_.triggers) {
      if (trigger.is_for_each_row && is_changed(trigger, old_parent_.triggers)) {
        update_trigger(trigger);
      }
    }
    if (const Relation& table = get_table(); table.partitioning && &table != &old_table) {
      for (const PartitionScheme::Partition& partition : table.partitioning->partitions) {
        PartitionUpdater(ddl_, old_table, table, partition.oid, propagation_).update_partition();
      }
    }
  }

  void drop_orphans() {
    ObjectDropper dropper(ddl_, ddl_.drop_behavior);
    const Relation& table = get_table();
    const auto is_orphan_trigger = [&](const Trigger& trigger) {
      return is_orphan(trigger, parent_.triggers);
    };
    if (std::ranges::any_of(table.triggers, is_orphan_trigger)) {
      ddl_.editor.edit_relation(
          oid_, [&](Relation& edited) { std::erase_if(edited.triggers, is_orphan_trigger); });
    }
    for (const Constraint& constraint : table.constraints) {
      if (is_orphan(constraint, parent_.constraints)) {
        dropper.drop_constraint(oid_, constraint.oid);
      }
    }
    for (const Index& index : table.indexes) {
      if (is_orphan(index, parent_.indexes)) {
        dropper.drop_index(oid_, index.oid);
      }
    }
    for (std::size_t index = 0; index < old_parent_.columns.size(); ++index) {
      if (has_column(old_parent_, index) && !has_column(parent_, index)) {
        // DROP TYPE has already removed it.
        if (const auto column = get_table().find_column(old_parent_.columns[index].name)) {
          dropper.drop_column(oid_, *column);
        }
      }
    }
    dropper.drop_relations({});
  }

  void add_inherited_index(const Index& original) {
    const Relation& table = get_table();
    if (find_by_oid(table.indexes, original.oid, &Index::parent_oid) != nullptr) {
      return;
    }
    // ATTACH PARTITION must not make a complete index incomplete.
    const bool is_attached = old_parent_.oid == 0;
    const Constraint* key = parent_.find_constraint_of_index(original.oid);
    const bool is_primary = key != nullptr && key->kind == ConstraintKind::primary_key;
    // Only the scan of a new part finds the NULLs that a pending primary key forbids.
    const bool needs_scan = is_primary && !original.is_ready &&
                            std::ranges::any_of(key->columns, [&](ColumnIndex column) {
                              return !table.columns[map_column(parent_, column, table)].is_not_null;
                            });
    for (std::size_t position = 0; position < table.indexes.size() && !needs_scan; ++position) {
      if (table.indexes[position].parent_oid == 0 &&
          are_equivalent_indexes(ddl_, parent_, original, table, table.indexes[position]) &&
          (!is_attached || is_complete_index(ddl_.catalog, table, table.indexes[position]))) {
        ddl_.editor.edit_relation(
            oid_, [&](Relation& edited) { edited.indexes[position].parent_oid = original.oid; });
        return;
      }
    }
    // Its functions will run as the partition's owner, and the scan ends with SET NOT NULL.
    if (original.has_expressions() || needs_scan) {
      ddl_.require_owner(table);
    }
    Index index = original;
    index.parent_oid = original.oid;
    index.next_storage_id = {};
    index.comment.clear();
    for (IndexKey& key : index.keys) {
      map_definition(key.expression);
      key.column =
          key.column ? std::optional(map_column(parent_, *key.column, table)) : std::nullopt;
    }
    map_definition(index.predicate);
    map_column_list(index.included_columns);
    if (is_primary && table.find_primary_key() != nullptr) {
      throw_sql_error(SqlState::invalid_table_definition,
                      "multiple primary keys for table \"{}\" are not allowed", table.name);
    }
    index.name = is_primary ? ddl_.choose_name(table, {}, "pkey")
                            : ddl_.choose_name(table, table.list_key_names(index),
                                               key != nullptr ? "key" : "idx");
    std::optional<Constraint> constraint;
    if (key != nullptr) {
      constraint = {.oid = ddl_.editor.allocate_oid(),
                    .name = index.name,
                    .kind = key->kind,
                    .columns = key->columns};
      map_column_list(constraint->columns);
    }
    add_index(ddl_, oid_, std::move(index), std::move(constraint));
  }

  static StoredDefinition map_definition(const StoredDefinition& definition, const Relation& source,
                                         const Relation& target, StatementContext& context) {
    return definition.empty()
               ? definition
               : store_expression(
                     *map_expression(*load_expression(definition, source, std::nullopt, context),
                                     source, target),
                     target, context);
  }

 private:
  [[nodiscard]] const Relation& get_table() const { return ddl_.catalog.get_relation(oid_); }

  static bool is_changed(const auto& element, const auto& old_elements) {
    const auto* old_element = find_by_oid(old_elements, element.oid);
    return old_element == nullptr || encode(*old_element) != encode(element);
  }

  static ResolvedPtr map_expression(ResolvedExpression expression, const Relation& source,
                                    const Relation& target) {
    if (expression.kind == ResolvedKind::whole_row) {
      throw_unsupported("a whole-row reference in a definition that partitions inherit");
    }
    if (expression.kind == ResolvedKind::column) {
      expression.index = map_column(source, static_cast<ColumnIndex>(expression.index), target);
    }
    for (ResolvedPtr& argument : expression.arguments) {
      argument = map_expression(*argument, source, target);
    }
    return make_resolved(std::move(expression));
  }

  void map_definition(StoredDefinition& definition) const {
    definition = map_definition(definition, parent_, get_table(), ddl_.context);
  }

  void map_column_list(std::vector<ColumnIndex>& columns) const {
    for (ColumnIndex& column : columns) {
      column = map_column(parent_, column, get_table());
    }
  }

  void require_privileges() const {
    const auto encode_columns_and_checks = [](Relation version) {
      std::erase_if(version.constraints, [](const Constraint& constraint) {
        return constraint.kind != ConstraintKind::check;
      });
      return encode(version.columns, version.constraints);
    };
    if (propagation_.requires_ownership &&
        encode_columns_and_checks(old_parent_) != encode_columns_and_checks(parent_)) {
      ddl_.require_owner(get_table());
    }
    if (propagation_.creates_trigger) {
      require_privilege(ddl_.catalog, ddl_.context.role_oid, get_table(), Privilege::trigger);
    }
  }

  void update_columns() {
    for (std::size_t index = 0; index < parent_.columns.size(); ++index) {
      const Column& column = parent_.columns[index];
      if (has_column(old_parent_, index) && column.is_visible()) {
        update_column(old_parent_.columns[index], column);
      } else if (column.is_visible()) {
        if (column.is_identity()) {
          throw SqlError(SqlState::invalid_table_definition,
                         "cannot add an identity column to a table that has partitions");
        }
        const Relation& old_table = get_table();
        Column copy = column;
        map_definition(copy.default_expression);
        const StoredDefinition final_default = copy.default_expression;
        // Only a generation reads columns, and no later action changes that.
        if (copy.generation == ColumnGeneration::none) {
          copy.default_expression = ddl_.initial_defaults.at(column.name);
        }
        copy.missing_value.reset();
        ColumnIndex position = 0;
        ddl_.editor.edit_relation(
            oid_, [&](Relation& edited) { position = append_column(edited, copy); });
        fill_new_column(ddl_, old_table, position);
        ddl_.editor.edit_relation(oid_, [&](Relation& edited) {
          edited.columns[position].default_expression = final_default;
        });
      }
    }
  }

  void update_column(const Column& old_column, const Column& column) {
    if (column.name != old_column.name) {
      rename_column(ddl_, get_table(), old_column.name, column.name);
    }
    if (old_column.is_not_null && !column.is_not_null) {
      drop_not_null(ddl_, get_table(), {.name = const_cast<char*>(column.name.c_str())});
    } else if (column.is_not_null) {
      set_not_null(ddl_, get_table(), {.name = const_cast<char*>(column.name.c_str())});
    }
  }

  // The partition's copy of `original`, or a constraint that can become it.
  [[nodiscard]] const Constraint* find_matching_constraint(const Constraint& original) const {
    const Relation& table = get_table();
    if (const Constraint* copy =
            find_by_oid(table.constraints, original.oid, &Constraint::parent_oid)) {
      return copy;
    }
    const auto describe_constraint = [&](const Relation& owner, Constraint constraint) {
      constraint.is_validated = true;
      return format_constraint_definition(owner, constraint, ddl_.context, /*is_pretty=*/false);
    };
    const auto match = std::ranges::find_if(table.constraints, [&](const Constraint& candidate) {
      return candidate.kind == original.kind && candidate.parent_oid == 0 &&
             candidate.pending_validation == PendingValidation::none &&
             (original.kind != ConstraintKind::check || candidate.name == original.name) &&
             describe_constraint(table, candidate) == describe_constraint(parent_, original);
    });
    return match != table.constraints.end() ? &*match : nullptr;
  }

  void update_constraint(const Constraint& original) {
    const Constraint* match = find_matching_constraint(original);
    if (match == nullptr) {
      return add_inherited_constraint(original);
    }
    const bool needs_validation = original.is_validated && !match->is_validated;
    ddl_.editor.edit_relation(oid_, [&](Relation& edited) {
      Constraint& copy = *std::ranges::find(edited.constraints, match->oid, &Constraint::oid);
      copy.parent_oid = original.oid;
      copy.name = original.kind == ConstraintKind::check ? original.name : copy.name;
      copy.is_deferrable = original.is_deferrable;
      copy.is_initially_deferred = original.is_initially_deferred;
      if (needs_validation) {
        copy.pending_validation = PendingValidation::keep_on_failure;
      }
    });
    if (needs_validation) {
      complete_pending_change(ddl_, oid_, match->oid);
    }
  }

  void add_inherited_constraint(const Constraint& original) {
    Constraint copy = original;
    copy.parent_oid = original.oid;
    copy.comment.clear();
    map_column_list(copy.columns);
    map_definition(copy.check_expression);
    if (const Relation& table = get_table(); table.find_constraint(copy.name) != nullptr) {
      if (copy.kind == ConstraintKind::check) {
        throw_sql_error(SqlState::datatype_mismatch,
                        R"(child table "{}" has different definition for check constraint "{}")",
                        table.name, copy.name);
      }
      copy.name = ddl_.choose_name(table, {&table.columns[copy.columns[0]].name, 1}, "fkey");
    }
    if (copy.kind == ConstraintKind::foreign_key) {
      add_referencing_table(ddl_, oid_, copy);
    }
    add_checked_constraint(ddl_, oid_, std::move(copy), !original.is_validated);
  }

  void update_trigger(const Trigger& original) {
    const Trigger* old_copy = find_by_oid(get_table().triggers, original.oid, &Trigger::parent_oid);
    if (old_copy == nullptr && propagation_.replaces_triggers) {
      const auto& triggers = get_table().triggers;
      const auto own = std::ranges::find(triggers, original.name, &Trigger::name);
      old_copy =
          own != triggers.end() && own->parent_oid == 0 && !own->is_constraint ? &*own : nullptr;
    }
    Trigger copy = original;
    copy.oid = old_copy != nullptr ? old_copy->oid : ddl_.editor.allocate_oid();
    copy.parent_oid = original.oid;
    copy.comment = old_copy != nullptr ? old_copy->comment : "";
    copy.mode = old_copy != nullptr && !propagation_.creates_trigger ? old_copy->mode : copy.mode;
    map_column_list(copy.columns);
    map_definition(copy.condition);
    ddl_.editor.edit_relation(oid_, [&](Relation& edited) {
      std::erase_if(edited.triggers,
                    [&](const Trigger& trigger) { return trigger.oid == copy.oid; });
      if (std::ranges::count(edited.triggers, copy.name, &Trigger::name) != 0) {
        throw_sql_error(SqlState::duplicate_object,
                        R"(trigger "{}" for relation "{}" already exists)", copy.name, edited.name);
      }
      edited.triggers.push_back(copy);
      std::ranges::sort(edited.triggers, {}, &Trigger::name);
    });
  }

  DdlContext& ddl_;
  const Relation& old_parent_;
  const Relation& parent_;
  Oid oid_;
  Propagation propagation_;
};

// False also for the changes of constraints that reach the partitions in spite of ONLY.
bool excludes_partitions(const Node& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
      std::ranges::all_of(QUORATE_NODES(*statement.alter_table_stmt, cmds), [](const Node* node) {
        return node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint ||
               node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint;
      })) {
    return false;
  }
  const PgQuery__RangeVar* range =
      statement.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT
          ? statement.alter_table_stmt->relation
      : statement.node_case == PG_QUERY__NODE__NODE_INDEX_STMT  ? statement.index_stmt->relation
      : statement.node_case == PG_QUERY__NODE__NODE_RENAME_STMT ? statement.rename_stmt->relation
                                                                : nullptr;
  return range != nullptr && range->inh == 0;
}

void check_partitioned_table(const Relation& table) {
  for (const IndexKey& key : table.partitioning->keys) {
    for (const Index& index : table.indexes) {
      if (index.oid != 0 && index.is_unique &&
          (!key.column || std::ranges::count(index.keys, key.column, &IndexKey::column) == 0)) {
        throw SqlError(
            SqlState::feature_not_supported,
            "unique constraint on partitioned table must include all partitioning columns");
      }
    }
  }
  if (!table.options.empty()) {
    throw SqlError(SqlState::invalid_parameter_value,
                   "a partitioned table has no storage parameters; set them on its partitions");
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.is_no_inherit) {
      throw_sql_error(SqlState::invalid_table_definition,
                      "cannot add NO INHERIT constraint to partitioned table \"{}\"", table.name);
    }
  }
}

void check_partition(const Relation& parent, const Relation& table, const Relation* old_table) {
  const auto require_match = [&](bool is_matching, std::string_view kind, std::string_view name,
                                 SqlState sqlstate = SqlState::invalid_table_definition) {
    if (!is_matching) {
      throw_sql_error(sqlstate, R"({} "{}" must be the same in table "{}" and its partition "{}")",
                      kind, name, parent.name, table.name);
    }
  };
  for (const Column& column : parent.columns) {
    const std::optional<ColumnIndex> index = table.find_column(column.name);
    const auto is_compatible = [&column](const Column& own) {
      return own.type == column.type && own.type.domain_oid == column.type.domain_oid &&
             own.type.collation == column.type.collation &&
             (own.is_not_null || !column.is_not_null) &&
             (column.generation != ColumnGeneration::stored || own.generation == column.generation);
    };
    require_match(!column.is_visible() || (index && is_compatible(table.columns[*index])), "column",
                  column.name);
  }
  for (const Column& column : table.columns) {
    require_match(!column.is_visible() || parent.find_column(column.name), "column", column.name,
                  SqlState::wrong_object_type);
  }
  for (const Constraint& original : parent.constraints) {
    const Constraint* copy = find_by_oid(table.constraints, original.oid, &Constraint::parent_oid);
    require_match(original.has_own_index() ||
                      (copy != nullptr && (copy->is_validated || !original.is_validated) &&
                       copy->is_deferrable == original.is_deferrable &&
                       copy->is_initially_deferred == original.is_initially_deferred &&
                       (original.kind != ConstraintKind::check || copy->name == original.name)),
                  "constraint", original.name);
  }
  for (const Constraint& copy : table.constraints) {
    require_match(!is_orphan(copy, parent.constraints), "constraint", copy.name);
  }
  for (const Trigger& original : parent.triggers) {
    const Trigger* copy = find_by_oid(table.triggers, original.oid, &Trigger::parent_oid);
    require_match(!original.is_for_each_row || (copy != nullptr && copy->name == original.name),
                  "trigger", original.name, SqlState::dependent_objects_still_exist);
  }
  for (const Index& index : (old_table != nullptr ? *old_table : table).indexes) {
    require_match(index.parent_oid == 0 ||
                      (table.find_index(index.oid) == nullptr) == is_orphan(index, parent.indexes),
                  "index", index.name, SqlState::dependent_objects_still_exist);
  }
}

}  // namespace

void inherit_index(DdlContext& ddl, const Relation& parent, const Index& index, Oid partition_oid) {
  PartitionUpdater(ddl, parent, parent, partition_oid).add_inherited_index(index);
}

void inherit_all_elements(DdlContext& ddl, const Relation& parent, Oid partition_oid) {
  const Relation bare_parent{.columns = parent.columns};
  PartitionUpdater(ddl, bare_parent, parent, partition_oid).update_partition();
}

void inherit_columns(DdlContext& ddl, const Relation& parent, Relation& partition) {
  for (Column column : parent.columns) {
    if (column.is_identity()) {
      column.generation = ColumnGeneration::none;
      column.default_expression = {};
    }
    column.comment.clear();
    column.missing_value.reset();
    if (column.is_visible()) {
      append_column(partition, std::move(column));
    }
  }
  for (Column& column : partition.columns) {
    column.default_expression =
        PartitionUpdater::map_definition(column.default_expression, parent, partition, ddl.context);
  }
}

void attach_partition_index(DdlContext& ddl, const PgQuery__RangeVar& parent_name,
                            const PgQuery__RangeVar& name) {
  const auto resolve_index = [&](const PgQuery__RangeVar& range) {
    const Oid oid = ddl.catalog.find_class_oid(get_name(range), ddl.context.search_path);
    const Relation* owner = ddl.catalog.find_table_of_index(oid);
    if (owner == nullptr) {
      throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not an index",
                      ddl.catalog.resolve_relation(get_name(range), ddl.context.search_path).name);
    }
    ddl.require_owner(*owner);
    return std::pair(owner, owner->find_index(oid));
  };
  const auto [parent, parent_index] = resolve_index(parent_name);
  const auto [table, index] = resolve_index(name);
  if (index->parent_oid == parent_index->oid) {
    return;
  }
  const bool is_available =
      table->parent_oid == parent->oid && index->parent_oid == 0 &&
      find_by_oid(table->indexes, parent_index->oid, &Index::parent_oid) == nullptr;
  if (!is_available || !are_equivalent_indexes(ddl, *parent, *parent_index, *table, *index)) {
    throw_sql_error(is_available ? SqlState::invalid_object_definition
                                 : SqlState::object_not_in_prerequisite_state,
                    R"(cannot attach index "{}" as a partition of index "{}")", index->name,
                    parent_index->name);
  }
  Relation edited = *table;
  std::ranges::find(edited.indexes, index->oid, &Index::oid)->parent_oid = parent_index->oid;
  ddl.editor.put_descriptor(std::move(edited));
}

void propagate_drops(DdlContext& ddl, Oid root_oid) {
  const std::vector<const Relation*> tree =
      list_partition_tree(ddl.catalog, ddl.catalog.get_relation(root_oid));
  for (const Relation* member : std::span(tree).subspan(1)) {
    ddl.check_limits();
    PartitionUpdater(ddl, ddl.editor.get_old_catalog().get_relation(member->parent_oid),
                     ddl.catalog.get_relation(member->parent_oid), member->oid)
        .drop_orphans();
    const Relation& old_root = ddl.editor.get_old_catalog().get_relation(root_oid);
    for (std::size_t index = 0; index < old_root.columns.size(); ++index) {
      if (const Column& column = tree[0]->columns[index];
          column.is_visible() && !column.is_not_null && old_root.columns[index].is_not_null) {
        drop_not_null(ddl, ddl.catalog.get_relation(member->oid),
                      {.name = const_cast<char*>(column.name.c_str())});
      }
    }
  }
}

void propagate_trigger_modes(DdlContext& ddl, const Relation& root, std::string_view trigger_name,
                             bool includes_foreign_keys) {
  // By the OID of each selected trigger of `root`, and of its copies.
  std::map<Oid, TriggerMode> modes;
  for (const Trigger& trigger : root.triggers) {
    if (trigger_name.empty() || trigger.name == trigger_name) {
      modes[trigger.oid] = trigger.mode;
    }
  }
  std::set<Oid> inherited_key_oids;
  for (const Constraint& constraint : root.constraints) {
    inherited_key_oids.insert(constraint.oid);
  }
  for (const ForeignKey& key : list_incoming_foreign_keys(ddl.catalog, root)) {
    inherited_key_oids.insert(key.constraint->oid);
  }
  const std::vector<const Relation*> tree = list_partition_tree(ddl.catalog, root);
  for (const Relation* member : std::span(tree).subspan(1)) {
    ddl.check_limits();
    // The partition's own foreign keys keep their state.
    std::vector<Oid> enforced_oids;
    const auto add_key = [&](const Constraint& key) {
      if (inherited_key_oids.contains(key.parent_oid)) {
        inherited_key_oids.insert(key.oid);
      }
      if (inherited_key_oids.contains(key.oid)
              ? !root.ignores_foreign_keys
              : !member->ignores_foreign_keys ||
                    std::ranges::count(member->enforced_foreign_key_oids, key.oid) != 0) {
        enforced_oids.push_back(key.oid);
      }
    };
    std::size_t key_count = 0;
    for (const auto& keys : {list_outgoing_foreign_keys(ddl.catalog, *member),
                             list_incoming_foreign_keys(ddl.catalog, *member)}) {
      key_count += keys.size();
      std::ranges::for_each(keys, [&](const ForeignKey& key) { add_key(*key.constraint); });
    }
    ddl.editor.edit_relation(member->oid, [&](Relation& edited) {
      for (Trigger& trigger : edited.triggers) {
        if (const auto mode = modes.find(trigger.parent_oid); mode != modes.end()) {
          modes[trigger.oid] = trigger.mode = mode->second;
        }
      }
      if (includes_foreign_keys) {
        edited.ignores_foreign_keys = enforced_oids.size() < key_count;
        edited.enforced_foreign_key_oids =
            edited.ignores_foreign_keys ? enforced_oids : std::vector<Oid>();
      }
    });
  }
}

void propagate_to_partitions(DdlContext& ddl, const Node& statement) {
  const Catalog& old_catalog = ddl.editor.get_old_catalog();
  const bool creates_trigger = statement.node_case == PG_QUERY__NODE__NODE_CREATE_TRIG_STMT;
  const Propagation propagation{
      .requires_ownership =
          (statement.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
           statement.alter_table_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) ||
          statement.node_case == PG_QUERY__NODE__NODE_RENAME_STMT,
      .creates_trigger = creates_trigger && statement.create_trig_stmt->row != 0,
      .replaces_triggers = creates_trigger && statement.create_trig_stmt->replace != 0};
  std::set<Oid> checked_oids;
  // From the leaves upwards, so that no table passes on what it has just received.
  std::multimap<std::size_t, Oid, std::greater<>> oids_by_depth;
  for (const Oid oid : ddl.editor.get_changed_oids()) {
    if (const Relation* table = ddl.catalog.find_relation(oid)) {
      oids_by_depth.emplace(list_ancestors(ddl.catalog, *table).size(), oid);
    }
  }
  for (const auto& [depth, oid] : oids_by_depth) {
    const Relation* old_table = old_catalog.find_relation(oid);
    const Relation* table = ddl.catalog.find_relation(oid);
    const auto encode_elements = [](const Relation& version) {
      return encode(version.columns, version.indexes, version.constraints, version.triggers);
    };
    // The tables below an attached one have new ancestors.
    if (table != nullptr && old_table != nullptr && table->parent_oid != old_table->parent_oid) {
      std::ranges::transform(list_partition_tree(ddl.catalog, *table),
                             std::inserter(checked_oids, checked_oids.end()), &Relation::oid);
    }
    if (table == nullptr || !table->partitioning || old_table == nullptr ||
        encode_elements(*table) == encode_elements(*old_table)) {
      continue;
    }
    check_partitioned_table(*table);
    for (const PartitionScheme::Partition& partition : table->partitioning->partitions) {
      checked_oids.insert(partition.oid);
      if (!excludes_partitions(statement)) {
        PartitionUpdater(ddl, *old_table, *table, partition.oid, propagation).update_partition();
      }
    }
  }
  checked_oids.insert(ddl.editor.get_changed_oids().begin(), ddl.editor.get_changed_oids().end());
  for (const Oid oid : checked_oids) {
    const Relation* table = ddl.catalog.find_relation(oid);
    if (table == nullptr || (!table->partitioning && table->parent_oid == 0)) {
      continue;
    }
    ddl.check_limits();
    // A running write opens its partitions in the current catalog.
    for (const Relation* ancestor : list_ancestors(ddl.catalog, *table)) {
      if (ancestor->partitioning) {
        ddl.get_client().require_unused_relation(*ancestor, "change the partitions of");
      }
    }
    if (std::ranges::any_of(table->triggers, [](const Trigger& trigger) {
          return trigger.is_for_each_row &&
                 !(trigger.old_table_name.empty() && trigger.new_table_name.empty());
        })) {
      throw_unsupported(
          "a row trigger with transition tables on a partition or a partitioned table");
    }
    if (table->partitioning) {
      check_partitioned_table(*table);
    }
    if (table->parent_oid != 0) {
      check_partition(ddl.catalog.get_relation(table->parent_oid), *table,
                      old_catalog.find_relation(oid));
    }
    if (table->expiry && !list_incoming_foreign_keys(ddl.catalog, *table).empty()) {
      throw_unsupported("a foreign key to a table with row expiry");
    }
  }
}

}  // namespace quorate::sql
