#include "bench/options.h"

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace quorate::bench {

std::size_t Options::count_active_nodes() const {
  return std::ranges::count(endpoints, false, &Endpoint::is_standby);
}

std::vector<std::size_t> Options::list_home_node_indexes() const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < count_active_nodes(); ++index) {
    if (endpoints[index].is_home) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

double Options::compute_home_share() const {
  return static_cast<double>(list_home_node_indexes().size()) /
         static_cast<double>(count_active_nodes());
}

Endpoint parse_endpoint(const std::string& text) {
  Endpoint endpoint{.name = text, .site = "default"};
  std::string address = text;
  if (const auto equals_index = text.find('='); equals_index != std::string::npos) {
    address = text.substr(equals_index + 1);
    const auto at_index = std::min(text.find('@'), equals_index);
    endpoint.name = text.substr(0, at_index);
    if (at_index < equals_index) {
      endpoint.site = text.substr(at_index + 1, equals_index - at_index - 1);
    }
  }
  const auto colon_index = address.rfind(':');
  std::uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port == 0 || port > 65535) {
    throw std::invalid_argument(
        fmt::format("node \"{}\": expected [NAME@SITE=]HOST:PORT with a port in 1..65535", text));
  }
  endpoint.host = address.substr(0, colon_index);
  if (endpoint.host.starts_with('[') && endpoint.host.ends_with(']')) {
    endpoint.host = endpoint.host.substr(1, endpoint.host.size() - 2);
  }
  endpoint.port = static_cast<std::uint16_t>(port);
  return endpoint;
}

void read_endpoints_file(const std::string& path, Options& options) {
  std::ifstream file(path);
  if (!file) {
    throw std::invalid_argument(fmt::format("cannot read endpoints file \"{}\"", path));
  }
  try {
    const auto document = nlohmann::json::parse(file);
    if (document.value("protocol", "") == "mariadb") {
      options.protocol = Protocol::mariadb;
    }
    options.user = document.value("user", options.user);
    options.password = document.value("password", options.password);
    options.database = document.value("database", options.database);
    for (const auto& node : document.at("nodes")) {
      options.endpoints.push_back({.name = node.at("name"),
                                   .site = node.at("site"),
                                   .host = node.at("host"),
                                   .port = node.at("port"),
                                   .network_namespace = node.value("network_namespace", ""),
                                   .pid_file = node.value("pid_file", ""),
                                   .is_standby = node.value("is_standby", false)});
    }
  } catch (const nlohmann::json::exception& error) {
    throw std::invalid_argument(fmt::format("endpoints file \"{}\": {}", path, error.what()));
  }
  std::ranges::partition(options.endpoints, std::logical_not(), &Endpoint::is_standby);
}

}  // namespace quorate::bench
