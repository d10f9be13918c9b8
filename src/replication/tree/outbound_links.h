#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "transport/network.h"

namespace quorate {

// The nodes that a replica dials. Two parts choose them, and may share a link.
class OutboundLinks {
 public:
  enum class User : std::uint8_t { follower, gateway };

  explicit OutboundLinks(Network& network) : network_(network) {}

  void set_peers(User user, std::vector<PeerAddress> peers) {
    peers_[static_cast<std::size_t>(user)] = std::move(peers);
    std::vector<PeerAddress> all_peers;
    for (const std::vector<PeerAddress>& user_peers : peers_) {
      for (const PeerAddress& peer : user_peers) {
        if (std::ranges::count(all_peers, peer.id, &PeerAddress::id) == 0) {
          all_peers.push_back(peer);
        }
      }
    }
    network_.set_peers(std::move(all_peers));
  }

 private:
  Network& network_;
  std::array<std::vector<PeerAddress>, 2> peers_;
};

}  // namespace quorate
