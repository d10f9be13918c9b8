// The tokens of jsonb. That of a scalar is a hash of its value and of the keys that lead to it;
// arrays do not count. jsonb_ops adds the strings that the operator ? finds.

#include <xxhash.h>

#include "sql/table/token_index.h"
#include "sql/types/binary_fields.h"
#include "sql/types/json.h"
#include "sql/types/json_path.h"

namespace quorate::sql {
namespace {

using PathHash = std::uint64_t;

PathHash extend_path(PathHash path, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), path);
}

std::string make_key_token(std::string_view key) {
  return std::string("k").append(key);
}

std::string make_value_token(PathHash path, std::string_view scalar) {
  // Equal numbers have equal keys.
  std::string key;
  append_key(key, Value::from_string(scalar, ValueKind::jsonb));
  std::string token = "v";
  write_integer<PathHash>(token, extend_path(path, key));
  return token;
}

void visit_value_tokens(std::string_view json, PathHash path,
                        absl::FunctionRef<void(std::string_view)> visitor, StepCounter& steps) {
  steps.count_step();
  if (!is_json_container(json)) {
    return visitor(make_value_token(path, json));
  }
  for (JsonCursor cursor(json); const std::optional<JsonChild> child = cursor.read_child();) {
    visit_value_tokens(
        child->value, child->key.empty() ? path : extend_path(path, decode_json_string(child->key)),
        visitor, steps);
  }
}

TokenQuery analyze_predicate(const PathNode& node, std::optional<PathHash> current_path);

// Appends what the filters in `node` require, and returns the path of its items if that is known.
std::optional<PathHash> analyze_accessors(const PathNode& node,
                                          std::optional<PathHash> current_path,
                                          std::vector<TokenQuery>& requirements) {
  if (node.kind == PathKind::root || node.kind == PathKind::current) {
    return node.kind == PathKind::root ? PathHash() : current_path;
  }
  if (node.kind < PathKind::member || node.kind > PathKind::filter) {
    return std::nullopt;
  }
  const std::optional<PathHash> path =
      analyze_accessors(node.operands[0], current_path, requirements);
  if (node.kind == PathKind::filter) {
    requirements.push_back(analyze_predicate(node.operands[1], path));
  }
  if (!path || node.kind == PathKind::all_members || node.kind == PathKind::descendants) {
    return std::nullopt;
  }
  return node.kind == PathKind::member ? extend_path(*path, node.text) : *path;
}

TokenQuery analyze_predicate(const PathNode& node, std::optional<PathHash> current_path) {
  std::vector<TokenQuery> operands;
  if (node.kind == PathKind::logical_and || node.kind == PathKind::logical_or) {
    for (const PathNode& operand : node.operands) {
      operands.push_back(analyze_predicate(operand, current_path));
    }
  } else if (node.kind == PathKind::exists) {
    analyze_accessors(node.operands[0], current_path, operands);
  } else if (node.kind == PathKind::comparison && node.text == "==") {
    for (const std::size_t side : {0, 1}) {
      const std::optional<PathHash> path =
          analyze_accessors(node.operands[side], current_path, operands);
      if (const PathNode& other = node.operands[1 - side];
          path && other.kind == PathKind::literal) {
        operands.push_back(TokenQuery::from_token(make_value_token(*path, other.text)));
      }
    }
  }
  return node.kind == PathKind::logical_or ? TokenQuery::require_count(1, std::move(operands))
                                           : TokenQuery::require_all(std::move(operands));
}

}  // namespace

void visit_json_tokens(std::string_view json, bool includes_keys,
                       absl::FunctionRef<void(std::string_view)> visitor) {
  StepCounter steps;
  visit_value_tokens(json, PathHash(), visitor, steps);
  const auto visit_key = [&](std::string_view key) {
    steps.count_step();
    if (includes_keys && get_json_kind(key) == JsonKind::string) {
      visitor(make_key_token(decode_json_string(key)));
    }
  };
  visit_key(json);
  if (includes_keys && is_json_container(json)) {
    for (JsonCursor cursor(json); const std::optional<JsonChild> child = cursor.read_child();) {
      visit_key(child->key.empty() ? child->value : child->key);
    }
  }
}

TokenQuery make_json_query(std::string_view operator_name, const Value& operand) {
  if (operator_name == "@@") {
    return analyze_predicate(parse_json_path(operand.get_string()).root, std::nullopt);
  }
  std::vector<TokenQuery> operands;
  if (operator_name == "@?") {
    analyze_accessors(parse_json_path(operand.get_string()).root, std::nullopt, operands);
  } else if (operator_name == "@>") {
    visit_json_tokens(operand.get_string(), /*includes_keys=*/false, [&](std::string_view token) {
      operands.push_back(TokenQuery::from_token(token));
    });
  } else {
    for (StepCounter steps; const Value& key : operator_name == "?" ? std::span(&operand, 1)
                                                                    : operand.get_elements()) {
      steps.count_step();
      if (!key.is_null()) {
        operands.push_back(TokenQuery::from_token(make_key_token(key.get_string())));
      }
    }
  }
  return operator_name == "?|" ? TokenQuery::require_count(1, std::move(operands))
                               : TokenQuery::require_all(std::move(operands));
}

}  // namespace quorate::sql
