#include "pgwire/message_reader.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include <fmt/format.h>

namespace quorate::pgwire {
namespace {

constexpr std::size_t initial_capacity = 2048;
constexpr std::size_t max_idle_capacity = std::size_t{16} << 10U;
// A client that keeps the buffer full, as in COPY, is read in steps of this size.
constexpr std::size_t streaming_capacity = std::size_t{64} << 10U;
constexpr std::size_t large_capacity = std::size_t{1} << 20U;

std::size_t get_size_limit(Framing framing, char type) {
  const bool is_large = type == 'B' || type == 'Q' || type == 'P' || type == 'd';
  return framing == Framing::command && is_large ? max_large_message_size : max_small_message_size;
}

}  // namespace

std::optional<Message> take_message(std::string_view& bytes) {
  const auto length = bytes.size() < message_header_size
                          ? 0
                          : FieldReader(bytes.substr(1)).read_integer<std::uint32_t>();
  if (length < 4 || length >= bytes.size()) {
    return std::nullopt;
  }
  const Message message{bytes[0], bytes.substr(message_header_size, length - 4)};
  bytes.remove_prefix(1 + length);
  return message;
}

MessageReader::MessageReader(ByteStream& stream, std::function<void(std::size_t)> check_memory)
    : stream_(stream), check_memory_(std::move(check_memory)) {
  resize_buffer(initial_capacity);
}

std::optional<Message> MessageReader::read_message(Framing framing) {
  retained_buffer_.reset();
  return extract_message(framing);
}

std::optional<Message> MessageReader::extract_message(Framing framing) {
  const std::size_t type_size = framing == Framing::startup ? 0 : 1;
  if (!fill_buffer(type_size + 4)) {
    return std::nullopt;
  }
  const char type = type_size == 0 ? '\0' : buffer_[begin_];
  const auto length = FieldReader({&buffer_[begin_ + type_size], 4}).read_integer<std::uint32_t>();
  if (length < 4 || length > get_size_limit(framing, type)) [[unlikely]] {
    throw FatalError(sql::SqlState::protocol_violation,
                     fmt::format("invalid message length {}: the allowed range is 4 to {}", length,
                                 get_size_limit(framing, type)));
  }
  if (!fill_buffer(type_size + length)) {
    return std::nullopt;
  }
  const Message message{type, {buffer_.get() + begin_ + type_size + 4, length - 4}};
  consume_message(type, type_size + length);
  return message;
}

Message MessageReader::read_buffered_message(const char* end) {
  std::string_view bytes(end, buffer_.get() + end_);
  const Message message = take_message(bytes).value();
  consume_message(message.type, end_ - begin_ - bytes.size());
  return message;
}

void MessageReader::consume_message(char type, std::size_t size) {
  last_type_ = type;
  begin_ += size;
  previewed_size_ -= std::min(previewed_size_, size);
}

std::optional<Message> MessageReader::preview_message() {
  std::string_view bytes = get_buffered_bytes().substr(previewed_size_);
  const std::optional<Message> message = take_message(bytes);
  if (!message || message->type == 'P') {
    return std::nullopt;
  }
  previewed_size_ += message_header_size + message->body.size();
  return message;
}

// A driver may send each message in its own TLS record, and one read returns one record.
void MessageReader::read_ahead() {
  using namespace std::string_view_literals;
  // A Sync or a Terminate ends the pipeline.
  while (may_continue_pipeline() && end_ - begin_ < max_idle_capacity &&
         !get_buffered_bytes().ends_with("S\0\0\0\4"sv) &&
         !get_buffered_bytes().ends_with("X\0\0\0\4"sv)) {
    if (end_ == capacity_) {
      if (retained_buffer_) {
        return;
      }
      retained_buffer_ = replace_buffer(std::max(capacity_, max_idle_capacity));
    }
    const std::size_t byte_count = stream_.read_ahead({&buffer_[end_], capacity_ - end_});
    if (byte_count == 0) {
      return;
    }
    end_ += byte_count;
    ++receive_count_;
  }
}

Message MessageReader::wait_for_message() {
  if (!retained_buffer_) {
    retained_buffer_ = replace_buffer(std::max(end_ - begin_, initial_capacity));
  }
  while (true) {
    if (const std::optional<Message> message = extract_message(Framing::command)) {
      return *message;
    }
    stream_.wait_until_readable();
  }
}

bool MessageReader::has_input() {
  if (!retained_buffer_) {
    retained_buffer_ = replace_buffer(std::max(end_ - begin_, initial_capacity));
  }
  return fill_buffer(1);
}

// Returns whether `required_size` unconsumed bytes are buffered.
bool MessageReader::fill_buffer(std::size_t required_size) {
  while (end_ - begin_ < required_size) {
    if (end_ == capacity_) {
      const std::size_t useful_capacity = std::max(required_size, streaming_capacity);
      resize_buffer(std::min(capacity_ * 2, useful_capacity));
    } else if (begin_ == end_) {
      begin_ = end_ = 0;
    }
    const std::size_t byte_count = stream_.read_available({&buffer_[end_], capacity_ - end_});
    if (byte_count == 0) {
      if (begin_ == end_ && capacity_ > max_idle_capacity) {
        resize_buffer(initial_capacity);
      }
      return false;
    }
    end_ += byte_count;
    ++receive_count_;
  }
  return true;
}

// Also moves the unconsumed bytes to the front.
void MessageReader::resize_buffer(std::size_t capacity) {
  if (capacity == capacity_) {
    std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  } else {
    replace_buffer(capacity);
  }
}

std::unique_ptr<char[]> MessageReader::replace_buffer(std::size_t capacity) {
  if (capacity > large_capacity && check_memory_) {
    try {
      check_memory_(capacity);
    } catch (const sql::SqlError& error) {
      throw FatalError(error);
    }
  }
  auto buffer = std::make_unique_for_overwrite<char[]>(capacity);
  std::copy_n(buffer_.get() + begin_, end_ - begin_, buffer.get());
  end_ -= std::exchange(begin_, 0);
  capacity_ = capacity;
  return std::exchange(buffer_, std::move(buffer));
}

void FieldReader::throw_malformed(const char* message) {
  throw sql::SqlError(sql::SqlState::protocol_violation, message);
}

}  // namespace quorate::pgwire
