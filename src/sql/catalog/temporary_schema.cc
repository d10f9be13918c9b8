#include "sql/catalog/temporary_schema.h"

#include "sql/catalog/routine.h"

namespace quorate::sql {

const Schema* find_temporary_schema(const Catalog& catalog, Oid oid) {
  const Catalog objects = Catalog(catalog, nullptr).select_database(0);
  const std::vector<CatalogName> names = objects.list_names(oid);
  const Routine* routine = objects.find_routine(oid);
  const Schema* schema =
      objects.find_schema(names.empty() || names[0].kind == NameKind::schema ? oid
                          : routine != nullptr                               ? routine->schema_oid
                                                                             : names[0].schema_oid);
  return schema != nullptr && is_temporary_schema_name(schema->name) ? schema : nullptr;
}

}  // namespace quorate::sql
