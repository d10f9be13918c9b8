// generate_series, enum functions, function-style casts and type introspection.

#include <algorithm>
#include <functional>

#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/types/catalog_types.h"
#include "sql/types/collation.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// `advance` returns the next value, or NULL if there is none.
template <typename Advance>
class SeriesGenerator final : public RowGenerator {
 public:
  SeriesGenerator(const FunctionCall& call, bool is_ascending, Advance advance)
      : next_(call[0]), stop_(call[1]), is_ascending_(is_ascending), advance_(std::move(advance)) {}

  bool generate_row(std::span<Value> row) override {
    if (next_.is_null()) {
      return false;
    }
    if (const int order = compare_values(next_, stop_); is_ascending_ ? order > 0 : order < 0) {
      return false;
    }
    row[0] = std::exchange(next_, advance_(next_));
    return true;
  }

 private:
  Value next_;
  Value stop_;
  bool is_ascending_;
  Advance advance_;
};

template <typename Advance>
std::unique_ptr<RowGenerator> make_series(const FunctionCall& call, Int128 step, Advance advance) {
  if (step == 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "step size cannot equal zero");
  }
  return std::make_unique<SeriesGenerator<Advance>>(call, step > 0, std::move(advance));
}

std::unique_ptr<RowGenerator> generate_integers(const FunctionCall& call) {
  const std::int64_t step = call.get_argument_count() > 2 ? call.get_integer(2) : 1;
  return make_series(call, step, [step](const Value& value) {
    std::int64_t next = 0;
    return __builtin_add_overflow(value.get_integer(), step, &next) ? Value()
                                                                    : Value::from_integer(next);
  });
}

std::unique_ptr<RowGenerator> generate_numerics(const FunctionCall& call) {
  if (!std::ranges::all_of(call.arguments, is_finite_numeric)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "start, stop and step values cannot be NaN or infinity");
  }
  const Value step = call.get_argument_count() > 2 ? call[2] : make_numeric(1);
  return make_series(call, get_numeric_sign(step),
                     [step](const Value& value) { return add_numerics(value, step); });
}

std::unique_ptr<RowGenerator> generate_timestamps(const FunctionCall& call) {
  const Interval step = call[2].get_interval();
  const bool has_zone = call.function.result_type.is(types::timestamptz);
  return make_series(
      call, get_interval_span(step),
      [step,
       zone = has_zone ? call.context.get_settings().time_zone : TimeZone()](const Value& value) {
        return Value::from_integer(add_interval_to_timestamp(value.get_integer(), step, zone));
      });
}

// The labels between the two arguments, where NULL or a single argument means no bound.
std::vector<Value> list_enum_range(const FunctionCall& call) {
  const bool has_bounds = call.get_argument_count() > 1;
  std::vector<Value> values;
  for (const EnumLabel& label : get_enum_labels(call.function.argument_types[0], call.context)) {
    if (!has_bounds || ((call[0].is_null() || label.sort_key >= call.get_integer(0)) &&
                        (call[1].is_null() || label.sort_key <= call.get_integer(1)))) {
      values.push_back(Value::from_integer(label.sort_key));
    }
  }
  return values;
}

template <bool returns_first>
Value get_enum_bound(const FunctionCall& call) {
  const std::vector<Value> values = list_enum_range(call);
  if (values.empty()) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state, "enum {} contains no values",
                    format_type(call.function.result_type, call.context.catalog));
  }
  return returns_first ? values.front() : values.back();
}

template <bool counts_nulls>
Value count_null_arguments(const FunctionCall& call) {
  return Value::from_integer(std::ranges::count(call.arguments, counts_nulls, &Value::is_null));
}

Value find_object(const FunctionCall& call) {
  if (call.context.catalog != nullptr) {
    call.context.catalog->record_catalog_query();
  }
  const std::optional<Oid> oid =
      find_referenced_oid(call.get_string(0), call.function.result_type, call.context);
  return oid ? Value::from_integer(*oid) : Value();
}

Value format_argument_collation(const FunctionCall& call) {
  const Type type = call.function.argument_types[0];
  if (type.collation == collations::indeterminate || (type.is(types::unknown) && !type.collation)) {
    return {};
  }
  if (!is_collatable_type(type) && !type.collation) {
    throw_sql_error(SqlState::datatype_mismatch, "collations are not supported by type {}",
                    format_type(type.drop_typmod(), call.context.catalog));
  }
  return Value::from_string(quote_identifier(get_implicit_collation(type).get_name()));
}

Value format_type_argument(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  const Type type{static_cast<Oid>(call.get_integer(0)),
                  call[1].is_null() ? -1 : static_cast<std::int32_t>(call.get_integer(1))};
  if (type.oid == 0) {
    return Value::from_string("-");
  }
  // An explicit absence of length must not read back as "character", which means char(1).
  if (!call[1].is_null() && (type == types::bpchar || type == types::bit)) {
    return Value::from_string(type == types::bit ? "\"bit\"" : "bpchar");
  }
  return Value::from_string(
      format_type(resolve_type(type, call.context.catalog), call.context.catalog));
}

Value format_byte_count(const FunctionCall& call) {
  static constexpr std::string_view units[] = {"kB", "MB", "GB", "TB", "PB"};
  constexpr std::int64_t limit = 10 * 1024;
  const Value byte_count =
      call[0].get_kind() == ValueKind::numeric ? call[0] : make_numeric(call.get_integer(0));
  const auto is_below = [](const Value& count, std::int64_t bound) {
    return compare_numerics(count, make_numeric(-bound)) > 0 &&
           compare_numerics(count, make_numeric(bound)) < 0;
  };
  const auto format_count = [&call](const Value& count, std::string_view unit) {
    return Value::from_string(
        fmt::format("{} {}", format_value(count, types::numeric, call.context), unit));
  };
  if (is_below(byte_count, limit)) {
    return format_count(byte_count, "bytes");
  }
  Value half_unit_count = divide_numerics_integral(byte_count, make_numeric(512));
  std::size_t unit_index = 0;
  for (; unit_index + 1 < std::size(units) && !is_below(half_unit_count, 2 * limit - 1);
       ++unit_index) {
    half_unit_count = divide_numerics_integral(half_unit_count, make_numeric(1024));
  }
  half_unit_count = add_numerics(half_unit_count, make_numeric(get_numeric_sign(byte_count)));
  return format_count(divide_numerics_integral(half_unit_count, make_numeric(2)),
                      units[unit_index]);
}

void register_cast_functions(FunctionRegistry& registry) {
  using namespace types;
  constexpr Type cast_types[] = {boolean, int2,  int4, int8,      float4,      float8,
                                 numeric, text,  date, timestamp, timestamptz, types::time,
                                 uuid,    jsonb, oid,  regclass,  name,        interval};
  for (const Type target_type : cast_types) {
    for (const Type source_type : cast_types) {
      if (const auto cast = find_cast(source_type, target_type, CastContext::explicit_cast)) {
        registry.add_function(find_builtin_type(target_type.oid)->name, {source_type}, target_type,
                              cast_argument, {cast->volatility});
      }
    }
  }
}

}  // namespace

void register_routine_lookups(FunctionRegistry& registry) {
  for (const Type type : {types::regprocedure, types::regoper, types::regoperator}) {
    registry.add_function("to_" + format_type(type), {types::text}, type, find_object,
                          stable_options);
  }
}

void register_miscellaneous_functions(FunctionRegistry& registry) {
  using namespace types;
  constexpr FunctionOptions type_only_options{.volatility = Volatility::stable, .is_strict = false};
  register_cast_functions(registry);
  for (const Type type : {int4, int8, numeric}) {
    registry.add_set_returning_function("generate_series", {type, type, type}, {{"", type}},
                                        type.is(numeric) ? generate_numerics : generate_integers,
                                        one_optional_parameter);
  }
  for (const Type type : {timestamp, timestamptz}) {
    registry.add_set_returning_function("generate_series", {type, type, interval}, {{"", type}},
                                        generate_timestamps, get_zone_options(type));
  }
  registry.add_function("enum_first", {anyenum}, anyenum, get_enum_bound<true>, type_only_options);
  registry.add_function("enum_last", {anyenum}, anyenum, get_enum_bound<false>, type_only_options);
  registry
      .add_function(
          "enum_range", {anyenum, anyenum}, anyarray,
          [](const FunctionCall& call) { return Value::from_array(list_enum_range(call)); },
          type_only_options)
      .options.optional_parameter_count = 1;
  constexpr FunctionOptions variadic_options{.is_strict = false, .is_variadic = true};
  registry.add_function("num_nulls", {any}, int4, count_null_arguments<true>, variadic_options);
  registry.add_function("num_nonnulls", {any}, int4, count_null_arguments<false>, variadic_options);
  registry.add_function(
      "pg_typeof", {any}, regtype,
      [](const FunctionCall& call) {
        return Value::from_integer(call.function.argument_types[0].get_declared_oid());
      },
      type_only_options);
  registry
      .add_function("pg_collation_for", {any}, text, format_argument_collation, type_only_options)
      .min_cluster_version = ClusterVersion::v6;
  registry.add_function("format_type", {oid, int4}, text, format_type_argument, type_only_options);
  for (const Type type : {regclass, regtype, regnamespace, regrole, regproc}) {
    registry.add_function("to_" + format_type(type), {text}, type, find_object, stable_options);
  }
  registry.add_function("pg_size_pretty", {int8}, text, format_byte_count);
  registry.add_function("pg_size_pretty", {numeric}, text, format_byte_count);
}

}  // namespace quorate::sql
