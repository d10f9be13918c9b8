#include "sql/copy/copy_format.h"

#include <bit>
#include <cstring>

#include <absl/strings/ascii.h>

#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

constexpr std::string_view control_characters = "\b\f\n\r\t\v";
constexpr std::string_view control_letters = "bfnrtv";

bool is_line_break(char byte) {
  return byte == '\n' || byte == '\r';
}

// The offset of the first of `bytes` in `text` from `offset` on, or the size of `text`. Unlike
// find_first_of(), it tests many bytes per instruction.
std::size_t find_any_byte(std::string_view text, std::size_t offset, auto... bytes) {
  static_assert(std::endian::native == std::endian::little);
  using Block = char __attribute__((vector_size(16)));
  for (Block block; offset + sizeof(Block) <= text.size(); offset += sizeof(Block)) {
    std::memcpy(&block, &text[offset], sizeof(Block));
    if (const auto matches = std::bit_cast<__uint128_t>(((block == bytes) | ...)); matches != 0) {
      return offset + static_cast<std::size_t>(__builtin_ctzg(matches)) / 8;
    }
  }
  while (offset < text.size() && ((text[offset] != bytes) && ...)) {
    ++offset;
  }
  return offset;
}

// Consumes up to `max_digit_count` digits of `base`, and returns their value if there was any.
std::optional<char> read_escaped_number(std::string_view text, std::size_t& offset, unsigned base,
                                        int max_digit_count) {
  const std::string_view digits = std::string_view("0123456789abcdef").substr(0, base);
  std::optional<unsigned> value;
  for (; max_digit_count > 0 && offset < text.size(); --max_digit_count, ++offset) {
    const std::size_t digit = digits.find(absl::ascii_tolower(text[offset]));
    if (digit == std::string_view::npos) {
      break;
    }
    value = value.value_or(0) * base + digit;
  }
  return value ? std::optional(static_cast<char>(*value)) : std::nullopt;
}

// `offset` is after a backslash and before the end of `text`.
char read_escape(std::string_view text, std::size_t& offset) {
  if (const std::optional<char> byte = read_escaped_number(text, offset, 8, 3)) {
    return *byte;
  }
  const char letter = text[offset++];
  if (letter == 'x') {
    return read_escaped_number(text, offset, 16, 2).value_or(letter);
  }
  const std::size_t index = control_letters.find(letter);
  return index != std::string_view::npos ? control_characters[index] : letter;
}

}  // namespace

bool CopyInput::read_more(std::size_t offset) {
  if (offset > max_copy_record_size) {
    throw_sql_error(SqlState::program_limit_exceeded, "COPY record exceeds the limit of {} bytes",
                    max_copy_record_size);
  }
  buffer_.erase(0, std::exchange(start_, 0));
  while (offset >= buffer_.size() && !is_finished_) {
    const std::optional<std::string_view> chunk = read_chunk_();
    is_finished_ = !chunk;
    // A record that lacks its closing quote takes up the rest of the input.
    if (const std::size_t size = buffer_.size() + chunk.value_or("").size();
        size > buffer_.capacity()) {
      EvaluationScope::check_limits(std::max(size, 2 * buffer_.capacity()));
    }
    buffer_.append(chunk.value_or(""));
  }
  return offset < buffer_.size();
}

void CopyInput::discard_remaining_chunks() {
  while (!is_finished_) {
    is_finished_ = !read_chunk_();
  }
}

// `offset` is at a backslash.
bool CopyReader::is_end_marker(std::size_t offset) {
  if (!input_.require_byte(offset + 1) || input_.get_byte(offset + 1) != '.') {
    return false;
  }
  const auto peek_byte = [this](std::size_t byte_offset) {
    return input_.require_byte(byte_offset) ? input_.get_byte(byte_offset) : '\0';
  };
  const bool expects_both = line_ending_ == LineEnding::both;
  const char last_byte = peek_byte(offset + (expects_both ? 3 : 2));
  if (!is_line_break(last_byte) || (expects_both && peek_byte(offset + 2) != '\r')) {
    if (!format_.is_csv) {
      throw_sql_error(SqlState::bad_copy_file_format, "end-of-copy marker corrupt");
    }
    return false;
  }
  // Otherwise data that only looks like the marker would drop the rest of the input.
  if (line_ending_ != LineEnding::unknown &&
      (last_byte == '\r') != (line_ending_ == LineEnding::carriage_return)) {
    throw_sql_error(SqlState::bad_copy_file_format,
                    "end-of-copy marker does not match previous newline style");
  }
  return true;
}

// Every line must end like the first. Returns the offset after the line ending.
std::size_t CopyReader::consume_line_ending(std::size_t offset) {
  LineEnding ending = LineEnding::line_feed;
  if (input_.get_byte(offset) == '\r') {
    const bool has_line_feed = line_ending_ != LineEnding::carriage_return &&
                               input_.require_byte(offset + 1) &&
                               input_.get_byte(offset + 1) == '\n';
    ending = has_line_feed ? LineEnding::both : LineEnding::carriage_return;
  }
  if (line_ending_ != LineEnding::unknown && ending != line_ending_) {
    throw SqlError(SqlState::bad_copy_file_format,
                   fmt::format("{} {} found in data", format_.is_csv ? "unquoted" : "literal",
                               ending == LineEnding::line_feed ? "newline" : "carriage return"))
        .with_hint(
            format_.is_csv
                ? "End every line like the first, and quote fields that contain line breaks."
                : R"(End every line like the first, and write line breaks as "\n" and "\r".)");
  }
  line_ending_ = ending;
  return offset + (ending == LineEnding::both ? 2 : 1);
}

bool CopyReader::read_record() {
  ++line_number_;
  record_ = {};
  bool is_quoted = false;
  std::size_t size = 0;
  for (; !is_data_finished_; ++size) {
    size = find_any_byte(input_.get_available_bytes(), size, '\n', '\r', '\\', format_.quote,
                         format_.escape);
    if (!input_.require_byte(size)) {
      is_data_finished_ = true;
      break;
    }
    const char byte = input_.get_byte(size);
    if (is_line_break(byte)) {
      if (!is_quoted) {
        record_ = input_.consume_bytes(consume_line_ending(size)).substr(0, size);
        return true;
      }
      line_number_ += byte == (line_ending_ == LineEnding::carriage_return ? '\r' : '\n') ? 1 : 0;
    } else if (byte == '\\' && (!format_.is_csv || size == 0) && is_end_marker(size)) {
      is_data_finished_ = true;
      break;
    } else if (!format_.is_csv) {
      size += byte == '\\' && input_.require_byte(size + 1) ? 1 : 0;
    } else if (is_quoted && byte == format_.escape && input_.require_byte(size + 1) &&
               (input_.get_byte(size + 1) == format_.quote ||
                input_.get_byte(size + 1) == format_.escape)) {
      ++size;
    } else if (byte == format_.quote) {
      is_quoted = !is_quoted;
    }
  }
  record_ = input_.consume_bytes(size);
  input_.discard_remaining_chunks();
  return size > 0;
}

const std::vector<CopyField>& CopyFieldSplitter::split_fields(std::string_view record,
                                                              std::size_t max_field_count) {
  record_ = record;
  fields_.clear();
  // Unescaping never lengthens the text, so earlier fields stay valid.
  unescaped_.clear();
  unescaped_.reserve(record_.size());
  for (std::size_t offset = 0; offset <= record_.size() && fields_.size() < max_field_count;
       ++offset) {
    const std::size_t start = offset;
    const char special_byte = format_.is_csv ? format_.quote : '\\';
    offset = find_any_byte(record_, offset, format_.delimiter, special_byte);
    if (offset < record_.size() && record_[offset] == special_byte) {
      offset = start;
      fields_.push_back(format_.is_csv ? read_csv_field(offset) : read_text_field(offset));
    } else {
      const std::string_view text = record_.substr(start, offset - start);
      fields_.push_back({text, text == format_.null_marker});
    }
  }
  return fields_;
}

CopyField CopyFieldSplitter::read_text_field(std::size_t& offset) {
  const std::size_t start = offset;
  const std::size_t output_start = unescaped_.size();
  // Excludes a backslash that ends the record.
  std::size_t end = offset;
  while (offset < record_.size() && record_[offset] != format_.delimiter) {
    const char byte = record_[offset++];
    if (byte != '\\') {
      unescaped_.push_back(byte);
    } else if (offset < record_.size()) {
      unescaped_.push_back(read_escape(record_, offset));
    } else {
      break;
    }
    end = offset;
  }
  return {std::string_view(unescaped_).substr(output_start),
          record_.substr(start, end - start) == format_.null_marker};
}

CopyField CopyFieldSplitter::read_csv_field(std::size_t& offset) {
  const std::size_t output_start = unescaped_.size();
  bool is_quoted = false;
  while (offset < record_.size() && (is_quoted || record_[offset] != format_.delimiter)) {
    const char byte = record_[offset++];
    if (is_quoted && byte == format_.escape && offset < record_.size() &&
        (record_[offset] == format_.quote || record_[offset] == format_.escape)) {
      unescaped_.push_back(record_[offset++]);
    } else if (byte == format_.quote) {
      is_quoted = !is_quoted;
    } else {
      unescaped_.push_back(byte);
    }
  }
  if (is_quoted) {
    throw_sql_error(SqlState::bad_copy_file_format, "unterminated CSV quoted field");
  }
  return {std::string_view(unescaped_).substr(output_start), false};
}

void append_copy_field(std::string& line, std::string_view text, const CopyFormat& format,
                       bool forces_quotes) {
  if (!format.is_csv) {
    for (const char byte : text) {
      if (byte >= '\b' && byte <= '\r') {
        line.push_back('\\');
        line.push_back(control_letters[control_characters.find(byte)]);
        continue;
      }
      if (byte == '\\' || byte == format.delimiter) {
        line.push_back('\\');
      }
      line.push_back(byte);
    }
    return;
  }
  const char special_bytes[] = {format.delimiter, format.quote, '\n', '\r'};
  if (!forces_quotes && text != format.null_marker &&
      text.find_first_of(special_bytes, 0, sizeof(special_bytes)) == std::string_view::npos) {
    line.append(text);
    return;
  }
  line.push_back(format.quote);
  for (const char byte : text) {
    if (byte == format.quote || byte == format.escape) {
      line.push_back(format.escape);
    }
    line.push_back(byte);
  }
  line.push_back(format.quote);
}

}  // namespace quorate::sql
