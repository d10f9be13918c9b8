#include "sql/types/logged_error.h"

#include "sql/types/sql_error.h"

namespace quorate::sql {

std::string format_logged_error(const std::exception& error) {
  if (const auto* sql_error = dynamic_cast<const SqlError*>(&error)) {
    const std::string code = format_sqlstate(sql_error->sqlstate);
    if (code.starts_with("22") || code == "P0004" || sql_error->routine == "exec_stmt_raise") {
      return fmt::format("SQLSTATE {}, whose message may quote a value", code);
    }
  }
  return error.what();
}

}  // namespace quorate::sql
