#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "common/file_descriptor.h"
#include "common/time.h"
#include "transport/socket_address.h"

namespace quorate {

// A non-blocking UDP socket that moves many datagrams per system call. Consecutive datagrams with
// one destination and size cross the kernel as one buffer (UDP_SEGMENT, UDP_GRO). Not thread-safe.
class UdpSocket {
 public:
  // arrival_time is when the kernel queued the datagram, so it excludes this thread's delays.
  using DatagramHandler =
      absl::FunctionRef<void(std::span<char> datagram, MonotonicTime arrival_time)>;

  static absl::StatusOr<UdpSocket> bind(const SocketAddress& address);

  // Returns space for one datagram, which the caller fills before the next call. May flush.
  std::span<char> append_datagram(const SocketAddress& destination, std::size_t byte_count);
  // Sends the appended datagrams. Those that the kernel refuses are lost.
  void flush();
  // Invokes `handler` for a bounded number of waiting datagrams; returns whether more may wait.
  bool receive_datagrams(DatagramHandler handler);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] std::size_t get_receive_buffer_byte_count() const;

 private:
  // Datagrams of segment_byte_count bytes each; the last may be shorter.
  struct SegmentRun {
    SocketAddress destination;
    std::size_t offset = 0;
    std::size_t byte_count = 0;
    std::size_t segment_byte_count = 0;
  };

  explicit UdpSocket(FileDescriptor descriptor);
  void send_unsegmented(const SegmentRun& run);

  FileDescriptor descriptor_;
  std::vector<char> send_buffer_;
  std::vector<SegmentRun> runs_;
  std::vector<char> receive_buffer_;
};

}  // namespace quorate
