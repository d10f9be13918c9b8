#include "runtime/socket_ring.h"

#include <algorithm>
#include <array>
#include <list>
#include <utility>
#include <vector>

#include <liburing.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "common/assert.h"

namespace quorate {

struct SocketRing::Socket {
  int descriptor = -1;
  // Null once closed.
  DescriptorHandler* handler = nullptr;
  bool is_receiving = false;
  bool is_sending = false;
  bool is_canceling = false;
  bool is_changed = false;
  bool has_ended = false;
  bool is_writer_waiting = false;
  // Points into a ring buffer while the handler runs, and otherwise into stored_input.
  std::string_view input;
  std::string output;
  std::string stored_input;
  std::list<Socket>::iterator position;
};

namespace {

using Socket = SocketRing::Socket;

constexpr unsigned submission_entry_count = 1024;
constexpr unsigned buffer_count = 512;
// Not a power of two, so that the buffers' first lines are in different cache sets.
constexpr std::size_t buffer_size = 2048 + 64;
constexpr std::size_t max_buffered_size = std::size_t{128} << 10U;

// The low bits of an entry's user data.
enum class Operation : std::uint8_t { receive, send, poll_epoll, poll_wake, cancel };
constexpr std::uint64_t operation_mask = 7;

class KernelSocketRing final : public SocketRing {
 public:
  ~KernelSocketRing() override {
    if (is_open_) {
      io_uring_queue_exit(&ring_);
    }
    for (const Socket& socket : sockets_) {
      close(socket.descriptor);
    }
  }

  bool open_ring(EpollLoop& loop) {
    is_open_ = io_uring_queue_init(submission_entry_count, &ring_,
                                   IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                       IORING_SETUP_SUBMIT_ALL) == 0;
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uint64_t>(&buffer_entries_),
                                  .ring_entries = buffer_count};
    if (!is_open_ || io_uring_register_buf_ring(&ring_, &registration, 0) != 0) {
      return false;
    }
    for (unsigned index = 0; index < buffer_count; ++index) {
      provide_buffer(index);
    }
    descriptors_ = loop.attach_waiter(*this);
    start_poll(Operation::poll_epoll);
    start_poll(Operation::poll_wake);
    return true;
  }

  Socket& add_socket(int descriptor, DescriptorHandler& handler) override {
    Socket& socket = sockets_.emplace_front(Socket{descriptor, &handler});
    socket.position = sockets_.begin();
    mark_changed(socket);
    return socket;
  }

  ssize_t receive_bytes(Socket& socket, std::span<char> buffer) override {
    const std::size_t size = socket.input.copy(buffer.data(), buffer.size());
    socket.input.remove_prefix(size);
    if (!socket.is_receiving) {
      mark_changed(socket);
    }
    errno = EAGAIN;
    return size > 0 || socket.has_ended ? static_cast<ssize_t>(size) : -1;
  }

  ssize_t send_bytes(Socket& socket, std::string_view bytes) override {
    if (socket.is_sending || socket.output.size() >= max_buffered_size) {
      socket.is_writer_waiting = true;
      errno = EAGAIN;
      return -1;
    }
    bytes = bytes.substr(0, max_buffered_size);
    socket.output.append(bytes);
    mark_changed(socket);
    return std::ssize(bytes);
  }

  void close_socket(Socket& socket) override {
    socket.handler = nullptr;
    mark_changed(socket);
  }

  bool wait_for_events(int timeout_milliseconds) override {
    for (Socket* socket : changed_sockets_) {
      start_operations(*socket);
    }
    changed_sockets_.clear();
    __kernel_timespec timeout{.tv_sec = timeout_milliseconds / 1000,
                              .tv_nsec = timeout_milliseconds % 1000 * 1'000'000LL};
    io_uring_cqe* completion = nullptr;
    // A send that finds the socket full completes too, so each of them completes at once.
    const unsigned count = std::exchange(immediate_count_, 0) + (timeout_milliseconds != 0 ? 1 : 0);
    if (count == 0) {
      io_uring_submit_and_get_events(&ring_);
    } else {
      io_uring_submit_and_wait_timeout(&ring_, &completion, count,
                                       timeout_milliseconds < 0 ? nullptr : &timeout, nullptr);
    }
    bool has_epoll_events = false;
    while (io_uring_cq_ready(&ring_) > 0 && io_uring_peek_cqe(&ring_, &completion) == 0) {
      completions_.push_back({completion->user_data, completion->res, completion->flags});
      has_epoll_events |= completion->user_data == static_cast<unsigned>(Operation::poll_epoll);
      io_uring_cqe_seen(&ring_, completion);
    }
    return has_epoll_events;
  }

  void handle_completions() override {
    for (const Completion& completion : completions_) {
      const auto operation = static_cast<Operation>(completion.user_data & operation_mask);
      // NOLINTNEXTLINE(performance-no-int-to-ptr): io_uring returns the pointer as an integer.
      auto* socket = reinterpret_cast<Socket*>(completion.user_data & ~operation_mask);
      if (operation == Operation::receive) {
        handle_input(*socket, completion);
      } else if (operation == Operation::send) {
        handle_send_result(*socket, completion.result);
      } else if (operation != Operation::cancel && (completion.flags & IORING_CQE_F_MORE) == 0) {
        start_poll(operation);
      }
    }
    completions_.clear();
  }

 private:
  struct Completion {
    std::uint64_t user_data;
    int result;
    unsigned flags;
  };

  void queue_entry(Operation operation, Socket* socket, auto prepare, auto... arguments) {
    if (io_uring_sq_space_left(&ring_) == 0) {
      io_uring_submit(&ring_);
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    QUORATE_ASSERT(entry != nullptr, "io_uring accepted no submission");
    prepare(entry, arguments...);
    entry->user_data = reinterpret_cast<std::uint64_t>(socket) | static_cast<unsigned>(operation);
    if (operation == Operation::receive) {
      entry->flags |= IOSQE_BUFFER_SELECT;
    }
  }

  void start_poll(Operation operation) {
    if (operation == Operation::poll_epoll) {
      queue_entry(operation, nullptr, io_uring_prep_poll_add, descriptors_.epoll, POLLIN);
    } else {
      queue_entry(operation, nullptr, io_uring_prep_poll_multishot, descriptors_.wake, POLLIN);
    }
  }

  void start_send(Socket& socket, int flags) {
    queue_entry(Operation::send, &socket, io_uring_prep_send, socket.descriptor,
                socket.output.data(), socket.output.size(), flags | MSG_NOSIGNAL);
  }

  void provide_buffer(unsigned index) {
    io_uring_buf& entry = buffer_entries_[buffer_tail_ % buffer_count];
    entry.addr = reinterpret_cast<std::uint64_t>(&buffers_[index * buffer_size]);
    entry.len = buffer_size;
    entry.bid = static_cast<std::uint16_t>(index);
    // The ring's tail overlays this field.
    __atomic_store_n(&buffer_entries_[0].resv, ++buffer_tail_, __ATOMIC_RELEASE);
  }

  void mark_changed(Socket& socket) {
    if (!std::exchange(socket.is_changed, true)) {
      changed_sockets_.push_back(&socket);
    }
  }

  void start_operations(Socket& socket) {
    socket.is_changed = false;
    if (!socket.output.empty() && !std::exchange(socket.is_sending, true)) {
      start_send(socket, MSG_DONTWAIT);
      ++immediate_count_;
    }
    if (socket.handler == nullptr && !socket.is_sending && !socket.is_receiving) {
      close(socket.descriptor);
      sockets_.erase(socket.position);
    } else if (socket.handler == nullptr) {
      queue_entry(Operation::cancel, nullptr, io_uring_prep_cancel_fd, socket.descriptor,
                  IORING_ASYNC_CANCEL_ALL);
    } else if (socket.input.size() >= max_buffered_size) {
      if (socket.is_receiving && !std::exchange(socket.is_canceling, true)) {
        queue_entry(Operation::cancel, nullptr, io_uring_prep_cancel, &socket, 0);
      }
    } else if (!socket.has_ended && !std::exchange(socket.is_receiving, true)) {
      socket.is_canceling = false;
      queue_entry(Operation::receive, &socket, io_uring_prep_recv_multishot, socket.descriptor,
                  nullptr, 0, 0);
    }
  }

  void handle_input(Socket& socket, const Completion& completion) {
    if ((completion.flags & IORING_CQE_F_MORE) == 0) {
      socket.is_receiving = false;
      mark_changed(socket);
    }
    if (completion.result == -ENOBUFS || completion.result == -ECANCELED) {
      return;
    }
    socket.has_ended = completion.result <= 0;
    const unsigned index = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    const std::string_view bytes(&buffers_[index * buffer_size], std::max(completion.result, 0));
    const bool is_stored = !socket.input.empty();
    if (is_stored) {
      socket.stored_input.erase(0, socket.stored_input.size() - socket.input.size());
    }
    socket.input = is_stored ? std::string_view(socket.stored_input.append(bytes)) : bytes;
    if (socket.handler != nullptr) {
      socket.handler->handle_events(socket.has_ended ? EPOLLRDHUP : EPOLLIN);
    }
    if (!socket.input.empty()) {
      if (!is_stored) {
        socket.input = socket.stored_input.assign(socket.input);
      }
      mark_changed(socket);
    }
    if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
      provide_buffer(index);
    }
  }

  void handle_send_result(Socket& socket, int result) {
    socket.output.erase(0, result >= 0 ? result : result == -EAGAIN ? 0 : std::string::npos);
    if (!socket.output.empty() && socket.handler != nullptr) {
      start_send(socket, 0);
      return;
    }
    std::string().swap(socket.output);
    socket.is_sending = false;
    if (socket.handler == nullptr) {
      mark_changed(socket);
    } else if (std::exchange(socket.is_writer_waiting, false)) {
      socket.handler->handle_events(EPOLLOUT);
    }
  }

  alignas(4096) std::array<io_uring_buf, buffer_count> buffer_entries_{};
  io_uring ring_{};
  std::vector<char> buffers_ = std::vector<char>(buffer_count * buffer_size);
  std::list<Socket> sockets_;
  std::vector<Socket*> changed_sockets_;
  std::vector<Completion> completions_;
  EpollLoop::Descriptors descriptors_{};
  unsigned immediate_count_ = 0;
  std::uint16_t buffer_tail_ = 0;
  bool is_open_ = false;
};

}  // namespace

std::unique_ptr<SocketRing> SocketRing::create_ring(EpollLoop& loop) {
  auto ring = std::make_unique<KernelSocketRing>();
  return ring->open_ring(loop) ? std::move(ring) : nullptr;
}

}  // namespace quorate
