// The functions and operators that apply a jsonpath to jsonb.

#include <map>

#include "sql/functions/builtins.h"
#include "sql/functions/json_path_evaluator.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

bool is_operator(const Call& call) {
  const std::string& name = call.function.definition->name;
  return name.starts_with('@') || name.ends_with("_opr");
}

bool is_silent(const Call& call) {
  return is_operator(call) || (call.get_argument_count() > 3 && call.get_bool(3));
}

// Rows usually repeat a few paths, whose parsing costs more than their evaluation.
std::shared_ptr<const JsonPath> get_path_argument(const Call& call) {
  constexpr std::size_t max_cached_size = 512;
  constexpr std::size_t max_cached_count = 16;
  thread_local std::map<std::string, std::shared_ptr<const JsonPath>, std::less<>> paths;
  const std::string_view text = call.get_string(1);
  if (const auto cached = paths.find(text); cached != paths.end()) {
    return cached->second;
  }
  auto path = std::make_shared<const JsonPath>(parse_json_path(text));
  if (paths.size() >= max_cached_count) {
    paths.clear();
  }
  if (text.size() <= max_cached_size) {
    paths.emplace(text, path);
  }
  return path;
}

// Returns false if it ended with an error that the call suppresses.
bool evaluate_call(const Call& call, const JsonPath& path, ItemConsumer consume_item,
                   bool tests_existence = false) {
  PathInput input{.document = call.get_string(0), .tests_existence = tests_existence};
  if (call.get_argument_count() > 2) {
    input.variables = call.get_string(2);
    if (get_json_kind(input.variables) != JsonKind::object) {
      throw_sql_error(SqlState::invalid_parameter_value, "\"vars\" argument is not an object");
    }
  }
  if (call.function.definition->name.ends_with("_tz")) {
    input.zone = &call.context.get_settings().time_zone;
  }
  try {
    input.collation = call.function.locale.default_collation;
    evaluate_json_path(path, input, consume_item);
    return true;
  } catch (const PathError&) {
    if (!is_silent(call)) {
      throw;
    }
    return false;
  }
}

std::vector<Value> list_results(const Call& call) {
  std::vector<Value> results;
  evaluate_call(call, *get_path_argument(call), [&](const PathItem& item) {
    results.push_back(Value::from_string(item.json, ValueKind::jsonb));
    return true;
  });
  return results;
}

Value test_existence(const Call& call) {
  const std::shared_ptr<const JsonPath> path = get_path_argument(call);
  bool has_item = false;
  const auto record_item = [&](const PathItem&) {
    has_item = true;
    return path->is_strict;
  };
  return evaluate_call(call, *path, record_item, true) ? Value::from_bool(has_item) : Value();
}

Value test_match(const Call& call) {
  const std::vector<Value> results = list_results(call);
  const std::string_view json = results.size() == 1 ? results[0].get_string() : "";
  if (json == "true" || json == "false") {
    return Value::from_bool(json == "true");
  }
  if (json != "null" && !is_silent(call)) {
    throw_sql_error(SqlState::singleton_sql_json_item_required,
                    "single boolean result is expected");
  }
  return {};
}

Value get_result_array(const Call& call) {
  std::string json = "[";
  for (const Value& result : list_results(call)) {
    (json += json.size() > 1 ? ", " : "") += result.get_string();
  }
  // An item may have the greatest depth already.
  validate_json(json += ']');
  return Value::from_string(json, ValueKind::jsonb);
}

Value get_first_result(const Call& call) {
  const std::vector<Value> results = list_results(call);
  return results.empty() ? Value() : results[0];
}

}  // namespace

void register_json_path_functions(FunctionRegistry& registry) {
  using types::boolean, types::jsonb, types::jsonpath;
  const std::vector<Type> parameters = {jsonb, jsonpath, jsonb, boolean};
  for (const std::string suffix : {"", "_tz"}) {
    const FunctionOptions options{
        .volatility = suffix.empty() ? Volatility::immutable : Volatility::stable,
        .optional_parameter_count = 2};
    registry.add_function("jsonb_path_exists" + suffix, parameters, boolean, test_existence,
                          options);
    registry.add_function("jsonb_path_match" + suffix, parameters, boolean, test_match, options);
    registry.add_function("jsonb_path_query_array" + suffix, parameters, jsonb, get_result_array,
                          options);
    registry.add_function("jsonb_path_query_first" + suffix, parameters, jsonb, get_first_result,
                          options);
    registry.add_set_returning_function(
        "jsonb_path_query" + suffix, parameters, {{"", jsonb}},
        [](const Call& call) { return make_list_generator(list_results(call)); }, options);
  }
  registry.add_operator("@?", {jsonb, jsonpath}, boolean, test_existence);
  registry.add_operator("@@", {jsonb, jsonpath}, boolean, test_match);
}

}  // namespace quorate::sql
