#pragma once

#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {

// Converts the exception being handled to the error that the client receives.
[[nodiscard]] SqlError convert_current_exception(const Catalog& catalog);

// Whether the exception being handled is a TransactionError that ends the transaction.
[[nodiscard]] bool is_current_exception_transaction_error();

// The first two characters of the SQLSTATE.
[[nodiscard]] std::string get_error_class(const SqlError& error);

// False only for the errors that neither rows nor the catalog can have caused.
[[nodiscard]] bool may_depend_on_snapshot(const SqlError& error);

}  // namespace quorate::sql
