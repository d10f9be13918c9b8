#include "sql/functions/collated_functions.h"

#include <array>
#include <functional>

#include "sql/types/collation.h"

namespace quorate::sql {
namespace {

template <typename Test>
FunctionDefinition define_comparison(const char* name) {
  return {
      .name = name, .result_type = types::boolean, .scalar_function = [](const FunctionCall& call) {
        return Value::from_bool(
            Test()(compare_collated(call[0], call[1], call.function.collation), 0));
      }};
}

// In the order of Comparison.
std::span<const FunctionDefinition> list_comparisons() {
  static const std::array definitions = {
      define_comparison<std::equal_to<>>("="), define_comparison<std::not_equal_to<>>("<>"),
      define_comparison<std::less<>>("<"),     define_comparison<std::less_equal<>>("<="),
      define_comparison<std::greater<>>(">"),  define_comparison<std::greater_equal<>>(">=")};
  return definitions;
}

template <typename Test>
FunctionDefinition define_extremum(const char* name) {
  return {.name = name,
          .options = {.is_strict = false},
          .scalar_function = [](const FunctionCall& call) {
            Value result;
            for (const Value& value : call.arguments) {
              if (result.is_null() ||
                  (!value.is_null() &&
                   Test()(compare_collated(value, result, call.function.collation), 0))) {
                result = value;
              }
            }
            return result;
          }};
}

}  // namespace

void collate_comparison(ResolvedFunction& function, CollationId collation) {
  const Comparison comparison = function.definition->comparison.value();
  if (comparison > Comparison::not_equal || collation == collations::indeterminate) {
    function.definition = &list_comparisons()[static_cast<std::size_t>(comparison)];
    function.collation = collation;
  }
}

std::optional<Comparison> find_collated_comparison(const ResolvedFunction& function) {
  return function.collation && function.definition != function.overload
             ? function.overload->comparison
             : std::nullopt;
}

bool may_use_text_libraries(const ResolvedFunction& function) {
  const auto takes_type = [&](Type type) {
    return std::ranges::count(function.argument_types, type) != 0;
  };
  if (function.definition == nullptr || function.definition->options.uses_text_libraries) {
    return function.definition != nullptr;
  }
  if (takes_type(types::jsonpath)) {
    return function.locale.default_collation.has_unicode_rules();
  }
  return find_collated_comparison(function) ||
         (function.collation && !takes_type(types::json) && !takes_type(types::jsonb));
}

ResolvedFunction make_collated_extremum(bool is_greatest, Type type, CollationId collation) {
  static const FunctionDefinition greatest = define_extremum<std::greater<>>("GREATEST");
  static const FunctionDefinition least = define_extremum<std::less<>>("LEAST");
  const FunctionDefinition* definition = is_greatest ? &greatest : &least;
  return {.definition = definition,
          .result_type = type,
          .overload = definition,
          .collation = collation};
}

}  // namespace quorate::sql
