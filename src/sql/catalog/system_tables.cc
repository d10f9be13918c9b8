#include "sql/catalog/system_tables.h"

namespace quorate::sql {

void add_system_tables(std::vector<Relation>& /*tables*/) {}

}  // namespace quorate::sql
