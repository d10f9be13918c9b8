#pragma once

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// quorate.second_passwords, from which a pooler's auth_query reads what pg_shadow lacks.
[[nodiscard]] Relation make_second_passwords_view();

}  // namespace quorate::sql
