#include <ranges>

#include "sql/routines/activation.h"
#include "sql/routines/condition_names.h"
#include "sql/types/value_io.h"

// RAISE, ASSERT and GET DIAGNOSTICS.

namespace quorate::sql {

const SqlError& Activation::get_handled_error(std::string_view statement_name) const {
  for (const Scope& scope : std::views::reverse(scopes_)) {
    if (const auto* handler = std::get_if<ActiveHandler>(&scope.state)) {
      return *handler->error;
    }
  }
  throw_sql_error(SqlState::stacked_diagnostics_accessed_without_active_handler,
                  "{} cannot be used outside an exception handler", statement_name);
}

std::optional<std::string> Activation::evaluate_text(FragmentIndex fragment) {
  const auto [value, type] = evaluate_fragment(fragment);
  return value.is_null() ? std::nullopt
                         : std::optional(format_value(value, type, *context_->evaluation));
}

std::string Activation::describe_call_stack() const {
  SqlError holder;
  for (const Activation* level = this; level != nullptr; level = level->caller_) {
    append_error_context(holder, level->describe_position());
  }
  return std::move(holder.context);
}

void Activation::execute(const instructions::Raise& raise) {
  std::optional<SqlState> sqlstate = raise.sqlstate;
  std::string condition_name = raise.condition_name;
  bool has_message = !raise.format_parts.empty();
  std::string message = has_message ? raise.format_parts[0] : "";
  for (std::size_t index = 0; index < raise.arguments.size(); ++index) {
    message.append(evaluate_text(raise.arguments[index]).value_or("<NULL>"))
        .append(raise.format_parts[index + 1]);
    check_value_size(message.size());
  }
  SqlError error(SqlState::raise_exception, std::move(message));
  for (const auto& [field, value, name] : raise.options) {
    std::optional<std::string> text = evaluate_text(value);
    if (!text) {
      throw SqlError(SqlState::null_value_not_allowed, "RAISE statement option cannot be null");
    }
    if (field == nullptr              ? sqlstate.has_value()
        : field == &SqlError::message ? std::exchange(has_message, true)
                                      : !(error.*field).empty()) {
      throw_sql_error(SqlState::syntax_error, "RAISE option already specified: {}", name);
    }
    if (field != nullptr) {
      // The constructor limits the size.
      error.*field = SqlError({}, std::move(*text)).message;
    } else {
      sqlstate = parse_sqlstate(*text);
      sqlstate = sqlstate ? *sqlstate : resolve_condition_name(*text)[0];
      condition_name = std::move(*text);
    }
  }
  const bool is_error = raise.level == NoticeLevel::exception;
  error.sqlstate = sqlstate && sqlstate != SqlState::successful_completion ? *sqlstate
                   : is_error                            ? SqlState::raise_exception
                   : raise.level == NoticeLevel::warning ? SqlState::warning
                                                         : SqlState::successful_completion;
  if (!has_message) {
    error.message = condition_name.empty() ? format_sqlstate(error.sqlstate) : condition_name;
  }
  // Clients recognize an application's own errors by this field.
  error.routine = "exec_stmt_raise";
  if (!is_error) {
    error.context = describe_call_stack();
    return runtime_->host->send_notice(raise.level, error);
  }
  // A handler of this routine needs no C++ exception, which takes microseconds.
  append_error_context(error, describe_position());
  if (!try_enter_handler(error)) {
    throw ReraisedError{std::move(error)};
  }
}

void Activation::execute(const instructions::Reraise& /*raise*/) {
  throw ReraisedError{get_handled_error("RAISE without parameters")};
}

void Activation::execute(const instructions::Assert& assertion) {
  if (runtime_->host->is_setting_off("plpgsql.check_asserts") ||
      evaluate_as(assertion.condition, types::boolean).is_true()) {
    return;
  }
  const std::optional<std::string> message =
      assertion.message ? evaluate_text(*assertion.message) : std::nullopt;
  throw SqlError(SqlState::assert_failure, message.value_or("assertion failed"));
}

void Activation::execute(const instructions::GetDiagnostic& request) {
  using Item = instructions::GetDiagnostic::Item;
  if (request.item == Item::row_count) {
    return assign_value(request.target,
                        {Value::from_integer(static_cast<std::int64_t>(row_count_)), types::int8});
  }
  std::string text;
  if (request.item == Item::call_stack) {
    text = describe_call_stack();
  } else {
    const SqlError& error = get_handled_error("GET STACKED DIAGNOSTICS");
    text = request.item == Item::sqlstate ? format_sqlstate(error.sqlstate) : error.*request.field;
  }
  assign_value(request.target, {Value::from_string(text), types::text});
}

}  // namespace quorate::sql
