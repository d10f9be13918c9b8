#include <functional>

#include "sql/functions/builtins.h"
#include "sql/types/collation.h"
#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

template <typename Test>
Value test_order(const FunctionCall& call) {
  // It is set for a call by the function's name, such as text_lt.
  const CollationId collation = call.function.collation;
  return Value::from_bool(Test()(
      collation ? compare_collated(call[0], call[1], collation) : compare_values(call[0], call[1]),
      0));
}

struct ComparisonOperator {
  const char* name;
  Comparison comparison;
  ScalarFunction function;
};

constexpr ComparisonOperator comparison_operators[] = {
    {"=", Comparison::equal, test_order<std::equal_to<>>},
    {"<>", Comparison::not_equal, test_order<std::not_equal_to<>>},
    {"<", Comparison::less, test_order<std::less<>>},
    {"<=", Comparison::less_or_equal, test_order<std::less_equal<>>},
    {">", Comparison::greater, test_order<std::greater<>>},
    {">=", Comparison::greater_or_equal, test_order<std::greater_equal<>>}};

void add_comparisons(FunctionRegistry& registry, Type left_type, Type right_type,
                     std::span<const ComparisonOperator> operators = comparison_operators) {
  for (const auto& [name, comparison, function] : operators) {
    FunctionDefinition& definition =
        registry.add_operator(name, {left_type, right_type}, types::boolean, function);
    definition.comparison = comparison;
    definition.requires_comparable_elements = true;
  }
}

}  // namespace

void add_comparison_operators(FunctionRegistry& registry, Type type) {
  add_comparisons(registry, type, type);
}

void register_comparison_operators(FunctionRegistry& registry) {
  using namespace types;
  const auto add_all_pairs = [&registry](std::span<const Type> family) {
    for (const Type left_type : family) {
      for (const Type right_type : family) {
        add_comparisons(registry, left_type, right_type);
      }
    }
  };
  add_all_pairs(integer_types);
  add_all_pairs(std::array{text, name});
  add_all_pairs(float_types);
  for (const Type type :
       {numeric, timestamptz, timestamp, date, types::time, interval, boolean, uuid, bpchar, bytea,
        oid, internal_char, jsonb, anyarray, anyenum, record}) {
    add_comparisons(registry, type, type);
  }
  const auto equality_operators = std::span(comparison_operators).first(2);
  add_comparisons(registry, xid, xid, equality_operators);
  add_comparisons(registry, xid, int4, equality_operators);
  add_comparisons(registry, aclitem, aclitem, equality_operators.first(1));
}

}  // namespace quorate::sql
