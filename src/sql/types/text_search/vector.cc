#include "sql/types/text_search/vector.h"

#include <algorithm>

#include "sql/types/binary_fields.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_vector_size = (std::size_t{1} << 20U) - 1;
constexpr std::size_t header_size = 8;
constexpr char positions_marker = 2;
constexpr char no_positions_marker = 3;

void normalize_positions(Lexeme& lexeme, std::size_t position_limit) {
  auto& positions = lexeme.positions;
  std::ranges::sort(positions, {},
                    [](LexemePosition item) { return std::pair(item.position, -item.weight); });
  const auto duplicates = std::ranges::unique(positions, {}, &LexemePosition::position);
  positions.resize(std::min(positions.size() - duplicates.size(), position_limit));
}

LexemePosition consume_position(std::string_view& input, std::string_view literal) {
  const std::string_view digits = consume_while(input, is_digit);
  LexemePosition result;
  for (const char digit : digits) {
    result = LexemePosition::from_number(10 * result.position + (digit - '0'));
  }
  for (; !input.empty() && input[0] != ',' && !is_whitespace(input[0]); input.remove_prefix(1)) {
    const std::optional<std::uint8_t> weight = parse_weight(input[0] == '*' ? 'A' : input[0]);
    if (!is_digit(input[0]) && (!weight || result.weight != 0)) {
      throw_search_syntax_error("tsvector", literal);
    }
    result.weight = weight.value_or(result.weight);
  }
  if (result.position == 0) {
    throw_search_syntax_error("tsvector", literal);
  }
  return result;
}

Value parse_vector(std::string_view literal, Type /*type*/, const EvaluationContext& /*context*/) {
  std::vector<Lexeme> lexemes;
  StepCounter steps;
  for (std::string_view input = literal; consume_while(input, is_whitespace), !input.empty();) {
    steps.count_step();
    Lexeme& lexeme = lexemes.emplace_back(consume_lexeme(input, ":", "tsvector", literal));
    for (char separator = ':'; consume_character(input, separator); separator = ',') {
      steps.count_step();
      lexeme.positions.push_back(consume_position(input, literal));
    }
  }
  return make_search_vector(std::move(lexemes));
}

void append_vector_text(std::string& output, const Value& value, Type /*type*/,
                        const EvaluationContext& /*context*/) {
  for (const char* separator = ""; const LexemeView& lexeme : view_lexemes(value)) {
    append_quoted_lexeme(output += std::exchange(separator, " "), lexeme.text);
    for (std::size_t index = 0; index < lexeme.count_positions(); ++index) {
      const auto [position, weight] = lexeme.get_position(index);
      output += index == 0 ? ':' : ',';
      output += std::to_string(position);
      output.append(weight != 0 ? 1 : 0, static_cast<char>('D' - weight));
    }
  }
}

Value read_binary_vector(std::string_view& input, Type /*type*/, const EvaluationContext& context) {
  std::vector<Lexeme> lexemes;
  StepCounter steps;
  for (auto lexeme_count = read_integer<std::uint32_t>(input); lexeme_count > 0; --lexeme_count) {
    steps.count_step();
    auto& positions = lexemes.emplace_back(read_binary_lexeme(input, context)).positions;
    for (auto count = read_integer<std::uint16_t>(input); count > 0; --count) {
      const unsigned bits = read_integer<std::uint16_t>(input);
      const auto item = LexemePosition::from_number(bits % (max_lexeme_position + 1),
                                                    static_cast<std::uint8_t>(bits >> 14U));
      if (!positions.empty() && item.position <= positions.back().position) {
        throw_invalid_binary("the positions of a lexeme are not ascending");
      }
      positions.push_back(item);
    }
  }
  return make_search_vector(std::move(lexemes));
}

void append_binary_vector(std::string& output, const Value& value, Type /*type*/,
                          const EvaluationContext& context) {
  const LexemeViews lexemes = view_lexemes(value);
  write_integer<std::uint32_t>(output, lexemes.size());
  for (const LexemeView& lexeme : lexemes) {
    append_binary_lexeme(output, lexeme.text, context);
    write_integer<std::uint16_t>(output, lexeme.count_positions());
    for (std::size_t index = 0; index < lexeme.count_positions(); ++index) {
      const auto [position, weight] = lexeme.get_position(index);
      write_integer<std::uint16_t>(output, weight * (max_lexeme_position + 1) + position);
    }
  }
}

}  // namespace

const TextFormat text_formats::tsvector{parse_vector, append_vector_text};
const BinaryFormat binary_formats::tsvector{read_binary_vector, append_binary_vector};

LexemePosition LexemeView::get_position(std::size_t index) const {
  std::string_view bytes = encoded_positions.substr(2 * index);
  const unsigned bits = UINT16_MAX - read_integer<std::uint16_t>(bytes);
  return {static_cast<std::uint16_t>(bits / 4), static_cast<std::uint8_t>(bits % 4)};
}

Value make_search_vector(std::vector<Lexeme> lexemes, std::size_t position_limit) {
  std::vector<Lexeme*> sorted(lexemes.size());
  std::ranges::transform(lexemes, sorted.begin(), [](Lexeme& lexeme) { return &lexeme; });
  StepCounter steps;
  std::ranges::sort(sorted, [&](const Lexeme* left, const Lexeme* right) {
    steps.count_step();
    return left->text < right->text;
  });
  std::string bytes(header_size, '\0');
  // As PostgreSQL stores the lexemes and positions, because it sorts and limits by that size.
  std::size_t data_size = 0;
  std::size_t lexeme_count = 0;
  for (auto next = sorted.begin(); next != sorted.end(); ++lexeme_count) {
    Lexeme& lexeme = **next;
    for (++next; next != sorted.end() && (*next)->text == lexeme.text; ++next) {
      std::ranges::copy((*next)->positions, std::back_inserter(lexeme.positions));
    }
    normalize_positions(lexeme, position_limit);
    if (lexeme.text.size() > max_lexeme_size) {
      throw_sql_error(SqlState::program_limit_exceeded, "word is too long ({} bytes, max {} bytes)",
                      lexeme.text.size(), max_lexeme_size);
    }
    bytes += lexeme.positions.empty() ? no_positions_marker : positions_marker;
    (bytes += lexeme.text) += '\0';
    data_size += lexeme.text.size();
    if (!lexeme.positions.empty()) {
      data_size += data_size % 2 + 2 + 2 * lexeme.positions.size();
      write_integer<std::uint8_t>(bytes, max_position_count - lexeme.positions.size());
    }
    for (const auto [position, weight] : lexeme.positions) {
      write_integer<std::uint16_t>(bytes, UINT16_MAX - (4 * position + weight));
    }
  }
  if (data_size > max_vector_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "string is too long for tsvector ({} bytes, max {} bytes)", data_size,
                    max_vector_size);
  }
  std::string header;
  write_integer<std::uint32_t>(header, 4 * lexeme_count + data_size);
  write_integer<std::uint32_t>(header, lexeme_count);
  return Value::from_string(bytes.replace(0, header_size, header));
}

LexemeViews view_lexemes(const Value& vector) {
  std::string_view input = vector.get_string().substr(header_size / 2);
  LexemeViews lexemes(read_integer<std::uint32_t>(input));
  for (LexemeView& lexeme : lexemes) {
    const bool has_positions = input[0] == positions_marker;
    lexeme.text = input.substr(1, input.find('\0') - 1);
    input.remove_prefix(lexeme.text.size() + 2);
    if (has_positions) {
      const std::size_t count = max_position_count - read_integer<std::uint8_t>(input);
      lexeme.encoded_positions = read_bytes(input, 2 * count);
    }
  }
  return lexemes;
}

std::vector<Lexeme> list_lexemes(const Value& vector) {
  std::vector<Lexeme> lexemes;
  for (const LexemeView& view : view_lexemes(vector)) {
    Lexeme& lexeme = lexemes.emplace_back(std::string(view.text));
    while (lexeme.positions.size() < view.count_positions()) {
      lexeme.positions.push_back(view.get_position(lexeme.positions.size()));
    }
  }
  return lexemes;
}

std::span<const LexemeView> find_lexemes(std::span<const LexemeView> lexemes, std::string_view text,
                                         bool is_prefix) {
  const auto first = std::ranges::lower_bound(lexemes, text, {}, &LexemeView::text);
  return {first, std::find_if_not(first, lexemes.end(), [&](const LexemeView& lexeme) {
            return is_prefix ? lexeme.text.starts_with(text) : lexeme.text == text;
          })};
}

std::optional<std::uint8_t> parse_weight(char letter) {
  const std::size_t index = std::string_view("DCBAdcba").find(letter);
  return index != std::string_view::npos ? std::optional<std::uint8_t>(index % 4) : std::nullopt;
}

std::string consume_lexeme(std::string_view& input, std::string_view delimiters,
                           std::string_view type_name, std::string_view literal) {
  const bool is_quoted = consume_character(input, '\'');
  std::string text;
  const auto consume_end = [&] {
    return is_quoted ? consume_character(input, '\'') && !input.starts_with('\'')
                     : input.empty() || is_whitespace(input[0]) ||
                           (!text.empty() && delimiters.find(input[0]) != std::string_view::npos);
  };
  for (StepCounter steps; !consume_end(); input.remove_prefix(1)) {
    steps.count_step();
    std::ignore = consume_character(input, '\\');
    if (input.empty()) {
      throw_search_syntax_error(type_name, literal);
    }
    text += input[0];
  }
  if (text.empty()) {
    throw_search_syntax_error(type_name, literal);
  }
  return text;
}

void append_quoted_lexeme(std::string& output, std::string_view text) {
  output += '\'';
  for (const char byte : text) {
    output.append(byte == '\'' || byte == '\\' ? 2 : 1, byte);
  }
  output += '\'';
}

std::string read_binary_lexeme(std::string_view& input, const EvaluationContext& context) {
  const Value text = parse_client_text(read_bytes(input, input.find('\0')), types::text, context);
  input.remove_prefix(1);
  return std::string(text.get_string());
}

void append_binary_lexeme(std::string& output, std::string_view text,
                          const EvaluationContext& context) {
  append_client_text(output, Value::from_string(text), types::text, context);
  output += '\0';
}

void throw_search_syntax_error(std::string_view type_name, std::string_view literal) {
  throw_sql_error(SqlState::syntax_error, "syntax error in {}: \"{}\"", type_name,
                  truncate_text(literal, 1000));
}

}  // namespace quorate::sql
