#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/time.h"
#include "transport/connection_service.h"
#include "transport/packet_cipher.h"
#include "transport/udp_socket.h"

namespace quorate {

// The keys of the direct link to one peer, and when to agree on a new one. The node that dials gets
// a key for sending, so each direction has a handshake of its own. Not thread-safe.
class LinkKeys {
 public:
  // Also drops the receive keys of any other process than the one that has answered.
  void set_send_key(const KeyAgreement& agreement, MonotonicTime now);
  void add_receive_key(const KeyAgreement& agreement, MonotonicTime now);

  // Appends an encrypted datagram to `socket`, or nothing while there is no key.
  void send_packet(std::string_view header, std::string_view body, UdpSocket& socket);
  // Decrypts in place. Empty unless the datagram is authentic and new. Its key then ends the
  // validity of much older ones, which may stem from a certificate that is no longer trusted.
  std::optional<std::string_view> decrypt_datagram(std::span<char> datagram);

  // Returns true if the caller must dial now. `is_neighbor` says that the send key is known to
  // work.
  bool begin_dial_if_due(bool is_neighbor, MonotonicTime now);
  // A process of the peer that has dialed, while another one answers at its address; or zero.
  [[nodiscard]] BootId get_superseded_boot_id() const { return superseded_boot_id_; }
  // Makes a dial due.
  void expire_send_key() { renewal_time_ = next_dial_time_ = MonotonicTime(); }

 private:
  struct ReceiveKey {
    PacketDecryptor decryptor;
    MonotonicTime agreement_time;
    BootId boot_id;
  };

  std::optional<PacketEncryptor> encryptor_;
  SocketAddress remote_address_;
  BootId remote_boot_id_;
  BootId superseded_boot_id_;
  MonotonicTime renewal_time_;
  MonotonicTime next_dial_time_;
  // Most recently used or added first. Concurrent handshakes may finish in either order.
  std::vector<ReceiveKey> receive_keys_;
};

}  // namespace quorate
