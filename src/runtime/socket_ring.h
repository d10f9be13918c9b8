#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <sys/types.h>

#include "runtime/epoll_loop.h"

namespace quorate {

// Receives and sends for the sockets of one EpollLoop through io_uring, so that a turn of the loop
// takes one system call. Confined to the loop's thread.
class SocketRing : public EventWaiter {
 public:
  struct Socket;

  // Becomes the waiter of `loop`. Null if the kernel refuses.
  [[nodiscard]] static std::unique_ptr<SocketRing> create_ring(EpollLoop& loop);

  // Owns `descriptor`. `handler` receives the events of an edge-triggered epoll.
  virtual Socket& add_socket(int descriptor, DescriptorHandler& handler) = 0;
  // These have the results of non-blocking recv() and send().
  virtual ssize_t receive_bytes(Socket& socket, std::span<char> buffer) = 0;
  virtual ssize_t send_bytes(Socket& socket, std::string_view bytes) = 0;
  virtual void close_socket(Socket& socket) = 0;
};

}  // namespace quorate
