#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "server/configuration.h"

namespace quorate {

// They apply when the cluster is created.
struct DevClusterOptions {
  std::size_t node_count = 5;
  std::size_t replica_count = 0;
  std::string host = "127.0.0.1";
  // Node i listens on base_port + i (SQL), + 10 + i (peers) and + 20 + i (HTTP). Replica i listens
  // on the three ports from base_port + 30 + 3 * i on, in that order.
  std::uint16_t base_port = 5441;
  bool emulates_network = false;
  double loss_percent = 0.1;
  // KEY=VALUE, for the top level of the configuration file.
  std::vector<std::string> settings;

  bool operator==(const DevClusterOptions&) const = default;
};

// A cluster of local processes whose files are all in one directory. Methods print to standard
// output and throw OperationError.
class DevCluster {
 public:
  explicit DevCluster(const std::filesystem::path& directory);

  // Creates the cluster unless it exists, starts the nodes that are stopped, and returns once all
  // are synced.
  void start_cluster(const DevClusterOptions& options);
  // Keeps the data.
  void stop_cluster();
  void kill_node(const std::string& node_name, int signal_number);
  // Stops the node gracefully if it runs. Returns once it answers, which may be before it is
  // synced.
  void restart_node(const std::string& node_name);
  [[nodiscard]] Configuration load_cluster_configuration() const;

 private:
  using Json = nlohmann::ordered_json;

  void create_files(const DevClusterOptions& options);
  void start_emulator(double loss_percent);
  void move_nodes_to_new_sites(const Json& old_sites);
  void start_nodes(const Configuration& configuration, const std::vector<std::string>& node_names);
  void stop_nodes(const std::vector<std::string>& node_names);
  void write_endpoints(const Configuration& configuration, const std::string& password) const;
  // Empty without the emulator.
  [[nodiscard]] Json read_emulated_sites() const;
  [[nodiscard]] std::vector<std::string> make_emulator_command(const std::string& verb) const;
  [[nodiscard]] std::optional<pid_t> find_node_process(const std::string& node_name) const;

  std::filesystem::path directory_;
  std::filesystem::path configuration_path_;
};

}  // namespace quorate
