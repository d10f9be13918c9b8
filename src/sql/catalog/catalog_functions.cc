#include "sql/catalog/schema_service.h"
#include "sql/table/sequences.h"

namespace quorate::sql {

void register_catalog_functions(FunctionRegistry& registry) {
  register_sequence_functions(registry);
}

}  // namespace quorate::sql
