#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/types/array.h"
#include "sql/types/collation.h"
#include "sql/types/comparison.h"
#include "sql/types/integer.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

std::span<const Value> get_elements_or_none(const Value& array) {
  return array.is_null() ? std::span<const Value>() : array.get_elements();
}

// The dimension of the first argument that the second one numbers.
std::optional<ArrayDimension> find_dimension(const FunctionCall& call) {
  const std::vector<ArrayDimension> dimensions = call[0].list_dimensions();
  const auto index = static_cast<std::size_t>(call.get_integer(1) - 1);
  return index < dimensions.size() ? std::optional(dimensions[index]) : std::nullopt;
}

template <auto property>
Value get_dimension_property(const FunctionCall& call) {
  const std::optional<ArrayDimension> dimension = find_dimension(call);
  return dimension ? Value::from_integer(std::invoke(property, *dimension)) : Value();
}

Value join_elements(std::span<const Value> left, std::span<const Value> right,
                    const std::vector<ArrayDimension>& dimensions) {
  std::vector<Value> elements;
  elements.reserve(count_array_elements(dimensions));
  elements.insert(elements.end(), left.begin(), left.end());
  elements.insert(elements.end(), right.begin(), right.end());
  return Value::from_array(std::move(elements), dimensions);
}

// The result has the lower bound of `model_array`.
Value join_elements(std::span<const Value> left, std::span<const Value> right,
                    const Value& model_array) {
  require_one_dimension(model_array, SqlState::data_exception);
  return join_elements(left, right,
                       {{model_array.is_null() ? 1 : model_array.get_lower_bound(),
                         std::ssize(left) + std::ssize(right)}});
}

Value concatenate_arrays(const FunctionCall& call) {
  const std::vector<ArrayDimension> left = call[0].list_dimensions();
  const std::vector<ArrayDimension> right = call[1].list_dimensions();
  if (left.empty() || right.empty()) {
    return call[left.empty() && !call[1].is_null() ? 1 : 0];
  }
  // An array with one dimension fewer becomes one element of the other.
  std::vector<ArrayDimension> dimensions = left.size() >= right.size() ? left : right;
  const std::span<const ArrayDimension> added = left.size() >= right.size() ? right : left;
  const bool has_same_depth = left.size() == right.size();
  if (!std::ranges::equal(std::span(dimensions).subspan(1),
                          added.subspan(has_same_depth ? 1 : 0))) {
    throw_sql_error(SqlState::array_subscript_error, "cannot concatenate incompatible arrays");
  }
  dimensions[0].length += has_same_depth ? added[0].length : 1;
  return join_elements(call[0].get_elements(), call[1].get_elements(), dimensions);
}

Value append_element(const FunctionCall& call) {
  return join_elements(get_elements_or_none(call[0]), {&call[1], 1}, call[0]);
}

Value prepend_element(const FunctionCall& call) {
  return join_elements({&call[0], 1}, get_elements_or_none(call[1]), call[1]);
}

// Counts the elements of `probes` that occur in `array`. NULL never matches.
std::size_t count_contained(const Value& array, const Value& probes) {
  const std::span<const Value> elements = array.get_elements();
  const auto count_matches = [&](const auto& contains) {
    return static_cast<std::size_t>(std::ranges::count_if(
        probes.get_elements(),
        [&](const Value& probe) { return !probe.is_null() && contains(probe); }));
  };
  if (std::min(elements.size(), probes.get_elements().size()) <= 8) {
    return count_matches([&](const Value& probe) {
      return std::ranges::any_of(elements, std::bind_front(are_values_equal, probe));
    });
  }
  const absl::flat_hash_set<Value, ValueHash, ValueEqual> element_set(elements.begin(),
                                                                      elements.end());
  return count_matches([&](const Value& probe) { return element_set.contains(probe); });
}

template <std::size_t container_index>
Value test_containment(const FunctionCall& call) {
  const Value& probes = call[1 - container_index];
  return Value::from_bool(count_contained(call[container_index], probes) ==
                          probes.get_elements().size());
}

std::vector<Value> find_positions(const FunctionCall& call) {
  require_one_dimension(call[0], SqlState::feature_not_supported);
  std::vector<Value> positions;
  std::int64_t position = call[0].get_lower_bound();
  for (const Value& element : call[0].get_elements()) {
    if (are_values_equal(element, call[1])) {
      positions.push_back(Value::from_integer(position));
    }
    ++position;
  }
  return positions;
}

Value find_first_position(const FunctionCall& call) {
  if (get_elements_or_none(call[0]).empty()) {
    return {};
  }
  const bool has_start = call.get_argument_count() > 2;
  if (has_start && call[2].is_null()) {
    if (call[1].is_null() && std::ranges::none_of(call[0].get_elements(), &Value::is_null)) {
      return {};
    }
    throw_sql_error(SqlState::null_value_not_allowed, "initial position must not be null");
  }
  for (const Value& position : find_positions(call)) {
    if (!has_start || position.get_integer() >= call.get_integer(2)) {
      return position;
    }
  }
  return {};
}

// Removes the matches if there is no third argument.
Value replace_elements(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  std::vector<Value> elements;
  for (const Value& element : call[0].get_elements()) {
    if (!are_values_equal(element, call[1])) {
      elements.push_back(element);
    } else if (call.get_argument_count() > 2) {
      elements.push_back(call[2]);
    }
  }
  if (call.get_argument_count() > 2) {
    return Value::from_array(std::move(elements), call[0].list_dimensions());
  }
  require_one_dimension(call[0], SqlState::feature_not_supported);
  return Value::from_array(std::move(elements), call[0].get_lower_bound());
}

Value join_array(const FunctionCall& call) {
  if (call[0].is_null() || call[1].is_null()) {
    return {};
  }
  const Type element_type = get_element_type(call.function.argument_types[0]);
  const bool has_null_string = call.get_argument_count() > 2 && !call[2].is_null();
  std::string text;
  bool is_first = true;
  for (const Value& element : call[0].get_elements()) {
    if (element.is_null() && !has_null_string) {
      continue;
    }
    text += std::exchange(is_first, false) ? "" : call.get_string(1);
    if (element.is_null()) {
      text += call.get_string(2);
    } else {
      append_text_value(text, element, element_type, call.context);
    }
    check_value_size(text.size());
  }
  return Value::from_string(text);
}

Value fill_array(const FunctionCall& call) {
  std::vector<ArrayDimension> dimensions(get_elements_or_none(call[1]).size());
  for (const Value& numbers : call.arguments.subspan(1)) {
    require_one_dimension(numbers, SqlState::array_subscript_error);
    if (numbers.is_null() || std::ranges::any_of(numbers.get_elements(), &Value::is_null)) {
      throw_sql_error(SqlState::null_value_not_allowed, "dimension values cannot be null");
    }
    if (numbers.get_elements().size() != dimensions.size()) {
      throw_sql_error(SqlState::array_subscript_error, "wrong number of array subscripts");
    }
    for (std::size_t index = 0; ArrayDimension & dimension : dimensions) {
      (&numbers == &call[1] ? dimension.length : dimension.lower_bound) =
          numbers.get_elements()[index++].get_integer();
    }
  }
  check_dimension_count(dimensions.size());
  return Value::from_array(std::vector<Value>(count_array_elements(dimensions), call[0]),
                           dimensions);
}

Value trim_array(const FunctionCall& call) {
  const std::int64_t length =
      call[0].get_elements().empty() ? 0 : call[0].list_dimensions()[0].length;
  if (call.get_integer(1) < 0 || call.get_integer(1) > length) {
    throw_sql_error(SqlState::array_subscript_error,
                    "number of elements to trim must be between 0 and {}", length);
  }
  const std::int64_t first = call[0].get_lower_bound();
  return slice_array(call[0],
                     std::array{Value::from_integer(first),
                                Value::from_integer(first + length - 1 - call.get_integer(1))});
}

class StackAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    require_stackable_array(call[0]);
    check_dimension_count(call[0].list_dimensions().size() + 1);
    heap_size_ += sizeof(Value) + call[0].get_heap_size();
    check_value_size(heap_size_);
    arrays_.push_back(call[0]);
  }
  [[nodiscard]] Value get_result() const override {
    return arrays_.empty() ? Value() : stack_arrays(arrays_);
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return heap_size_; }

 private:
  std::vector<Value> arrays_;
  std::size_t heap_size_ = 0;
};

Value find_threshold_bucket(const FunctionCall& call) {
  require_one_dimension(call[1], SqlState::array_subscript_error);
  const std::span<const Value> thresholds = call[1].get_elements();
  if (std::ranges::any_of(thresholds, &Value::is_null)) {
    throw_sql_error(SqlState::null_value_not_allowed, "thresholds array must not contain NULLs");
  }
  const auto bound = std::ranges::partition_point(thresholds, [&call](const Value& threshold) {
    return compare_collated(threshold, call[0], call.function.collation) <= 0;
  });
  return Value::from_integer(bound - thresholds.begin());
}

// A row of two columns also gets the element's one-based position.
class ElementGenerator final : public RowGenerator {
 public:
  explicit ElementGenerator(Value array) : array_(std::move(array)) {}

  bool generate_row(std::span<Value> row) override {
    if (next_index_ == array_.get_elements().size()) {
      return false;
    }
    row[0] = array_.get_elements()[next_index_++];
    if (row.size() > 1) {
      row[1] = Value::from_integer(static_cast<std::int64_t>(next_index_));
    }
    return true;
  }

 private:
  Value array_;
  std::size_t next_index_ = 0;
};

std::unique_ptr<RowGenerator> generate_elements(const FunctionCall& call) {
  return std::make_unique<ElementGenerator>(call[0]);
}

std::unique_ptr<RowGenerator> generate_subscripts(const FunctionCall& call) {
  std::vector<Value> subscripts;
  const ArrayDimension dimension = find_dimension(call).value_or(ArrayDimension());
  for (std::int64_t subscript = dimension.lower_bound; subscript <= dimension.get_upper_bound();
       ++subscript) {
    subscripts.push_back(Value::from_integer(subscript));
  }
  if (call.get_argument_count() > 2 && call.get_bool(2)) {
    std::ranges::reverse(subscripts);
  }
  return make_list_generator(std::move(subscripts));
}

void register_dimension_functions(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("cardinality", {anyarray}, int4, [](const FunctionCall& call) {
    return Value::from_integer(std::ssize(call[0].get_elements()));
  });
  registry.add_function("array_length", {anyarray, int4}, int4,
                        get_dimension_property<&ArrayDimension::length>);
  registry.add_function("array_lower", {anyarray, int4}, int4,
                        get_dimension_property<&ArrayDimension::lower_bound>);
  registry.add_function("array_upper", {anyarray, int4}, int4,
                        get_dimension_property<&ArrayDimension::get_upper_bound>);
  registry.add_function("array_ndims", {anyarray}, int4, [](const FunctionCall& call) {
    return call[0].get_elements().empty()
               ? Value()
               : Value::from_integer(std::ssize(call[0].list_dimensions()));
  });
  registry.add_function("array_dims", {anyarray}, text, [](const FunctionCall& call) {
    return call[0].get_elements().empty()
               ? Value()
               : Value::from_string(format_dimensions(call[0].list_dimensions()));
  });
}

}  // namespace

void register_array_stacking(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("array_fill", {anyelement, int4_array, int4_array}, anyarray, fill_array,
                        non_strict_options);
  registry.add_aggregate("array_agg", {anyarray}, anyarray, make_accumulator<StackAccumulator>,
                         non_strict_options);
}

void register_array_functions(FunctionRegistry& registry) {
  using namespace types;
  constexpr Type array = anycompatiblearray;
  constexpr Type element = anycompatible;
  register_dimension_functions(registry);
  registry.add_operator("||", {array, array}, array, concatenate_arrays, non_strict_options);
  registry.add_operator("||", {array, element}, array, append_element, non_strict_options);
  registry.add_operator("||", {element, array}, array, prepend_element, non_strict_options);
  registry.add_function("array_cat", {array, array}, array, concatenate_arrays, non_strict_options);
  registry.add_function("array_append", {array, element}, array, append_element,
                        non_strict_options);
  registry.add_function("array_prepend", {element, array}, array, prepend_element,
                        non_strict_options);
  for (FunctionDefinition* definition :
       {&registry.add_operator("@>", {anyarray, anyarray}, boolean, test_containment<0>),
        &registry.add_operator("<@", {anyarray, anyarray}, boolean, test_containment<1>),
        &registry.add_operator("&&", {anyarray, anyarray}, boolean,
                               [](const FunctionCall& call) {
                                 return Value::from_bool(count_contained(call[0], call[1]) > 0);
                               }),
        &registry.add_function("array_position", {array, element, int4}, int4, find_first_position,
                               {.is_strict = false, .optional_parameter_count = 1}),
        &registry.add_function(
            "array_positions", {array, element}, int4_array,
            [](const FunctionCall& call) {
              return call[0].is_null() ? Value() : Value::from_array(find_positions(call));
            },
            non_strict_options),
        &registry.add_function("width_bucket", {element, array}, int4, find_threshold_bucket),
        &registry.add_function("array_remove", {array, element}, array, replace_elements,
                               non_strict_options),
        &registry.add_function("array_replace", {array, element, element}, array, replace_elements,
                               non_strict_options)}) {
    definition->requires_comparable_elements = true;
  }
  registry.add_function(
      "array_to_string", {anyarray, text, text}, text, join_array,
      {.volatility = Volatility::stable, .is_strict = false, .optional_parameter_count = 1});
  registry.add_function("array_fill", {anyelement, int4_array}, anyarray, fill_array,
                        non_strict_options);
  registry.add_function("trim_array", {anyarray, int4}, anyarray, trim_array);
  registry.add_set_returning_function("unnest", {anyarray}, {{"", anyelement}}, generate_elements);
  registry.add_set_returning_function("_pg_expandarray", {anyarray},
                                      {{"x", anyelement}, {"n", int4}}, generate_elements);
  registry.add_set_returning_function("generate_subscripts", {anyarray, int4, boolean},
                                      {{"", int4}}, generate_subscripts, one_optional_parameter);
}

}  // namespace quorate::sql
