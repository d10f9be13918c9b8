#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/prefetch.h"
#include "pgwire/byte_stream.h"
#include "sql/types/sql_error.h"

namespace quorate::pgwire {

// Bind, Query, Parse and CopyData.
inline constexpr std::size_t max_large_message_size = std::size_t{257} << 20U;
// Every other message, and every message before authentication.
inline constexpr std::size_t max_small_message_size = 10'000;
// The type and length of a command.
inline constexpr std::size_t message_header_size = 5;

// The client is sent this error with severity FATAL, and the connection ends.
struct FatalError : sql::SqlError {
  using SqlError::SqlError;
  explicit FatalError(SqlError error) : SqlError(std::move(error)) {}
};

struct Message {
  // Zero for a startup packet.
  char type = 0;
  std::string_view body;
};

// Removes the first command from `bytes`. Returns nullopt, without an effect, unless it is
// complete.
[[nodiscard]] std::optional<Message> take_message(std::string_view& bytes);

enum class Framing : std::uint8_t { startup, authentication, command };

// Splits a stream into messages. The buffer grows only as bytes arrive.
class MessageReader {
 public:
  // `check_memory`, if set, is called with the size of each large buffer. It may throw SqlError.
  explicit MessageReader(ByteStream& stream, std::function<void(std::size_t)> check_memory = {});

  // Returns nullopt if no whole message is available now. The body is valid until the next call of
  // this method. Throws FatalError for an invalid length.
  std::optional<Message> read_message(Framing framing);
  // Consumes the commands up to `end`, and the one that starts there, which it returns. They are
  // complete in get_buffered_bytes(). Earlier bodies stay valid.
  Message read_buffered_message(const char* end);
  // For the messages of a COPY. Suspends the fiber until one arrives. Its body is valid until the
  // next call of either method.
  Message wait_for_message();
  // Whether a part of the next such message has arrived. Invalidates the body of the last one.
  [[nodiscard]] bool has_input();
  // Buffers what has arrived of the current pipeline, up to a limit. The body of the last message
  // stays valid.
  void read_ahead();
  // Returns the next buffered command that has been neither read nor previewed, without consuming
  // it. It does not pass a Parse message, which changes the meaning of later ones.
  std::optional<Message> preview_message();
  // Makes preview_message() continue after `message`, which is the last one read or a buffered one.
  void skip_preview(const Message& message) {
    previewed_size_ = std::max<std::size_t>(
        previewed_size_, message.body.data() + message.body.size() - (buffer_.get() + begin_));
  }
  // Whether the last message is an Execute, and no Sync is buffered right after it.
  [[nodiscard]] bool may_continue_pipeline() const {
    return last_type_ == 'E' && (begin_ == end_ || buffer_[begin_] != 'S');
  }
  // Increases whenever bytes arrive.
  [[nodiscard]] std::uint64_t get_receive_count() const { return receive_count_; }
  void prefetch_buffer() const { prefetch_bytes(buffer_.get(), 4 * cache_line_size); }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::string_view get_buffered_bytes() const {
    return {buffer_.get() + begin_, end_ - begin_};
  }
  [[nodiscard]] bool has_buffered_bytes() const { return begin_ != end_; }

 private:
  std::optional<Message> extract_message(Framing framing);
  void consume_message(char type, std::size_t size);
  bool fill_buffer(std::size_t required_size);
  void resize_buffer(std::size_t capacity);
  // Copies the unconsumed bytes to a new buffer, and returns the previous one.
  std::unique_ptr<char[]> replace_buffer(std::size_t capacity);

  ByteStream& stream_;
  std::unique_ptr<char[]> buffer_;
  // Holds the last result of read_message() once another method has replaced the buffer.
  std::unique_ptr<char[]> retained_buffer_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  // Of the unconsumed bytes.
  std::size_t previewed_size_ = 0;
  std::uint64_t receive_count_ = 0;
  char last_type_ = 0;
  std::function<void(std::size_t)> check_memory_;
};

// Reads the fields of one message. Throws 08P01 if they are truncated.
class FieldReader {
 public:
  explicit FieldReader(std::string_view body) : remaining_(body) {}

  std::string_view read_bytes(std::size_t byte_count) {
    if (byte_count > remaining_.size()) [[unlikely]] {
      throw_malformed("insufficient data left in message");
    }
    const std::string_view bytes(remaining_.data(), byte_count);
    remaining_.remove_prefix(byte_count);
    return bytes;
  }
  template <typename Integer>
  Integer read_integer() {
    std::uint32_t value = 0;
    for (const char byte : read_bytes(sizeof(Integer))) {
      value = (value << 8U) | static_cast<unsigned char>(byte);
    }
    return static_cast<Integer>(value);
  }
  std::string_view read_string() {
    const std::size_t size = remaining_.find('\0');
    if (size == std::string_view::npos) [[unlikely]] {
      throw_malformed("invalid string in message");
    }
    return read_bytes(size + 1).substr(0, size);
  }
  void require_end() const {
    if (!remaining_.empty()) [[unlikely]] {
      throw_malformed("invalid message format");
    }
  }

 private:
  [[noreturn]] static void throw_malformed(const char* message);

  std::string_view remaining_;
};

}  // namespace quorate::pgwire
