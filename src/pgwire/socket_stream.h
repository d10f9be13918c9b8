#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include <sys/types.h>

#include "common/time.h"
#include "pgwire/byte_stream.h"
#include "pgwire/tls_working_set.h"

struct ssl_ctx_st;
struct ssl_st;
struct bio_method_st;

namespace quorate {
class Fiber;
}

namespace quorate::pgwire {

class LoginQueue;

using TlsContextSource = std::function<std::shared_ptr<ssl_ctx_st>()>;

// A non-blocking socket, optionally under TLS, that an edge-triggered epoll watches. It remembers
// that a short read drained the socket, so it never makes a read that would block. Not thread-safe.
class SocketStream final : public ByteStream {
 public:
  // Owns `descriptor`. `get_tls_context` may be empty, and must outlive the stream, as must
  // `login_queue`, which runs the TLS handshake.
  SocketStream(int descriptor, const TlsContextSource& get_tls_context, LoginQueue& login_queue);
  ~SocketStream() override;
  SocketStream(const SocketStream&) = delete;
  SocketStream& operator=(const SocketStream&) = delete;

  std::size_t read_available(std::span<char> buffer) override;
  std::size_t read_ahead(std::span<char> buffer) override;
  void wait_until_readable() override;
  void write_all(std::string_view bytes) override;
  void set_blocked_write_handler(const std::function<void()>& handler) override;
  [[nodiscard]] bool can_start_tls() const override;
  void start_tls() override;
  [[nodiscard]] bool is_encrypted() const override { return tls_ != nullptr; }
  [[nodiscard]] ssl_st* find_tls() const override {
    return is_in_tls_handshake_ && has_run_tls_step_ ? nullptr : tls_;
  }
  [[nodiscard]] std::optional<std::string> get_channel_binding() const override;

  // Call it shortly before a read or a write.
  void prefetch_state(TlsDirection direction) const {
    if (tls_ != nullptr) {
      tls_working_set_.prefetch_state(*tls_, direction);
    }
  }
  // Records epoll's `events` and resumes a waiting fiber.
  void handle_events(std::uint32_t events);
  // Call every few seconds, for the handler of a blocked write.
  void poll_blocked_write();
  // Whether later reads ask for the kernel's receive time, which needs SO_TIMESTAMP.
  void set_timestamping(bool is_enabled) { is_timestamping_ = is_enabled; }
  // When the last byte that was read arrived, if that read had timestamping.
  [[nodiscard]] std::optional<MonotonicTime> get_arrival_time() const { return arrival_time_; }
  // Makes the current wait and all later ones throw.
  void abort_waits();
  [[nodiscard]] bool is_readable() const { return is_readable_; }
  [[nodiscard]] bool has_peer_closed() const { return has_peer_closed_; }
  [[nodiscard]] bool has_run_tls_step() const { return has_run_tls_step_; }
  // Whether the peer's host has left output unanswered, and sent nothing for `timeout`. A client
  // that merely does not read is responsive.
  [[nodiscard]] bool is_peer_unresponsive(Duration timeout) const;
  // Whether the peer has yet to acknowledge some of the output.
  [[nodiscard]] bool has_unacknowledged_output() const;
  // Input that is unread at close_socket(), or arrives later, resets the connection and discards
  // the output. So this ends the output and discards input, until the peer closes or stops sending,
  // or until abort_waits(). With `awaits_acknowledgement`, the peer must also have all output.
  void finish_output(bool awaits_acknowledgement);
  void close_socket();

 private:
  static const bio_method_st* get_bio_method();
  // Returns whether the handshake is complete.
  bool continue_tls_handshake();
  void close_tls();
  // Returns the bytes discarded, or nullopt at the end of the input.
  [[nodiscard]] std::optional<std::size_t> discard_input() const;
  ssize_t receive_bytes(std::span<char> buffer);
  ssize_t receive_timestamped_bytes(std::span<char> buffer);
  [[nodiscard]] ssize_t send_bytes(std::string_view bytes) const;
  std::size_t write_available(std::string_view bytes);
  void wait_for_event();

  int descriptor_;
  bool is_readable_ = false;
  bool has_peer_closed_ = false;
  bool is_reading_ahead_ = false;
  bool is_in_tls_handshake_ = false;
  bool has_run_tls_step_ = false;
  bool are_waits_aborted_ = false;
  // A write was abandoned, possibly in the middle of a message.
  bool is_output_broken_ = false;
  bool is_timestamping_ = false;
  std::optional<MonotonicTime> arrival_time_;
  Fiber* waiting_fiber_ = nullptr;
  ssl_st* tls_ = nullptr;
  TlsWorkingSet tls_working_set_;
  const TlsContextSource& get_tls_context_;
  LoginQueue& login_queue_;
  // Null for most connections.
  std::unique_ptr<std::function<void()>> blocked_write_handler_;
};

}  // namespace quorate::pgwire
