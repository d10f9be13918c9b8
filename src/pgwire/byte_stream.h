#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

struct ssl_st;

namespace quorate::pgwire {

// A client's bytes, as the protocol code sees them. Every method that transfers or waits throws
// sql::ConnectionClosedError at the end of the stream or on an error.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Returns zero if no bytes are available now.
  virtual std::size_t read_available(std::span<char> buffer) = 0;
  // The same, but leaves the end of the stream for read_available() to report.
  virtual std::size_t read_ahead(std::span<char> buffer) { return read_available(buffer); }
  // Suspends the fiber until read_available() may return bytes.
  virtual void wait_until_readable() = 0;
  // Suspends the fiber while the socket is full.
  virtual void write_all(std::string_view bytes) = 0;
  // write_all() calls `handler`, unless it is empty, before each such suspension. One lasts until
  // input arrives, or for a few seconds at most. `handler` may read, suspend and throw.
  virtual void set_blocked_write_handler(const std::function<void()>& /*handler*/) {}

  [[nodiscard]] virtual bool can_start_tls() const = 0;
  // Later reads perform the handshake.
  virtual void start_tls() = 0;
  [[nodiscard]] virtual bool is_encrypted() const = 0;
  // Null without TLS, and while another thread may be running its handshake.
  [[nodiscard]] virtual ssl_st* find_tls() const { return nullptr; }
  // The tls-server-end-point value of RFC 5929, if the stream has one.
  [[nodiscard]] virtual std::optional<std::string> get_channel_binding() const = 0;
};

}  // namespace quorate::pgwire
