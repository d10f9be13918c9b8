#pragma once

// The configuration file; docs/configuration.md describes each key.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "group/view.h"
#include "pgwire/client_access.h"
#include "transport/socket_address.h"

namespace quorate {

// The inverse of parse_host_and_port().
std::string format_address(const HostAndPort& address);

// True for "s3://bucket/x", which as a path would name a local directory "s3:".
bool is_url(std::string_view text);

// What a running node can change.
struct ReloadableSettings {
  [[nodiscard]] Duration get_max_drain_duration() const { return drain_delay + drain_timeout; }

  std::uint64_t max_connections = 20'000;
  Duration slow_query_threshold = std::chrono::seconds(1);
  bool slow_query_literals = false;
  Duration drain_delay = std::chrono::seconds(3);
  Duration drain_timeout = std::chrono::seconds(5);
  bool shed_clients = true;
  std::string log_level = "info";
  std::vector<std::string> audited_roles;
  // Only in a [[nodes]] table. Empty if there is none.
  std::filesystem::path audit_log_file;
  // Only at the top level.
  std::vector<ClientRule> client_rules;
};

// Set at the top level, and overridden in a [[nodes]] table. Unset values depend on the host.
struct NodeSettings {
  std::optional<std::uint64_t> memory_budget;
  std::optional<std::uint64_t> sql_thread_count;
  std::optional<std::uint64_t> background_thread_count;
  std::optional<std::uint64_t> log_retention_size;
  std::optional<std::uint64_t> max_slot_retention_size;
  std::uint64_t transfer_rate_limit = std::uint64_t{200} << 20U;
  // Zero disables the periodic comparison.
  Duration verify_interval = std::chrono::hours(24);
  ReloadableSettings reloadable;
};

struct NodeConfiguration {
  std::string name;
  std::string site;
  // kind = "replica". Its weight is zero.
  bool is_replica = false;
  bool is_read_only = false;
  std::uint32_t weight = 1;
  HostAndPort peer_address;
  // What the node binds. Defaults to peer_address.
  HostAndPort peer_listen_address;
  HostAndPort sql_address;
  HostAndPort http_address;
  std::filesystem::path data_directory;
  // Empty selects data_directory.
  std::filesystem::path log_directory;
  // Empty selects the default, which depends on the host and the user.
  std::filesystem::path runtime_directory;
  // Further names for the node's certificate.
  std::vector<std::string> host_names;
  NodeSettings settings;

  [[nodiscard]] NodeDescriptor to_descriptor() const;
  // The directory with the log's segments.
  [[nodiscard]] std::filesystem::path get_log_path() const {
    return (log_directory.empty() ? data_directory : log_directory) / "log";
  }
};

// Where backups go. It has either a directory or the s3_ keys.
struct RepositoryConfiguration {
  std::string name;
  std::filesystem::path directory;
  // "SCHEME://HOST/BUCKET/" and any prefix. Ends with a slash.
  std::string s3_url;
  std::string s3_region;
  std::filesystem::path s3_credentials_file;
  // Empty selects the system's authorities.
  std::filesystem::path s3_ca_file;
  // For how long a request that fails temporarily is repeated.
  Duration s3_retry_timeout = std::chrono::minutes(5);
  // Empty means no encryption.
  std::filesystem::path key_file;
};

// Paths are absolute.
struct Configuration {
  // The file that it was read from.
  std::filesystem::path path;
  std::string cluster_name;
  std::filesystem::path credentials_directory;
  std::vector<NodeConfiguration> nodes;
  std::vector<RepositoryConfiguration> repositories;

  // Throws OperationError, listing the names, if there is no such node.
  [[nodiscard]] const NodeConfiguration& get_node(std::string_view name) const;
  [[nodiscard]] const RepositoryConfiguration& get_repository(std::string_view name) const;
  // Of the voters, in the order of the file.
  [[nodiscard]] std::vector<NodeDescriptor> get_descriptors() const;
  [[nodiscard]] std::vector<NodeDescriptor> get_replica_descriptors() const;
  // Includes `node` itself.
  [[nodiscard]] std::size_t count_nodes_on_host(const NodeConfiguration& node) const;
};

// Both throw OperationError naming the file, line, column, key and value.
Configuration load_configuration(const std::filesystem::path& path);
Configuration parse_configuration(std::string_view text, const std::filesystem::path& path);

}  // namespace quorate
