#include "sql/types/json.h"
#include "sql/types/json_path.h"
#include "sql/types/stack_check.h"

namespace quorate::sql {
namespace {

using enum PathKind;

// An operand is parenthesized unless its precedence exceeds that of its parent.
constexpr int no_parentheses = 0;
constexpr int sign_precedence = 6;

int get_precedence(const PathNode& node) {
  switch (node.kind) {
    case logical_or:
      return 1;
    case logical_and:
      return 2;
    case comparison:
    case starts_with:
    case like_regex:
      return 3;
    case arithmetic:
      return node.text == "+" || node.text == "-" ? 4 : 5;
    case sign:
      return sign_precedence;
    case literal:
      return sign_precedence + (get_json_kind(node.text) == JsonKind::number ? 1 : 2);
    default:
      return sign_precedence + (node.is_predicate() ? 1 : 2);
  }
}

void append_node(std::string& output, const PathNode& node, int parent_precedence = no_parentheses);

std::string format_level(std::uint32_t level) {
  return level == PathNode::deepest_level ? "last" : std::to_string(level);
}

void append_accessor(std::string& output, const PathNode& node) {
  const auto append_arguments = [&](const std::string& prefix, char suffix) {
    output += prefix;
    for (std::size_t index = 1; index < node.operands.size(); ++index) {
      append_node(output += index > 1 ? "," : "", node.operands[index]);
    }
    output += suffix;
  };
  append_node(output, node.operands[0], sign_precedence + 1);
  switch (node.kind) {
    case member:
      return append_json_string(output += '.', node.text);
    case subscripts:
      return append_arguments("[", ']');
    case filter:
      return append_arguments("?(", ')');
    case method:
      return append_arguments("." + node.text + "(", ')');
    default:
      output += node.kind == all_members ? ".*" : node.kind == all_elements ? "[*]" : ".**";
  }
  if (node.first_level == node.last_level) {
    output += "{" + format_level(node.first_level) + "}";
  } else if (node.first_level != 0 || node.last_level != PathNode::deepest_level) {
    output += "{" + format_level(node.first_level) + " to " + format_level(node.last_level) + "}";
  }
}

void append_operation(std::string& output, const PathNode& node) {
  const int precedence = node.kind == index_range ? no_parentheses : get_precedence(node);
  append_node(output += node.kind == sign ? node.text : "", node.operands[0], precedence);
  if (node.kind == like_regex) {
    append_json_string(output += " like_regex ", node.text);
    output += node.flags.empty() ? "" : " flag \"" + node.flags + "\"";
  } else if (node.operands.size() > 1) {
    output += node.kind == index_range ? " to " : " " + node.text + " ";
    append_node(output, node.operands[1], precedence);
  }
}

void append_node(std::string& output, const PathNode& node, int parent_precedence) {
  check_stack_space();
  const bool has_parentheses = get_precedence(node) <= parent_precedence;
  output += has_parentheses ? "(" : "";
  if (node.kind == variable) {
    append_json_string(output += '$', node.text);
  } else if (node.operands.empty()) {
    output += node.text;
  } else if (node.kind < index_range) {
    append_accessor(output, node);
  } else if (node.kind == logical_not || node.kind == is_unknown || node.kind == exists) {
    output += node.kind == logical_not ? "!(" : node.kind == exists ? "exists (" : "(";
    append_node(output, node.operands[0]);
    output += node.kind == is_unknown ? ") is unknown" : ")";
  } else {
    append_operation(output, node);
  }
  output += has_parentheses ? ")" : "";
}

}  // namespace

std::string format_json_path(const JsonPath& path) {
  std::string text = path.is_strict ? "strict " : "";
  append_node(text, path.root, sign_precedence);
  return text;
}

constexpr TextFormat text_formats::json_path{
    [](std::string_view text, Type, const EvaluationContext&) {
      return Value::from_string(format_json_path(parse_json_path(text)));
    },
    [](std::string& output, const Value& value, Type, const EvaluationContext&) {
      output += value.get_string();
    }};

}  // namespace quorate::sql
