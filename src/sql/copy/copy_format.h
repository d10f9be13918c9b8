#pragma once

// COPY's text and CSV formats, independent of tables and connections.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace quorate::sql {

// A longer input record is refused with 54000.
inline constexpr std::size_t max_copy_record_size = std::size_t{256} << 20U;

struct CopyFormat {
  bool is_csv = false;
  char delimiter = '\t';
  std::string null_marker = "\\N";
  char quote = '"';
  char escape = '"';
};

struct CopyField {
  // Without quotes and escapes.
  std::string_view text;
  // Whether the input, before unescaping, was the null marker.
  bool is_null = false;
};

// The unconsumed part of a stream of arbitrary chunks.
class CopyInput {
 public:
  // Returns the next chunk, or nullopt at the end. It is not called after that.
  using ChunkSource = std::function<std::optional<std::string_view>()>;

  explicit CopyInput(ChunkSource read_chunk) : read_chunk_(std::move(read_chunk)) {}

  // Makes the byte at `offset` available, or returns false if the stream ends before it.
  bool require_byte(std::size_t offset) {
    return start_ + offset < buffer_.size() || read_more(offset);
  }
  [[nodiscard]] char get_byte(std::size_t offset) const { return buffer_[start_ + offset]; }
  [[nodiscard]] std::string_view get_available_bytes() const {
    return std::string_view(buffer_).substr(start_);
  }
  // The bytes are available. The result is valid until the next call of require_byte().
  std::string_view consume_bytes(std::size_t byte_count) {
    return std::string_view(buffer_).substr(std::exchange(start_, start_ + byte_count), byte_count);
  }
  void discard_remaining_chunks();

 private:
  bool read_more(std::size_t offset);

  ChunkSource read_chunk_;
  std::string buffer_;
  std::size_t start_ = 0;
  bool is_finished_ = false;
};

// Splits a stream into records. Throws SqlError on malformed input.
class CopyReader {
 public:
  CopyReader(CopyFormat format, CopyInput::ChunkSource read_chunk)
      : format_(std::move(format)), input_(std::move(read_chunk)) {}

  // Returns false at the end of the data, having consumed the whole stream.
  [[nodiscard]] bool read_record();
  // Valid until the next call of read_record().
  [[nodiscard]] std::string_view get_record() const { return record_; }
  // One-based; the last line of the current record.
  [[nodiscard]] std::uint64_t get_line_number() const { return line_number_; }

 private:
  enum class LineEnding : std::uint8_t { unknown, line_feed, carriage_return, both };

  bool is_end_marker(std::size_t offset);
  std::size_t consume_line_ending(std::size_t offset);

  CopyFormat format_;
  CopyInput input_;
  bool is_data_finished_ = false;
  LineEnding line_ending_ = LineEnding::unknown;
  std::uint64_t line_number_ = 0;
  std::string_view record_;
};

// Splits a record into fields. Throws SqlError on malformed input.
class CopyFieldSplitter {
 public:
  explicit CopyFieldSplitter(CopyFormat format) : format_(std::move(format)) {}

  // Returns at most `max_field_count` fields, which are valid until the next call.
  [[nodiscard]] const std::vector<CopyField>& split_fields(std::string_view record,
                                                           std::size_t max_field_count);

 private:
  CopyField read_text_field(std::size_t& offset);
  CopyField read_csv_field(std::size_t& offset);

  CopyFormat format_;
  std::string_view record_;
  std::string unescaped_;
  std::vector<CopyField> fields_;
};

// Appends a value that is not NULL. `forces_quotes` applies to CSV only.
void append_copy_field(std::string& line, std::string_view text, const CopyFormat& format,
                       bool forces_quotes);

}  // namespace quorate::sql
