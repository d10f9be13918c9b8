#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/time.h"

namespace quorate::bench {

// One database server.
struct Endpoint {
  std::string name;
  std::string site;
  std::string host;
  std::uint16_t port = 0;
  // Optional: the file of the network namespace from which to connect.
  std::string network_namespace;
  // Optional: a file whose first line is the server's process ID, for CPU accounting.
  std::string pid_file;
  // Receives no load; takes part in the final check and in CPU accounting.
  bool is_standby = false;
  // This process generates the node's arrivals. It uses the other nodes only for failover.
  bool is_home = true;
};

enum class Protocol : std::uint8_t { postgres, mariadb };
enum class Workload : std::uint8_t {
  evening_sort,
  scan,
  trailer_sort,
  hot_row,
  job_queue,
  tpcc,
  function_sort
};
enum class RetentionMode : std::uint8_t { batched_delete, row_expiry, none };

struct Options {
  Workload workload = Workload::evening_sort;
  // See mixed_evening.h.
  bool is_mixed = false;
  // Stores the parcels' details under their own keys, which gains disk reads and log bytes once the
  // data exceeds the memory. Off, because the headline has an untuned schema. See
  // journal/external-values.md.
  bool has_external_details = false;
  // Standbys come last.
  std::vector<Endpoint> endpoints;
  Protocol protocol = Protocol::postgres;
  std::string user = "admin";
  std::string password;
  std::string database = "quorate";

  double writes_per_second = 25'000;
  // The rate is this much higher for the first burst_duration of the measurement.
  double burst_factor = 1;
  Duration burst_duration = std::chrono::seconds(15);
  bool is_closed_loop = false;
  std::size_t connection_count = 10'200;
  std::size_t thread_count = 0;
  Duration warmup = std::chrono::seconds(5);
  Duration duration = std::chrono::seconds(60);
  Duration transaction_timeout = std::chrono::seconds(10);
  // How long an arrival waits for its first connection.
  Duration queue_timeout = Duration::max();
  Duration poll_interval{200};
  bool has_failover = true;

  std::int64_t parcel_count = 10'000'000;
  // Of the Zipf distribution. Not 1.
  double parcel_exponent = 0.6;
  std::int64_t depot_count = 300;
  std::int64_t trailer_count = 3000;
  int warehouse_count = 10;
  // Loaded before the run; see InitialEvents.
  std::int64_t events_per_parcel = 0;
  RetentionMode retention_mode = RetentionMode::batched_delete;
  Duration retention = std::chrono::seconds(30);
  std::uint64_t seed = 0;

  // Several processes can share a run; see ClientGroup.
  std::size_t client_count = 1;
  std::size_t client_index = 0;
  // Connections to each node that is not a home node, in percent of those to a home node.
  std::size_t spare_percent = 3;
  std::string coordinator_address;
  bool is_coordinator = false;

  // The number of endpoints that receive load.
  [[nodiscard]] std::size_t count_active_nodes() const;
  [[nodiscard]] std::vector<std::size_t> list_home_node_indexes() const;
  // The part of `writes_per_second` and `connection_count` that this process supplies.
  [[nodiscard]] double compute_home_share() const;
};

// Parses [NAME@SITE=]HOST:PORT. Throws std::invalid_argument.
Endpoint parse_endpoint(const std::string& text);

// Reads the endpoints and credentials from a JSON file, as `quorate dev up` writes it.
// Throws std::invalid_argument.
void read_endpoints_file(const std::string& path, Options& options);

}  // namespace quorate::bench
