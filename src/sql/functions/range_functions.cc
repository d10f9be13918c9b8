// The constructors, operators, functions and aggregates of ranges and multiranges. Each works on
// RangeLists, and so serves every combination of element, range and multirange.

#include <algorithm>

#include "sql/functions/builtins.h"
#include "sql/types/range.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

RangeList get_argument_ranges(const Call& call, std::size_t index) {
  const Type type = call.function.argument_types[index];
  return find_range_family(type) != nullptr
             ? get_ranges(call[index], type)
             : RangeList{{{call[index], true, true}, {call[index], true, false}}};
}

// Throws 22000 if `type` is a range, and `ranges` has a gap.
Value make_result(const RangeList& ranges, Type type) {
  if (is_multirange_type(type)) {
    return make_multirange_value(ranges);
  }
  if (ranges.size() > 1) {
    throw_sql_error(SqlState::data_exception, "result of range operation would not be contiguous");
  }
  return make_range_value(ranges.empty() ? std::nullopt : std::optional(ranges[0]));
}

bool is_bound_less(const RangeBound& left, const RangeBound& right) {
  return compare_bounds(left, right) < 0;
}

RangeList unite_ranges(const RangeList& left, const RangeList& right) {
  RangeList ranges = left;
  ranges.insert(ranges.end(), right.begin(), right.end());
  ranges = normalize_ranges(std::move(ranges));
  // Equal numerics can differ in scale, and PostgreSQL keeps that of the right operand.
  if (!right.empty() && compare_bounds(ranges[0].lower, right[0].lower) == 0) {
    ranges[0].lower = right[0].lower;
  }
  if (!right.empty() && compare_bounds(ranges.back().upper, right.back().upper) == 0) {
    ranges.back().upper = right.back().upper;
  }
  return ranges;
}

RangeList intersect_ranges(const RangeList& left, const RangeList& right) {
  RangeList result;
  for (auto first = left.begin(), second = right.begin();
       first != left.end() && second != right.end();
       ++(is_bound_less(first->upper, second->upper) ? first : second)) {
    Range common{std::max(first->lower, second->lower, is_bound_less),
                 std::min(first->upper, second->upper, is_bound_less)};
    if (!is_bound_less(common.upper, common.lower)) {
      result.push_back(std::move(common));
    }
  }
  return result;
}

RangeList subtract_ranges(const RangeList& left, const RangeList& right) {
  RangeList gaps{{.lower = {.is_lower = true}}};
  for (const Range& range : right) {
    gaps.back().upper = range.lower.get_complement();
    if (range.lower.value.is_null()) {
      gaps.pop_back();
    }
    if (!range.upper.value.is_null()) {
      gaps.push_back({.lower = range.upper.get_complement()});
    }
  }
  return intersect_ranges(left, gaps);
}

bool contains_ranges(const RangeList& outer, const RangeList& inner) {
  return std::ranges::all_of(inner, [&](const Range& range) {
    const auto candidate =
        std::ranges::lower_bound(outer, range.upper, is_bound_less, &Range::upper);
    return candidate != outer.end() && !is_bound_less(range.lower, candidate->lower);
  });
}

bool is_contained(const RangeList& inner, const RangeList& outer) {
  return contains_ranges(outer, inner);
}

// Precondition of the following six: neither list is empty.
bool do_ranges_overlap(const RangeList& left, const RangeList& right) {
  return !intersect_ranges(left, right).empty();
}

bool ends_before_start(const RangeList& left, const RangeList& right) {
  return is_bound_less(left.back().upper, right.front().lower);
}

bool starts_after_end(const RangeList& left, const RangeList& right) {
  return is_bound_less(right.back().upper, left.front().lower);
}

bool ends_no_later(const RangeList& left, const RangeList& right) {
  return !is_bound_less(right.back().upper, left.back().upper);
}

bool starts_no_earlier(const RangeList& left, const RangeList& right) {
  return !is_bound_less(left.front().lower, right.front().lower);
}

bool are_adjacent(const RangeList& left, const RangeList& right) {
  return are_consecutive(left.back(), right.front()) || are_consecutive(right.back(), left.front());
}

template <auto test, bool accepts_empty = false>
Value test_ranges(const Call& call) {
  const RangeList left = get_argument_ranges(call, 0);
  const RangeList right = get_argument_ranges(call, 1);
  return Value::from_bool((accepts_empty || (!left.empty() && !right.empty())) &&
                          test(left, right));
}

template <auto operation>
Value combine_ranges(const Call& call) {
  return make_result(operation(get_argument_ranges(call, 0), get_argument_ranges(call, 1)),
                     call.function.result_type);
}

RangeList unite_arguments(const Call& call) {
  std::vector<Range> ranges;
  for (std::size_t index = 0; index < call.get_argument_count(); ++index) {
    std::ranges::move(get_argument_ranges(call, index), std::back_inserter(ranges));
  }
  return normalize_ranges(std::move(ranges));
}

// The smallest range that contains all arguments.
std::optional<Range> get_extent(const Call& call) {
  const RangeList ranges = unite_arguments(call);
  return ranges.empty() ? std::nullopt
                        : std::optional(Range{ranges.front().lower, ranges.back().upper});
}

Value construct_range(const Call& call) {
  const std::string_view flags = call.get_argument_count() < 3 ? "[)"
                                 : call[2].is_null()           ? ""
                                                               : call.get_string(2);
  if (flags != "[)" && flags != "[]" && flags != "(]" && flags != "()") {
    throw SqlError(call[2].is_null() ? SqlState::data_exception : SqlState::syntax_error,
                   "invalid range bound flags")
        .with_hint("Pass one of '[)', '[]', '(]' and '()'.");
  }
  return make_range_value(make_range(call.function.argument_types[0], {call[0], flags[0] == '['},
                                     {call[1], flags[1] == ']'}));
}

Value construct_multirange(const Call& call) {
  if (std::ranges::none_of(call.arguments, &Value::is_null)) {
    return make_multirange_value(unite_arguments(call));
  }
  if (call.get_argument_count() > 1) {
    throw_sql_error(SqlState::null_value_not_allowed, "a member of a multirange cannot be NULL");
  }
  return {};
}

template <bool intersects>
class RangeAccumulator final : public Accumulator {
 public:
  explicit RangeAccumulator(const ResolvedFunction& function)
      : result_type_(function.result_type) {}

  void add_row(const Call& call) override {
    RangeList ranges = get_argument_ranges(call, 0);
    if (std::exchange(has_rows_, true) && intersects) {
      ranges_ = intersect_ranges(ranges_, ranges);
      return;
    }
    std::ranges::move(ranges, std::back_inserter(ranges_));
    if (ranges_.size() > 2 * normalized_count_) {
      ranges_ = normalize_ranges(std::move(ranges_));
      normalized_count_ = ranges_.size();
    }
  }
  [[nodiscard]] Value get_result() const override {
    return has_rows_ ? make_result(normalize_ranges(ranges_), result_type_) : Value();
  }
  [[nodiscard]] std::size_t get_heap_size() const override {
    return ranges_.capacity() * sizeof(Range);
  }

 private:
  Type result_type_;
  bool has_rows_ = false;
  std::vector<Range> ranges_;
  std::size_t normalized_count_ = 0;
};

template <RangeBound Range::* bound>
void add_bound_functions(FunctionRegistry& registry, const std::string& name, Type type) {
  registry.add_function(name, {type}, types::anyelement, [](const Call& call) {
    return (get_extent(call).value_or(Range()).*bound).value;
  });
  registry.add_function(name + "_inc", {type}, types::boolean, [](const Call& call) {
    return Value::from_bool((get_extent(call).value_or(Range()).*bound).is_inclusive);
  });
  registry.add_function(name + "_inf", {type}, types::boolean, [](const Call& call) {
    const std::optional<Range> extent = get_extent(call);
    return Value::from_bool(extent && ((*extent).*bound).value.is_null());
  });
}

void register_range_tests(FunctionRegistry& registry, const std::vector<Type>& operands) {
  using types::boolean;
  registry.add_operator("@>", operands, boolean, test_ranges<contains_ranges, true>);
  registry.add_operator("<@", operands, boolean, test_ranges<is_contained, true>);
  registry.add_operator("&&", operands, boolean, test_ranges<do_ranges_overlap>);
  registry.add_operator("<<", operands, boolean, test_ranges<ends_before_start>);
  registry.add_operator(">>", operands, boolean, test_ranges<starts_after_end>);
  registry.add_operator("&<", operands, boolean, test_ranges<ends_no_later>);
  registry.add_operator("&>", operands, boolean, test_ranges<starts_no_earlier>);
  registry.add_operator("-|-", operands, boolean, test_ranges<are_adjacent>);
}

}  // namespace

void register_range_functions(FunctionRegistry& registry) {
  using types::anyelement, types::anymultirange, types::anyrange, types::boolean;
  for (const RangeFamily& family : range_families) {
    registry.add_function(format_type(family.range_type),
                          {family.subtype, family.subtype, types::text}, family.range_type,
                          construct_range, {.is_strict = false, .optional_parameter_count = 1});
    registry.add_function(format_type(family.multirange_type), {family.range_type},
                          family.multirange_type, construct_multirange,
                          {.is_strict = false, .is_variadic = true, .optional_parameter_count = 1});
  }
  for (const Type type : {anyrange, anymultirange}) {
    add_comparison_operators(registry, type);
    register_range_tests(registry, {type, anyrange});
    register_range_tests(registry, {type, anymultirange});
    registry.add_operator("@>", {type, anyelement}, boolean, test_ranges<contains_ranges, true>);
    registry.add_operator("<@", {anyelement, type}, boolean, test_ranges<is_contained, true>);
    registry.add_operator("+", {type, type}, type, combine_ranges<unite_ranges>);
    registry.add_operator("*", {type, type}, type, combine_ranges<intersect_ranges>);
    registry.add_operator("-", {type, type}, type, combine_ranges<subtract_ranges>);
    add_bound_functions<&Range::lower>(registry, "lower", type);
    add_bound_functions<&Range::upper>(registry, "upper", type);
    registry.add_function("isempty", {type}, boolean, [](const Call& call) {
      return Value::from_bool(call[0].get_elements().empty());
    });
    registry.add_aggregate("range_agg", {type}, anymultirange,
                           make_accumulator<RangeAccumulator<false>>);
    registry.add_aggregate("range_intersect_agg", {type}, type,
                           make_accumulator<RangeAccumulator<true>>);
  }
  const auto merge_arguments = [](const Call& call) { return make_range_value(get_extent(call)); };
  registry.add_function("range_merge", {anyrange, anyrange}, anyrange, merge_arguments);
  registry.add_function("range_merge", {anymultirange}, anyrange, merge_arguments);
  registry.add_set_returning_function(
      "unnest", {anymultirange}, {{"", anyrange}}, [](const Call& call) {
        return make_list_generator({call[0].get_elements().begin(), call[0].get_elements().end()});
      });
  registry.add_function("multirange", {anyrange}, anymultirange, construct_multirange);
}

}  // namespace quorate::sql
