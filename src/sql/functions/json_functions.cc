// Functions and operators that read json and jsonb.

#include <algorithm>
#include <charconv>

#include <absl/container/inlined_vector.h>

#include "sql/functions/builtins.h"
#include "sql/functions/json_support.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

// A part of a jsonb value is already normalized. `type` is json, jsonb or text.
Value convert_part(std::optional<std::string_view> json, Type type) {
  if (!json || (type.is(types::text) && *json == "null")) {
    return {};
  }
  if (type.is(types::text) && get_json_kind(*json) == JsonKind::string) {
    return Value::from_string(decode_json_string(*json));
  }
  return Value::from_string(*json, type.is(types::jsonb) ? ValueKind::jsonb : ValueKind::string);
}

// PostgreSQL decodes every string of a json value to read a part of it, and fails on \u0000.
std::string_view get_decodable_json(const FunctionCall& call) {
  const std::string_view json = get_json_argument(call, 0);
  if (call[0].get_kind() != ValueKind::jsonb) {
    for (std::size_t offset = json.find('\\'); offset != std::string_view::npos;
         offset = json.find('\\', offset + 2)) {
      if (json.substr(offset).starts_with("\\u0000")) {
        throw_zero_character();
      }
    }
  }
  return json;
}

Value extract_member(const FunctionCall& call) {
  const auto find_member =
      call[0].get_kind() == ValueKind::jsonb ? find_jsonb_member : find_json_member;
  return convert_part(find_member(get_decodable_json(call), call.get_string(1)),
                      call.function.result_type);
}

Value extract_element(const FunctionCall& call) {
  const std::string_view json = get_decodable_json(call);
  const std::int64_t index = call.get_integer(1);
  // PostgreSQL treats a jsonb scalar as an array of one element here.
  const bool is_scalar_match = call[0].get_kind() == ValueKind::jsonb && !is_json_container(json) &&
                               (index == 0 || index == -1);
  return convert_part(is_scalar_match ? json : find_json_element(json, index),
                      call.function.result_type);
}

// Follows a path in a json value as PostgreSQL does, in document order: the last match among
// duplicate keys wins, and a negative index is resolved by the first array at its depth that is
// long enough, even one outside the path.
class JsonPathSearch {
 public:
  JsonPathSearch(std::span<const Value> steps, const FunctionCall& call)
      : steps_(steps), call_(call) {
    for (const Value& step : steps) {
      indexes_.push_back(parse_path_index(step.get_string()));
      if (indexes_.back().value_or(0) < 0) {
        last_negative_depth_ = indexes_.size() - 1;
      }
    }
  }

  void visit_value(std::string_view json, std::size_t depth, bool is_on_path) {
    if (depth == steps_.size() && is_on_path) {
      result = json;
    }
    if (depth == steps_.size() || !is_json_container(json) ||
        (!is_on_path && depth > last_negative_depth_)) {
      return;
    }
    check_interrupts(call_);
    std::optional<std::int64_t>& step_index = indexes_[depth];
    if (json[0] == '[' && step_index && *step_index < 0) {
      const std::int64_t size = count_json_children(json);
      *step_index += -*step_index <= size ? size : 0;
    }
    JsonCursor cursor(json);
    for (std::int64_t index = 0; const std::optional<JsonChild> child = cursor.read_child();
         ++index) {
      const bool is_match = json[0] == '['
                                ? step_index == index
                                : is_json_key_equal(child->key, steps_[depth].get_string());
      visit_value(child->value, depth + 1, is_on_path && is_match);
    }
  }

  std::optional<std::string_view> result;

 private:
  std::span<const Value> steps_;
  const FunctionCall& call_;
  absl::InlinedVector<std::optional<std::int64_t>, 4> indexes_;
  std::size_t last_negative_depth_ = 0;
};

// The path is an array or the remaining arguments.
Value extract_path(const FunctionCall& call) {
  const std::span<const Value> steps =
      call[1].get_kind() == ValueKind::array ? call[1].get_elements() : call.arguments.subspan(1);
  if (std::ranges::any_of(steps, &Value::is_null)) {
    return {};
  }
  std::optional<std::string_view> json = get_decodable_json(call);
  if (call[0].get_kind() != ValueKind::jsonb) {
    JsonPathSearch search(steps, call);
    search.visit_value(*json, 0, true);
    return convert_part(search.result, call.function.result_type);
  }
  for (const Value& step : steps) {
    if (!json) {
      return {};
    }
    if (get_json_kind(*json) == JsonKind::array) {
      const std::optional<std::int64_t> index = parse_path_index(step.get_string());
      json = index ? find_json_element(*json, *index) : std::nullopt;
    } else {
      json = find_jsonb_member(*json, step.get_string());
    }
  }
  return convert_part(json, call.function.result_type);
}

bool are_scalars_equal(std::string_view left, std::string_view right) {
  return left == right ||
         (get_json_kind(left) == JsonKind::number && get_json_kind(right) == JsonKind::number &&
          compare_numerics(parse_numeric(left), parse_numeric(right)) == 0);
}

bool contains_json(std::string_view container, std::string_view contained,
                   const FunctionCall& call) {
  if (!is_json_container(container) || container[0] != contained[0]) {
    return are_scalars_equal(container, contained);
  }
  constexpr std::size_t max_uninterrupted_size = 1024;
  const bool may_take_long = container.size() + contained.size() > max_uninterrupted_size;
  if (may_take_long) {
    check_interrupts(call);
  }
  JsonCursor children(container);
  JsonCursor probes(contained);
  while (const std::optional<JsonChild> probe = probes.read_child()) {
    // Both objects have their keys in the same order, so one pass finds them all.
    if (container[0] == '[') {
      if (may_take_long) {
        check_interrupts(call);
      }
      children = JsonCursor(container);
    }
    std::optional<JsonChild> child = children.read_child();
    while (child &&
           (child->key != probe->key || !contains_json(child->value, probe->value, call))) {
      child = children.read_child();
    }
    if (!child) {
      return false;
    }
  }
  return true;
}

template <std::size_t container_index>
Value test_containment(const FunctionCall& call) {
  const std::string_view container = call.get_string(container_index);
  const std::string_view contained = call.get_string(1 - container_index);
  // Only at the top level does an array contain a bare scalar.
  if (container[0] == '[' && !is_json_container(contained)) {
    return Value::from_bool(contains_json(container, "[" + std::string(contained) + "]", call));
  }
  return Value::from_bool(contains_json(container, contained, call));
}

bool has_key(std::string_view json, std::string_view key) {
  if (get_json_kind(json) == JsonKind::object) {
    return find_jsonb_member(json, key).has_value();
  }
  std::string quoted_key;
  append_json_string(quoted_key, key);
  if (!is_json_container(json)) {
    return json == quoted_key;
  }
  JsonCursor cursor(json);
  while (const std::optional<JsonChild> child = cursor.read_child()) {
    if (child->value == quoted_key) {
      return true;
    }
  }
  return false;
}

template <bool requires_all>
Value test_keys(const FunctionCall& call) {
  for (const Value& key : call[1].get_elements()) {
    check_interrupts(call);
    if (!key.is_null() && has_key(call.get_string(0), key.get_string()) != requires_all) {
      return Value::from_bool(!requires_all);
    }
  }
  return Value::from_bool(requires_all);
}

std::string_view require_container(const FunctionCall& call, JsonKind required_kind) {
  const std::string_view json = get_json_argument(call, 0);
  if (get_json_kind(json) != required_kind) {
    throw_sql_error(SqlState::invalid_parameter_value, "cannot call {} on a non-{}",
                    call.function.definition->name, get_json_kind_name(required_kind));
  }
  return json;
}

class ChildGenerator final : public RowGenerator {
 public:
  // Rows have the key if `returns_keys`, and then the value if `value_type` is set.
  ChildGenerator(Value container, bool returns_keys, std::optional<Type> value_type)
      : container_(std::move(container)),
        cursor_(container_.get_string().substr(container_.get_string().find_first_of("[{"))),
        returns_keys_(returns_keys),
        value_type_(value_type) {}

  bool generate_row(std::span<Value> row) override {
    const std::optional<JsonChild> child = cursor_.read_child();
    if (child && returns_keys_) {
      row.front() = convert_part(child->key, types::text);
    }
    if (child && value_type_) {
      row.back() = convert_part(child->value, *value_type_);
    }
    return child.has_value();
  }

 private:
  const Value container_;
  JsonCursor cursor_;
  bool returns_keys_;
  std::optional<Type> value_type_;
};

template <bool returns_keys, bool returns_values>
std::unique_ptr<RowGenerator> generate_children(const FunctionCall& call) {
  if (returns_keys || call.function.result_type.is(types::text)) {
    get_decodable_json(call);
  }
  require_container(call, returns_keys ? JsonKind::object : JsonKind::array);
  return std::make_unique<ChildGenerator>(
      call[0], returns_keys,
      returns_values ? std::optional(call.function.output_columns.back().type) : std::nullopt);
}

void append_pretty(std::string& output, std::string_view json, std::size_t indent) {
  if (!is_json_container(json)) {
    output += json;
    return;
  }
  output += json.front();
  JsonCursor cursor(json);
  for (std::string_view separator = "\n"; const auto child = cursor.read_child();
       separator = ",\n") {
    output.append(separator).append(indent + 4, ' ');
    output.append(child->key).append(child->key.empty() ? "" : ": ");
    check_value_size(output.size());
    append_pretty(output, child->value, indent + 4);
  }
  output.append("\n").append(indent, ' ').push_back(json.back());
}

void register_for_type(FunctionRegistry& registry, Type type, const std::string& prefix) {
  using namespace types;
  for (const Type result_type : {type, text}) {
    const std::string operator_suffix = result_type.is(text) ? ">" : "";
    const std::string suffix = result_type.is(text) ? "_text" : "";
    registry.add_operator("->" + operator_suffix, {type, text}, result_type, extract_member);
    registry.add_operator("->" + operator_suffix, {type, int4}, result_type, extract_element);
    registry.add_operator("#>" + operator_suffix, {type, text_array}, result_type, extract_path);
    registry.add_function(std::string(prefix).append("extract_path").append(suffix), {type, text},
                          result_type, extract_path, {.is_variadic = true});
    registry.add_set_returning_function(std::string(prefix).append("each").append(suffix), {type},
                                        {{"key", text}, {"value", result_type}},
                                        generate_children<true, true>);
    registry.add_set_returning_function(std::string(prefix).append("array_elements").append(suffix),
                                        {type}, {{"value", result_type}},
                                        generate_children<false, true>);
  }
  registry.add_set_returning_function(prefix + "object_keys", {type}, {{"", text}},
                                      generate_children<true, false>);
  registry.add_function(prefix + "array_length", {type}, int4, [](const FunctionCall& call) {
    return Value::from_integer(count_json_children(require_container(call, JsonKind::array)));
  });
  registry.add_function(prefix + "typeof", {type}, text, [](const FunctionCall& call) {
    return Value::from_string(get_json_kind_name(get_json_kind(get_json_argument(call, 0))));
  });
}

}  // namespace

Value make_json_value(std::string_view text, Type json_type) {
  if (json_type.is(types::jsonb)) {
    return parse_jsonb(text);
  }
  validate_json(text);
  return Value::from_string(text);
}

std::optional<std::int64_t> parse_path_index(std::string_view text) {
  consume_while(text, is_whitespace);
  std::ignore = consume_character(text, '+');
  std::int32_t index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(index)
                                                                  : std::nullopt;
}

void register_json_functions(FunctionRegistry& registry) {
  using namespace types;
  register_for_type(registry, json, "json_");
  register_for_type(registry, jsonb, "jsonb_");
  registry.add_operator("@>", {jsonb, jsonb}, boolean, test_containment<0>);
  registry.add_operator("<@", {jsonb, jsonb}, boolean, test_containment<1>);
  const ScalarFunction test_key = [](const FunctionCall& call) {
    return Value::from_bool(has_key(call.get_string(0), call.get_string(1)));
  };
  registry.add_operator("?", {jsonb, text}, boolean, test_key);
  registry.add_operator("?|", {jsonb, text_array}, boolean, test_keys<false>);
  registry.add_operator("?&", {jsonb, text_array}, boolean, test_keys<true>);
  // JDBC reserves "?" for parameters, so its users call these instead.
  registry.add_function("jsonb_exists", {jsonb, text}, boolean, test_key);
  registry.add_function("jsonb_exists_any", {jsonb, text_array}, boolean, test_keys<false>);
  registry.add_function("jsonb_exists_all", {jsonb, text_array}, boolean, test_keys<true>);
  registry.add_function("jsonb_pretty", {jsonb}, text, [](const FunctionCall& call) {
    std::string output;
    append_pretty(output, call.get_string(0), 0);
    return Value::from_string(output);
  });
}

}  // namespace quorate::sql
