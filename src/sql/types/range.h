#pragma once

// Ranges and multiranges. Their values are of ValueKind::array, with elements chosen so that the
// order of arrays is the type's order; see docs/formats/values.md.

#include <optional>
#include <vector>

#include "sql/types/value_formats.h"

namespace quorate::sql {

struct RangeFamily {
  // "int4" for int4range and int4multirange.
  const char* name_prefix;
  Type subtype;
  Type range_type;
  Type multirange_type;
  Oid multirange_array_oid;
};

// The array type of a range has the next OID.
inline constexpr RangeFamily range_families[] = {{"int4", types::int4, {3904}, {4451}, 6150},
                                                 {"num", types::numeric, {3906}, {4532}, 6151},
                                                 {"ts", types::timestamp, {3908}, {4533}, 6152},
                                                 {"tstz", types::timestamptz, {3910}, {4534}, 6153},
                                                 {"date", types::date, {3912}, {4535}, 6155},
                                                 {"int8", types::int8, {3926}, {4536}, 6157}};

// Null unless `type` is a range or a multirange.
[[nodiscard]] const RangeFamily* find_range_family(Type type);
[[nodiscard]] bool is_multirange_type(Type type);

struct RangeBound {
  // NULL for no bound.
  Value value;
  bool is_inclusive = false;
  bool is_lower = false;

  // The adjacent bound of what lies beyond this one.
  [[nodiscard]] RangeBound get_complement() const { return {value, !is_inclusive, !is_lower}; }
};

// Orders the first or last values that the bounds admit.
[[nodiscard]] int compare_bounds(const RangeBound& left, const RangeBound& right);

// Never empty.
struct Range {
  RangeBound lower;
  RangeBound upper;
};

// Whether `right` starts exactly where `left` ends.
[[nodiscard]] bool are_consecutive(const Range& left, const Range& right);

// Ascending, and neither overlapping nor consecutive. That of a range has at most one element.
using RangeList = std::vector<Range>;

// Returns the canonical form, or nullopt if it is empty. Throws 22000 if the bounds are reversed.
[[nodiscard]] std::optional<Range> make_range(Type subtype, RangeBound lower, RangeBound upper);
// Sorts `ranges`, and joins those that overlap or are consecutive.
[[nodiscard]] RangeList normalize_ranges(std::vector<Range> ranges);

// `type` is a range or a multirange.
[[nodiscard]] RangeList get_ranges(const Value& value, Type type);
[[nodiscard]] Value make_range_value(const std::optional<Range>& range);
[[nodiscard]] Value make_multirange_value(const RangeList& ranges);

namespace text_formats {
// For both kinds of type. The input of the second depends on the session.
extern const TextFormat number_ranges, time_ranges;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat range, multirange;
}  // namespace binary_formats

}  // namespace quorate::sql
