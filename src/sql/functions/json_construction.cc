// Functions and aggregates that convert SQL values to JSON. Whitespace matches PostgreSQL's.

#include "sql/functions/builtins.h"
#include "sql/functions/json_support.h"
#include "sql/types/array.h"
#include "sql/types/datetime.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

bool is_json_type(Type type) {
  return type.is(types::json) || type.is(types::jsonb);
}

std::string format_scalar(const Value& value, Type type, const EvaluationContext& context) {
  if (type.is(types::boolean)) {
    return value.get_bool() ? "true" : "false";
  }
  if (get_type_category(type) != TypeCategory::datetime) {
    return format_value(value, type, context);
  }
  std::string text;
  append_datetime(text, value.get_integer(), type, context.get_settings().time_zone, true);
  return text;
}

void append_json(std::string& output, const Value& value, Type type,
                 const EvaluationContext& context, std::string_view separator = ",") {
  check_value_size(output.size());
  if (value.is_null()) {
    output += "null";
  } else if (is_array_type(type)) {
    append_nested_elements(output, value, "[]", separator, [&](const Value& element) {
      append_json(output, element, get_element_type(type), context);
    });
  } else if (value.get_kind() == ValueKind::record) {
    output += '{';
    for (std::size_t index = 0; const RecordField& field : *value.get_record_shape()) {
      append_json_string(output += index == 0 ? "" : separator, field.name);
      append_json(output.append(":"), value.get_elements()[index++], field.type, context);
    }
    output += '}';
  } else {
    const std::string text = format_scalar(value, type, context);
    // NaN and the infinities are not JSON numbers.
    const bool is_number = get_type_category(type) == TypeCategory::numeric && !is_oid_type(type) &&
                           is_digit(text.back());
    if (is_number || is_json_type(type) || type.is(types::boolean)) {
      output += text;
    } else {
      append_json_string(output, text);
    }
  }
}

void append_argument(std::string& output, const FunctionCall& call, std::size_t index) {
  append_json(output, call[index], call.function.argument_types[index], call.context);
}

// Appends arguments `key_index` and `key_index + 1` as an object member.
void append_member(std::string& output, const FunctionCall& call, std::size_t key_index) {
  const Value& key = call[key_index];
  const Type key_type = call.function.argument_types[key_index];
  if (key.is_null() || is_array_type(key_type) || is_row_type(key_type) || is_json_type(key_type)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "argument {}: key must be a scalar that is not null", key_index + 1);
  }
  append_json_string(output, format_scalar(key, key_type, call.context));
  append_argument(output.append(" : "), call, key_index + 1);
}

Value convert_to_json(const FunctionCall& call) {
  const bool is_pretty = call.get_argument_count() > 1 && call.get_bool(1);
  std::string output;
  append_json(output, call[0], call.function.argument_types[0], call.context,
              is_pretty ? ",\n " : ",");
  return make_json_value(output, call.function.result_type);
}

Value build_array(const FunctionCall& call) {
  std::string output = "[";
  for (std::size_t index = 0; index < call.get_argument_count(); ++index) {
    append_argument(output.append(index == 0 ? "" : ", "), call, index);
  }
  return make_json_value(output + ']', call.function.result_type);
}

Value build_object(const FunctionCall& call) {
  if (call.get_argument_count() % 2 != 0) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "argument list must have even number of elements");
  }
  std::string output = "{";
  for (std::size_t index = 0; index < call.get_argument_count(); index += 2) {
    append_member(output.append(index == 0 ? "" : ", "), call, index);
  }
  return make_json_value(output + '}', call.function.result_type);
}

// Takes alternating keys and values in one array, or keys and values in two.
Value build_object_from_arrays(const FunctionCall& call) {
  const std::span<const Value> keys = call[0].get_elements();
  const std::span<const Value> values = call.arguments.back().get_elements();
  const std::size_t stride = call.get_argument_count() == 1 ? 2 : 1;
  const std::vector<ArrayDimension> dimensions = call[0].list_dimensions();
  const bool has_pairs = stride == 2 && dimensions.size() == 2 && dimensions[1].length == 2;
  if (!has_pairs && std::ranges::any_of(call.arguments, &Value::is_multidimensional)) {
    throw_sql_error(SqlState::array_subscript_error, "wrong number of array subscripts");
  }
  if (keys.size() % stride != 0 || keys.size() != values.size()) {
    throw_sql_error(SqlState::array_subscript_error, "the numbers of keys and values differ");
  }
  std::string output = "{";
  for (std::size_t index = 0; index < keys.size(); index += stride) {
    if (keys[index].is_null()) {
      throw_sql_error(SqlState::null_value_not_allowed, "null value not allowed for object key");
    }
    append_json_string(output.append(index == 0 ? "" : ", "), keys[index].get_string());
    append_json(output.append(" : "), values[index + stride - 1], types::text, call.context);
  }
  return make_json_value(output + '}', call.function.result_type);
}

// Builds an object from two arguments, or an array from one.
class JsonAccumulator final : public Accumulator {
 public:
  explicit JsonAccumulator(const ResolvedFunction& function)
      : result_type_(function.result_type), is_object_(function.argument_types.size() == 2) {}

  void add_row(const FunctionCall& call) override {
    if (output_.empty()) {
      output_ = is_object_ ? "{ " : "[";
    } else {
      output_ += !is_object_ &&
                         (is_array_type(call.function.argument_types[0]) ||
                          is_row_type(call.function.argument_types[0])) &&
                         !call[0].is_null()
                     ? ", \n "
                     : ", ";
    }
    if (is_object_) {
      append_member(output_, call, 0);
    } else {
      append_argument(output_, call, 0);
    }
  }

  [[nodiscard]] Value get_result() const override {
    return output_.empty() ? Value()
                           : make_json_value(output_ + (is_object_ ? " }" : "]"), result_type_);
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return output_.size(); }

 private:
  Type result_type_;
  bool is_object_;
  std::string output_;
};

}  // namespace

void register_json_construction(FunctionRegistry& registry) {
  using namespace types;
  constexpr FunctionOptions builder_options{.volatility = Volatility::stable,
                                            .is_strict = false,
                                            .is_variadic = true,
                                            .optional_parameter_count = 1};
  constexpr FunctionOptions pretty_options{.volatility = Volatility::stable,
                                           .optional_parameter_count = 1};
  for (const Type type : {json, jsonb}) {
    const std::string prefix = format_type(type);
    registry.add_function("to_" + prefix, {anyelement}, type, convert_to_json, stable_options);
    registry.add_function(prefix + "_build_array", {any}, type, build_array, builder_options);
    registry.add_function(prefix + "_build_object", {any}, type, build_object, builder_options);
    registry.add_function(prefix + "_object", {text_array, text_array}, type,
                          build_object_from_arrays, one_optional_parameter);
    registry.add_aggregate(prefix + "_agg", {anyelement}, type, make_accumulator<JsonAccumulator>,
                           non_strict_options);
    registry.add_aggregate(prefix + "_object_agg", {any, any}, type,
                           make_accumulator<JsonAccumulator>, non_strict_options);
  }
  registry.add_function("row_to_json", {record, boolean}, json, convert_to_json, pretty_options);
  registry.add_function("array_to_json", {anyarray, boolean}, json, convert_to_json,
                        pretty_options);
}

}  // namespace quorate::sql
