#pragma once

#include <string_view>

namespace quorate {
class Transaction;
}

namespace quorate::sql {

// Writes the first catalog: the database "quorate", its schema "public", and the superuser "admin"
// with `admin_password`. The caller commits. Returns false, writing nothing, if a catalog exists.
// Until then the catalog has the system schemas only, and no role.
bool bootstrap_catalog(Transaction& transaction, std::string_view admin_password);
// Lets that superuser log in with `admin_password`. The caller commits. Returns false, writing
// nothing, if no catalog exists.
bool reset_administrator_login(Transaction& transaction, std::string_view admin_password);

}  // namespace quorate::sql
