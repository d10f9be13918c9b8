// Functions of text, and those that text shares with bytea.

#include <algorithm>
#include <charconv>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/types/collation.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/integer.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t not_found = std::string_view::npos;

// Positions count bytes in a bytea and characters in text.
bool is_binary_call(const FunctionCall& call) {
  return call.function.argument_types[0].is(types::bytea);
}

std::int64_t count_units(const FunctionCall& call, std::string_view text) {
  return static_cast<std::int64_t>(is_binary_call(call) ? text.size() : count_characters(text));
}

std::size_t find_unit_offset(const FunctionCall& call, std::string_view text, std::int64_t index) {
  const auto unit_index = static_cast<std::size_t>(std::max<std::int64_t>(index, 0));
  return is_binary_call(call) ? std::min(unit_index, text.size())
                              : find_character_offset(text, unit_index);
}

std::string_view consume_unit(const FunctionCall& call, std::string_view& input) {
  const std::string_view unit =
      input.substr(0, is_binary_call(call) ? 1 : get_character_size(input[0]));
  input.remove_prefix(unit.size());
  return unit;
}

Value concatenate_strings(std::string_view left, std::string_view right) {
  check_value_size(left.size() + right.size());
  return Value::from_string(std::string(left).append(right));
}

Value concatenate_as_text(const FunctionCall& call) {
  return concatenate_strings(cast_argument_to_text(call, 0).get_string(),
                             cast_argument_to_text(call, 1).get_string());
}

Value get_length(const FunctionCall& call) {
  const bool is_padded = call[0].get_kind() == ValueKind::padded_string;
  return Value::from_integer(
      count_units(call, is_padded ? trim_padding(call.get_string(0)) : call.get_string(0)));
}

Value get_substring(const FunctionCall& call) {
  std::string_view text = call.get_string(0);
  const std::int64_t start_index = call.get_integer(1) - 1;
  if (call.get_argument_count() > 2) {
    if (call.get_integer(2) < 0) {
      throw_sql_error(SqlState::substring_error, "negative substring length not allowed");
    }
    text = text.substr(0, find_unit_offset(call, text, start_index + call.get_integer(2)));
  }
  return Value::from_string(text.substr(find_unit_offset(call, text, start_index)));
}

Value overlay_string(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  const std::int64_t start = call.get_integer(2);
  if (start <= 0) {
    throw_sql_error(SqlState::substring_error, "negative substring length not allowed");
  }
  const std::int64_t end = check_integer_range(
      start + (call.get_argument_count() > 3 ? call.get_integer(3)
                                             : count_units(call, call.get_string(1))),
      types::int4);
  return concatenate_strings(std::string(text.substr(0, find_unit_offset(call, text, start - 1)))
                                 .append(call.get_string(1)),
                             text.substr(find_unit_offset(call, text, end - 1)));
}

Value find_position(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  const std::size_t offset = find_substring(text, call.get_string(1));
  return Value::from_integer(offset == not_found ? 0
                                                 : count_units(call, text.substr(0, offset)) + 1);
}

template <bool trims_start, bool trims_end>
Value trim_string(const FunctionCall& call) {
  std::string_view text = call.get_string(0);
  const std::string_view characters = call.get_argument_count() > 1 ? call.get_string(1) : " ";
  std::size_t step_count = 0;
  const auto count_step = [&] {
    constexpr std::size_t interrupt_check_interval = 256;
    if (++step_count % interrupt_check_interval == 0) {
      check_interrupts(call);
    }
  };
  // A short list is searched directly; a long one is hashed, which keeps the time linear.
  constexpr std::size_t max_searched_size = 256;
  absl::flat_hash_set<std::string_view> units;
  if (characters.size() > max_searched_size) {
    for (std::string_view rest = characters; !rest.empty();) {
      count_step();
      units.insert(consume_unit(call, rest));
    }
  }
  const auto is_trimmed = [&](std::string_view unit) {
    count_step();
    return units.empty() ? characters.find(unit) != not_found : units.contains(unit);
  };
  while (trims_start && !text.empty()) {
    std::string_view rest = text;
    if (!is_trimmed(consume_unit(call, rest))) {
      break;
    }
    text = rest;
  }
  while (trims_end && !text.empty()) {
    std::size_t offset = text.size() - 1;
    while (!is_binary_call(call) && offset > 0 && (text[offset] & 0xC0) == 0x80) {
      --offset;
    }
    if (!is_trimmed(text.substr(offset))) {
      break;
    }
    text = text.substr(0, offset);
  }
  return Value::from_string(text);
}

// Returns `prefix`, the first `repeated_size` bytes of the repetitions of `unit`, and `suffix`.
Value concatenate_repetitions(std::string_view prefix, std::string_view unit,
                              std::size_t repeated_size, std::string_view suffix) {
  const std::size_t suffix_offset = prefix.size() + repeated_size;
  check_value_size(suffix_offset + suffix.size());
  // The buffer must be resident before the loop yields: NodeMemory admits other statements by the
  // process's resident size, and does not refuse this one again unless it allocates more.
  std::string result(suffix_offset + suffix.size(), ' ');
  prefix.copy(result.data(), prefix.size());
  suffix.copy(&result[suffix_offset], suffix.size());
  StepCounter steps;
  for (std::size_t offset = prefix.size(); offset < suffix_offset; offset += unit.size()) {
    steps.count_step();
    unit.copy(&result[offset], suffix_offset - offset);
  }
  return Value::from_string(result);
}

template <bool pads_start>
Value pad_string(const FunctionCall& call) {
  const std::int64_t length = call.get_integer(1);
  const std::string_view text =
      call.get_string(0).substr(0, find_unit_offset(call, call.get_string(0), length));
  const std::string_view fill = call.get_argument_count() > 2 ? call.get_string(2) : " ";
  const std::int64_t missing_count = length - count_units(call, text);
  if (fill.empty() || missing_count <= 0) {
    return Value::from_string(text);
  }
  const std::int64_t fill_length = count_units(call, fill);
  const std::size_t padding_size =
      static_cast<std::size_t>(missing_count / fill_length) * fill.size() +
      find_unit_offset(call, fill, missing_count % fill_length);
  return pads_start ? concatenate_repetitions({}, fill, padding_size, text)
                    : concatenate_repetitions(text, fill, padding_size, {});
}

template <bool takes_start>
Value take_characters(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  const std::int64_t count = call.get_integer(1);
  const std::int64_t length = count_units(call, text);
  const std::int64_t kept_count = count < 0 ? length + count : count;
  return Value::from_string(takes_start
                                ? text.substr(0, find_unit_offset(call, text, kept_count))
                                : text.substr(find_unit_offset(call, text, length - kept_count)));
}

Value repeat_string(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  const std::size_t size =
      text.size() * static_cast<std::size_t>(std::max<std::int64_t>(call.get_integer(1), 0));
  return concatenate_repetitions({}, text, size, {});
}

Value reverse_string(const FunctionCall& call) {
  std::string_view input = call.get_string(0);
  std::string result(input.size(), ' ');
  for (StepCounter steps; !input.empty(); steps.count_step()) {
    const std::string_view character = consume_unit(call, input);
    character.copy(&result[input.size()], character.size());
  }
  return Value::from_string(result);
}

// Calls `visit` on the parts between occurrences of `separator`, which may be empty.
void visit_parts(std::string_view text, std::string_view separator, const auto& visit) {
  for (StepCounter steps; !separator.empty(); steps.count_step()) {
    const std::size_t offset = find_substring(text, separator);
    if (offset == not_found) {
      break;
    }
    visit(text.substr(0, offset));
    text.remove_prefix(offset + separator.size());
  }
  visit(text);
}

Value replace_substrings(const FunctionCall& call) {
  std::string result;
  std::string_view replacement;
  visit_parts(call.get_string(0), call.get_string(1), [&](std::string_view part) {
    result.append(replacement).append(part);
    check_value_size(result.size());
    replacement = call.get_string(2);
  });
  return Value::from_string(result);
}

Value get_split_part(const FunctionCall& call) {
  std::int64_t position = call.get_integer(2);
  if (position == 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "field position must not be zero");
  }
  if (position < 0) {
    ++position;
    visit_parts(call.get_string(0), call.get_string(1), [&](std::string_view) { ++position; });
  }
  std::string_view result;
  visit_parts(call.get_string(0), call.get_string(1),
              [&](std::string_view part) { result = --position == 0 ? part : result; });
  return Value::from_string(result);
}

std::vector<Value> split_string(const FunctionCall& call) {
  std::vector<Value> parts;
  const bool has_null_string = call.get_argument_count() > 2 && !call[2].is_null();
  const auto add_part = [&](std::string_view part) {
    check_value_size(parts.size() * sizeof(Value));
    parts.push_back(has_null_string && part == call.get_string(2) ? Value()
                                                                  : Value::from_string(part));
  };
  std::string_view text = call[0].is_null() ? "" : call.get_string(0);
  if (call[1].is_null()) {
    while (!text.empty()) {
      add_part(consume_unit(call, text));
    }
  } else if (!text.empty()) {
    visit_parts(text, call.get_string(1), add_part);
  }
  return parts;
}

Value translate_characters(const FunctionCall& call) {
  absl::flat_hash_map<char32_t, std::string_view> replacements;
  std::string_view targets = call.get_string(2);
  StepCounter steps;
  for (std::string_view sources = call.get_string(1); !sources.empty(); steps.count_step()) {
    replacements.try_emplace(decode_code_point(consume_unit(call, sources)),
                             targets.empty() ? "" : consume_unit(call, targets));
  }
  std::string result;
  for (std::string_view input = call.get_string(0); !input.empty();
       steps.count_step(result.size())) {
    const std::string_view character = consume_unit(call, input);
    const auto entry = replacements.find(decode_code_point(character));
    result += entry == replacements.end() ? character : entry->second;
  }
  return Value::from_string(result);
}

template <LetterCase letter_case>
Value convert_argument_case(const FunctionCall& call) {
  return Value::from_string(convert_case(call.get_string(0), letter_case, call.function.collation));
}

Value make_character(const FunctionCall& call) {
  const std::int64_t code_point = call.get_integer(0);
  if (code_point < 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "character number must be positive");
  }
  if (code_point == 0 || code_point > 0x10FFFF || (code_point >= 0xD800 && code_point < 0xE000)) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "requested character not valid for encoding: {}", code_point);
  }
  std::string text;
  append_code_point(text, static_cast<char32_t>(code_point));
  return Value::from_string(text);
}

Value join_arguments(const FunctionCall& call, std::size_t first_index,
                     std::string_view separator) {
  std::string result;
  bool is_first = true;
  for (std::size_t index = first_index; index < call.get_argument_count(); ++index) {
    if (!call[index].is_null()) {
      result.append(std::exchange(is_first, false) ? "" : separator);
      result += format_argument(call, index);
      check_value_size(result.size());
    }
  }
  return Value::from_string(result);
}

// Implements format().
class MessageFormatter {
 public:
  explicit MessageFormatter(const FunctionCall& call) : call_(call), input_(call.get_string(0)) {}

  Value format_message() {
    while (true) {
      output_ += consume_while(input_, [](char character) { return character != '%'; });
      if (!consume_character(input_, '%')) {
        return Value::from_string(output_);
      }
      if (consume_character(input_, '%')) {
        output_ += '%';
      } else {
        format_specifier();
      }
    }
  }

 private:
  std::optional<std::int64_t> consume_number() {
    const std::string_view digits = consume_while(input_, is_digit);
    return digits.empty() ? std::nullopt : std::optional(parse_integer(digits, types::int4));
  }

  std::optional<std::int64_t> consume_position() {
    const std::string_view start = input_;
    const std::optional<std::int64_t> position = consume_number();
    if (position && consume_character(input_, '$')) {
      if (position == 0) {
        throw SqlError(SqlState::invalid_parameter_value,
                       "format specifies argument 0, but arguments are numbered from 1");
      }
      return position;
    }
    input_ = start;
    return std::nullopt;
  }

  std::optional<std::string> take_argument(std::optional<std::int64_t> position) {
    argument_index_ = position ? static_cast<std::size_t>(*position) : argument_index_ + 1;
    if (argument_index_ >= call_.get_argument_count()) {
      throw_sql_error(SqlState::invalid_parameter_value, "too few arguments for format()");
    }
    return call_[argument_index_].is_null()
               ? std::nullopt
               : std::optional(format_argument(call_, argument_index_));
  }

  void format_specifier() {
    const std::optional<std::int64_t> position = consume_position();
    const bool has_minus_flag =
        !consume_while(input_, [](char character) { return character == '-'; }).empty();
    const bool has_width_argument = consume_character(input_, '*');
    const std::optional<std::int64_t> number =
        has_width_argument ? consume_position() : consume_number();
    if (input_.empty() || std::string_view("sIL").find(input_[0]) == not_found) {
      throw_sql_error(SqlState::invalid_parameter_value,
                      "unrecognized format() type specifier \"{}\"",
                      input_.substr(0, find_character_offset(input_, 1)));
    }
    const std::int64_t width = has_width_argument
                                   ? parse_integer(take_argument(number).value_or("0"), types::int4)
                                   : number.value_or(0);
    const std::optional<std::string> argument = take_argument(position);
    if (input_[0] == 'I' && !argument) {
      throw_sql_error(SqlState::null_value_not_allowed,
                      "null values cannot be formatted as an SQL identifier");
    }
    const std::string text = input_[0] == 's'   ? argument.value_or("")
                             : input_[0] == 'I' ? quote_identifier(*argument)
                             : argument         ? quote_literal(*argument)
                                                : "NULL";
    input_.remove_prefix(1);
    const auto minimum_length = static_cast<std::size_t>(std::abs(width));
    const std::size_t padding_size =
        minimum_length - std::min(minimum_length, count_characters(text));
    check_value_size(output_.size() + text.size() + padding_size);
    const bool is_left_aligned = has_minus_flag || width < 0;
    output_.append(is_left_aligned ? 0 : padding_size, ' ').append(text);
    output_.append(is_left_aligned ? padding_size : 0, ' ');
  }

  const FunctionCall& call_;
  std::string_view input_;
  std::string output_;
  std::size_t argument_index_ = 0;
};

Value quote_nullable_argument(const FunctionCall& call) {
  return Value::from_string(
      call[0].is_null() ? "NULL" : quote_literal(cast_argument_to_text(call, 0).get_string()));
}

Value format_hexadecimal(const FunctionCall& call) {
  const auto bits = static_cast<std::uint64_t>(call.get_integer(0));
  return Value::from_string(fmt::format(
      "{:x}", call.function.argument_types[0].is(types::int4) ? bits & 0xFFFF'FFFFU : bits));
}

void register_shared_functions(FunctionRegistry& registry, Type type) {
  using types::int4;
  const FunctionOptions trim_options{.optional_parameter_count = type.is(types::text)};
  registry.add_operator("||", {type, type}, type, [](const FunctionCall& call) {
    return concatenate_strings(call.get_string(0), call.get_string(1));
  });
  registry.add_function("substr", {type, int4, int4}, type, get_substring, one_optional_parameter);
  registry.add_function("substring", {type, int4, int4}, type, get_substring,
                        one_optional_parameter);
  registry.add_function("overlay", {type, type, int4, int4}, type, overlay_string,
                        one_optional_parameter);
  registry.add_function("position", {type, type}, int4, find_position);
  registry.add_function("btrim", {type, type}, type, trim_string<true, true>, trim_options);
  registry.add_function("ltrim", {type, type}, type, trim_string<true, false>, trim_options);
  registry.add_function("rtrim", {type, type}, type, trim_string<false, true>, trim_options);
  registry.add_function("bit_length", {type}, int4, [](const FunctionCall& call) {
    return Value::from_integer(check_integer_range(std::ssize(call.get_string(0)) * 8, int4));
  });
}

void register_formatting_functions(FunctionRegistry& registry) {
  using namespace types;
  constexpr FunctionOptions variadic_options{
      .volatility = Volatility::stable, .is_strict = false, .is_variadic = true};
  registry.add_operator("||", {anynonarray, text}, text, concatenate_as_text, stable_options);
  registry.add_operator("||", {text, anynonarray}, text, concatenate_as_text, stable_options);
  registry.add_function(
      "concat", {any}, text, [](const FunctionCall& call) { return join_arguments(call, 0, ""); },
      variadic_options);
  registry.add_function(
      "concat_ws", {text, any}, text,
      [](const FunctionCall& call) {
        return call[0].is_null() ? Value() : join_arguments(call, 1, call.get_string(0));
      },
      variadic_options);
  registry
      .add_function(
          "format", {text, any}, text,
          [](const FunctionCall& call) {
            return call[0].is_null() ? Value() : MessageFormatter(call).format_message();
          },
          variadic_options)
      .options.optional_parameter_count = 1;
  registry.add_function("quote_ident", {text}, text, [](const FunctionCall& call) {
    return Value::from_string(quote_identifier(call.get_string(0)));
  });
  for (const Type type : {text, anyelement}) {
    const Volatility volatility = type.is(text) ? Volatility::immutable : Volatility::stable;
    registry.add_function("quote_literal", {type}, text, quote_nullable_argument, {volatility});
    registry.add_function("quote_nullable", {type}, text, quote_nullable_argument,
                          {.volatility = volatility, .is_strict = false});
  }
  registry.add_function("to_hex", {int4}, text, format_hexadecimal);
  registry.add_function("to_hex", {int8}, text, format_hexadecimal);
}

}  // namespace

void register_string_functions(FunctionRegistry& registry) {
  using namespace types;
  register_shared_functions(registry, text);
  register_shared_functions(registry, bytea);
  register_formatting_functions(registry);
  for (const Type type : {text, bpchar, bytea}) {
    registry.add_function("length", {type}, int4, get_length);
    registry.add_function("octet_length", {type}, int4, [](const FunctionCall& call) {
      return Value::from_integer(std::ssize(call.get_string(0)));
    });
    if (!type.is(bytea)) {
      registry.add_function("char_length", {type}, int4, get_length);
      registry.add_function("character_length", {type}, int4, get_length);
    }
  }
  registry.add_function("lower", {text}, text, convert_argument_case<LetterCase::lower>);
  registry.add_function("upper", {text}, text, convert_argument_case<LetterCase::upper>);
  registry.add_function("initcap", {text}, text, convert_argument_case<LetterCase::title>);
  registry.add_function("strpos", {text, text}, int4, find_position);
  registry.add_function("lpad", {text, int4, text}, text, pad_string<true>, one_optional_parameter);
  registry.add_function("rpad", {text, int4, text}, text, pad_string<false>,
                        one_optional_parameter);
  registry.add_function("left", {text, int4}, text, take_characters<true>);
  registry.add_function("right", {text, int4}, text, take_characters<false>);
  registry.add_function("repeat", {text, int4}, text, repeat_string);
  registry.add_function("reverse", {text}, text, reverse_string);
  registry.add_function("replace", {text, text, text}, text, replace_substrings);
  registry.add_function("translate", {text, text, text}, text, translate_characters);
  registry.add_function("split_part", {text, text, int4}, text, get_split_part);
  registry.add_function("chr", {int4}, text, make_character);
  registry.add_function("ascii", {text}, int4, [](const FunctionCall& call) {
    return Value::from_integer(call.get_string(0).empty() ? 0
                                                          : decode_code_point(call.get_string(0)));
  });
  const ScalarFunction test_prefix = [](const FunctionCall& call) {
    return Value::from_bool(call.get_string(0).starts_with(call.get_string(1)));
  };
  registry.add_function("starts_with", {text, text}, boolean, test_prefix);
  registry.add_operator("^@", {text, text}, boolean, test_prefix);
  constexpr FunctionOptions split_options{.is_strict = false, .optional_parameter_count = 1};
  registry.add_function(
      "string_to_array", {text, text, text}, text_array,
      [](const FunctionCall& call) {
        return call[0].is_null() ? Value() : Value::from_array(split_string(call));
      },
      split_options);
  registry.add_set_returning_function(
      "string_to_table", {text, text, text}, {{"", text}},
      [](const FunctionCall& call) { return make_list_generator(split_string(call)); },
      split_options);
}

}  // namespace quorate::sql
