#include "server/configuration.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include "replication/tree/replica_registry.h"
#include "server/errors.h"

namespace quorate {
namespace {

constexpr std::size_t max_file_size = std::size_t{64} << 10U;
constexpr std::size_t max_name_size = 63;
constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;

std::optional<std::uint64_t> parse_size(std::string_view text) {
  static const std::map<std::string_view, double> units = {
      {"B", 1},     {"kB", 1e3},     {"KB", 1e3},     {"MB", 1e6},     {"GB", 1e9},
      {"TB", 1e12}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}};
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  const std::string_view suffix(end, text.end());
  const auto unit = units.find(suffix.substr(suffix.starts_with(' ') ? 1 : 0));
  if (error != std::errc() || unit == units.end() ||
      !(number >= 0 && number * unit->second < 0x1p62)) {
    return std::nullopt;
  }
  return static_cast<std::uint64_t>(number * unit->second);
}

bool is_made_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string::npos;
  });
}

std::optional<HostAndPort> parse_address(std::string_view text) {
  const absl::StatusOr<HostAndPort> address = parse_host_and_port(text);
  return address.ok() && address->port != 0 && is_made_of(address->host, ".-_:")
             ? std::optional(*address)
             : std::nullopt;
}

bool is_same_host(const NodeConfiguration& first, const NodeConfiguration& second) {
  const auto is_loopback = [](const std::string& host) {
    return host.starts_with("127.") || host == "::1" || host == "localhost";
  };
  return first.peer_address.host == second.peer_address.host ||
         (is_loopback(first.peer_address.host) && is_loopback(second.peer_address.host));
}

// Reads the keys of one table. Each read_*() leaves its target unchanged if the key is absent.
class TableReader {
 public:
  TableReader(const toml::table& table, const std::filesystem::path& path)
      : table_(table), path_(path) {}

  [[noreturn]] void reject_value(std::string_view key, std::string_view expectation) const {
    reject_node(*table_.get(key), key, expectation);
  }

  [[noreturn]] void reject_node(const toml::node& node, std::string_view key,
                                std::string_view expectation) const {
    std::ostringstream value;
    value << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
    throw OperationError("{}: {} = {}: {}", locate_source(node.source()), key,
                         node.is_value() ? value.str() : "...", expectation);
  }

  // Call after all reads. A misspelled key is reported as unknown rather than as missing.
  void check_keys(std::initializer_list<std::string_view> required_keys) const {
    for (const auto& [key, node] : table_) {
      if (!known_keys_.contains(key.str())) {
        throw OperationError("{}: unknown key {:?}; expected one of {}",
                             locate_source(key.source()), key.str(), fmt::join(known_keys_, ", "));
      }
    }
    for (const std::string_view key : required_keys) {
      if (!table_.contains(key)) {
        throw OperationError("{}: missing key \"{}\"", locate_source(table_.source()), key);
      }
    }
  }

  const toml::node* find_value(std::string_view key) {
    known_keys_.insert(key);
    return table_.get(key);
  }

  std::vector<TableReader> list_tables(std::string_view key) {
    std::vector<TableReader> readers;
    if (const toml::node* tables = find_value(key)) {
      if (!tables->is_array_of_tables()) {
        reject_value(key, fmt::format("expected [[{}]] tables", key));
      }
      for (const toml::node& table : *tables->as_array()) {
        readers.emplace_back(*table.as_table(), path_);
      }
    }
    return readers;
  }

  // `parse` returns nullopt for an invalid string.
  void read_string(std::string_view key, auto& target, std::string_view expectation, auto parse) {
    if (const toml::node* node = find_value(key)) {
      const auto* text = node->as_string();
      const auto value = text != nullptr ? parse(text->get()) : std::nullopt;
      if (!value) {
        reject_value(key, expectation);
      }
      const auto& parsed = *value;
      target = parsed;
    }
  }

  // `parse` returns nullopt for an invalid element.
  template <typename T>
  void read_strings(std::string_view key, std::vector<T>& target, std::string_view expectation,
                    auto parse) {
    const toml::node* node = find_value(key);
    if (node == nullptr) {
      return;
    }
    if (!node->is_array()) {
      reject_value(key, expectation);
    }
    target.clear();
    for (const toml::node& element : *node->as_array()) {
      const std::string text = element.value_or(std::string());
      const std::optional<T> value =
          text.find('\0') == std::string::npos ? parse(text) : std::nullopt;
      if (!value) {
        reject_node(element, key, expectation);
      }
      target.push_back(*value);
    }
  }

  void read_roles(std::string_view key, std::vector<std::string>& target) {
    read_strings(
        key, target, R"(expected an array of role names, with "+NAME" for a role's members)",
        [&](const std::string& text) {
          if (text == "all" || text == "*") {
            reject_value(key, fmt::format("{:?} is no wildcard; expected role names", text));
          }
          const std::size_t size = text.size() - (text.starts_with('+') ? 1 : 0);
          return size > 0 && size <= max_name_size ? std::optional(text) : std::nullopt;
        });
  }

  void read_integer(std::string_view key, auto& target, std::uint32_t minimum,
                    std::uint32_t maximum) {
    if (const toml::node* node = find_value(key)) {
      const std::optional<std::int64_t> value = node->value_exact<std::int64_t>();
      if (!value || *value < minimum || *value > maximum) {
        reject_value(key, fmt::format("expected an integer from {} to {}", minimum, maximum));
      }
      target = static_cast<std::uint32_t>(*value);
    }
  }

  void read_boolean(std::string_view key, bool& target) {
    if (const toml::node* node = find_value(key)) {
      const std::optional<bool> value = node->value_exact<bool>();
      if (!value) {
        reject_value(key, "expected true or false");
      }
      target = *value;
    }
  }

  void read_name(std::string_view key, std::string& target) {
    read_string(
        key, target, fmt::format("expected 1 to {} letters, digits, '-' or '_'", max_name_size),
        [](const std::string& text) {
          return text.size() <= max_name_size && is_made_of(text, "-_") ? std::optional(text)
                                                                        : std::nullopt;
        });
  }

  void read_path(std::string_view key, std::filesystem::path& target) {
    read_string(key, target, "expected a path", [this, key](const std::string& text) {
      if (is_url(text)) {
        reject_value(key, "expected a path in a mounted file system, not a URL");
      }
      return text.empty() || text.find('\0') != std::string::npos
                 ? std::nullopt
                 : std::optional(
                       normalize_path(key, std::filesystem::absolute(path_).parent_path() / text));
    });
  }

  // Keeps symbolic links, unless `..` follows one.
  [[nodiscard]] std::filesystem::path normalize_path(std::string_view key,
                                                     const std::filesystem::path& path) const {
    std::filesystem::path lexical_path = (path / "").lexically_normal().parent_path();
    std::filesystem::path result;
    std::error_code error;
    for (const std::filesystem::path& component : path) {
      if (component == ".." && std::filesystem::is_symlink(result, error)) {
        result = std::filesystem::weakly_canonical(result, error);
      }
      result = (result / component / "").lexically_normal().parent_path();
    }
    // Releases before 0.5.0 used lexical_path, which may therefore hold the data.
    if (lexical_path != result && std::filesystem::exists(lexical_path, error) &&
        !std::filesystem::equivalent(lexical_path, result, error)) {
      reject_value(key, fmt::format("`..` follows a symbolic link, so this names {}, but earlier "
                                    "releases used {}; write the absolute path",
                                    result.string(), lexical_path.string()));
    }
    return result;
  }

  void read_address(std::string_view key, HostAndPort& target) {
    read_string(key, target, "expected \"host:port\" with a port from 1 to 65535", parse_address);
  }

  void read_size(std::string_view key, auto& target, std::uint64_t minimum_mebibytes) {
    read_string(key, target,
                fmt::format("expected a size of at least {}MiB, such as \"2GiB\" or \"500MB\"",
                            minimum_mebibytes),
                [&](const std::string& text) {
                  const std::optional<std::uint64_t> size = parse_size(text);
                  return size >= minimum_mebibytes * mebibyte ? size : std::nullopt;
                });
  }

  void read_duration(std::string_view key, Duration& target) {
    read_string(key, target, R"(expected a duration up to "8760h", such as "250ms" or "10s")",
                [](const std::string& text) {
                  absl::Duration duration;
                  return absl::ParseDuration(text, &duration) && duration >= absl::ZeroDuration() &&
                                 duration <= absl::Hours(8760)
                             ? std::optional(absl::ToChronoMicroseconds(duration))
                             : std::nullopt;
                });
  }

 private:
  [[nodiscard]] std::string locate_source(const toml::source_region& source) const {
    return fmt::format("{}:{}:{}", path_.string(), source.begin.line, source.begin.column);
  }

  const toml::table& table_;
  const std::filesystem::path& path_;
  std::set<std::string_view> known_keys_;
};

void read_settings(TableReader& reader, NodeSettings& settings) {
  reader.read_size("memory_budget", settings.memory_budget, 256);
  reader.read_size("log_retention_size", settings.log_retention_size, 1);
  reader.read_size("max_slot_retention_size", settings.max_slot_retention_size, 1);
  reader.read_size("transfer_rate_limit", settings.transfer_rate_limit, 1);
  reader.read_integer("sql_thread_count", settings.sql_thread_count, 1, 256);
  reader.read_integer("background_thread_count", settings.background_thread_count, 1, 256);
  reader.read_integer("max_connections", settings.reloadable.max_connections, 1, 1'000'000);
  reader.read_duration("slow_query_threshold", settings.reloadable.slow_query_threshold);
  reader.read_boolean("slow_query_literals", settings.reloadable.slow_query_literals);
  reader.read_duration("verify_interval", settings.verify_interval);
  reader.read_duration("drain_delay", settings.reloadable.drain_delay);
  reader.read_duration("drain_timeout", settings.reloadable.drain_timeout);
  reader.read_boolean("shed_clients", settings.reloadable.shed_clients);
  reader.read_roles("audited_roles", settings.reloadable.audited_roles);
  reader.read_string(
      "log_level", settings.reloadable.log_level,
      R"(expected "debug", "info", "warning" or "error")", [](const std::string& text) {
        return std::set<std::string>{"debug", "info", "warning", "error"}.contains(text)
                   ? std::optional(text)
                   : std::nullopt;
      });
}

ClientRule read_client_rule(TableReader reader) {
  static const std::map<std::string, LoginMethod> methods = {
      {"password", {.needs_password = true}},
      {"certificate", {.needs_certificate = true}},
      {"certificate_and_password", {.needs_password = true, .needs_certificate = true}},
      {"reject", {}}};
  ClientRule rule;
  reader.read_roles("roles", rule.roles);
  reader.read_strings(
      "networks", rule.networks,
      R"(expected an array of IP addresses or of networks without host bits, such as "10.1.0.0/16")",
      ClientNetwork::parse_text);
  reader.read_string(
      "method", rule.method,
      R"(expected "password", "certificate", "certificate_and_password" or "reject")",
      [](const std::string& text) {
        return methods.contains(text) ? std::optional(methods.at(text)) : std::nullopt;
      });
  reader.check_keys({"method"});
  for (const std::string_view key : {"roles", "networks"}) {
    if (const toml::node* list = reader.find_value(key);
        list != nullptr && list->as_array()->empty()) {
      reader.reject_value(key, "expected at least one element; omit the key to match all");
    }
  }
  return rule;
}

// True if neither is empty, and one is or contains the other.
bool are_nested(const std::filesystem::path& first, const std::filesystem::path& second) {
  const auto [first_end, second_end] = std::ranges::mismatch(first, second);
  return !first.empty() && !second.empty() &&
         (first_end == first.end() || second_end == second.end());
}

// `earlier_nodes` ends with `node` itself.
void check_conflicts(const TableReader& reader, const std::vector<NodeConfiguration>& earlier_nodes,
                     const NodeConfiguration& node) {
  constexpr std::pair<std::string_view, HostAndPort NodeConfiguration::*> addresses[] = {
      {"peer_address", &NodeConfiguration::peer_address},
      {"sql_address", &NodeConfiguration::sql_address},
      {"http_address", &NodeConfiguration::http_address}};
  if (node.peer_address.host == "0.0.0.0" || node.peer_address.host == "::") {
    reader.reject_value(
        "peer_address",
        "expected an address that the other nodes can reach; peer_listen_address accepts this one");
  }
  for (const NodeConfiguration& other : earlier_nodes) {
    if (&other != &node && other.name == node.name) {
      reader.reject_value("name", "another node has the same name");
    }
    if (!is_same_host(node, other)) {
      continue;
    }
    if (are_nested(node.log_directory, other.data_directory) ||
        (&other != &node && are_nested(node.log_directory, other.log_directory))) {
      reader.reject_value("log_directory",
                          fmt::format("overlaps a directory of node {}", other.name));
    }
    if (&other != &node && (other.data_directory == node.data_directory ||
                            are_nested(other.log_directory, node.data_directory))) {
      reader.reject_value("data_directory", fmt::format("already used by node {}", other.name));
    }
    if (&other != &node && !node.runtime_directory.empty() &&
        other.runtime_directory == node.runtime_directory) {
      reader.reject_value("runtime_directory", fmt::format("already used by node {}", other.name));
    }
    if (const auto& file = node.settings.reloadable.audit_log_file;
        &other != &node && !file.empty() && other.settings.reloadable.audit_log_file == file) {
      reader.reject_value("audit_log_file", fmt::format("already used by node {}", other.name));
    }
    for (const auto& [key, member] : addresses) {
      for (const auto& [other_key, other_member] : addresses) {
        if (&(node.*member) != &(other.*other_member) &&
            format_address(node.*member) == format_address(other.*other_member)) {
          reader.reject_value(key, fmt::format("also the {} of node {}", other_key, other.name));
        }
      }
    }
  }
}

void read_node(TableReader reader, const NodeSettings& defaults, Configuration& configuration) {
  NodeConfiguration& node = configuration.nodes.emplace_back();
  node.settings = defaults;
  reader.read_name("name", node.name);
  reader.read_name("site", node.site);
  reader.read_string(
      "kind", node.is_replica, R"(expected "voter" or "replica"; witnesses are not supported)",
      [](const std::string& text) {
        return text == "voter" || text == "replica" ? std::optional(text == "replica")
                                                    : std::nullopt;
      });
  reader.read_boolean("read_only", node.is_read_only);
  node.weight = node.is_replica ? 0 : 1;
  reader.read_integer("weight", node.weight, 0, 1000);
  if (node.is_replica && node.weight != 0) {
    reader.reject_value("weight", R"(a node with kind = "replica" has no vote)");
  }
  reader.read_address("peer_address", node.peer_address);
  node.peer_listen_address = node.peer_address;
  reader.read_address("peer_listen_address", node.peer_listen_address);
  reader.read_address("sql_address", node.sql_address);
  reader.read_address("http_address", node.http_address);
  reader.read_path("data_directory", node.data_directory);
  reader.read_path("log_directory", node.log_directory);
  reader.read_path("runtime_directory", node.runtime_directory);
  reader.read_path("audit_log_file", node.settings.reloadable.audit_log_file);
  reader.read_strings("host_names", node.host_names,
                      "expected an array of DNS names or IP addresses",
                      [](const std::string& text) {
                        return is_made_of(text, ".-_:*") ? std::optional(text) : std::nullopt;
                      });
  read_settings(reader, node.settings);
  reader.check_keys(
      {"name", "site", "peer_address", "sql_address", "http_address", "data_directory"});
  if (!node.settings.reloadable.audited_roles.empty()) {
    reader.check_keys({"audit_log_file"});
  }
  check_conflicts(reader, configuration.nodes, node);
}

std::vector<NodeDescriptor> list_descriptors(const std::vector<NodeConfiguration>& nodes,
                                             bool is_replica) {
  std::vector<NodeDescriptor> descriptors;
  for (const NodeConfiguration& node : nodes) {
    if (node.is_replica == is_replica) {
      descriptors.push_back(node.to_descriptor());
    }
  }
  return descriptors;
}

std::optional<std::string> parse_s3_url(const std::string& text) {
  static const std::regex pattern(R"(https?://([\w.-]+|\[[\da-fA-F:]+\])(:\d+)?(/[\w-][\w.-]*)+/)");
  const std::string url = text.ends_with('/') ? text : text + "/";
  return url.size() <= 512 && std::regex_match(url, pattern) ? std::optional(url) : std::nullopt;
}

void read_repository(TableReader reader, std::vector<RepositoryConfiguration>& repositories) {
  RepositoryConfiguration repository;
  reader.read_name("name", repository.name);
  reader.read_path("key_file", repository.key_file);
  reader.read_string("s3_url", repository.s3_url,
                     R"(expected the endpoint and the bucket, as in "https://HOST/BUCKET/PREFIX")",
                     parse_s3_url);
  if (repository.s3_url.empty()) {
    reader.read_path("directory", repository.directory);
    reader.check_keys({"name", "directory"});
  } else {
    reader.read_name("s3_region", repository.s3_region);
    reader.read_path("s3_credentials_file", repository.s3_credentials_file);
    reader.read_path("s3_ca_file", repository.s3_ca_file);
    reader.read_duration("s3_retry_timeout", repository.s3_retry_timeout);
    reader.check_keys({"name", "s3_region", "s3_credentials_file"});
  }
  if (repository.s3_url.starts_with("http:") && repository.key_file.empty()) {
    reader.reject_value("s3_url", "expected https, or a key_file that encrypts the data");
  }
  if (std::ranges::count(repositories, repository.name, &RepositoryConfiguration::name) > 0) {
    reader.reject_value("name", "another repository has the same name");
  }
  repositories.push_back(std::move(repository));
}

}  // namespace

std::string format_address(const HostAndPort& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_url(std::string_view text) {
  const std::size_t scheme_size = text.find("://");
  return scheme_size != std::string_view::npos && is_made_of(text.substr(0, scheme_size), "+-.");
}

NodeDescriptor NodeConfiguration::to_descriptor() const {
  return {
      .name = name, .site = site, .peer_address = format_address(peer_address), .weight = weight};
}

const NodeConfiguration& Configuration::get_node(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const NodeConfiguration& node : nodes) {
    if (node.name == name) {
      return node;
    }
    names.push_back(node.name);
  }
  throw OperationError("--node={:?} is not in the configuration; expected one of {}", name,
                       fmt::join(names, ", "));
}

const RepositoryConfiguration& Configuration::get_repository(std::string_view name) const {
  const auto repository = std::ranges::find(repositories, name, &RepositoryConfiguration::name);
  if (repository == repositories.end()) {
    throw OperationError("--repository={:?} is not the name of a [[repositories]] table", name);
  }
  return *repository;
}

std::vector<NodeDescriptor> Configuration::get_descriptors() const {
  return list_descriptors(nodes, /*is_replica=*/false);
}

std::vector<NodeDescriptor> Configuration::get_replica_descriptors() const {
  return list_descriptors(nodes, /*is_replica=*/true);
}

std::size_t Configuration::count_nodes_on_host(const NodeConfiguration& node) const {
  return std::ranges::count_if(nodes, [&](const auto& other) { return is_same_host(node, other); });
}

Configuration parse_configuration(std::string_view text, const std::filesystem::path& path) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw OperationError("{}:{}:{}: {}", path.string(), error.source().begin.line,
                         error.source().begin.column, error.description());
  }
  Configuration configuration{.path = std::filesystem::absolute(path)};
  NodeSettings defaults;
  TableReader reader(document, path);
  reader.read_name("cluster_name", configuration.cluster_name);
  reader.read_path("credentials_directory", configuration.credentials_directory);
  read_settings(reader, defaults);
  for (const TableReader& rule : reader.list_tables("client_rules")) {
    defaults.reloadable.client_rules.push_back(read_client_rule(rule));
  }
  for (const TableReader& repository : reader.list_tables("repositories")) {
    read_repository(repository, configuration.repositories);
  }
  const toml::node* nodes = reader.find_value("nodes");
  reader.check_keys({"cluster_name", "credentials_directory", "nodes"});
  if (!nodes->is_array_of_tables()) {
    reader.reject_value("nodes", "expected one [[nodes]] table per node");
  }
  for (const toml::node& node : *nodes->as_array()) {
    read_node(TableReader(*node.as_table(), path), defaults, configuration);
    const std::size_t replica_count =
        std::ranges::count(configuration.nodes, true, &NodeConfiguration::is_replica);
    if (replica_count > max_replica_count) {
      reader.reject_value("nodes", fmt::format("expected at most {} replicas", max_replica_count));
    }
    if (configuration.nodes.size() - replica_count > max_weighted_node_count + 1) {
      reader.reject_value("nodes", fmt::format("expected at most {} nodes and one with weight 0",
                                               max_weighted_node_count));
    }
  }
  const std::size_t weighted_count = std::ranges::count_if(
      configuration.nodes, [](const NodeConfiguration& node) { return node.weight > 0; });
  if (weighted_count == 0 || weighted_count > max_weighted_node_count) {
    reader.reject_value("nodes", fmt::format("{} nodes have a positive weight; expected 1 to {}",
                                             weighted_count, max_weighted_node_count));
  }
  return configuration;
}

Configuration load_configuration(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(max_file_size + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) {
    throw OperationError("cannot read configuration file {}: {}", path.string(),
                         std::generic_category().message(errno));
  }
  text.resize(file.gcount());
  if (text.size() > max_file_size) {
    throw OperationError("configuration file {} exceeds {} bytes", path.string(), max_file_size);
  }
  return parse_configuration(text, path);
}

}  // namespace quorate
