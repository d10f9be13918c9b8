#include "pgwire/tls_session.h"

#include <algorithm>
#include <array>
#include <new>
#include <utility>

#include <gnutls/gnutls.h>

#include "transport/sql_tls_context.h"

namespace quorate::pgwire {
namespace {

// libpq may read only 8 KiB of a record, and then polls the socket although its TLS library holds
// the rest. PostgreSQL never sends a larger one.
constexpr std::size_t max_sent_record_size = 8192;
// The largest record, and the header of the next.
constexpr std::size_t max_receive_size = (std::size_t{16} << 10U) + 512;
// An idle connection keeps no larger buffer.
constexpr std::size_t max_idle_buffer_size = 1024;

}  // namespace

TlsSession::TlsSession(std::shared_ptr<const SqlTlsContext> context, TlsSocket& socket,
                       bool requests_certificate)
    : context_(std::move(context)), socket_(socket) {
  // Without resumption, every connection is checked against the current certificates.
  if (gnutls_init(&session_, GNUTLS_SERVER | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS) < 0) {
    throw std::bad_alloc();
  }
  if (gnutls_priority_set(session_, context_->priorities.get()) < 0 ||
      gnutls_credentials_set(session_, GNUTLS_CRD_CERTIFICATE, context_->credentials.get()) < 0) {
    gnutls_deinit(session_);
    throw std::bad_alloc();
  }
  if (requests_certificate) {
    gnutls_certificate_server_set_request(session_, GNUTLS_CERT_REQUEST);
  }
  // The connection has its own authentication timeout.
  gnutls_handshake_set_timeout(session_, 0);
  gnutls_transport_set_ptr(session_, this);
  gnutls_transport_set_pull_function(session_, [](void* self, void* buffer, std::size_t size) {
    return static_cast<TlsSession*>(self)->pull_bytes({static_cast<char*>(buffer), size});
  });
  gnutls_transport_set_push_function(session_, [](void* self, const void* bytes, std::size_t size) {
    return static_cast<TlsSession*>(self)->socket_.send_bytes(
        {static_cast<const char*>(bytes), size});
  });
}

TlsSession::~TlsSession() {
  gnutls_deinit(session_);
}

ssize_t TlsSession::pull_bytes(std::span<char> buffer) {
  if (read_ahead_.empty()) {
    thread_local std::array<char, max_receive_size> received_bytes;
    const ssize_t received_size = socket_.receive_bytes(received_bytes);
    if (received_size <= 0) {
      return received_size;
    }
    read_ahead_.assign(received_bytes.data(), static_cast<std::size_t>(received_size));
  }
  const std::size_t byte_count = read_ahead_.copy(buffer.data(), buffer.size(), read_ahead_offset_);
  read_ahead_offset_ += byte_count;
  if (read_ahead_offset_ == read_ahead_.size()) {
    read_ahead_offset_ = 0;
    read_ahead_.clear();
    if (read_ahead_.capacity() > max_idle_buffer_size) {
      read_ahead_.shrink_to_fit();
    }
  }
  return static_cast<ssize_t>(byte_count);
}

TlsResult TlsSession::handle_error(ssize_t error) {
  if (error == GNUTLS_E_AGAIN || error == GNUTLS_E_INTERRUPTED) {
    return gnutls_record_get_direction(session_) == 0 ? TlsResult::needs_input
                                                      : TlsResult::needs_output;
  }
  // That includes a request to renegotiate, which no PostgreSQL client makes.
  if (error < 0) {
    gnutls_alert_send_appropriate(session_, static_cast<int>(error));
  }
  return TlsResult::failed;
}

TlsResult TlsSession::continue_handshake() {
  TlsResult result = TlsResult::failed;
  do {
    const int error = gnutls_handshake(session_);
    result = error == 0 ? TlsResult::complete : handle_error(error);
  } while (result == TlsResult::needs_input && !read_ahead_.empty());
  return result;
}

TlsResult TlsSession::read_bytes(std::span<char> buffer, std::size_t& byte_count) {
  const ssize_t result = gnutls_record_recv(session_, buffer.data(), buffer.size());
  if (result <= 0) {
    return handle_error(result);
  }
  byte_count = static_cast<std::size_t>(result);
  return TlsResult::complete;
}

TlsResult TlsSession::write_bytes(std::string_view bytes, std::size_t& byte_count) {
  const ssize_t result =
      gnutls_record_send(session_, bytes.data(), std::min(bytes.size(), max_sent_record_size));
  if (result <= 0) {
    return handle_error(result);
  }
  byte_count = static_cast<std::size_t>(result);
  return TlsResult::complete;
}

bool TlsSession::has_buffered_input() const {
  return !read_ahead_.empty() || gnutls_record_check_pending(session_) > 0;
}

void TlsSession::send_closure() {
  gnutls_bye(session_, GNUTLS_SHUT_WR);
}

std::vector<std::string_view> TlsSession::get_client_certificates() const {
  unsigned certificate_count = 0;
  const gnutls_datum_t* first = gnutls_certificate_get_peers(session_, &certificate_count);
  std::vector<std::string_view> certificates;
  for (const gnutls_datum_t& each : std::span(first, first != nullptr ? certificate_count : 0)) {
    certificates.emplace_back(reinterpret_cast<const char*>(each.data), each.size);
  }
  return certificates;
}

}  // namespace quorate::pgwire
