// Contracts that tests/cluster/differential cannot see: resolution metadata, limits and refusals.

#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "sql/functions/registry.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/json.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

const FunctionRegistry& get_registry() {
  static const FunctionRegistry registry = make_builtin_registry();
  return registry;
}

// Calls a function with untyped literals. Returns the result's text, or the SQLSTATE.
std::string call_function(std::string_view name, const std::vector<std::string>& literals,
                          EvaluationContext context = {}) {
  try {
    const std::vector<Type> literal_types(literals.size(), types::unknown);
    const ResolvedFunction function = name == "~~"
                                          ? get_registry().resolve_operator(name, literal_types)
                                          : get_registry().resolve_function(name, literal_types);
    std::vector<Value> arguments;
    arguments.reserve(literals.size());
    for (std::size_t index = 0; index < literals.size(); ++index) {
      arguments.push_back(
          parse_text_value(literals[index], function.argument_types[index], context));
    }
    return format_value(function.evaluate(arguments, context), function.result_type, context);
  } catch (const SqlError& error) {
    return format_sqlstate(error.sqlstate);
  }
}

std::string convert_input(const std::string& text, Type type) {
  try {
    return format_value(parse_text_value(text, type, {}), type, {});
  } catch (const SqlError& error) {
    return format_sqlstate(error.sqlstate);
  }
}

TEST(Resolution, ComparisonsOfRelatedTypesNeedNoConversionOfTheColumn) {
  for (const std::vector<Type>& operand_types : {std::vector{types::int4, types::int8},
                                                 {types::varchar, types::unknown},
                                                 {types::name, types::text},
                                                 {types::float4, types::float8}}) {
    const ResolvedFunction function = get_registry().resolve_operator("<=", operand_types);
    EXPECT_EQ(function.definition->comparison, Comparison::less_or_equal);
    EXPECT_TRUE(find_cast(operand_types[0], function.argument_types[0], CastContext::implicit)
                    ->is_identity());
  }
}

TEST(Resolution, CastsThatUseTheTimeZoneAreNotImmutable) {
  EXPECT_EQ(resolve_cast(types::timestamptz, types::date, CastContext::assignment).volatility,
            Volatility::stable);
  EXPECT_EQ(resolve_cast(types::timestamp, types::date, CastContext::assignment).volatility,
            Volatility::immutable);
}

TEST(Resolution, ContributedFunctionReachesItsService) {
  struct Counter {
    std::int64_t count = 41;
  };
  FunctionRegistry registry;
  registry.add_function("increment", {}, types::int8, [](const FunctionCall& call) {
    return Value::from_integer(++call.context.get_service<Counter>().count);
  });
  const ResolvedFunction function = registry.resolve_function("increment", {});
  EvaluationContext context;
  EXPECT_THROW(std::ignore = function.evaluate({}, context), SqlError);
  Counter counter;
  context.set_service(&counter);
  EXPECT_EQ(function.evaluate({}, context).get_integer(), 42);
}

TEST(Limits, OversizedResultsAreRefused) {
  EXPECT_EQ(call_function("repeat", {"ab", "2000000000"}), "54000");
  EXPECT_EQ(call_function("lpad", {"a", "2000000000"}), "54000");
  EXPECT_EQ(call_function("format", {"%2000000000s", "a"}), "54000");
  EXPECT_EQ(call_function("factorial", {"1000000"}), "22003");
  EXPECT_EQ(convert_input("1e131072", types::numeric), "22003");
  EXPECT_EQ(convert_input("1e-16384", types::numeric), "22003");
  EXPECT_EQ(convert_input("1e131071", types::numeric).size(), 131072U);
}

TEST(Limits, JsonDepthIsBounded) {
  const auto make_nested = [](std::size_t depth) {
    return std::string(depth, '[') + std::string(depth, ']');
  };
  for (const Type type : {types::json, types::jsonb}) {
    EXPECT_EQ(convert_input(make_nested(max_json_depth), type), make_nested(max_json_depth));
    EXPECT_EQ(convert_input(make_nested(max_json_depth + 1), type), "54001");
    EXPECT_EQ(convert_input(make_nested(10'000'000), type), "54001");
  }
}

TEST(Limits, SlowPatternCanBeCanceled) {
  EvaluationContext context;
  context.check_interrupts = [] { throw SqlError(SqlState::query_canceled, "canceled"); };
  EXPECT_EQ(call_function("~~", {std::string(100'000, 'a'), "%" + std::string(50'000, 'a') + "b"},
                          context),
            "57014");
}

TEST(Limits, LoopOverALargeValueChecksItsLimitsRepeatedly) {
  const std::string text(1'000'000, '"');
  const std::vector<std::pair<std::string, std::vector<std::string>>> calls = {
      {"translate", {text, "\"", ""}},    {"quote_ident", {text}},
      {"quote_literal", {text}},          {"reverse", {text}},
      {"split_part", {text, "\"", "-1"}}, {"similar_to_escape", {text}},
      {"repeat", {"a", "1000000"}},       {"lpad", {"", "1000000"}},
      {"encode", {text, "escape"}},       {"json_build_array", {text}},
      {"string_to_array", {text, ","}}};
  for (const auto& [name, literals] : calls) {
    int check_count = 0;
    EvaluationContext context;
    context.check_memory = [&](std::size_t) { ++check_count; };
    const EvaluationScope scope(context);
    call_function(name, literals);
    EXPECT_GT(check_count, 100) << name;
  }
}

TEST(Limits, LibraryPassOverALargeValueChecksForInterrupts) {
  const std::string text(8'000'000, 'a');
  const std::vector<std::pair<std::string, std::vector<std::string>>> calls = {
      {"md5", {text}}, {"sha512", {text}}, {"encode", {text, "hex"}}};
  for (const auto& [name, literals] : calls) {
    int check_count = 0;
    EvaluationContext context;
    context.check_interrupts = [&] { ++check_count; };
    const EvaluationScope scope(context);
    call_function(name, literals);
    EXPECT_GT(check_count, 100) << name;
  }
}

TEST(Refusals, MissingFeaturesAreNamedNotApproximated) {
  EXPECT_EQ(call_function("regexp_like", {"aa", "(a)\\1"}), "0A000");
  EXPECT_EQ(call_function("regexp_like", {"ab", "a[[.b.]]"}), "0A000");
  EXPECT_EQ(call_function("xmlcomment", {"a"}), "0A000");
  EXPECT_EQ(call_function("no_such_function", {"a"}), "42883");
}

TEST(Input, InvalidUtf8IsRefused) {
  for (const char* text : {"\xC3", "\xC0\x80", "\xED\xA0\x80", "12345678\xFF"}) {
    EXPECT_EQ(convert_input(text, types::text), "22021");
  }
  EXPECT_EQ(convert_input(std::string("1234567\0", 8), types::text), "22021");
}

TEST(Input, ZoneNameIsNeverUsedAsAPath) {
  EXPECT_EQ(TimeZone::find_by_setting("europe/berlin")->get_name(), "Europe/Berlin");
  EXPECT_FALSE(TimeZone::find_by_setting("Europe/../Europe/Berlin"));
}

TEST(Input, ZoneSettingRoundTripsThroughItsName) {
  for (const char* setting : {"-8", "5.5", "UTC+3", "Asia/Kolkata"}) {
    const TimeZone zone = *TimeZone::find_by_setting(setting);
    EXPECT_EQ(TimeZone::find_by_setting(zone.get_name())->get_offset_at_utc(0),
              zone.get_offset_at_utc(0));
  }
  EXPECT_EQ(TimeZone::find_by_setting("-8")->get_offset_at_utc(0), -8 * 3600);
}

}  // namespace
}  // namespace quorate::sql
