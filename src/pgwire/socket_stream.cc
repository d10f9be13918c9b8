#include "pgwire/socket_stream.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "pgwire/login_queue.h"
#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "runtime/wait_event.h"
#include "sql/session/client_channel.h"

namespace quorate::pgwire {
namespace {

// For finish_output().
constexpr Duration input_poll_interval = std::chrono::milliseconds(10);
constexpr Duration input_idle_timeout = std::chrono::milliseconds(100);
// For is_peer_unresponsive().
constexpr Duration max_round_trip_time = std::chrono::seconds(1);
// Bounds the effect of a step of the wall clock on get_arrival_time().
constexpr Duration max_input_age = std::chrono::seconds(60);
// Per call of discard_input(), so that a client that keeps sending does not block the thread.
constexpr std::size_t max_discarded_size = std::size_t{1} << 20U;

// The error queue belongs to the thread, so another connection's entry would confuse
// SSL_get_error(). Clearing an empty queue takes 2,300 instructions.
void clear_tls_errors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

// These return 0 unless they succeed.
std::size_t read_record(SSL& tls, std::span<char> buffer) {
  const RecordBufferScope scope(TlsDirection::input);
  clear_tls_errors();
  std::size_t byte_count = 0;
  return SSL_read_ex(&tls, buffer.data(), buffer.size(), &byte_count) == 1 ? byte_count : 0;
}

std::size_t write_record(SSL& tls, std::string_view bytes) {
  const RecordBufferScope scope(TlsDirection::output);
  clear_tls_errors();
  std::size_t byte_count = 0;
  return SSL_write_ex(&tls, bytes.data(), bytes.size(), &byte_count) == 1 ? byte_count : 0;
}

[[noreturn]] void throw_tls_failure() {
  clear_tls_errors();
  throw sql::ConnectionClosedError();
}

}  // namespace

SocketStream::SocketStream(int descriptor, const TlsContextSource& get_tls_context,
                           LoginQueue& login_queue)
    : descriptor_(descriptor), get_tls_context_(get_tls_context), login_queue_(login_queue) {}

SocketStream::~SocketStream() {
  close_socket();
}

void SocketStream::close_tls() {
  if (tls_ != nullptr) {
    if (SSL_is_init_finished(tls_) != 0 && !is_output_broken_) {
      SSL_shutdown(tls_);
      clear_tls_errors();
    }
    SSL_free(std::exchange(tls_, nullptr));
  }
}

void SocketStream::close_socket() {
  close_tls();
  if (descriptor_ >= 0) {
    std::ignore = discard_input();
    close(std::exchange(descriptor_, -1));
  }
}

std::optional<std::size_t> SocketStream::discard_input() const {
  std::array<char, 4096> buffer{};
  std::size_t discarded_size = 0;
  while (discarded_size < max_discarded_size) {
    const ssize_t byte_count = recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (byte_count <= 0) {
      return byte_count < 0 && errno == EAGAIN ? std::optional(discarded_size) : std::nullopt;
    }
    discarded_size += static_cast<std::size_t>(byte_count);
  }
  return discarded_size;
}

bool SocketStream::has_unacknowledged_output() const {
  int byte_count = 0;
  return ioctl(descriptor_, SIOCOUTQ, &byte_count) == 0 && byte_count > 0;
}

bool SocketStream::is_peer_unresponsive(Duration timeout) const {
  using std::chrono::milliseconds;
  tcp_info state{};
  socklen_t size = sizeof(state);
  if (getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &state, &size) != 0 ||
      milliseconds(state.tcpi_last_ack_recv) < timeout) {
    return false;
  }
  // Towards a closed window, the kernel sends less often than once per `timeout`.
  const bool is_segment_unanswered = state.tcpi_unacked > 0 &&
                                     state.tcpi_last_data_sent < state.tcpi_last_ack_recv &&
                                     milliseconds(state.tcpi_last_data_sent) > max_round_trip_time;
  return is_segment_unanswered || state.tcpi_probes > 1;
}

void SocketStream::finish_output(bool awaits_acknowledgement) {
  close_tls();
  is_output_broken_ = true;
  shutdown(descriptor_, SHUT_WR);
  for (Duration idle_duration{}; !are_waits_aborted_; sleep_for(input_poll_interval)) {
    const std::optional<std::size_t> discarded_size = discard_input();
    const bool is_busy =
        discarded_size > 0 || (awaits_acknowledgement && has_unacknowledged_output());
    idle_duration = is_busy ? Duration::zero() : idle_duration + input_poll_interval;
    if (!discarded_size || idle_duration > input_idle_timeout) {
      return;
    }
  }
}

ssize_t SocketStream::receive_bytes(std::span<char> buffer) {
  if (is_in_tls_handshake_) {
    // The loop's thread may be writing the other flags.
    return recv(descriptor_, buffer.data(), buffer.size(), 0);
  }
  if (!is_readable_) {
    errno = EAGAIN;
    return -1;
  }
  arrival_time_.reset();
  const ssize_t byte_count = is_timestamping_ ? receive_timestamped_bytes(buffer)
                                              : recv(descriptor_, buffer.data(), buffer.size(), 0);
  // New data raises a new edge. The end of the stream may already have raised its only one.
  is_readable_ = has_peer_closed_ || byte_count == static_cast<ssize_t>(buffer.size());
  if (is_reading_ahead_ && (byte_count == 0 || (byte_count < 0 && errno != EAGAIN))) [[unlikely]] {
    is_readable_ = true;
    errno = EAGAIN;
    return -1;
  }
  return byte_count;
}

ssize_t SocketStream::receive_timestamped_bytes(std::span<char> buffer) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control_buffer{};
  iovec vector{buffer.data(), buffer.size()};
  msghdr header{};
  header.msg_iov = &vector;
  header.msg_iovlen = 1;
  header.msg_control = control_buffer.data();
  header.msg_controllen = control_buffer.size();
  const ssize_t byte_count = recvmsg(descriptor_, &header, 0);
  const cmsghdr* control = byte_count > 0 ? CMSG_FIRSTHDR(&header) : nullptr;
  if (control != nullptr && control->cmsg_level == SOL_SOCKET &&
      control->cmsg_type == SCM_TIMESTAMP) {
    timeval time{};
    std::memcpy(&time, CMSG_DATA(control), sizeof(time));
    const Duration age = SystemClock().get_wall_time() -
                         WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
    arrival_time_ =
        SystemClock().get_monotonic_time() - std::clamp(age, Duration::zero(), max_input_age);
  }
  return byte_count;
}

ssize_t SocketStream::send_bytes(std::string_view bytes) const {
  return send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

bool SocketStream::continue_tls_handshake() {
  while (is_in_tls_handshake_ && std::exchange(is_readable_, false)) {
    // After the first step, a client may send a cancel request and close.
    if (!std::exchange(has_run_tls_step_, true) && has_peer_closed_) {
      throw sql::ConnectionClosedError();
    }
    int error = SSL_ERROR_NONE;
    login_queue_.run_tls_step([&] {
      error = SSL_get_error(tls_, tls_working_set_.run_handshake_step(*tls_));
      clear_tls_errors();
    });
    if (error == SSL_ERROR_NONE) {
      is_in_tls_handshake_ = false;
      tls_working_set_.finish_handshake(*tls_);
      is_readable_ = true;
    } else if (error == SSL_ERROR_WANT_WRITE && !are_waits_aborted_) {
      // The socket's edge may have passed during the offloaded call.
      sleep_for(std::chrono::milliseconds(10));
      is_readable_ = true;
    } else if (error != SSL_ERROR_WANT_READ) {
      is_output_broken_ = true;
      throw sql::ConnectionClosedError();
    }
  }
  return !is_in_tls_handshake_;
}

std::size_t SocketStream::read_available(std::span<char> buffer) {
  if (tls_ == nullptr) {
    const ssize_t byte_count = receive_bytes(buffer);
    if (byte_count > 0) {
      return static_cast<std::size_t>(byte_count);
    }
    if (byte_count < 0 && errno == EAGAIN) {
      return 0;
    }
    throw sql::ConnectionClosedError();
  }
  if (is_in_tls_handshake_ && !continue_tls_handshake()) {
    return 0;
  }
  while (is_readable_ || SSL_has_pending(tls_) != 0) {
    if (const std::size_t byte_count = read_record(*tls_, buffer); byte_count > 0) {
      return byte_count;
    }
    const int error = SSL_get_error(tls_, 0);
    if (error == SSL_ERROR_WANT_READ) {
      break;
    }
    // The next read reports the peer's close_notify again.
    if (error == SSL_ERROR_ZERO_RETURN && is_reading_ahead_) {
      is_readable_ = true;
      break;
    }
    if (error != SSL_ERROR_WANT_WRITE) {
      is_output_broken_ = true;
      throw_tls_failure();
    }
    wait_for_event();
  }
  return 0;
}

std::size_t SocketStream::read_ahead(std::span<char> buffer) {
  is_reading_ahead_ = true;
  const absl::Cleanup end_read_ahead = [this] { is_reading_ahead_ = false; };
  return read_available(buffer);
}

std::size_t SocketStream::write_available(std::string_view bytes) {
  if (tls_ == nullptr) {
    const ssize_t byte_count = send_bytes(bytes);
    if (byte_count < 0 && errno != EAGAIN) {
      throw sql::ConnectionClosedError();
    }
    return byte_count < 0 ? 0 : static_cast<std::size_t>(byte_count);
  }
  const std::size_t byte_count = write_record(*tls_, bytes);
  if (byte_count == 0) {
    const int error = SSL_get_error(tls_, 0);
    if (error != SSL_ERROR_WANT_WRITE && error != SSL_ERROR_WANT_READ) {
      throw_tls_failure();
    }
  }
  return byte_count;
}

void SocketStream::write_all(std::string_view bytes) {
  if (!are_waits_aborted_) {
    EpollLoop::wait_for_stage(TurnStage::output);
  }
  if (std::exchange(is_output_broken_, true) || is_in_tls_handshake_) {
    throw sql::ConnectionClosedError();
  }
  while (!bytes.empty()) {
    std::size_t byte_count = write_available(bytes);
    if (byte_count == 0 && blocked_write_handler_ != nullptr) [[unlikely]] {
      (*blocked_write_handler_)();
      // The socket's edge may have passed while the handler was suspended.
      byte_count = write_available(bytes);
    }
    if (byte_count == 0) {
      const WaitScope wait(WaitEvent::client_write);
      wait_for_event();
    }
    bytes.remove_prefix(byte_count);
  }
  is_output_broken_ = false;
}

void SocketStream::set_blocked_write_handler(const std::function<void()>& handler) {
  blocked_write_handler_ = handler ? std::make_unique<std::function<void()>>(handler) : nullptr;
}

void SocketStream::poll_blocked_write() {
  if (blocked_write_handler_ != nullptr) {
    handle_events(0);
  }
}

void SocketStream::wait_until_readable() {
  const WaitScope wait(WaitEvent::client_read);
  while (!is_readable_) {
    wait_for_event();
  }
}

void SocketStream::wait_for_event() {
  if (!are_waits_aborted_) {
    waiting_fiber_ = get_current_fiber();
    suspend_fiber();
  }
  if (are_waits_aborted_) {
    throw sql::ConnectionClosedError();
  }
}

void SocketStream::handle_events(std::uint32_t events) {
  has_peer_closed_ = has_peer_closed_ || (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ = is_readable_ || has_peer_closed_ || (events & EPOLLIN) != 0;
  if (waiting_fiber_ != nullptr) {
    resume_fiber(*std::exchange(waiting_fiber_, nullptr));
  }
}

void SocketStream::abort_waits() {
  are_waits_aborted_ = true;
  handle_events(0);
}

const BIO_METHOD* SocketStream::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "quorate socket");
    BIO_meth_set_read(result, [](BIO* bio, char* buffer, int size) {
      const ssize_t byte_count = static_cast<SocketStream*>(BIO_get_data(bio))
                                     ->receive_bytes({buffer, static_cast<std::size_t>(size)});
      BIO_clear_retry_flags(bio);
      if (byte_count < 0 && errno == EAGAIN) {
        BIO_set_retry_read(bio);
      }
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_write(result, [](BIO* bio, const char* bytes, int size) {
      const ssize_t byte_count = static_cast<SocketStream*>(BIO_get_data(bio))
                                     ->send_bytes({bytes, static_cast<std::size_t>(size)});
      BIO_clear_retry_flags(bio);
      if (byte_count < 0 && errno == EAGAIN) {
        BIO_set_retry_write(bio);
      }
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_ctrl(
        result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

bool SocketStream::can_start_tls() const {
  return tls_ == nullptr && get_tls_context_;
}

void SocketStream::start_tls() {
  tls_ = SSL_new(get_tls_context_().get());
  BIO* bio = tls_ != nullptr ? BIO_new(get_bio_method()) : nullptr;
  if (bio == nullptr) {
    throw_tls_failure();
  }
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_, bio, bio);
  // Without read-ahead, a record's header and body take one system call each.
  SSL_set_read_ahead(tls_, 1);
  SSL_set_mode(tls_, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE);
  // libpq may read only 8 KiB of a record, and then polls the socket although OpenSSL holds the
  // rest. PostgreSQL never sends a larger one.
  SSL_set_max_send_fragment(tls_, 8192);
  // PostgreSQL clients never resume sessions.
  SSL_set_options(tls_, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_set_num_tickets(tls_, 0);
  SSL_set_accept_state(tls_);
  is_in_tls_handshake_ = true;
}

std::optional<std::string> SocketStream::get_channel_binding() const {
  X509* certificate = tls_ != nullptr ? SSL_get_certificate(tls_) : nullptr;
  int digest_id = NID_undef;
  if (certificate == nullptr ||
      X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr) != 1) {
    return std::nullopt;
  }
  const EVP_MD* digest =
      digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned int hash_size = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &hash_size) != 1) {
    return std::nullopt;
  }
  return std::string(hash.begin(), hash.begin() + hash_size);
}

}  // namespace quorate::pgwire
