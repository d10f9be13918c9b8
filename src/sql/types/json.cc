#include "sql/types/json.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <iterator>

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <fmt/format.h>

#include "sql/types/evaluation_scope.h"
#include "sql/types/numeric.h"
#include "sql/types/sql_error.h"
#include "sql/types/stack_check.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using ErrorCode = boost::json::error_code;
using StringPart = boost::json::string_view;

// Receives Boost.JSON's parser events and passes whole tokens to `Listener`.
template <typename Listener>
struct TokenHandler {
  static constexpr std::size_t max_object_size = max_value_size;
  static constexpr std::size_t max_array_size = max_value_size;
  static constexpr std::size_t max_key_size = max_value_size;
  static constexpr std::size_t max_string_size = max_value_size;

  Listener listener;
  std::string token;

  bool add_part(StringPart part) {
    // A string with escapes arrives in many parts.
    EvaluationScope::check_allocation(token.size() + part.size());
    token.append(part.data(), part.size());
    return true;
  }
  bool finish_token(StringPart part, void (Listener::*receive)(const std::string&)) {
    add_part(part);
    (listener.*receive)(token);
    token.clear();
    if (has_time_slice_expired_after(1)) [[unlikely]] {
      EvaluationScope::check_interrupts();
    }
    return true;
  }
  bool on_document_begin(ErrorCode&) { return true; }
  bool on_document_end(ErrorCode&) { return true; }
  bool on_object_begin(ErrorCode&) { return finish_token("{", &Listener::open_container); }
  bool on_array_begin(ErrorCode&) { return finish_token("[", &Listener::open_container); }
  bool on_object_end(std::size_t, ErrorCode&) {
    return finish_token("}", &Listener::close_container);
  }
  bool on_array_end(std::size_t, ErrorCode&) {
    return finish_token("]", &Listener::close_container);
  }
  bool on_key_part(StringPart part, std::size_t, ErrorCode&) { return add_part(part); }
  bool on_key(StringPart part, std::size_t, ErrorCode&) {
    return finish_token(part, &Listener::add_key);
  }
  bool on_string_part(StringPart part, std::size_t, ErrorCode&) { return add_part(part); }
  bool on_string(StringPart part, std::size_t, ErrorCode&) {
    return finish_token(part, &Listener::add_string);
  }
  bool on_number_part(StringPart part, ErrorCode&) { return add_part(part); }
  bool on_int64(std::int64_t, StringPart part, ErrorCode&) {
    return finish_token(part, &Listener::add_number);
  }
  bool on_uint64(std::uint64_t, StringPart part, ErrorCode&) {
    return finish_token(part, &Listener::add_number);
  }
  bool on_double(double, StringPart part, ErrorCode&) {
    return finish_token(part, &Listener::add_number);
  }
  bool on_bool(bool value, ErrorCode&) {
    return finish_token(value ? "true" : "false", &Listener::add_literal);
  }
  bool on_null(ErrorCode&) { return finish_token("null", &Listener::add_literal); }
  bool on_comment_part(StringPart, ErrorCode&) { return true; }
  bool on_comment(StringPart, ErrorCode&) { return true; }
};

template <typename Listener>
Listener parse_tokens(std::string_view text) {
  check_stack_space();
  boost::json::parse_options options;
  options.max_depth = max_json_depth;
  boost::json::basic_parser<TokenHandler<Listener>> parser(options);
  ErrorCode error;
  const std::size_t parsed_size = parser.write_some(false, text.data(), text.size(), error);
  if (error == boost::json::error::too_deep) {
    throw_sql_error(SqlState::statement_too_complex, "JSON nesting depth exceeds the maximum of {}",
                    max_json_depth);
  }
  if (error || parsed_size != text.size()) {
    throw SqlError(SqlState::invalid_text_representation, "invalid input syntax for type json")
        .with_detail(fmt::format("At byte {}: {}.", parsed_size,
                                 error ? error.message() : "expected end of input"));
  }
  return std::move(parser.handler().listener);
}

struct Validator {
  void open_container(const std::string&) {}
  void close_container(const std::string&) {}
  void add_key(const std::string&) {}
  void add_string(const std::string&) {}
  void add_number(const std::string&) {}
  void add_literal(const std::string&) {}
};

void reject_zero_character(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    throw_zero_character();
  }
}

// Writes tokens in input order, and reorders an object's members when it closes, if they need it.
class Normalizer {
 public:
  void open_container(const std::string& bracket) {
    start_value();
    output_ += bracket;
    containers_.push_back({bracket == "{", output_.size(), members_.size()});
  }
  void close_container(const std::string& bracket) {
    const Container container = containers_.back();
    containers_.pop_back();
    if (members_.size() > container.first_member_index) {
      members_.back().end_offset = output_.size();
      sort_members(container);
      members_.resize(container.first_member_index);
    }
    output_ += bracket;
  }
  void add_key(const std::string& key) {
    reject_zero_character(key);
    if (members_.size() > containers_.back().first_member_index) {
      members_.back().end_offset = output_.size();
      output_ += ", ";
    }
    members_.push_back({key, output_.size()});
    append_json_string(output_, key);
    output_ += ": ";
  }
  void add_string(const std::string& text) {
    reject_zero_character(text);
    start_value();
    append_json_string(output_, text);
  }
  void add_number(const std::string& text) {
    start_value();
    append_numeric(output_, parse_numeric(text));
    check_value_size(output_.size());
  }
  void add_literal(const std::string& text) {
    start_value();
    output_ += text;
  }
  [[nodiscard]] const std::string& get_output() const { return output_; }

 private:
  struct Container {
    bool is_object;
    std::size_t content_offset;
    std::size_t first_member_index;
  };
  struct Member {
    std::string key;
    std::size_t start_offset = 0;
    std::size_t end_offset = 0;
  };

  void start_value() {
    if (!containers_.empty() && !containers_.back().is_object &&
        output_.size() > containers_.back().content_offset) {
      output_ += ", ";
    }
  }

  void sort_members(const Container& container) {
    const auto is_before = [](const Member& left, const Member& right) {
      return left.key.size() != right.key.size() ? left.key.size() < right.key.size()
                                                 : left.key < right.key;
    };
    const std::span<Member> members = std::span(members_).subspan(container.first_member_index);
    if (std::ranges::adjacent_find(members, std::not_fn(is_before)) == members.end()) {
      return;
    }
    std::ranges::sort(members, [&](const Member& left, const Member& right) {
      return left.key == right.key ? left.start_offset < right.start_offset
                                   : is_before(left, right);
    });
    std::string content;
    for (std::size_t index = 0; index < members.size(); ++index) {
      const Member& member = members[index];
      if (index + 1 == members.size() || members[index + 1].key != member.key) {
        content.append(content.empty() ? "" : ", ")
            .append(output_, member.start_offset, member.end_offset - member.start_offset);
      }
    }
    output_.replace(container.content_offset, std::string::npos, content);
  }

  std::string output_;
  std::vector<Container> containers_;
  std::vector<Member> members_;
};

constexpr std::size_t block_size = 16;
using Block = char __attribute__((vector_size(block_size)));

Block load_block(const char* bytes) {
  Block block;
  std::memcpy(&block, bytes, sizeof(block));
  return block;
}

// Bit i is set if element i of a comparison of blocks is true.
unsigned make_bit_mask(auto comparison) {
  using Bits = bool __attribute__((ext_vector_type(block_size)));
  return std::bit_cast<std::uint16_t>(__builtin_convertvector(comparison, Bits));
}

// The offset just past the string that opens at `offset`.
std::size_t find_string_end(std::string_view json, std::size_t offset) {
  for (++offset; offset + block_size <= json.size(); offset += block_size) {
    const Block block = load_block(&json[offset]);
    if (const unsigned matches = make_bit_mask((block == '"') | (block == '\\')); matches != 0) {
      offset += std::countr_zero(matches);
      break;
    }
  }
  for (; json[offset] != '"'; ++offset) {
    offset += json[offset] == '\\' ? 1 : 0;
  }
  return offset + 1;
}

// Follows the brackets and strings inside the container that `json` starts with.
struct StructureScanner {
  // Stops at end_offset, one byte later if that is escaped, or just past the container.
  void scan_until(std::size_t end_offset) {
    while (offset < end_offset && depth > 0) {
      const std::size_t size = std::min(block_size, end_offset - offset);
      if (!try_scan_block(size)) {
        scan_bytes(offset + size);
      }
    }
  }

  bool try_scan_block(std::size_t size) {
    if (offset + block_size > json.size()) {
      return false;
    }
    const Block block = load_block(&json[offset]);
    if (make_bit_mask(block == '\\') != 0) {
      return false;
    }
    // Each bit becomes the parity of the quotes up to it.
    unsigned string_bits = make_bit_mask(block == '"') ^ (is_in_string ? 1U : 0U);
    for (unsigned shift = 1; shift < block_size; shift *= 2) {
      string_bits ^= string_bits << shift;
    }
    // Square brackets differ from braces only in this bit.
    const Block folded = block | '\x20';
    const unsigned opening_bits = make_bit_mask(folded == '{');
    for (unsigned bits =
             (opening_bits | make_bit_mask(folded == '}')) & ~string_bits & ((1U << size) - 1);
         bits != 0; bits &= bits - 1) {
      const int index = std::countr_zero(bits);
      depth += (opening_bits >> index & 1U) != 0 ? 1 : -1;
      if (depth == 0) {
        size = index + 1;
        break;
      }
    }
    is_in_string = (string_bits >> (size - 1) & 1U) != 0;
    offset += size;
    return true;
  }

  void scan_bytes(std::size_t end_offset) {
    while (offset < end_offset && depth > 0) {
      const char character = json[offset++];
      if (character == '"') {
        is_in_string = !is_in_string;
      } else if (is_in_string) {
        offset += character == '\\' ? 1 : 0;
      } else {
        depth += static_cast<int>(character == '[' || character == '{') -
                 static_cast<int>(character == ']' || character == '}');
      }
    }
  }

  std::string_view json;
  std::size_t offset = 1;
  int depth = 1;
  bool is_in_string = false;
};

// As find_substring(), whose preparation takes longer than the search of a small document.
// `prefix` is a quoted key, a colon and a space.
std::size_t find_member_prefix(std::string_view json, std::string_view prefix, std::size_t offset) {
  if (prefix.size() > 2 * block_size) {
    return find_substring(json, prefix, offset);
  }
  const std::size_t colon_offset = prefix.size() - 2;
  for (; offset + colon_offset + block_size <= json.size(); offset += block_size) {
    const auto match_byte = [&](std::size_t index) {
      return load_block(&json[offset + index]) == prefix[index];
    };
    // The key's first and last byte, and the colon.
    for (unsigned bits =
             make_bit_mask(match_byte(1) & match_byte(colon_offset - 2) & match_byte(colon_offset));
         bits != 0; bits &= bits - 1) {
      if (const std::size_t start = offset + std::countr_zero(bits);
          json.substr(start).starts_with(prefix)) {
        return start;
      }
    }
  }
  for (; offset + prefix.size() <= json.size(); ++offset) {
    if (json[offset + colon_offset] == ':' && json.substr(offset).starts_with(prefix)) {
      return offset;
    }
  }
  return std::string_view::npos;
}

// Precondition: `input` continues at least to the bracket that closes the enclosing container.
std::string_view consume_value(std::string_view& input) {
  if (input[0] != '"' && !is_json_container(input)) {
    return consume_while(input, [](char character) {
      return character != ',' && character != ']' && character != '}' && !is_whitespace(character);
    });
  }
  std::size_t offset = 0;
  if (input[0] == '"') {
    offset = find_string_end(input, 0);
  } else {
    StructureScanner scanner{input};
    scanner.scan_until(input.size());
    offset = scanner.offset;
  }
  const std::string_view value = input.substr(0, offset);
  input.remove_prefix(offset);
  return value;
}

void skip_punctuation(std::string_view& input) {
  consume_while(input, [](char character) {
    return character == ',' || character == ':' || is_whitespace(character);
  });
}

}  // namespace

void throw_zero_character() {
  throw SqlError(SqlState::untranslatable_character, "unsupported Unicode escape sequence")
      .with_detail("\\u0000 cannot be converted to text.");
}

void validate_json(std::string_view text) {
  parse_tokens<Validator>(text);
}

Value parse_jsonb(std::string_view text) {
  return Value::from_string(parse_tokens<Normalizer>(text).get_output(), ValueKind::jsonb);
}

void append_json_string(std::string& output, std::string_view text) {
  static constexpr std::string_view escaped_characters = "\"\\\b\f\n\r\t";
  static constexpr std::string_view escape_letters = "\"\\bfnrt";
  // Otherwise the closing quote could reallocate a large text.
  if (text.size() >= EvaluationScope::large_value_size) [[unlikely]] {
    EvaluationScope::check_limits(output.size() + text.size());
    output.reserve(output.size() + text.size() + 2);
  }
  output += '"';
  for (StepCounter steps;; steps.count_step(output.size())) {
    output += consume_while(text, [](char character) {
      return static_cast<unsigned char>(character) >= 0x20 && character != '"' && character != '\\';
    });
    if (text.empty()) {
      break;
    }
    if (const std::size_t index = escaped_characters.find(text[0]); index != std::string::npos) {
      output.append("\\").push_back(escape_letters[index]);
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<int>(text[0]));
    }
    text.remove_prefix(1);
  }
  output += '"';
}

JsonKind get_json_kind(std::string_view json) {
  switch (json[0]) {
    case '{':
      return JsonKind::object;
    case '[':
      return JsonKind::array;
    case '"':
      return JsonKind::string;
    case 't':
    case 'f':
      return JsonKind::boolean;
    case 'n':
      return JsonKind::null;
    default:
      return JsonKind::number;
  }
}

std::string_view get_json_kind_name(JsonKind kind) {
  static constexpr std::string_view names[] = {"null",    "string", "number",
                                               "boolean", "array",  "object"};
  return names[static_cast<std::size_t>(kind)];
}

std::string decode_json_string(std::string_view json) {
  if (json.find('\\') == std::string_view::npos) {
    return std::string(json.substr(1, json.size() - 2));
  }
  std::string text(boost::json::parse(StringPart(json.data(), json.size())).as_string());
  reject_zero_character(text);
  return text;
}

std::optional<JsonChild> JsonCursor::read_child() {
  skip_punctuation(input_);
  if (input_[0] == ']' || input_[0] == '}') {
    return std::nullopt;
  }
  JsonChild child;
  if (is_object_) {
    child.key = consume_value(input_);
    skip_punctuation(input_);
  }
  child.value = consume_value(input_);
  return child;
}

std::vector<JsonChild> list_json_children(std::string_view container) {
  std::vector<JsonChild> children;
  JsonCursor cursor(container);
  while (const std::optional<JsonChild> child = cursor.read_child()) {
    if (children.size() == children.capacity()) {
      EvaluationScope::check_limits(2 * children.size() * sizeof(JsonChild));
    }
    children.push_back(*child);
  }
  return children;
}

std::int64_t count_json_children(std::string_view container) {
  std::int64_t child_count = 0;
  for (JsonCursor cursor(container); cursor.read_child();) {
    ++child_count;
  }
  return child_count;
}

bool is_json_key_equal(std::string_view quoted_key, std::string_view key) {
  return quoted_key.find('\\') != std::string_view::npos
             ? decode_json_string(quoted_key) == key
             : quoted_key.substr(1, quoted_key.size() - 2) == key;
}

std::optional<std::string_view> find_json_member(std::string_view json, std::string_view key) {
  std::optional<std::string_view> result;
  if (get_json_kind(json) == JsonKind::object) {
    JsonCursor cursor(json);
    while (const std::optional<JsonChild> child = cursor.read_child()) {
      if (is_json_key_equal(child->key, key)) {
        result = child->value;
      }
    }
  }
  return result;
}

// In normalized text a key has one spelling, so a substring search finds its candidates.
std::optional<std::string_view> find_jsonb_member(std::string_view jsonb, std::string_view key) {
  if (get_json_kind(jsonb) != JsonKind::object) {
    return std::nullopt;
  }
  std::string prefix;
  append_json_string(prefix, key);
  prefix += ": ";
  StructureScanner scanner{jsonb};
  for (std::size_t offset = find_member_prefix(jsonb, prefix, 1); offset != std::string_view::npos;
       offset = find_member_prefix(jsonb, prefix, offset + 1)) {
    scanner.scan_until(offset);
    if (!scanner.is_in_string && scanner.depth == 1) {
      std::string_view rest = jsonb.substr(offset + prefix.size());
      return consume_value(rest);
    }
  }
  return std::nullopt;
}

std::optional<std::string_view> find_json_element(std::string_view json, std::int64_t index) {
  if (get_json_kind(json) != JsonKind::array) {
    return std::nullopt;
  }
  if (index < 0) {
    index += count_json_children(json);
  }
  JsonCursor cursor(json);
  while (const std::optional<JsonChild> child = cursor.read_child()) {
    if (index-- == 0) {
      return child->value;
    }
  }
  return std::nullopt;
}

}  // namespace quorate::sql
