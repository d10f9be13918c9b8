#include "sql/analysis/tree_equality.h"

#include <algorithm>

#include "sql/analysis/tree_codec.h"
#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

std::string_view get_outer_collation(const ResolvedExpression& expression) {
  for (const ResolvedExpression* node = &expression; is_relabeling(*node);
       node = node->arguments[0].get()) {
    if (node->kind == ResolvedKind::collation) {
      return node->value.get_string();
    }
  }
  return "default";
}

class TreeComparator {
 public:
  explicit TreeComparator(Equivalence equivalence) : equivalence_(equivalence) {}

  bool operator()(const ResolvedExpression& left, const ResolvedExpression& right) const {
    if (equivalence_ == Equivalence::same_value) {
      return are_nodes_equal(skip_identity_casts(left), skip_identity_casts(right));
    }
    if (equivalence_ == Equivalence::merged_relabelings) {
      return left.type == right.type && get_outer_collation(left) == get_outer_collation(right) &&
             are_nodes_equal(skip_relabelings(left), skip_relabelings(right));
    }
    return left.type == right.type && are_nodes_equal(left, right);
  }
  bool operator()(const ResolvedSortKey& left, const ResolvedSortKey& right) const {
    return left.order == right.order && (*this)(left.value, right.value);
  }
  bool operator()(const ResolvedFrameBound& left, const ResolvedFrameBound& right) const {
    return left.kind == right.kind && (*this)(left.offset, right.offset);
  }
  bool operator()(const CallDetails& left, const CallDetails& right) const {
    const FunctionDefinition& overload = *left.function.overload;
    const bool is_same_function = &overload == right.function.overload ||
                                  (equivalence_ == Equivalence::same_value && overload.comparison &&
                                   overload.comparison == right.function.overload->comparison);
    return is_same_function && left.is_distinct == right.is_distinct &&
           (*this)(left.order_keys, right.order_keys) && (*this)(left.filter, right.filter);
  }
  bool operator()(const ResolvedQuery& left, const ResolvedQuery& right) const {
    return encode_canonical_tree(left) == encode_canonical_tree(right);
  }
  template <typename T>
  bool operator()(const std::shared_ptr<T>& left, const std::shared_ptr<T>& right) const {
    return left == right || (left != nullptr && right != nullptr && (*this)(*left, *right));
  }
  template <typename T>
  bool operator()(const std::vector<T>& left, const std::vector<T>& right) const {
    return std::ranges::equal(left, right, *this);
  }

 private:
  [[nodiscard]] bool are_nodes_equal(const ResolvedExpression& left,
                                     const ResolvedExpression& right) const {
    const bool have_equal_types =
        left.type == right.type ||
        (equivalence_ == Equivalence::same_value && left.kind != ResolvedKind::cast &&
         left.kind != ResolvedKind::value_function &&
         get_type_category(left.type) == get_type_category(right.type));
    return left.kind == right.kind && have_equal_types && left.range == right.range &&
           left.index == right.index && left.relation_oid == right.relation_oid &&
           are_values_identical(left.value, right.value) && (*this)(left.call, right.call) &&
           (*this)(left.arguments, right.arguments) && (*this)(left.query, right.query);
  }

  Equivalence equivalence_;
};

bool is_identity_cast(const ResolvedExpression& expression) {
  return expression.kind == ResolvedKind::collation ||
         (expression.kind == ResolvedKind::cast &&
          resolve_cast(expression.arguments[0]->type, expression.type, CastContext::explicit_cast)
              .is_identity());
}

}  // namespace

bool is_relabeling(const ResolvedExpression& expression) {
  if (expression.kind != ResolvedKind::cast || expression.type.typmod >= 0) {
    return expression.kind == ResolvedKind::collation;
  }
  const auto is_text = [](Type type) { return type.is(types::text) || type.is(types::varchar); };
  const auto is_oid = [](Type type) { return type.is(types::int4) || is_oid_type(type); };
  const Type source_type = expression.arguments[0]->type;
  return source_type.is(expression.type) || (is_text(source_type) && is_text(expression.type)) ||
         (is_oid(source_type) && is_oid(expression.type));
}

const ResolvedExpression& skip_relabelings(const ResolvedExpression& expression) {
  return is_relabeling(expression) ? skip_relabelings(*expression.arguments[0]) : expression;
}

const ResolvedExpression& skip_identity_casts(const ResolvedExpression& expression) {
  return is_identity_cast(expression) ? skip_identity_casts(*expression.arguments[0]) : expression;
}

bool are_equivalent(const ResolvedExpression& left, const ResolvedExpression& right,
                    Equivalence equivalence) {
  return &left == &right || TreeComparator(equivalence)(left, right);
}

bool are_equivalent(const WindowDefinition& left, const WindowDefinition& right) {
  const TreeComparator are_equal(Equivalence::exact);
  return left.unit == right.unit && left.exclusion == right.exclusion &&
         are_equal(left.partition_keys, right.partition_keys) &&
         are_equal(left.order_keys, right.order_keys) && are_equal(left.start, right.start) &&
         are_equal(left.end, right.end);
}

}  // namespace quorate::sql
