// The operators and functions of citext. Each calls that of text in a way that ignores case.

#include <absl/strings/ascii.h>

#include "sql/functions/builtins.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

ResolvedFunction resolve_text_function(std::string_view name, std::size_t argument_count) {
  static const FunctionRegistry registry = [] {
    FunctionRegistry result;
    register_pattern_matching(result);
    register_string_functions(result);
    return result;
  }();
  return registry.resolve_function(name, std::vector(argument_count, types::text));
}

Value call_text_function(const Call& call, std::string_view name,
                         const std::vector<Value>& arguments) {
  return resolve_text_function(name, arguments.size()).evaluate(arguments, call.context);
}

// The last parameter is the optional flags.
std::vector<Value> add_caseless_flag(const Call& call) {
  std::vector<Value> arguments(call.arguments.begin(), call.arguments.end());
  arguments.resize(call.function.definition->parameter_types.size(), Value::from_string(""));
  if (const std::string flags(arguments.back().get_string());
      flags.find('c') == std::string::npos) {
    arguments.back() = Value::from_string(flags + "i");
  }
  return arguments;
}

Value call_regex_function(const Call& call) {
  return call_text_function(call, call.function.definition->name, add_caseless_flag(call));
}

std::unique_ptr<RowGenerator> call_regex_generator(const Call& call) {
  const std::vector<Value> arguments = add_caseless_flag(call);
  return resolve_text_function(call.function.definition->name, arguments.size())
      .definition->make_generator({arguments, call.function, call.context});
}

Value get_lower_case(const Call& call, std::size_t index) {
  return Value::from_string(convert_to_lower_case(call.get_string(index)));
}

Value translate_characters(const Call& call) {
  const Value text =
      call_text_function(call, "translate", {call[0], get_lower_case(call, 1), call[2]});
  const Value upper_case =
      Value::from_string(absl::AsciiStrToUpper(std::string(call.get_string(1))));
  return call_text_function(call, "translate", {text, upper_case, call[2]});
}

}  // namespace

void register_citext_functions(FunctionRegistry& registry) {
  using types::citext, types::int4, types::text, types::text_array;
  add_comparison_operators(registry, citext);
  add_extremum_aggregates(registry, citext);
  for (const std::string name : {"~", "!~", "~~", "!~~"}) {
    const ScalarFunction function =
        registry.resolve_signature(name + "*", std::array{text, text}).scalar_function;
    for (const Type pattern_type : {citext, text}) {
      registry.add_operator(name, {citext, pattern_type}, types::boolean, function);
      registry.add_operator(name + "*", {citext, pattern_type}, types::boolean, function);
    }
  }
  const std::vector<Type> parameters = {citext, citext, text};
  for (const char* name : {"regexp_match", "regexp_split_to_array"}) {
    registry.add_function(name, parameters, text_array, call_regex_function,
                          one_optional_parameter);
  }
  registry.add_function("regexp_replace", {citext, citext, text, text}, text, call_regex_function,
                        one_optional_parameter);
  registry.add_set_returning_function("regexp_matches", parameters, {{"", text_array}},
                                      call_regex_generator, one_optional_parameter);
  registry.add_set_returning_function("regexp_split_to_table", parameters, {{"", text}},
                                      call_regex_generator, one_optional_parameter);
  registry.add_function("translate", parameters, text, translate_characters);
  registry.add_function("strpos", {citext, citext}, int4, [](const Call& call) {
    return call_text_function(call, "strpos", {get_lower_case(call, 0), get_lower_case(call, 1)});
  });
  registry.add_function("replace", {citext, citext, citext}, text, [](const Call& call) {
    return call_text_function(call, "regexp_replace",
                              {call[0], call[1], call[2], Value::from_string("giq")});
  });
  registry.add_function("split_part", {citext, citext, int4}, text, [](const Call& call) {
    return find_array_element(call_text_function(call, "regexp_split_to_array",
                                                 {call[0], call[1], Value::from_string("iq")}),
                              call.arguments.last(1));
  });
}

}  // namespace quorate::sql
