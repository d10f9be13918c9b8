#pragma once

#include <utility>

#include <absl/status/status.h>

#define QUORATE_RETURN_IF_ERROR(expression)                                 \
  do {                                                                      \
    if (absl::Status checked_status = (expression); !checked_status.ok()) { \
      return checked_status;                                                \
    }                                                                       \
  } while (false)

// Declares `name` as the value of a StatusOr expression, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define QUORATE_DECLARE_OR_RETURN(name, expression) \
  auto name##_or_error = (expression);              \
  if (!name##_or_error.ok()) {                      \
    return name##_or_error.status();                \
  }                                                 \
  auto& name = *name##_or_error
// NOLINTEND(bugprone-macro-parentheses)
