#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <sys/types.h>

struct gnutls_session_int;

namespace quorate {
struct SqlTlsContext;
}

namespace quorate::pgwire {

// The non-blocking socket below a TlsSession. Both methods return and set errno as recv() does.
class TlsSocket {
 public:
  virtual ssize_t receive_bytes(std::span<char> buffer) = 0;
  [[nodiscard]] virtual ssize_t send_bytes(std::string_view bytes) const = 0;

 protected:
  ~TlsSocket() = default;
};

enum class TlsResult : std::uint8_t { complete, needs_input, needs_output, failed };

// The server's end of one TLS connection. No call blocks. Not thread-safe.
class TlsSession {
 public:
  // `socket` must outlive the session. The handshake accepts any client certificate, or none.
  // Throws std::bad_alloc.
  TlsSession(std::shared_ptr<const SqlTlsContext> context, TlsSocket& socket,
             bool requests_certificate);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  [[nodiscard]] TlsResult continue_handshake();
  // Each sets byte_count only with `complete`. After `needs_output`, the next write must pass the
  // same bytes. `needs_input` can leave input buffered, if the record was not application data.
  [[nodiscard]] TlsResult read_bytes(std::span<char> buffer, std::size_t& byte_count);
  [[nodiscard]] TlsResult write_bytes(std::string_view bytes, std::size_t& byte_count);
  // Whether read_bytes() can progress without the socket.
  [[nodiscard]] bool has_buffered_input() const;
  // Sends close_notify if the socket takes it.
  void send_closure();

  [[nodiscard]] const SqlTlsContext& get_context() const { return *context_; }
  // In DER, the client's own first. Valid until the next call on the session.
  [[nodiscard]] std::vector<std::string_view> get_client_certificates() const;

 private:
  ssize_t pull_bytes(std::span<char> buffer);
  [[nodiscard]] TlsResult handle_error(ssize_t error);

  std::shared_ptr<const SqlTlsContext> context_;
  TlsSocket& socket_;
  gnutls_session_int* session_ = nullptr;
  // GnuTLS asks for a record's header and body separately, which would take two system calls.
  std::string read_ahead_;
  std::size_t read_ahead_offset_ = 0;
};

}  // namespace quorate::pgwire
