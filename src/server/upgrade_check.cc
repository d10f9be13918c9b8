#include "server/upgrade_check.h"

#include "common/codec.h"
#include "log/log.h"
#include "server/errors.h"
#include "transport/version_probe.h"

namespace quorate {
namespace {

constexpr Duration probe_timeout = std::chrono::seconds(5);

// Nullopt if the directory has no readable log. Opening the stores reports the cause.
std::optional<ClusterVersion> read_stored_cluster_version(const NodeConfiguration& node) {
  const std::filesystem::path log_directory = node.get_log_path();
  if (!std::filesystem::exists(log_directory)) {
    return std::nullopt;
  }
  const auto files = open_posix_file_system(log_directory, AccessMode::read_only);
  const auto log =
      files.ok() ? Log::open(**files, {.access_mode = AccessMode::read_only}) : files.status();
  const std::string_view metadata = log.ok() ? (*log)->get_recovery().metadata : std::string_view();
  if (metadata.empty()) {
    return std::nullopt;
  }
  // DurableState::format_version comes first.
  ClusterVersion version = ClusterVersion::v1;
  Decoder{metadata}(version);
  return version;
}

}  // namespace

void refuse_unsupported_rolling_upgrade(const Configuration& configuration,
                                        const NodeConfiguration& node,
                                        const TlsCredentials& credentials, bool needs_conversion) {
  const std::optional<ClusterVersion> stored_version = read_stored_cluster_version(node);
  // A directory in the current format has version 1 until its node has joined a cluster.
  if (!stored_version || *stored_version >= min_member_cluster_version ||
      (*stored_version == ClusterVersion::v1 && !needs_conversion)) {
    return;
  }
  std::vector<PeerAddress> peers;
  for (const NodeConfiguration& peer : configuration.nodes) {
    if (peer.name != node.name && !peer.is_replica) {
      peers.push_back({.name = peer.name, .address = format_address(peer.peer_address)});
    }
  }
  const auto versions = probe_cluster_versions(credentials, peers, probe_timeout);
  for (std::size_t index = 0; index < peers.size(); ++index) {
    if (versions[index].value_or(latest_cluster_version) < latest_cluster_version) {
      throw OperationError(
          "data_directory={} has cluster_version={}, and node {} runs an earlier release. A "
          "rolling upgrade needs cluster_version={}: finish the upgrade to release 0.5.0 first, or "
          "stop all nodes, then start them on this release. No file has been changed",
          node.data_directory.string(), fmt::underlying(*stored_version), peers[index].name,
          fmt::underlying(min_member_cluster_version));
    }
  }
}

}  // namespace quorate
