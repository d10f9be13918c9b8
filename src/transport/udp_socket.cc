#include "transport/udp_socket.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <system_error>

#include <netinet/in.h>
#include <netinet/udp.h>

namespace quorate {
namespace {

constexpr int socket_buffer_byte_count = 16 << 20;
constexpr std::size_t send_buffer_byte_count = std::size_t{256} << 10U;
constexpr std::size_t max_run_count = 32;
// The kernel's limits on one UDP_SEGMENT send.
constexpr std::size_t max_run_byte_count = 65507;
constexpr std::size_t max_run_segment_count = 64;
constexpr std::size_t receive_slot_count = 32;
constexpr std::size_t receive_slot_byte_count = 65536;
// Timestamps use the wall clock, so this bounds the effect of setting it.
constexpr Duration max_datagram_age = std::chrono::seconds(1);

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval))> bytes;
};

bool set_option(int descriptor, int level, int name, int value) {
  return ::setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

struct ReceiveMetadata {
  std::size_t segment_byte_count;
  WallTime arrival_time;
};

// Starts from `metadata`: the kernel gives a segment size only when it has merged datagrams.
ReceiveMetadata read_metadata(msghdr& header, ReceiveMetadata metadata) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      int byte_count = 0;
      std::memcpy(&byte_count, CMSG_DATA(control), sizeof(byte_count));
      metadata.segment_byte_count = byte_count;
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMP) {
      timeval time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof(time));
      metadata.arrival_time = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
    }
  }
  return metadata;
}

}  // namespace

absl::StatusOr<UdpSocket> UdpSocket::bind(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.get() < 0 || ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address.storage),
                                 address.byte_count) != 0) {
    return absl::UnavailableError(std::generic_category().message(errno));
  }
  // The FORCE options need CAP_NET_ADMIN; the others are capped by net.core.{r,w}mem_max.
  for (const auto& [forced_option, capped_option] :
       {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)}) {
    if (!set_option(socket.get(), SOL_SOCKET, forced_option, socket_buffer_byte_count)) {
      set_option(socket.get(), SOL_SOCKET, capped_option, socket_buffer_byte_count);
    }
  }
  // Datagrams are never fragmented, and ICMP does not limit their size: probes find the path's MTU.
  if (address.storage.ss_family == AF_INET6) {
    set_option(socket.get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  } else {
    set_option(socket.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  }
  // Both are optimizations, so a failure is ignored.
  set_option(socket.get(), SOL_SOCKET, SO_TIMESTAMP, 1);
  set_option(socket.get(), SOL_UDP, UDP_GRO, 1);
  return UdpSocket(std::move(socket));
}

UdpSocket::UdpSocket(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)),
      send_buffer_(send_buffer_byte_count),
      receive_buffer_(receive_slot_count * receive_slot_byte_count) {}

std::span<char> UdpSocket::append_datagram(const SocketAddress& destination,
                                           std::size_t byte_count) {
  const auto get_end_offset = [this] {
    return runs_.empty() ? 0 : runs_.back().offset + runs_.back().byte_count;
  };
  if (runs_.size() == max_run_count || get_end_offset() + byte_count > send_buffer_.size()) {
    flush();
  }
  const std::size_t offset = get_end_offset();
  SegmentRun* run = runs_.empty() ? nullptr : &runs_.back();
  if (run != nullptr && run->destination == destination && byte_count <= run->segment_byte_count &&
      run->byte_count % run->segment_byte_count == 0 &&
      run->byte_count / run->segment_byte_count < max_run_segment_count &&
      run->byte_count + byte_count <= max_run_byte_count) {
    run->byte_count += byte_count;
  } else {
    runs_.push_back({destination, offset, byte_count, byte_count});
  }
  return {&send_buffer_[offset], byte_count};
}

void UdpSocket::flush() {
  std::array<mmsghdr, max_run_count> messages;
  std::array<iovec, max_run_count> vectors;
  std::array<ControlBuffer, max_run_count> controls;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    SegmentRun& run = runs_[index];
    vectors[index] = {&send_buffer_[run.offset], run.byte_count};
    msghdr& header = messages[index].msg_hdr;
    header = {.msg_name = &run.destination.storage,
              .msg_namelen = run.destination.byte_count,
              .msg_iov = &vectors[index],
              .msg_iovlen = 1};
    if (run.byte_count > run.segment_byte_count) {
      const auto segment_byte_count = static_cast<std::uint16_t>(run.segment_byte_count);
      controls[index] = {};
      header.msg_control = &controls[index];
      header.msg_controllen = CMSG_SPACE(sizeof(segment_byte_count));
      cmsghdr* control = CMSG_FIRSTHDR(&header);
      control->cmsg_len = CMSG_LEN(sizeof(segment_byte_count));
      control->cmsg_level = SOL_UDP;
      control->cmsg_type = UDP_SEGMENT;
      std::memcpy(CMSG_DATA(control), &segment_byte_count, sizeof(segment_byte_count));
    }
  }
  for (std::size_t index = 0; index < runs_.size();) {
    const int sent_count = ::sendmmsg(descriptor_.get(), &messages[index], runs_.size() - index, 0);
    if (sent_count > 0) {
      index += sent_count;
      continue;
    }
    // Segmentation fails on a device without checksum offload and on a path with a smaller MTU.
    if (errno == EIO || errno == EINVAL || errno == EMSGSIZE) {
      send_unsegmented(runs_[index]);
    }
    ++index;
  }
  runs_.clear();
}

void UdpSocket::send_unsegmented(const SegmentRun& run) {
  for (std::size_t offset = 0; offset < run.byte_count; offset += run.segment_byte_count) {
    ::sendto(descriptor_.get(), &send_buffer_[run.offset + offset],
             std::min(run.segment_byte_count, run.byte_count - offset), 0,
             reinterpret_cast<const sockaddr*>(&run.destination.storage),
             run.destination.byte_count);
  }
}

bool UdpSocket::receive_datagrams(DatagramHandler handler) {
  std::array<mmsghdr, receive_slot_count> messages;
  std::array<iovec, receive_slot_count> vectors;
  std::array<ControlBuffer, receive_slot_count> controls;
  for (std::size_t index = 0; index < receive_slot_count; ++index) {
    vectors[index] = {&receive_buffer_[index * receive_slot_byte_count], receive_slot_byte_count};
    messages[index].msg_hdr = {.msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const int message_count =
      ::recvmmsg(descriptor_.get(), messages.data(), receive_slot_count, 0, nullptr);
  // In this order, a preemption between the readings makes an arrival late, never early.
  const WallTime wall_time = SystemClock().get_wall_time();
  const MonotonicTime now = SystemClock().get_monotonic_time();
  for (int index = 0; index < message_count; ++index) {
    const ReceiveMetadata metadata =
        read_metadata(messages[index].msg_hdr, {messages[index].msg_len, wall_time});
    const MonotonicTime arrival_time =
        now - std::clamp(wall_time - metadata.arrival_time, Duration::zero(), max_datagram_age);
    std::span<char> remaining(static_cast<char*>(vectors[index].iov_base), messages[index].msg_len);
    while (!remaining.empty()) {
      const std::size_t byte_count = std::min(metadata.segment_byte_count, remaining.size());
      handler(remaining.first(byte_count), arrival_time);
      remaining = remaining.subspan(byte_count);
    }
  }
  return message_count == receive_slot_count;
}

std::size_t UdpSocket::get_receive_buffer_byte_count() const {
  int byte_count = 0;
  socklen_t option_byte_count = sizeof(byte_count);
  ::getsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVBUF, &byte_count, &option_byte_count);
  return byte_count;
}

}  // namespace quorate
