#pragma once

#include "sql/catalog/database.h"

namespace quorate::sql {

// That of the database of `table`, because background work selects no database. Without a table,
// that of the catalog's. Both may be null.
[[nodiscard]] inline DatabaseLocale get_database_locale(const Catalog* catalog,
                                                        const Relation* table = nullptr) {
  if (catalog == nullptr) {
    return {};
  }
  const Schema* schema = table != nullptr && catalog->get_database_oid() == 0
                             ? catalog->find_schema(table->schema_oid)
                             : nullptr;
  const Oid oid = schema != nullptr ? schema->database_oid : catalog->get_database_oid();
  // A locale never changes, so the look-up needs no certification.
  const Database* database =
      oid >= first_user_oid ? Catalog(*catalog, nullptr).find_database(oid) : nullptr;
  return database != nullptr ? database->locale : DatabaseLocale();
}

}  // namespace quorate::sql
