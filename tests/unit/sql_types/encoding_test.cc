#include <limits>
#include <random>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "common/codec.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Each inner list holds equal values, and the lists ascend in PostgreSQL's order.
struct OrderedValues {
  Type type;
  std::vector<std::vector<std::string>> ranks;
};

const std::vector<OrderedValues> ordered_values = {
    {types::int8,
     {{"-9223372036854775808"},
      {"-65537"},
      {"-257"},
      {"-256"},
      {"-129"},
      {"-1"},
      {"0"},
      {"63"},
      {"64"},
      {"127"},
      {"128"},
      {"255"},
      {"256"},
      {"4294967296"},
      {"9223372036854775807"}}},
    {types::text,
     {{""}, {"\x01"}, {"\x02"}, {"a"}, {"a\x01"}, {"a "}, {std::string(200, 'b')}, {"é"}}},
    {types::bytea,
     {{"\\x"}, {"\\x00"}, {"\\x0000"}, {"\\x0001"}, {"\\x01"}, {"\\xfe"}, {"\\xffff"}}},
    {types::bpchar, {{"", " "}, {"a", "a  "}, {"a\x01"}, {"a b"}}},
    {types::float8,
     {{"-Infinity"}, {"-1.5"}, {"0", "-0"}, {"5e-324"}, {"2"}, {"Infinity"}, {"NaN"}}},
    {types::numeric,
     {{"-Infinity"},
      {"-1e50"},
      {"-10.01"},
      {"-10", "-10.00"},
      {"-1e-60"},
      {"0", "0.000"},
      {"0.09"},
      {"0.1"},
      {"1", "1.0000000000000000000000000000000000000000000"},
      {"1.001"},
      {"99999999999999999999999999999999999999"},
      {"1e38"},
      {"Infinity"},
      {"NaN"}}},
    {types::interval,
     {{"-178000000 years"},
      {"-1 us"},
      {"0"},
      {"1 day", "24:00"},
      {"1 mon", "30 days"},
      {"178000000 years"}}},
    {types::jsonb,
     {{"[]"},
      {"null"},
      {"\"a\""},
      {"\"b\""},
      {"1", "1.0"},
      {"false"},
      {"true"},
      {"[2]"},
      {"[[]]"},
      {"[1, 1]"},
      {"{}"},
      {R"({"aa": 1})"},
      {R"({"b": 1})", R"({"b": 2, "b": 1.00})"},
      {R"({"a": 1, "b": 1})"}}},
    {types::int4_array,
     {{"{}"}, {"[0:0]={1}"}, {"{1}"}, {"{1,0}"}, {"{1,NULL}"}, {"{2}"}, {"{NULL}"}}},
    {types::text_array, {{R"({""})"}, {R"({"",""})"}, {"{a}"}, {"{a,b}"}, {"{ab}"}}},
};

struct RankedValue {
  Value value;
  int rank;
};

std::vector<RankedValue> parse_ranked_values(const OrderedValues& values) {
  std::vector<RankedValue> result;
  int rank = 0;
  for (const std::vector<std::string>& texts : values.ranks) {
    for (const std::string& text : texts) {
      result.push_back({parse_text_value(text, values.type, {}), rank});
    }
    ++rank;
  }
  return result;
}

std::string make_key(const Value& value, KeyOrder order) {
  std::string key;
  append_key(key, value, order);
  return key;
}

constexpr KeyOrder key_orders[] = {{false, false}, {false, true}, {true, false}, {true, true}};

TEST(Encoding, ComparisonHashAndKeyAgreeWithTheExpectedOrder) {
  for (const OrderedValues& values : ordered_values) {
    const std::vector<RankedValue> ranked_values = parse_ranked_values(values);
    for (const auto& [left, left_rank] : ranked_values) {
      for (const auto& [right, right_rank] : ranked_values) {
        SCOPED_TRACE(format_value(left, values.type, {}) + " and " +
                     format_value(right, values.type, {}));
        EXPECT_TRUE((compare_values(left, right) <=> 0) == (left_rank <=> right_rank));
        EXPECT_EQ(hash_value(left) == hash_value(right), left_rank == right_rank);
        for (const KeyOrder order : key_orders) {
          const std::string left_key = make_key(left, order);
          const std::string right_key = make_key(right, order);
          EXPECT_TRUE((order.is_descending ? right_key <=> left_key : left_key <=> right_key) ==
                      (left_rank <=> right_rank));
          EXPECT_EQ(left_key.starts_with(right_key), left_rank == right_rank);
          EXPECT_EQ(make_key({}, order) < left_key, order.nulls_first);
        }
      }
    }
  }
}

TEST(Encoding, KeysCanBeSkippedAndDecoded) {
  for (const OrderedValues& values : ordered_values) {
    for (const RankedValue& ranked : parse_ranked_values(values)) {
      for (const KeyOrder order : key_orders) {
        const std::string key = make_key(ranked.value, order) + make_key({}, order);
        std::string_view input = key;
        skip_key(input, order);
        EXPECT_TRUE(read_key(input, order).is_null());
        EXPECT_TRUE(input.empty());
        if (input = key; is_key_decodable(values.type)) {
          EXPECT_TRUE(are_values_identical(read_key(input, order), ranked.value));
        }
      }
    }
  }
}

TEST(Encoding, StorageAndWireFormatsRoundTrip) {
  for (const OrderedValues& values : ordered_values) {
    for (const RankedValue& ranked : parse_ranked_values(values)) {
      const std::string text = format_value(ranked.value, values.type, {});
      SCOPED_TRACE(text);
      EXPECT_TRUE(are_values_identical(parse_text_value(text, values.type, {}), ranked.value));
      std::string binary;
      append_binary_value(binary, ranked.value, values.type, {});
      EXPECT_EQ(format_value(parse_binary_value(binary, values.type, {}), values.type, {}), text);
      std::string stored;
      append_stored_value(stored, ranked.value);
      append_stored_value(stored, ranked.value);
      std::string_view input = stored;
      skip_stored_value(input);
      std::string_view truncated_input = input.substr(0, input.size() - 1);
      EXPECT_THROW(skip_stored_value(truncated_input), DecodeError);
      EXPECT_EQ(format_value(read_stored_value(input), values.type, {}), text);
      EXPECT_TRUE(input.empty());
    }
  }
}

TEST(Encoding, RandomIntegersKeepTheirOrderAndValue) {
  std::mt19937_64 random(1);
  const auto draw_integer = [&random] {
    const auto bits = static_cast<std::int64_t>(random());
    return bits >> (random() % 64);
  };
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const Value left = Value::from_integer(draw_integer());
    const Value right = Value::from_integer(draw_integer());
    std::string bytes = make_key(left, {});
    ASSERT_EQ(bytes < make_key(right, {}), left.get_integer() < right.get_integer());
    append_stored_value(bytes, right);
    std::string_view input = bytes;
    ASSERT_EQ(read_key(input).get_integer(), left.get_integer());
    ASSERT_EQ(read_stored_value(input).get_integer(), right.get_integer());
  }
}

// Both encodings are on disk, so a change here needs a new format version.
TEST(Encoding, BytesMatchTheDocumentedFormat) {
  using namespace std::string_literals;
  std::string key;
  std::string stored;
  for (const Value& value :
       {Value(), Value::from_integer(5), Value::from_integer(-300), Value::from_string("a\x01")}) {
    append_key(key, value);
    append_stored_value(stored, value);
  }
  EXPECT_EQ(key, "\xFE\x25\x1E\xFE\xD4\xB0\x61\x01\x02\x00"s);
  EXPECT_EQ(stored, "\x00\x45\x02\xD4\xFE\x82\x61\x01"s);
}

}  // namespace
}  // namespace quorate::sql
