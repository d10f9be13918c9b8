#include "sql/system/virtual_table.h"

#include "sql/catalog/privileges.h"
#include "sql/system/system_tables.h"

namespace quorate::sql {
namespace {

constexpr Oid first_virtual_table_oid = 12000;

AccessControl grant_to_public(Privilege privilege) {
  return {.grants = {{public_role_oid, combine_privileges(privilege)}}};
}

}  // namespace

Relation make_virtual_table(Oid schema_oid, std::string name,
                            const std::vector<RecordField>& columns,
                            VirtualRowProducer row_producer) {
  Relation table{.schema_oid = schema_oid,
                 .name = std::move(name),
                 .kind = RelationKind::virtual_table,
                 .access = grant_to_public(Privilege::select),
                 .row_producer = std::move(row_producer)};
  for (const RecordField& column : columns) {
    table.columns.push_back({.name = column.name, .type = column.type});
  }
  return table;
}

std::shared_ptr<const Catalog> make_system_catalog(std::vector<Relation> tables) {
  auto catalog = std::make_shared<Catalog>();
  for (const auto& [oid, name] : {std::pair(pg_catalog_schema_oid, "pg_catalog"),
                                  std::pair(information_schema_oid, "information_schema"),
                                  std::pair(quorate_schema_oid, "quorate")}) {
    catalog->put_descriptor(
        std::make_shared<const Schema>(Schema{oid, name, grant_to_public(Privilege::usage)}));
  }
  add_system_tables(tables);
  Oid next_oid = first_virtual_table_oid;
  for (Relation& table : tables) {
    if (table.oid == 0) {
      table.oid = next_oid++;
    }
    catalog->put_descriptor(std::make_shared<const Relation>(std::move(table)));
  }
  return catalog;
}

}  // namespace quorate::sql
