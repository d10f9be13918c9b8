#include "transport/link_keys.h"

#include <algorithm>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Each attempt is a new connection, so a healed link never waits for TCP's back-off.
constexpr Duration dial_interval = 250ms;
// Renewal also brings reloaded certificates into use.
constexpr Duration key_lifetime = 10min;
// RFC 9001, appendix B.1.1, allows AES-GCM 2^28 packets of this size under one key.
constexpr std::uint64_t renewal_packet_count = std::uint64_t{1} << 26U;
constexpr std::uint64_t max_packet_count = std::uint64_t{1} << 28U;
constexpr std::size_t max_receive_key_count = 8;
// Well above the handshake timeout, so that the sender never goes back to a key this much older.
constexpr Duration key_overlap = 1min;

}  // namespace

void LinkKeys::set_send_key(const KeyAgreement& agreement, MonotonicTime now) {
  encryptor_.emplace(agreement.key);
  remote_address_ = agreement.remote_address;
  remote_boot_id_ = agreement.remote_boot_id;
  const auto is_superseded = [&](const ReceiveKey& key) { return key.boot_id != remote_boot_id_; };
  if (const auto key = std::ranges::find_if(receive_keys_, is_superseded);
      key != receive_keys_.end()) {
    superseded_boot_id_ = key->boot_id;
    std::erase_if(receive_keys_, is_superseded);
  } else if (superseded_boot_id_ == remote_boot_id_) {
    superseded_boot_id_ = {};
  }
  renewal_time_ = now + key_lifetime;
  next_dial_time_ = now + dial_interval;
}

void LinkKeys::add_receive_key(const KeyAgreement& agreement, MonotonicTime now) {
  if (receive_keys_.size() == max_receive_key_count) {
    receive_keys_.pop_back();
  }
  receive_keys_.insert(receive_keys_.begin(),
                       {PacketDecryptor(agreement.key), now, agreement.remote_boot_id});
  if (agreement.remote_boot_id != remote_boot_id_) {
    // The peer has restarted and does not know the send key.
    expire_send_key();
  }
}

void LinkKeys::send_packet(std::string_view header, std::string_view body, UdpSocket& socket) {
  if (!encryptor_ || encryptor_->get_packet_count() >= max_packet_count) {
    return;
  }
  const std::span<char> datagram = socket.append_datagram(
      remote_address_, cipher_overhead_byte_count + header.size() + body.size());
  std::copy_n(body.data(), body.size(),
              std::copy_n(header.data(), header.size(), &datagram[cipher_header_byte_count]));
  encryptor_->encrypt(datagram);
}

std::optional<std::string_view> LinkKeys::decrypt_datagram(std::span<char> datagram) {
  const auto position =
      std::ranges::find(receive_keys_, get_key_id(datagram),
                        [](const ReceiveKey& key) { return key.decryptor.get_key_id(); });
  if (position == receive_keys_.end()) {
    return std::nullopt;
  }
  const std::optional<std::string_view> packet = position->decryptor.decrypt(datagram);
  if (packet) {
    std::rotate(receive_keys_.begin(), position, position + 1);
    const MonotonicTime earliest_time = receive_keys_.front().agreement_time - key_overlap;
    std::erase_if(receive_keys_,
                  [&](const ReceiveKey& key) { return key.agreement_time < earliest_time; });
  }
  return packet;
}

bool LinkKeys::begin_dial_if_due(bool is_neighbor, MonotonicTime now) {
  const bool is_key_usable = is_neighbor && encryptor_ && now < renewal_time_ &&
                             encryptor_->get_packet_count() < renewal_packet_count;
  if (is_key_usable || now < next_dial_time_) {
    return false;
  }
  next_dial_time_ = now + dial_interval;
  return true;
}

}  // namespace quorate
