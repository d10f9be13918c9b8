#pragma once

#include <exception>
#include <string>

namespace quorate::sql {

// For the log of a job that evaluates expressions on stored rows. Returns the message, or only the
// SQLSTATE of a data exception and of a routine's own error, which may quote a value.
[[nodiscard]] std::string format_logged_error(const std::exception& error);

}  // namespace quorate::sql
