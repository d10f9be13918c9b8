#include "sql/functions/json_path_evaluator.h"

#include <fmt/format.h>

#include "sql/functions/regular_expression.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/numeric.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/stack_check.h"

namespace quorate::sql {
namespace {

using enum PathKind;
// Nullopt is unknown.
using Truth = std::optional<bool>;

// Of the path and of the documents that its ** have descended into, together.
constexpr std::size_t max_evaluation_depth = 4000;

// The functions that take an ItemConsumer return false once it has.
class PathEvaluator {
 public:
  PathEvaluator(const JsonPath& path, const PathInput& input)
      : path_(path), input_(input), is_lax_(!path.is_strict), ignores_structure_(is_lax_) {}

  bool evaluate_node(const PathNode& node, ItemConsumer consume) {
    const ScopedAssignment depth(depth_, count_step());
    switch (node.kind) {
      case literal:
        return consume({node.text});
      case variable:
        return consume({get_variable(node.text)});
      case root:
        return consume({input_.document});
      case current:
        return consume(*current_item_);
      case last:
        return consume(PathItem::from_json(std::to_string(array_size_ - 1)));
      case sign:
        return evaluate_sign(node, consume);
      case arithmetic:
        return consume(evaluate_arithmetic(node));
      default:
        break;
    }
    if (node.is_predicate()) {
      const Truth truth = test_predicate(node);
      return consume({!truth ? "null" : *truth ? "true" : "false"});
    }
    return evaluate_node(node.operands[0], [&](const PathItem& item) {
      const auto access_item = [&](const PathItem& part) {
        return apply_accessor(node, part, consume);
      };
      const bool takes_array =
          node.kind == all_elements || node.kind == subscripts || node.kind == descendants ||
          (node.kind == method && (node.text == "type" || node.text == "size"));
      return takes_array ? access_item(item) : unwrap_item(item, access_item);
    });
  }

 private:
  // Returns the next depth.
  std::size_t count_step() {
    check_stack_space();
    if (depth_ == max_evaluation_depth) {
      throw_sql_error(SqlState::statement_too_complex,
                      "evaluation depth of a jsonpath exceeds the maximum of {}", depth_);
    }
    // One step can scan the whole document.
    if (++step_count_ % 64 == 0 || input_.document.size() >= EvaluationScope::large_value_size) {
      EvaluationScope::check_limits(0);
    }
    return depth_ + 1;
  }

  [[nodiscard]] std::string_view get_variable(std::string_view name) const {
    const std::optional<std::string_view> value = find_jsonb_member(input_.variables, name);
    if (!value) {
      throw_sql_error(SqlState::undefined_object, "could not find jsonpath variable \"{}\"", name);
    }
    return *value;
  }

  bool visit_children(const PathItem& container, ItemConsumer consume) {
    for (JsonCursor cursor(container.json); const auto child = cursor.read_child();) {
      const ScopedAssignment depth(depth_, count_step());
      if (!consume({child->value, container.storage})) {
        return false;
      }
    }
    return true;
  }

  bool unwrap_item(const PathItem& item, ItemConsumer consume) {
    return is_lax_ && item.has_kind(JsonKind::array) ? visit_children(item, consume)
                                                     : consume(item);
  }

  std::vector<PathItem> list_items(const PathNode& node, bool unwraps_arrays = true) {
    std::vector<PathItem> items;
    const auto add_item = [&](const PathItem& item) {
      items.push_back(item);
      return true;
    };
    evaluate_node(node, [&](const PathItem& item) {
      return unwraps_arrays ? unwrap_item(item, add_item) : add_item(item);
    });
    return items;
  }

  static bool is_one_number(const std::vector<PathItem>& items) {
    return items.size() == 1 && items[0].has_kind(JsonKind::number);
  }

  PathItem evaluate_arithmetic(const PathNode& node) {
    const std::vector<PathItem> left = list_items(node.operands[0]);
    const std::vector<PathItem> right = list_items(node.operands[1]);
    if (!is_one_number(left) || !is_one_number(right)) {
      throw PathError(
          SqlState::singleton_sql_json_item_required,
          fmt::format("each operand of jsonpath operator {} must be one number", node.text));
    }
    return apply_arithmetic(node.text[0], left[0], right[0]);
  }

  bool evaluate_sign(const PathNode& node, ItemConsumer consume) {
    const PathItem zero{"0"};
    return std::ranges::all_of(list_items(node.operands[0]), [&](const PathItem& item) {
      if (item.has_kind(JsonKind::number)) {
        return consume(apply_arithmetic(node.text[0], zero, item));
      }
      if (is_lax_ && input_.tests_existence && &node == &path_.root) {
        return true;
      }
      throw PathError(
          SqlState::sql_json_number_not_found,
          fmt::format("the operand of jsonpath operator {} must be a number", node.text));
    });
  }

  // Skips the item, or throws.
  [[nodiscard]] bool handle_mismatch(SqlState sqlstate, std::string_view requirement) const {
    if (!ignores_structure_) {
      throw PathError(sqlstate, fmt::format("a strict jsonpath accessor needs {}", requirement));
    }
    return true;
  }

  bool apply_accessor(const PathNode& node, const PathItem& item, ItemConsumer consume) {
    const bool needs_array = node.kind == all_elements || node.kind == subscripts ||
                             (node.kind == method && node.text == "size");
    if (needs_array && !is_lax_ && !item.has_kind(JsonKind::array)) {
      return handle_mismatch(SqlState::sql_json_array_not_found, "an array");
    }
    switch (node.kind) {
      case member:
        if (const std::optional<std::string_view> value = find_jsonb_member(item.json, node.text)) {
          return consume({*value, item.storage});
        }
        return ignores_structure_ ||
               handle_mismatch(SqlState::sql_json_member_not_found,
                               fmt::format("an object with the key \"{}\"", node.text));
      case all_members:
        return item.has_kind(JsonKind::object)
                   ? visit_children(item, consume)
                   : handle_mismatch(SqlState::sql_json_object_not_found, "an object");
      case all_elements:
        return item.has_kind(JsonKind::array) ? visit_children(item, consume) : consume(item);
      case subscripts:
        return select_elements(node, item, consume);
      case descendants: {
        const ScopedAssignment ignores_structure(ignores_structure_, true);
        return select_descendants(node, item, 0, consume);
      }
      case filter:
        return !passes_filter(node.operands[1], item) || consume(item);
      default:
        return call_method(node, item, consume);
    }
  }

  std::int64_t evaluate_index(const PathNode& node, std::int64_t array_size) {
    const ScopedAssignment size(array_size_, array_size);
    const std::vector<PathItem> items = list_items(node, false);
    if (is_one_number(items)) {
      const Value index = round_numeric(parse_numeric(items[0].json), 0, RoundingMode::toward_zero);
      if (compare_numerics(index, make_numeric(INT32_MIN)) >= 0 &&
          compare_numerics(index, make_numeric(INT32_MAX)) <= 0) {
        return convert_numeric_to_integer(index, types::int4);
      }
    }
    throw PathError(SqlState::invalid_sql_json_subscript,
                    "a jsonpath array subscript must be one number in the range of integer");
  }

  bool select_elements(const PathNode& node, const PathItem& item, ItemConsumer consume) {
    const std::vector<JsonChild> elements = item.has_kind(JsonKind::array)
                                                ? list_json_children(item.json)
                                                : std::vector{JsonChild{.value = item.json}};
    const std::int64_t size = std::ssize(elements);
    for (const PathNode& range : std::span(node.operands).subspan(1)) {
      const std::int64_t first = evaluate_index(range.operands[0], size);
      const std::int64_t end =
          1 + (range.operands.size() > 1 ? evaluate_index(range.operands[1], size) : first);
      if (first < 0 || first >= end || end > size) {
        std::ignore =
            handle_mismatch(SqlState::invalid_sql_json_subscript, "subscripts within the array");
      }
      for (std::int64_t index = std::max<std::int64_t>(first, 0); index < std::min(end, size);
           ++index) {
        count_step();
        if (!consume({elements[index].value, item.storage})) {
          return false;
        }
      }
    }
    return true;
  }

  bool select_descendants(const PathNode& node, const PathItem& item, std::uint32_t level,
                          ItemConsumer consume) {
    const bool is_leaf = !is_json_container(item.json);
    const bool selects_leaves =
        node.first_level == PathNode::deepest_level && node.last_level == PathNode::deepest_level;
    if ((level >= node.first_level || (selects_leaves && is_leaf && level > 0)) && !consume(item)) {
      return false;
    }
    return is_leaf || level >= node.last_level || visit_children(item, [&](const PathItem& child) {
             return select_descendants(node, child, level + 1, consume);
           });
  }

  bool call_method(const PathNode& node, const PathItem& item, ItemConsumer consume) {
    if (node.operands.size() > 1) {
      throw_unsupported("jsonpath item method .datetime() with a template");
    }
    if (node.text == "size") {
      return consume(PathItem::from_json(
          std::to_string(item.has_kind(JsonKind::array) ? count_json_children(item.json) : 1)));
    }
    if (node.text != "keyvalue") {
      return consume(apply_method(node.text, item));
    }
    if (!item.has_kind(JsonKind::object)) {
      throw PathError(SqlState::sql_json_object_not_found,
                      "jsonpath item method .keyvalue() needs an object");
    }
    const std::size_t id = get_object_id(item);
    return std::ranges::all_of(list_json_children(item.json), [&](const JsonChild& child) {
      count_step();
      return consume(PathItem::from_json(
          fmt::format(R"({{"id": {}, "key": {}, "value": {}}})", id, child.key, child.value)));
    });
  }

  // Its offset in the document followed by the variables, or a greater number if it is in neither.
  std::size_t get_object_id(const PathItem& object) {
    std::size_t offset = 0;
    for (const std::string_view text : {input_.document, input_.variables}) {
      if (std::less_equal()(text.data(), object.json.data()) &&
          std::less()(object.json.data(), text.data() + text.size())) {
        return offset + static_cast<std::size_t>(object.json.data() - text.data());
      }
      offset += text.size();
    }
    return offset + ++computed_object_count_;
  }

  bool passes_filter(const PathNode& predicate, const PathItem& item) {
    const ScopedAssignment current_item(current_item_, &item);
    return test_predicate(predicate).value_or(false);
  }

  Truth test_predicate(const PathNode& node) {
    const ScopedAssignment depth(depth_, count_step());
    if (node.kind == logical_and || node.kind == logical_or) {
      const bool deciding_value = node.kind == logical_or;
      const Truth left = test_predicate(node.operands[0]);
      const Truth right = left == deciding_value ? left : test_predicate(node.operands[1]);
      return right == !deciding_value ? left : right;
    }
    if (node.kind == logical_not || node.kind == is_unknown) {
      const Truth operand = test_predicate(node.operands[0]);
      return node.kind == is_unknown ? Truth(!operand) : operand ? Truth(!*operand) : operand;
    }
    try {
      return node.kind == exists ? has_items(node.operands[0]) : test_any_pair(node);
    } catch (const PathError&) {
      return std::nullopt;
    }
  }

  bool has_items(const PathNode& node) {
    bool has_item = false;
    // A strict path must reach every error.
    evaluate_node(node, [&](const PathItem&) {
      has_item = true;
      return !is_lax_;
    });
    return has_item;
  }

  Truth test_any_pair(const PathNode& node) {
    const std::vector<PathItem> left_items = list_items(node.operands[0]);
    const std::vector<PathItem> right_items =
        node.kind == like_regex ? std::vector<PathItem>(1)
                                : list_items(node.operands[1], node.kind == comparison);
    const Truth deciding_value = is_lax_ ? Truth(true) : std::nullopt;
    Truth result = false;
    for (const PathItem& left : left_items) {
      for (const PathItem& right : right_items) {
        count_step();
        const Truth truth = test_pair(node, left, right);
        if (truth == deciding_value) {
          return truth;
        }
        result = truth == false ? result : truth;
      }
    }
    return result;
  }

  [[nodiscard]] Truth test_pair(const PathNode& node, const PathItem& left,
                                const PathItem& right) const {
    if (node.kind == comparison) {
      if (left.has_kind(JsonKind::null) != right.has_kind(JsonKind::null)) {
        return node.text == "!=";
      }
      const std::optional<int> order = compare_items(left, right, input_.zone);
      if (!order) {
        return std::nullopt;
      }
      const char symbol = *order < 0 ? '<' : *order > 0 ? '>' : '=';
      return (node.text.find(symbol) != std::string::npos) != (node.text == "!=");
    }
    if (!left.has_kind(JsonKind::string) ||
        (node.kind == starts_with && !right.has_kind(JsonKind::string))) {
      return std::nullopt;
    }
    const std::string text = decode_json_string(left.json);
    return node.kind == starts_with ? text.starts_with(decode_json_string(right.json))
                                    : compile_regular_expression(node.text, node.get_regex_flags(),
                                                                 input_.collation, text)
                                          ->has_match(text, EvaluationScope::check_interrupts);
  }

  const JsonPath& path_;
  const PathInput& input_;
  const bool is_lax_;
  // Also in a strict path, after **.
  bool ignores_structure_;
  // Those of the innermost filter and subscript that are being evaluated.
  const PathItem* current_item_ = nullptr;
  std::int64_t array_size_ = 0;
  std::size_t depth_ = 0;
  std::size_t step_count_ = 0;
  std::size_t computed_object_count_ = 0;
};

}  // namespace

void evaluate_json_path(const JsonPath& path, const PathInput& input, ItemConsumer consume_item) {
  PathEvaluator(path, input).evaluate_node(path.root, consume_item);
}

}  // namespace quorate::sql
