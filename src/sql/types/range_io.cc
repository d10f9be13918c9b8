// The text and binary formats of range.h.

#include <algorithm>

#include "sql/types/binary_fields.h"
#include "sql/types/range.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

// Of the binary format. The flag of an upper bound is twice that of a lower one.
constexpr unsigned empty_flag = 1;
constexpr unsigned lower_inclusive_flag = 2;
constexpr unsigned lower_infinite_flag = 8;

class RangeParser {
 public:
  RangeParser(std::string_view text, Type type, const Context& context)
      : text_(text), input_(text), type_(type), context_(context) {}

  Value parse_value() {
    if (!is_multirange_type(type_)) {
      const std::optional<Range> texts = consume_range();
      require_end();
      return make_range_value(convert_bounds(texts));
    }
    std::vector<Range> ranges;
    require_token("{");
    if (!consume_token('}')) {
      do {
        check_value_size(ranges.size() * sizeof(Range));
        if (std::optional<Range> range = convert_bounds(consume_range())) {
          ranges.push_back(*std::move(range));
        }
      } while (consume_token(','));
      require_token("}");
    }
    require_end();
    return make_multirange_value(normalize_ranges(std::move(ranges)));
  }

 private:
  [[noreturn]] void throw_malformed() const {
    throw_sql_error(SqlState::invalid_text_representation, "malformed {} literal: \"{}\"",
                    is_multirange_type(type_) ? "multirange" : "range", text_);
  }

  bool consume_token(char character) {
    consume_while(input_, is_whitespace);
    return consume_character(input_, character);
  }

  char read_character() {
    if (input_.empty()) {
      throw_malformed();
    }
    return std::exchange(input_, input_.substr(1))[0];
  }

  char require_token(std::string_view alternatives) {
    consume_while(input_, is_whitespace);
    const char character = read_character();
    if (alternatives.find(character) == std::string_view::npos) {
      throw_malformed();
    }
    return character;
  }

  void require_end() const {
    if (!trim_whitespace(input_).empty()) {
      throw_malformed();
    }
  }

  [[nodiscard]] bool is_at_delimiter() const {
    return input_.starts_with(',') || input_.starts_with(')') || input_.starts_with(']');
  }

  Value consume_bound_text() {
    if (is_at_delimiter()) {
      return {};
    }
    std::string text;
    for (bool is_quoted = false; is_quoted || !is_at_delimiter();) {
      const char character = read_character();
      if (character == '"' && !(is_quoted && consume_character(input_, '"'))) {
        is_quoted = !is_quoted;
      } else {
        text += character == '\\' ? read_character() : character;
      }
    }
    return Value::from_string(text);
  }

  // The bounds are still text.
  std::optional<Range> consume_range() {
    consume_while(input_, is_whitespace);
    if (constexpr std::string_view keyword = "empty";
        convert_to_lower_case(input_.substr(0, keyword.size())) == keyword) {
      input_.remove_prefix(keyword.size());
      return std::nullopt;
    }
    Range range;
    range.lower.is_inclusive = require_token("[(") == '[';
    range.lower.value = consume_bound_text();
    require_token(",");
    range.upper.value = consume_bound_text();
    range.upper.is_inclusive = require_token("])") == ']';
    return range;
  }

  [[nodiscard]] std::optional<Range> convert_bounds(std::optional<Range> range) const {
    if (!range) {
      return std::nullopt;
    }
    const Type subtype = find_range_family(type_)->subtype;
    for (Value* value : {&range->lower.value, &range->upper.value}) {
      *value =
          value->is_null() ? Value() : parse_text_value(value->get_string(), subtype, context_);
    }
    return make_range(subtype, range->lower, range->upper);
  }

  std::string_view text_;
  std::string_view input_;
  Type type_;
  const Context& context_;
};

Value parse_ranges(std::string_view text, Type type, const Context& context) {
  return RangeParser(text, type, context).parse_value();
}

void append_ranges(std::string& output, const Value& value, Type type, const Context& context) {
  // A space is the only special character in the text of a subtype.
  const auto append_bound = [&](const Value& bound) {
    if (!bound.is_null()) {
      const std::string text = format_value(bound, find_range_family(type)->subtype, context);
      output += text.find(' ') != std::string::npos ? '"' + text + '"' : text;
    }
  };
  const bool is_multirange = is_multirange_type(type);
  const RangeList ranges = get_ranges(value, type);
  output += is_multirange ? "{" : ranges.empty() ? "empty" : "";
  for (const Range& range : ranges) {
    output += &range == ranges.data() ? "" : ",";
    output += range.lower.is_inclusive ? '[' : '(';
    append_bound(range.lower.value);
    output += ',';
    append_bound(range.upper.value);
    output += range.upper.is_inclusive ? ']' : ')';
  }
  output += is_multirange ? "}" : "";
}

Value read_sized_value(std::string_view& input, Type type, const Context& context) {
  return parse_binary_value(read_bytes(input, read_integer<std::uint32_t>(input)), type, context);
}

Value read_range(std::string_view& input, Type type, const Context& context) {
  const unsigned flags = read_integer<std::uint8_t>(input);
  if ((flags & empty_flag) != 0) {
    return make_range_value(std::nullopt);
  }
  const Type subtype = find_range_family(type)->subtype;
  const auto read_bound = [&](unsigned bound_flags) {
    return RangeBound{(bound_flags & lower_infinite_flag) != 0
                          ? Value()
                          : read_sized_value(input, subtype, context),
                      (bound_flags & lower_inclusive_flag) != 0};
  };
  const RangeBound lower = read_bound(flags);
  return make_range_value(make_range(subtype, lower, read_bound(flags / 2)));
}

void write_range(std::string& output, const Value& value, Type type, const Context& context) {
  const RangeList ranges = get_ranges(value, type);
  if (ranges.empty()) {
    return write_integer<std::uint8_t>(output, empty_flag);
  }
  const auto get_flags = [](const RangeBound& bound) {
    return bound.value.is_null() ? lower_infinite_flag
           : bound.is_inclusive  ? lower_inclusive_flag
                                 : 0;
  };
  write_integer<std::uint8_t>(output, get_flags(ranges[0].lower) + 2 * get_flags(ranges[0].upper));
  for (const Value& bound : {ranges[0].lower.value, ranges[0].upper.value}) {
    if (!bound.is_null()) {
      append_sized_binary_value(output, bound, find_range_family(type)->subtype, context);
    }
  }
}

Value read_multirange(std::string_view& input, Type type, const Context& context) {
  const Type range_type = find_range_family(type)->range_type;
  std::vector<Range> ranges;
  for (auto count = read_integer<std::uint32_t>(input); count > 0; --count) {
    check_value_size(ranges.size() * sizeof(Range));
    std::ranges::move(get_ranges(read_sized_value(input, range_type, context), range_type),
                      std::back_inserter(ranges));
  }
  return make_multirange_value(normalize_ranges(std::move(ranges)));
}

void write_multirange(std::string& output, const Value& value, Type type, const Context& context) {
  write_integer<std::uint32_t>(output, value.get_elements().size());
  for (const Value& range : value.get_elements()) {
    append_sized_binary_value(output, range, find_range_family(type)->range_type, context);
  }
}

template <auto read_value>
Value read_whole_input(std::string_view& input, Type type, const Context& context) {
  Value value = read_value(input, type, context);
  if (!input.empty()) {
    throw_sql_error(SqlState::protocol_violation, "invalid message format");
  }
  return value;
}

}  // namespace

constexpr TextFormat text_formats::number_ranges{parse_ranges, append_ranges};
constexpr TextFormat text_formats::time_ranges{parse_ranges, append_ranges,
                                               /*is_input_context_dependent=*/true};
constexpr BinaryFormat binary_formats::range{read_whole_input<read_range>, write_range};
constexpr BinaryFormat binary_formats::multirange{read_whole_input<read_multirange>,
                                                  write_multirange};

}  // namespace quorate::sql
