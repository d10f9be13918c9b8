#include "emulator/forwarder.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <random>
#include <thread>

#include <poll.h>

#include "emulator/offload_packet.h"

namespace quorate::emulator {
namespace {

using namespace std::chrono_literals;
using Time = std::chrono::steady_clock::time_point;

// Under load the forwarder polls at this interval instead of waking for each packet, so senders do
// not pay for a wake-up. It is the most that the emulator adds to a packet's delay.
constexpr auto poll_interval = 250us;
constexpr auto stop_check_interval = 100ms;
constexpr int max_reads_per_poll = 1024;
constexpr std::size_t max_delayed_byte_count = std::size_t{256} << 20U;
// The buffer in front of a rate-limited link; packets that would wait longer are dropped.
constexpr auto max_rate_queue_delay = 50ms;

// The packets on their way in one direction. They are never reordered.
class DelayLine {
 public:
  DelayLine(Link& link, int destination_tunnel)
      : link_(link), destination_tunnel_(destination_tunnel) {}

  void add_packet(const OffloadPacket& packet, Time now, std::mt19937_64& generator) {
    const std::size_t segment_count = packet.get_segment_count();
    std::bernoulli_distribution is_lost(link_.is_cut ? 1.0 : link_.loss_probability.load());
    std::size_t begin_index = 0;
    for (std::size_t index = 0; index < segment_count; ++index) {
      if (is_lost(generator)) {
        ++link_.dropped_packet_count;
        add_segments(packet, begin_index, index, now);
        begin_index = index + 1;
      }
    }
    add_segments(packet, begin_index, segment_count, now);
  }

  // Returns when the next packet is due.
  Time deliver_packets(Time now) {
    for (; !packets_.empty() && packets_.front().due_time <= now; packets_.pop_front()) {
      const DelayedPacket& packet = packets_.front();
      const bool is_written =
          ::write(destination_tunnel_, packet.bytes.data(), packet.bytes.size()) >= 0;
      (is_written ? link_.forwarded_packet_count : link_.dropped_packet_count) +=
          packet.segment_count;
      byte_count_ -= packet.bytes.size();
    }
    return packets_.empty() ? Time::max() : packets_.front().due_time;
  }

 private:
  struct DelayedPacket {
    Time due_time;
    std::size_t segment_count;
    std::string bytes;
  };

  void add_segments(const OffloadPacket& packet, std::size_t begin_index, std::size_t end_index,
                    Time now) {
    if (begin_index == end_index) {
      return;
    }
    if (byte_count_ > max_delayed_byte_count || busy_until_ > now + max_rate_queue_delay) {
      link_.dropped_packet_count += end_index - begin_index;
      return;
    }
    const std::size_t wire_byte_count = packet.get_wire_byte_count(begin_index, end_index);
    link_.forwarded_byte_count += wire_byte_count;
    busy_until_ = std::max(busy_until_, now);
    if (const double rate = link_.rate_bits_per_second; rate > 0) {
      busy_until_ += std::chrono::duration_cast<Time::duration>(
          std::chrono::duration<double>(8 * static_cast<double>(wire_byte_count) / rate));
    }
    packets_.push_back({busy_until_ + std::chrono::microseconds(link_.delay_microseconds),
                        end_index - begin_index, packet.copy_segments(begin_index, end_index)});
    byte_count_ += packets_.back().bytes.size();
  }

  Link& link_;
  int destination_tunnel_;
  std::deque<DelayedPacket> packets_;
  std::size_t byte_count_ = 0;
  Time busy_until_;  // When the last packet has been serialized at the link's rate.
};

// Forwards the packets of every thread_count-th site.
class Forwarder {
 public:
  Forwarder(const SiteNetwork& network, Links& links, std::size_t thread_index,
            std::size_t thread_count)
      : network_(network) {
    for (std::size_t source = thread_index; source < network.get_site_count();
         source += thread_count) {
      tunnels_.push_back({.fd = network.get_tunnel(source), .events = POLLIN});
      for (std::size_t destination = 0; destination < network.get_site_count(); ++destination) {
        lines_.emplace_back(links[source][destination], network.get_tunnel(destination));
      }
    }
  }

  void run_until(Time end_time) {
    while (current_time_ < end_time) {
      const bool has_read = read_packets();
      Time next_due_time = end_time;
      for (DelayLine& line : lines_) {
        next_due_time = std::min(next_due_time, line.deliver_packets(current_time_));
      }
      if (has_read) {
        wait_for_next_poll();
      } else {
        wait_for_packet(next_due_time);
      }
    }
  }

 private:
  bool read_packets() {
    bool has_read = false;
    for (std::size_t source = 0; source < tunnels_.size(); ++source) {
      for (int read_count = 0; read_count < max_reads_per_poll; ++read_count) {
        const ssize_t byte_count = ::read(tunnels_[source].fd, buffer_.data(), buffer_.size());
        if (byte_count <= 0) {
          break;
        }
        has_read = true;
        const auto packet = OffloadPacket::parse(std::string_view(buffer_).substr(0, byte_count));
        if (const auto destination =
                packet ? network_.find_site(packet->get_destination_address()) : std::nullopt) {
          lines_[source * network_.get_site_count() + *destination].add_packet(
              *packet, current_time_, generator_);
        }
      }
    }
    return has_read;
  }

  // While the thread keeps up, time advances in whole intervals. A delay that is a multiple of the
  // interval then ends exactly on a poll, and is not rounded up a second time.
  void wait_for_next_poll() {
    current_time_ += poll_interval;
    std::this_thread::sleep_until(current_time_);
    current_time_ += (Time::clock::now() - current_time_) / poll_interval * poll_interval;
  }

  void wait_for_packet(Time deadline) {
    const auto timeout = std::max(deadline - Time::clock::now(), Time::duration::zero());
    const timespec poll_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s) / 1ns};
    ::ppoll(tunnels_.data(), tunnels_.size(), &poll_timeout, nullptr);
    current_time_ = Time::clock::now();
  }

  const SiteNetwork& network_;
  std::vector<pollfd> tunnels_;
  std::vector<DelayLine> lines_;  // Row-major, by index in tunnels_ and destination site.
  std::string buffer_ = std::string(sizeof(OffloadHeader) + 65536, '\0');
  std::mt19937_64 generator_{std::random_device()()};
  Time current_time_ = Time::clock::now();
};

}  // namespace

void forward_packets(const SiteNetwork& network, Links& links, std::size_t thread_count,
                     absl::FunctionRef<bool()> should_stop) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop_token) {
      Forwarder forwarder(network, links, index, thread_count);
      while (!stop_token.stop_requested()) {
        forwarder.run_until(Time::clock::now() + stop_check_interval);
      }
    });
  }
  while (!should_stop()) {
    std::this_thread::sleep_for(stop_check_interval);
  }
}

}  // namespace quorate::emulator
