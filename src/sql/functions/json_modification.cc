// Functions and operators that derive one JSON value from another.

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "sql/functions/builtins.h"
#include "sql/functions/json_support.h"
#include "sql/types/array.h"

namespace quorate::sql {
namespace {

std::string join_children(char opening_bracket, std::span<const JsonChild> children) {
  std::string json(1, opening_bracket);
  for (const JsonChild& child : children) {
    json.append(json.size() > 1 ? "," : "").append(child.key).append(child.key.empty() ? "" : ":");
    json.append(child.value);
  }
  return json + (opening_bracket == '{' ? '}' : ']');
}

std::string quote_key(std::string_view key) {
  std::string quoted_key;
  append_json_string(quoted_key, key);
  return quoted_key;
}

std::string_view get_container_argument(const FunctionCall& call, std::string_view action) {
  if (!is_json_container(call.get_string(0))) {
    throw_sql_error(SqlState::invalid_parameter_value, "cannot {} scalar", action);
  }
  return call.get_string(0);
}

Value concatenate_jsonb(const FunctionCall& call) {
  const char bracket = call.get_string(0)[0] == '{' && call.get_string(1)[0] == '{' ? '{' : '[';
  std::vector<JsonChild> children;
  for (const Value& operand : call.arguments) {
    if (const std::string_view json = operand.get_string(); json[0] == bracket) {
      std::ranges::copy(list_json_children(json), std::back_inserter(children));
    } else {
      children.push_back({.value = json});
    }
  }
  return parse_jsonb(join_children(bracket, children));
}

// The second argument is one key or an array of keys.
Value delete_keys(const FunctionCall& call) {
  if (call[1].get_kind() == ValueKind::array) {
    require_one_dimension(call[1]);
  }
  const std::string_view json = get_container_argument(call, "delete from");
  absl::flat_hash_set<std::string> quoted_keys;
  for (const Value& key : call[1].get_kind() == ValueKind::array ? call[1].get_elements()
                                                                 : call.arguments.subspan(1)) {
    if (!key.is_null()) {
      quoted_keys.insert(quote_key(key.get_string()));
    }
  }
  std::vector<JsonChild> children = list_json_children(json);
  std::erase_if(children, [&](const JsonChild& child) {
    return quoted_keys.contains(std::string(child.key.empty() ? child.value : child.key));
  });
  return parse_jsonb(join_children(json[0], children));
}

Value delete_element(const FunctionCall& call) {
  const std::string_view json = get_container_argument(call, "delete from");
  if (json[0] == '{') {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "cannot delete from object using integer index");
  }
  std::vector<JsonChild> children = list_json_children(json);
  const std::int64_t index =
      call.get_integer(1) + (call.get_integer(1) < 0 ? std::ssize(children) : 0);
  if (index >= 0 && index < std::ssize(children)) {
    children.erase(children.begin() + index);
  }
  return parse_jsonb(join_children('[', children));
}

enum class PathAction : std::uint8_t {
  remove,
  replace,
  replace_or_create,
  insert_before,
  insert_after
};

struct PathEdit {
  std::span<const Value> path;
  PathAction action;
  std::string_view new_value;
};

// The position of `step` in `children`, which may be out of range on either side.
std::int64_t locate_step(std::string_view json, std::span<const JsonChild> children,
                         std::string_view step, std::size_t level) {
  if (json[0] == '{') {
    return std::ranges::find(children, quote_key(step), &JsonChild::key) - children.begin();
  }
  const std::optional<std::int64_t> index = parse_path_index(step);
  if (!index) {
    throw_sql_error(SqlState::invalid_text_representation,
                    "path element at position {} is not an integer: \"{}\"", level + 1, step);
  }
  return *index < 0 ? *index + std::ssize(children) : *index;
}

std::string apply_edit(std::string_view json, const PathEdit& edit, std::size_t level) {
  const Value& step = edit.path[level];
  if (step.is_null()) {
    throw_sql_error(SqlState::null_value_not_allowed, "path element at position {} is null",
                    level + 1);
  }
  if (!is_json_container(json)) {
    return std::string(json);
  }
  std::vector<JsonChild> children = list_json_children(json);
  const std::int64_t index = locate_step(json, children, step.get_string(), level);
  const bool is_present = index >= 0 && index < std::ssize(children);
  const auto position = children.begin() + std::clamp<std::int64_t>(index, 0, std::ssize(children));
  const std::string key = json[0] == '{' ? quote_key(step.get_string()) : "";
  std::string edited_child;
  if (level + 1 < edit.path.size()) {
    if (is_present) {
      edited_child = apply_edit(position->value, edit, level + 1);
      position->value = edited_child;
    }
  } else if (!is_present) {
    if (edit.action >= PathAction::replace_or_create) {
      children.insert(position, {key, edit.new_value});
    }
  } else if (edit.action == PathAction::remove) {
    children.erase(position);
  } else if (edit.action <= PathAction::replace_or_create) {
    position->value = edit.new_value;
  } else if (json[0] == '{') {
    throw SqlError(SqlState::invalid_parameter_value, "cannot replace existing key")
        .with_hint("Try using the function jsonb_set to replace key value.");
  } else {
    children.insert(position + (edit.action == PathAction::insert_after ? 1 : 0),
                    {key, edit.new_value});
  }
  return join_children(json[0], children);
}

Value edit_path(const FunctionCall& call, PathAction action) {
  require_one_dimension(call[1]);
  const bool is_removal = action == PathAction::remove;
  const std::string_view json =
      get_container_argument(call, is_removal ? "delete path in" : "set path in");
  if (call[1].get_elements().empty() || (json.size() == 2 && action <= PathAction::replace)) {
    return call[0];
  }
  return parse_jsonb(
      apply_edit(json, {call[1].get_elements(), action, is_removal ? "" : call.get_string(2)}, 0));
}

void append_without_nulls(std::string& output, std::string_view json) {
  if (get_json_kind(json) == JsonKind::string) {
    return append_json_string(output, decode_json_string(json));
  }
  if (!is_json_container(json)) {
    output += json;
    return;
  }
  output += json.front();
  std::string_view separator;
  for (const JsonChild& child : list_json_children(json)) {
    if (!child.key.empty() && child.value == "null") {
      continue;
    }
    output += std::exchange(separator, ",");
    if (!child.key.empty()) {
      append_without_nulls(output, child.key);
      output += ':';
    }
    append_without_nulls(output, child.value);
  }
  output += json.back();
}

Value strip_nulls(const FunctionCall& call) {
  std::string output;
  append_without_nulls(output, get_json_argument(call, 0));
  return make_json_value(output, call.function.result_type);
}

}  // namespace

void register_json_modification(FunctionRegistry& registry) {
  using namespace types;
  registry.add_operator("||", {jsonb, jsonb}, jsonb, concatenate_jsonb);
  registry.add_operator("-", {jsonb, text}, jsonb, delete_keys);
  registry.add_operator("-", {jsonb, text_array}, jsonb, delete_keys);
  registry.add_operator("-", {jsonb, int4}, jsonb, delete_element);
  registry.add_operator("#-", {jsonb, text_array}, jsonb, [](const FunctionCall& call) {
    return edit_path(call, PathAction::remove);
  });
  registry
      .add_function(
          "jsonb_set", {jsonb, text_array, jsonb, boolean}, jsonb,
          [](const FunctionCall& call) {
            const bool creates = call.get_argument_count() < 4 || call.get_bool(3);
            return edit_path(call, creates ? PathAction::replace_or_create : PathAction::replace);
          },
          one_optional_parameter)
      .parameter_names = {"jsonb_in", "path", "replacement", "create_if_missing"};
  registry
      .add_function(
          "jsonb_insert", {jsonb, text_array, jsonb, boolean}, jsonb,
          [](const FunctionCall& call) {
            const bool is_after = call.get_argument_count() > 3 && call.get_bool(3);
            return edit_path(call, is_after ? PathAction::insert_after : PathAction::insert_before);
          },
          one_optional_parameter)
      .parameter_names = {"jsonb_in", "path", "replacement", "insert_after"};
  registry.add_function("json_strip_nulls", {json}, json, strip_nulls);
  registry.add_function("jsonb_strip_nulls", {jsonb}, jsonb, strip_nulls);
}

}  // namespace quorate::sql
