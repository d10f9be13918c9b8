#include "sql/catalog/published_tables.h"

#include "sql/catalog/temporary_schema.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

const Index* find_primary_index(const Relation& table) {
  const Constraint* key = table.find_primary_key();
  return key != nullptr && !table.has_pending_primary_key() ? table.find_index(key->index_oid)
                                                            : nullptr;
}

}  // namespace

bool is_publishable(const Catalog& catalog, const Relation& table) {
  return table.kind == RelationKind::table && !table.is_materialized_view() &&
         get_persistence(catalog, table) == Persistence::permanent;
}

std::vector<TablePublication> list_table_publications(const Catalog& catalog, const Relation& table,
                                                      bool is_truncation) {
  std::vector<TablePublication> result;
  const Catalog uncertified(catalog, nullptr);
  const Database* database =
      uncertified.find_database(uncertified.get_schema(table.schema_oid).database_oid);
  if (database == nullptr || !is_publishable(uncertified, table)) {
    return result;
  }
  for (const Publication& publication : database->publications) {
    const Relation* topmost = nullptr;
    for (const Relation* level = &table; level != nullptr;
         level = level->parent_oid != 0 ? uncertified.find_relation(level->parent_oid) : nullptr) {
      if (publication.has_all_tables || publication.schemas.contains(level->schema_oid) ||
          level->feed.members.contains(publication.oid)) {
        topmost = level;
      }
    }
    const bool includes_parent = publication.publishes_via_root
                                     ? topmost == &table
                                     : is_truncation && !publication.slot_name.empty();
    if (topmost == nullptr || (table.partitioning && !includes_parent)) {
      continue;
    }
    const Relation& published = publication.publishes_via_root ? *topmost : table;
    TablePublication& entry = result.emplace_back(&publication, &published);
    if (const auto member = published.feed.members.find(publication.oid);
        member != published.feed.members.end() &&
        !publication.schemas.contains(published.schema_oid)) {
      entry.columns = member->second.columns;
      entry.filter = member->second.filter.empty() ? nullptr : &member->second.filter;
    }
  }
  return result;
}

std::string format_expiry_publications(const Catalog& catalog, const Relation& table) {
  if (!table.expiry) {
    return table.partitioning ? ""
                              : join_publication_names(list_pending_expiry_publications(table));
  }
  std::set<std::string> names = list_pending_expiry_publications(table);
  for (const TablePublication& entry : list_table_publications(catalog, table)) {
    if (entry.publication->skips_expiry && entry.publication->slot_name.empty()) {
      names.insert(entry.publication->name);
    }
  }
  return join_publication_names(names);
}

std::set<std::string> list_pending_expiry_publications(const Relation& table) {
  const auto option = table.options.find("skip_expiry");
  if (option == table.options.end()) {
    return {};
  }
  const std::vector<std::string> names = split_identifiers(option->second, ',');
  return {names.begin(), names.end()};
}

std::string join_publication_names(const std::set<std::string>& names) {
  std::string list;
  for (const std::string& name : names) {
    list += (list.empty() ? "" : ",") + quote_identifier(name);
  }
  return list;
}

const Publication& resolve_publication(const Catalog& catalog, std::string_view name) {
  const Publication* publication = find_by_name(catalog.get_database().publications, name);
  if (publication == nullptr || name.empty()) {
    throw_sql_error(SqlState::undefined_object, "publication \"{}\" does not exist", name);
  }
  return *publication;
}

std::vector<ColumnIndex> list_publishable_columns(const Relation& table) {
  std::vector<ColumnIndex> columns;
  for (ColumnIndex index = 0; const Column& column : table.columns) {
    if (column.is_visible() && column.generation != ColumnGeneration::stored) {
      columns.push_back(index);
    }
    ++index;
  }
  return columns;
}

const Index* find_identity_index(const Relation& table) {
  return table.feed.identity == ReplicaIdentity::index
             ? table.find_index(table.feed.identity_index_oid)
         : table.feed.identity == ReplicaIdentity::primary_key ? find_primary_index(table)
                                                               : nullptr;
}

const Index* find_key_index(const Relation& table) {
  const Index* index = find_identity_index(table);
  return index != nullptr ? index : find_primary_index(table);
}

}  // namespace quorate::sql
