#include "sql/ddl/publications.h"

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/published_tables.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/definitions/stored_definition.h"
#include "sql/table/partitions.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

void require_superuser(const DdlContext& ddl) {
  if (!is_superuser(ddl.catalog, ddl.context.role_oid)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "must be superuser to publish all tables of a database or a schema");
  }
}

std::uint8_t parse_change_kinds(const std::string& list) {
  constexpr std::array<std::string_view, 4> names = {"insert", "update", "delete", "truncate"};
  unsigned kinds = 0;
  for (const std::string& name :
       list.empty() ? std::vector<std::string>() : split_identifiers(list, ',')) {
    const auto index = static_cast<std::size_t>(std::ranges::find(names, name) - names.begin());
    if (index == names.size()) {
      throw_sql_error(SqlState::syntax_error,
                      R"(unrecognized value for publication option "publish": "{}")", name);
    }
    kinds |= 1U << index;
  }
  return static_cast<std::uint8_t>(kinds);
}

void apply_options(Publication& publication, NodeList options) {
  require_distinct_options(options);
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (const std::string_view name = option.defname; name == "publish") {
      publication.change_kinds = parse_change_kinds(get_option_text(option));
    } else if (name == "skip_expiry") {
      publication.skips_expiry = get_option_boolean(option);
    } else if (name == "publish_via_partition_root") {
      publication.publishes_via_root = get_option_boolean(option);
    } else {
      throw_sql_error(SqlState::syntax_error, "unrecognized publication parameter: \"{}\"", name);
    }
  }
}

StoredDefinition make_filter(DdlContext& ddl, const Relation& table, const Node& syntax) {
  const ResolvedPtr filter =
      analyze_definition(ddl, syntax, {&table, types::boolean, "publication WHERE expressions"});
  const bool has_forbidden_node =
      contains_node(*filter, [](const ResolvedExpression& node, std::size_t) {
        return node.type.get_declared_oid() >= first_user_oid ||
               node.kind == ResolvedKind::table_oid ||
               (node.call && node.get_overload().routine_oid != 0);
      });
  if (has_forbidden_node || !is_immutable(*filter, table, ddl.context)) {
    throw SqlError(SqlState::feature_not_supported, "invalid publication WHERE expression")
        .with_detail(
            "It may use only the table's own columns, built-in types and immutable built-in "
            "functions.");
  }
  return store_expression(*filter, table, ddl.context);
}

std::vector<ColumnIndex> resolve_column_list(const Relation& table, NodeList names) {
  std::set<ColumnIndex> columns;
  for (const std::string& name : get_strings(names)) {
    const ColumnIndex column = resolve_column(table, name);
    if (table.columns[column].generation == ColumnGeneration::stored) {
      throw_sql_error(SqlState::invalid_column_reference,
                      "cannot use generated column \"{}\" in publication column list", name);
    }
    if (!columns.insert(column).second) {
      throw_sql_error(SqlState::duplicate_object,
                      "duplicate column \"{}\" in publication column list", name);
    }
  }
  return {columns.begin(), columns.end()};
}

// `added_oids` has the tables that the statement has named before.
void add_table(DdlContext& ddl, const Publication& publication,
               const PgQuery__PublicationTable& syntax, std::set<Oid>& added_oids) {
  const Relation& table = *ddl.find_owned_relation(get_name(*syntax.relation), false);
  if (!is_publishable(ddl.catalog, table)) {
    throw SqlError(SqlState::invalid_parameter_value,
                   fmt::format("cannot add relation \"{}\" to publication", table.name))
        .with_detail("Only tables that are neither temporary nor unlogged can be published.");
  }
  PublicationMember member{ddl.editor.allocate_oid(),
                           resolve_column_list(table, QUORATE_NODES(syntax, columns))};
  if (is_present(syntax.where_clause)) {
    member.filter = make_filter(ddl, table, *syntax.where_clause);
  }
  const bool is_repeated = !added_oids.insert(table.oid).second;
  if (const auto other = table.feed.members.find(publication.oid);
      other != table.feed.members.end() &&
      (!is_repeated || other->second.columns != member.columns ||
       other->second.filter != member.filter)) {
    throw_sql_error(SqlState::duplicate_object,
                    R"(relation "{}" is already member of publication "{}")", table.name,
                    publication.name);
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.feed.members[publication.oid] = std::move(member);
  });
}

const Schema& resolve_schema(const DdlContext& ddl, const PgQuery__PublicationObjSpec& object) {
  if (*object.name != '\0') {
    return ddl.catalog.resolve_schema(object.name);
  }
  for (const std::string& name : ddl.context.search_path) {
    if (const Schema* schema = ddl.catalog.find_schema(name);
        schema != nullptr && !is_temporary_schema_name(name)) {
      return *schema;
    }
  }
  throw SqlError(SqlState::invalid_schema_name, "no schema has been selected for CURRENT_SCHEMA");
}

void add_objects(DdlContext& ddl, Publication& publication, NodeList objects) {
  std::set<Oid> added_oids;
  for (const Node* node : objects) {
    ddl.check_limits();
    const PgQuery__PublicationObjSpec& object = *node->publication_obj_spec;
    if (object.pubtable != nullptr) {
      add_table(ddl, publication, *object.pubtable, added_oids);
      continue;
    }
    require_superuser(ddl);
    const Schema& schema = resolve_schema(ddl, object);
    if (is_system_schema(schema.oid) || is_temporary_schema_name(schema.name)) {
      throw_sql_error(SqlState::invalid_parameter_value, "cannot add schema \"{}\" to publication",
                      schema.name);
    }
    if (added_oids.insert(schema.oid).second &&
        !publication.schemas.emplace(schema.oid, ddl.editor.allocate_oid()).second) {
      throw_sql_error(SqlState::duplicate_object,
                      R"(schema "{}" is already member of publication "{}")", schema.name,
                      publication.name);
    }
  }
  if (publication.schemas.empty()) {
    return;
  }
  for (const Relation* table : ddl.list_user_relations()) {
    if (const auto member = table->feed.members.find(publication.oid);
        member != table->feed.members.end() && !member->second.columns.empty()) {
      throw_sql_error(
          SqlState::invalid_parameter_value,
          R"(publication "{}" cannot have both a schema and a column list for table "{}")",
          publication.name, table->name);
    }
  }
}

void remove_member(DdlContext& ddl, Oid publication_oid, const Relation& table) {
  ddl.check_limits();
  ddl.editor.edit_relation(table.oid,
                           [&](Relation& edited) { edited.feed.members.erase(publication_oid); });
}

void drop_objects(DdlContext& ddl, Publication& publication, NodeList objects) {
  for (const Node* node : objects) {
    const PgQuery__PublicationTable* syntax = node->publication_obj_spec->pubtable;
    if (syntax == nullptr) {
      if (const Schema& schema = resolve_schema(ddl, *node->publication_obj_spec);
          publication.schemas.erase(schema.oid) == 0) {
        throw_sql_error(SqlState::undefined_object,
                        "tables from schema \"{}\" are not part of the publication", schema.name);
      }
      continue;
    }
    if (is_present(syntax->where_clause) || syntax->n_columns > 0) {
      throw SqlError(SqlState::syntax_error,
                     "ALTER PUBLICATION ... DROP takes neither a WHERE clause nor a column list");
    }
    const Relation& table =
        ddl.catalog.resolve_relation(get_name(*syntax->relation), ddl.context.search_path);
    if (!table.feed.members.contains(publication.oid)) {
      throw_sql_error(SqlState::undefined_object, "relation \"{}\" is not part of the publication",
                      table.name);
    }
    remove_member(ddl, publication.oid, table);
  }
}

void drop_all_objects(DdlContext& ddl, Publication& publication) {
  publication.schemas.clear();
  for (const Relation* table : ddl.list_user_relations()) {
    if (table->feed.members.contains(publication.oid)) {
      remove_member(ddl, publication.oid, *table);
    }
  }
}

// A transaction that has written one of these tables then cannot commit after this change.
void invalidate_writers(DdlContext& ddl, const Publication& before, const Publication& after) {
  const auto is_named = [&](const Relation* table) {
    return after.has_all_tables || table->feed.members.contains(after.oid) ||
           before.schemas.contains(table->schema_oid) || after.schemas.contains(table->schema_oid);
  };
  for (const Relation* table : ddl.list_user_relations()) {
    if (is_publishable(ddl.catalog, *table) &&
        std::ranges::any_of(list_ancestors(ddl.catalog, *table), is_named)) {
      ddl.check_limits();
      ddl.editor.edit_relation(table->oid,
                               [](Relation& edited) { ++edited.feed.publication_change_count; });
    }
  }
}

void store_publication(DdlContext& ddl, const Publication& publication) {
  Database database = ddl.catalog.get_database();
  if (const Publication* other = find_by_name(database.publications, publication.name);
      other != nullptr && other->oid != publication.oid && publication.slot_name.empty()) {
    throw_sql_error(SqlState::duplicate_object, "publication \"{}\" already exists",
                    publication.name);
  }
  if (Publication* stored = find_by_oid(database.publications, publication.oid)) {
    *stored = publication;
  } else if (database.publications.size() < max_publication_count) {
    database.publications.push_back(publication);
  } else {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a database cannot have more than {} publications", max_publication_count);
  }
  ddl.editor.put_descriptor(std::move(database));
}

// Moves the option skip_expiry of a restored table to the publications that it names.
void restore_expiry_options(DdlContext& ddl, const Relation& table) {
  std::set<std::string> names = list_pending_expiry_publications(table);
  const std::size_t name_count = names.size();
  for (const TablePublication& entry : list_table_publications(ddl.catalog, table)) {
    if (Publication publication = *entry.publication;
        names.erase(publication.name) > 0 && !std::exchange(publication.skips_expiry, true)) {
      require_ownership(ddl.catalog, ddl.context.role_oid, publication.access, "publication",
                        publication.name);
      store_publication(ddl, publication);
    }
  }
  if (names.size() < name_count) {
    ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
      edited.options["skip_expiry"] = join_publication_names(names);
      if (names.empty()) {
        edited.options.erase("skip_expiry");
      }
    });
  }
}

void check_partitioned_table(const DdlContext& ddl, const Relation& table) {
  for (const auto& [oid, member] : table.feed.members) {
    if (const Publication& publication = *find_by_oid(ddl.catalog.get_database().publications, oid);
        !publication.publishes_via_root && (!member.columns.empty() || !member.filter.empty())) {
      throw_sql_error(SqlState::invalid_parameter_value,
                      "publication \"{}\" needs publish_via_partition_root for a WHERE clause or "
                      "column list of the partitioned table \"{}\"",
                      publication.name, table.name);
    }
  }
}

void check_table(DdlContext& ddl, const Relation& table) {
  if (table.partitioning) {
    return check_partitioned_table(ddl, table);
  }
  if (table.options.contains("skip_expiry")) {
    restore_expiry_options(ddl, table);
  }
  const Catalog& old_catalog = ddl.editor.get_old_catalog();
  const Relation* old_table = old_catalog.find_relation(table.oid);
  const bool was_published =
      old_table != nullptr && !list_table_publications(old_catalog, *old_table).empty();
  if (was_published && table.is_unlogged) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "cannot change table \"{}\" to unlogged because it is part of a publication",
                    table.name);
  }
  for (const TablePublication& entry : list_table_publications(ddl.catalog, table)) {
    const Publication& publication = *entry.publication;
    if ((table.expiry || table.pending_expiry) && !publication.skips_expiry &&
        has_change_kind(publication.change_kinds, ChangeKind::remove)) {
      throw SqlError(
          SqlState::object_not_in_prerequisite_state,
          fmt::format(R"(publication "{}" cannot publish the expiry of the rows of table "{}")",
                      publication.name, table.name))
          .with_hint(
              "Give the publication the option skip_expiry = true. Its consumers then receive no "
              "delete for an expired row.");
    }
  }
  if (was_published && old_table->expiry && !table.expiry) {
    ddl.editor.edit_relation(table.oid,
                             [](Relation& edited) { edited.feed.has_had_expiry = true; });
  }
}

}  // namespace

void create_publication(DdlContext& ddl, const PgQuery__CreatePublicationStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "a publication");
  require_privilege(ddl.catalog, ddl.context.role_oid, ddl.catalog.get_database(),
                    Privilege::create);
  Publication publication{ddl.editor.allocate_oid(),
                          statement.pubname,
                          {ddl.context.role_oid},
                          statement.for_all_tables != 0};
  if (publication.has_all_tables) {
    require_superuser(ddl);
  }
  apply_options(publication, QUORATE_NODES(statement, options));
  add_objects(ddl, publication, QUORATE_NODES(statement, pubobjects));
  store_publication(ddl, publication);
  invalidate_writers(ddl, {}, publication);
}

void edit_publication(DdlContext& ddl, std::string_view name,
                      absl::FunctionRef<void(Publication&)> edit) {
  const Publication& before = resolve_publication(ddl.catalog, name);
  require_ownership(ddl.catalog, ddl.context.role_oid, before.access, "publication", name);
  Publication publication = before;
  edit(publication);
  store_publication(ddl, publication);
  if (publication.comment == before.comment && publication.access.owner == before.access.owner) {
    invalidate_writers(ddl, before, publication);
  }
}

void alter_publication(DdlContext& ddl, const PgQuery__AlterPublicationStmt& statement) {
  edit_publication(ddl, statement.pubname, [&](Publication& publication) {
    const NodeList objects = QUORATE_NODES(statement, pubobjects);
    if (objects.empty()) {
      return apply_options(publication, QUORATE_NODES(statement, options));
    }
    if (publication.has_all_tables) {
      throw_sql_error(SqlState::object_not_in_prerequisite_state,
                      "publication \"{}\" is defined as FOR ALL TABLES", publication.name);
    }
    if (statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_DropObjects) {
      return drop_objects(ddl, publication, objects);
    }
    if (statement.action == PG_QUERY__ALTER_PUBLICATION_ACTION__AP_SetObjects) {
      drop_all_objects(ddl, publication);
    }
    add_objects(ddl, publication, objects);
  });
}

void drop_publications(DdlContext& ddl, const PgQuery__DropStmt& statement) {
  for (const std::string& name : get_strings(QUORATE_NODES(statement, objects))) {
    if (statement.missing_ok != 0 &&
        find_by_name(ddl.catalog.get_database().publications, name) == nullptr) {
      ddl.send_notice(fmt::format("publication \"{}\" does not exist, skipping", name));
      continue;
    }
    edit_publication(ddl, name,
                     [&](Publication& publication) { drop_all_objects(ddl, publication); });
    Database database = ddl.catalog.get_database();
    std::erase_if(database.publications,
                  [&](const Publication& other) { return other.name == name; });
    ddl.editor.put_descriptor(std::move(database));
  }
}

void set_replica_identity(DdlContext& ddl, const Relation& table,
                          const PgQuery__ReplicaIdentityStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "REPLICA IDENTITY");
  const auto identity = static_cast<ReplicaIdentity>(*statement.identity_type);
  Oid index_oid = 0;
  if (identity == ReplicaIdentity::index) {
    index_oid = ddl.catalog.find_class_oid(table.schema_oid, statement.name);
    if (index_oid == 0) {
      throw_sql_error(SqlState::undefined_object, R"(index "{}" for table "{}" does not exist)",
                      statement.name, table.name);
    }
    const Index* index = table.find_index(index_oid);
    if (index != nullptr && (index->has_expressions() || !index->is_ready)) {
      throw_unsupported("a partial, expression or unfinished index as the replica identity");
    }
    if (index == nullptr || !index->is_unique ||
        !std::ranges::all_of(index->keys, [&](const IndexKey& key) {
          return table.columns[*key.column].is_not_null;
        })) {
      throw_sql_error(SqlState::wrong_object_type,
                      R"("{}" is not a unique index on NOT NULL columns of table "{}")",
                      statement.name, table.name);
    }
  }
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edited.feed.identity = identity;
    edited.feed.identity_index_oid = index_oid;
  });
}

void require_unpublished_table(const DdlContext& ddl, const Relation& table,
                               std::string_view operation) {
  if (const auto publications = list_table_publications(ddl.catalog, table);
      !publications.empty()) {
    const Publication& publication = *publications[0].publication;
    throw make_unsupported_error(
        fmt::format("{} of the published table \"{}\"", operation, table.name))
        .with_detail(fmt::format("The consumers of {} \"{}{}\" would not receive the new values.",
                                 publication.name.empty() ? "replication slot" : "publication",
                                 publication.name, publication.slot_name))
        .with_hint("Add a column without a default, and fill it with UPDATE.");
  }
}

void check_published_tables(DdlContext& ddl) {
  if (ddl.editor.get_changed_oids().empty() || ddl.catalog.get_database().publications.empty()) {
    return;
  }
  const std::set<Oid> changed_oids = ddl.editor.get_changed_oids();
  for (const Oid oid : changed_oids) {
    if (const Relation* table = ddl.catalog.find_relation(oid)) {
      check_table(ddl, *table);
      // Attaching or moving a table may publish its partitions.
      if (const Relation* old_table = ddl.editor.get_old_catalog().find_relation(oid);
          table->partitioning && old_table != nullptr &&
          (old_table->parent_oid != table->parent_oid ||
           old_table->schema_oid != table->schema_oid)) {
        for (const Relation* partition : list_partition_tree(ddl.catalog, *table)) {
          check_table(ddl, *partition);
        }
      }
    } else if (ddl.catalog.find_schema(oid) == nullptr &&
               std::ranges::any_of(ddl.catalog.get_database().publications,
                                   [oid](const Publication& publication) {
                                     return publication.schemas.contains(oid);
                                   })) {
      Database database = ddl.catalog.get_database();
      for (Publication& publication : database.publications) {
        publication.schemas.erase(oid);
      }
      ddl.editor.put_descriptor(std::move(database));
    }
  }
}

}  // namespace quorate::sql
