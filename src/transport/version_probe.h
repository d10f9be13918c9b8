#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/cluster_version.h"
#include "transport/network.h"
#include "transport/tls_credentials.h"

namespace quorate {

// Returns, for each of `peers`, the latest cluster version that it and this release support, or
// nullopt if it completes no TLS handshake within `timeout`. Blocks, and sends no message.
[[nodiscard]] std::vector<std::optional<ClusterVersion>> probe_cluster_versions(
    const TlsCredentials& credentials, std::span<const PeerAddress> peers, Duration timeout);

}  // namespace quorate
