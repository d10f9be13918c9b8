#include "sql/ddl/type_widening.h"

#include <algorithm>
#include <array>
#include <vector>

#include "sql/analysis/tree_traversal.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

bool is_text_type(Type type) {
  return type.is(types::text) || type.is(types::varchar);
}

// Whether the modifier of `target` leaves each value of `source` as it is. They have one OID.
bool is_wider_modifier(Type source, Type target) {
  if (target.typmod < 0 || target.typmod == source.typmod) {
    return true;
  }
  const Type type = get_scalar_type(source);
  if (type.is(types::timestamp) || type.is(types::timestamptz) || type.is(types::time)) {
    constexpr std::int32_t full_precision = 6;
    return (source.typmod < 0 ? full_precision : source.typmod) <= target.typmod;
  }
  if (source.typmod < 0) {
    return false;
  }
  if (type.is(types::interval)) {
    // It has a digit in each field and at each precision that the modifier of `source` keeps.
    const Interval sample = apply_interval_typmod(
        {.microseconds = 3'661'111'111, .days = 1, .months = 13}, source.typmod);
    const Interval kept = apply_interval_typmod(sample, target.typmod);
    return kept.months == sample.months && kept.days == sample.days &&
           kept.microseconds == sample.microseconds;
  }
  if (type.is(types::numeric)) {
    return get_typmod_scale(source.typmod) == get_typmod_scale(target.typmod) &&
           get_typmod_precision(source.typmod) <= get_typmod_precision(target.typmod);
  }
  return (type.is(types::varchar) || type.is(types::varbit)) && source.typmod <= target.typmod;
}

// Such as that to bit(n), which extends the sign.
bool is_width_dependent_cast(const ResolvedExpression& node) {
  return node.kind == ResolvedKind::cast && is_integer_type(node.arguments[0]->type) &&
         !is_integer_type(node.type) && !is_text_type(node.type) && !node.type.is(types::numeric) &&
         !node.type.is(types::float4) && !node.type.is(types::float8);
}

// Whether a value that both types can hold means the same in each.
bool is_equivalent_type(Type left, Type right) {
  if (is_array_type(left) != is_array_type(right)) {
    return false;
  }
  left = get_scalar_type(left);
  right = get_scalar_type(right);
  return left.is(right) || (is_integer_type(left) && is_integer_type(right)) ||
         (is_text_type(left) && is_text_type(right));
}

// The nodes in preorder, without the casts that either keep a value or fail.
std::vector<const ResolvedExpression*> list_operations(const ResolvedExpression& root) {
  std::vector<const ResolvedExpression*> nodes;
  walk_expressions(root, [&](const ResolvedExpression& node, std::size_t /*depth*/) {
    const bool is_neutral_cast =
        node.kind == ResolvedKind::cast &&
        (preserves_stored_values(node.arguments[0]->type, node.type) ||
         (is_integer_type(get_scalar_type(node.type)) && node.type.domain_oid == 0 &&
          is_equivalent_type(node.arguments[0]->type, node.type)));
    if (!is_neutral_cast) {
      nodes.push_back(&node);
    }
    return true;
  });
  return nodes;
}

// Whether the nodes have equal results for equal arguments.
bool is_equivalent_operation(const ResolvedExpression& original,
                             const ResolvedExpression& adapted) {
  if (original.kind != adapted.kind || original.arguments.size() != adapted.arguments.size() ||
      (original.call == nullptr) != (adapted.call == nullptr) ||
      !is_equivalent_type(original.type, adapted.type)) {
    return false;
  }
  if (adapted.call == nullptr) {
    return !is_width_dependent_cast(adapted);
  }
  const FunctionDefinition& old_overload = original.get_overload();
  const FunctionDefinition& overload = adapted.get_overload();
  if (overload.routine_oid != 0) {
    return false;
  }
  // These have one result at every width at which they do not fail.
  constexpr std::array arithmetic_names = {"+", "-", "*", "/", "%", "abs"};
  if (overload.comparison || std::ranges::count(arithmetic_names, overload.name) > 0) {
    return old_overload.routine_oid == 0 && old_overload.name == overload.name &&
           std::ranges::equal(original.call->function.argument_types,
                              adapted.call->function.argument_types, is_equivalent_type);
  }
  return &old_overload == &overload &&
         std::ranges::count(overload.parameter_types, TypeCategory::pseudo, get_type_category) == 0;
}

}  // namespace

bool preserves_stored_values(Type source, Type target) {
  // A CHECK constraint can depend on the collation.
  if ((target.domain_oid != 0 && target.domain_oid != source.domain_oid) ||
      target.collation != source.collation) {
    return false;
  }
  if (is_integer_type(source) && is_integer_type(target)) {
    return get_type_length(source) <= get_type_length(target);
  }
  if (is_text_type(source) && is_text_type(target)) {
    return target.typmod < 0 || (source.typmod >= 0 && source.typmod <= target.typmod);
  }
  return source.is(target) && is_wider_modifier(source, target);
}

bool is_widened_column(const ResolvedExpression& expression, ColumnIndex column) {
  const ResolvedExpression* node = &expression;
  while (node->kind == ResolvedKind::cast &&
         preserves_stored_values(node->arguments[0]->type, node->type)) {
    node = node->arguments[0].get();
  }
  return node->kind == ResolvedKind::column && node->index == column;
}

bool have_same_key_encoding(Type left, Type right) {
  return left.collation == right.collation &&
         (left.is(right) || (is_integer_type(left) && is_integer_type(right)) ||
          (is_text_type(left) && is_text_type(right)));
}

bool changes_base_type(const Relation& old_table, const Relation& new_table,
                       std::span<const ColumnIndex> columns) {
  return std::ranges::any_of(columns, [&](ColumnIndex column) {
    const Type old_type = old_table.columns[column].type;
    const Type new_type = new_table.columns[column].type;
    return !old_type.is(new_type) || old_type.domain_oid != new_type.domain_oid;
  });
}

bool may_change_result(const ResolvedExpression& original, const ResolvedExpression& adapted) {
  return !std::ranges::equal(list_operations(original), list_operations(adapted),
                             [](const ResolvedExpression* left, const ResolvedExpression* right) {
                               return is_equivalent_operation(*left, *right);
                             });
}

}  // namespace quorate::sql
