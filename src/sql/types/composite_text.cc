#include "sql/types/composite_text.h"

#include <algorithm>
#include <optional>

#include <fmt/format.h>

#include "sql/types/array.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/integer.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"
#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

bool is_null_keyword(std::string_view text) {
  return text.size() == 4 && convert_to_lower_case(text) == "null";
}

// Splits an array literal into element texts, before any of them is converted.
class ArraySplitter {
 public:
  explicit ArraySplitter(std::string_view text) : text_(text), input_(text) {}

  // Returns the elements as strings or NULL.
  Value split_elements() {
    std::vector<ArrayDimension> dimensions;
    while (consume_token('[')) {
      check_dimension_count(dimensions.size() + 1);
      dimensions.push_back(consume_dimension());
    }
    if (!dimensions.empty()) {
      require_token('=');
    }
    require_token('{');
    if (!consume_token('}')) {
      for (lengths_.resize(1); consume_token('{'); lengths_.push_back(0)) {
        check_dimension_count(lengths_.size() + 1);
      }
      consume_subarray(0, true);
    }
    if (dimensions.empty()) {
      for (const std::int64_t length : lengths_) {
        dimensions.push_back({.length = length});
      }
    }
    if (!trim_whitespace(input_).empty() ||
        !std::ranges::equal(dimensions, lengths_, {}, &ArrayDimension::length)) {
      throw_malformed();
    }
    std::ignore = count_array_elements(dimensions);
    return Value::from_array(std::move(elements_), dimensions);
  }

 private:
  [[noreturn]] void throw_malformed() const {
    throw_sql_error(SqlState::invalid_text_representation, "malformed array literal: \"{}\"",
                    text_);
  }

  bool consume_token(char character) {
    consume_while(input_, is_whitespace);
    return consume_character(input_, character);
  }

  void require_token(char character) {
    if (!consume_token(character)) {
      throw_malformed();
    }
  }

  std::int64_t consume_bound() {
    const std::string_view digits = consume_while(input_, [](char character) {
      return is_digit(character) || character == '-' || character == '+';
    });
    if (digits.empty() || input_.find_first_of(":]") != 0) {
      throw_malformed();
    }
    return parse_integer(digits, types::int4);
  }

  ArrayDimension consume_dimension() {
    std::int64_t upper_bound = consume_bound();
    const std::int64_t lower_bound =
        consume_token(':') ? std::exchange(upper_bound, consume_bound()) : 1;
    require_token(']');
    if (upper_bound < lower_bound) {
      throw_sql_error(SqlState::array_subscript_error,
                      "upper bound cannot be less than lower bound");
    }
    return {lower_bound, upper_bound - lower_bound + 1};
  }

  // The opening braces before the first element have been consumed to count the dimensions.
  void consume_subarray(std::size_t level, bool is_first) {
    if (!is_first) {
      require_token('{');
    }
    const bool is_innermost = level + 1 == lengths_.size();
    std::int64_t length = 0;
    do {
      if (is_innermost) {
        check_value_size(elements_.size() * sizeof(Value));
        elements_.push_back(consume_element());
      } else {
        consume_subarray(level + 1, is_first && length == 0);
      }
      ++length;
    } while (consume_token(','));
    require_token('}');
    if (std::exchange(lengths_[level], length) != length && !is_first) {
      throw_malformed();
    }
  }

  char read_character() {
    if (input_.empty()) {
      throw_malformed();
    }
    const char character = input_[0];
    input_.remove_prefix(1);
    return character;
  }

  Value consume_element() {
    element_.clear();
    if (consume_token('"')) {
      for (char character = read_character(); character != '"'; character = read_character()) {
        element_ += character == '\\' ? read_character() : character;
      }
      return Value::from_string(element_);
    }
    std::size_t significant_size = 0;
    bool has_escape = false;
    while (!input_.starts_with(',') && !input_.starts_with('}')) {
      const char character = read_character();
      if (character == '"' || character == '{') {
        throw_malformed();
      }
      has_escape |= character == '\\';
      element_ += character == '\\' ? read_character() : character;
      significant_size = is_whitespace(character) ? significant_size : element_.size();
    }
    if (significant_size == 0) {
      throw_malformed();
    }
    element_.resize(significant_size);
    return !has_escape && is_null_keyword(element_) ? Value() : Value::from_string(element_);
  }

  std::string_view text_;
  std::string_view input_;
  std::string element_;
  std::vector<Value> elements_;
  std::vector<std::int64_t> lengths_;
};

bool contains_special_character(std::string_view text, std::string_view special_characters) {
  return std::ranges::any_of(text, [special_characters](char character) {
    return is_whitespace(character) || special_characters.find(character) != std::string_view::npos;
  });
}

}  // namespace

Value parse_array_text(std::string_view text, Type array_type, const EvaluationContext& context) {
  const Type element_type = get_element_type(array_type);
  std::vector<Value> elements;
  if (is_vector_type(array_type)) {
    for (consume_while(text, is_whitespace); !text.empty(); consume_while(text, is_whitespace)) {
      if (elements.size() == elements.capacity()) {
        check_value_size(2 * elements.size() * sizeof(Value));
      }
      elements.push_back(
          parse_text_value(consume_while(text, std::not_fn(is_whitespace)), element_type, context));
    }
    return Value::from_array(std::move(elements), 0);
  }
  const Value texts = ArraySplitter(text).split_elements();
  elements.reserve(texts.get_elements().size());
  for (const Value& element : texts.get_elements()) {
    elements.push_back(element.is_null()
                           ? Value()
                           : parse_text_value(element.get_string(), element_type, context));
  }
  return Value::from_array(std::move(elements), texts.list_dimensions());
}

void append_array_text(std::string& output, const Value& array, Type array_type,
                       const EvaluationContext& context) {
  const Type element_type = get_element_type(array_type);
  const std::span<const Value> elements = array.get_elements();
  if (is_vector_type(array_type)) {
    for (const Value& element : elements) {
      output += &element == elements.data() ? "" : " ";
      append_integer(output, element.get_integer());
    }
    return;
  }
  if (const std::vector<ArrayDimension> dimensions = array.list_dimensions();
      std::ranges::count(dimensions, 1, &ArrayDimension::lower_bound) != std::ssize(dimensions)) {
    output += format_dimensions(dimensions) + "=";
  }
  std::string text;
  append_nested_elements(output, array, "{}", ",", [&](const Value& element) {
    if (element.is_null()) {
      output += "NULL";
      return;
    }
    text.clear();
    append_text_value(text, element, element_type, context);
    if (!text.empty() && !is_null_keyword(text) && !contains_special_character(text, "\"\\{},")) {
      output += text;
      return;
    }
    output += '"';
    for (StepCounter steps; const char character : text) {
      steps.count_step(output.size());
      output.append(character == '"' || character == '\\' ? "\\" : "").push_back(character);
    }
    output += '"';
  });
}

Value parse_record_text(std::string_view text, Type type, const EvaluationContext& context) {
  RecordShape shape = resolve_record_shape(type, context);
  std::string_view remaining = trim_whitespace(text);
  const auto require_syntax = [&](bool is_valid) {
    if (!is_valid) {
      throw SqlError(SqlState::invalid_text_representation,
                     fmt::format("malformed record literal: \"{}\"", text))
          .with_detail(fmt::format("Expected {} fields in parentheses.", shape->size()));
    }
  };
  const auto read_character = [&] {
    require_syntax(!remaining.empty());
    return std::exchange(remaining, remaining.substr(1))[0];
  };
  require_syntax(read_character() == '(');
  std::vector<Value> fields;
  StepCounter steps;
  for (const RecordField& field : *shape) {
    require_syntax(fields.empty() || read_character() == ',');
    const std::size_t initial_size = remaining.size();
    std::string field_text;
    bool is_quoted = false;
    while (is_quoted || !(remaining.starts_with(',') || remaining.starts_with(')'))) {
      steps.count_step(field_text.size());
      const char character = read_character();
      if (character == '\\' || (character == '"' && is_quoted && remaining.starts_with('"'))) {
        field_text.push_back(read_character());
      } else if (character == '"') {
        is_quoted = !is_quoted;
      } else {
        field_text.push_back(character);
      }
    }
    if (remaining.size() == initial_size) {
      check_domain_constraints(fields.emplace_back(), field.type, context);
    } else {
      fields.push_back(parse_text_value(field_text, field.type, context));
    }
  }
  require_syntax(remaining == ")");
  return Value::from_record(std::move(fields), std::move(shape));
}

void append_record_text(std::string& output, const Value& record,
                        const EvaluationContext& context) {
  const std::span<const Value> fields = record.get_elements();
  output += '(';
  for (std::size_t index = 0; index < fields.size(); ++index) {
    output += index == 0 ? "" : ",";
    if (fields[index].is_null()) {
      continue;
    }
    const std::string text =
        format_value(fields[index], (*record.get_record_shape())[index].type, context);
    // Each level of nesting doubles the quotes.
    check_value_size(text.size());
    if (!text.empty() && !contains_special_character(text, "\"\\(),")) {
      output += text;
      continue;
    }
    output += '"';
    for (StepCounter steps; const char character : text) {
      steps.count_step(output.size());
      output.append(character == '"' || character == '\\' ? 2 : 1, character);
    }
    output += '"';
  }
  output += ')';
}

}  // namespace quorate::sql
