#include "cli/dev_cluster.h"

#include <csignal>
#include <fstream>

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "cli/cluster_commands.h"
#include "cli/process.h"
#include "server/cluster_client.h"
#include "server/errors.h"
#include "server/resources.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration start_timeout = 120s;
constexpr Duration stop_timeout = 60s;

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_private_file(const fs::path& path, const std::string& contents) {
  std::ofstream file(path);
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  if (!(file << contents << std::flush)) {
    throw OperationError("cannot write {}", path.string());
  }
}

std::string read_last_line(const fs::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

fs::path get_program_path() {
  return fs::read_symlink("/proc/self/exe");
}

// Spreads the nodes evenly over three sites; five nodes become 2, 2 and 1.
std::vector<std::pair<std::string, std::string>> assign_names_and_sites(std::size_t node_count) {
  constexpr std::array<const char*, 3> sites = {"east", "central", "west"};
  std::vector<std::pair<std::string, std::string>> nodes;
  for (std::size_t site_index = 0; site_index < sites.size(); ++site_index) {
    for (std::size_t number = 1; site_index + (number - 1) * sites.size() < node_count; ++number) {
      nodes.emplace_back(fmt::format("{}-{}", sites[site_index], number), sites[site_index]);
    }
  }
  return nodes;
}

std::string format_settings(const DevClusterOptions& options) {
  std::map<std::string, std::string> values;
  if (options.emulates_network) {
    // The defaults, which would otherwise treat each emulated site as a host of its own.
    const NodeResources resources =
        compute_resources({}, options.node_count + options.replica_count);
    values["memory_budget"] = fmt::format("{}MiB", resources.memory_budget >> 20U);
    values["sql_thread_count"] = fmt::to_string(resources.sql_thread_count);
    values["background_thread_count"] = fmt::to_string(resources.background_thread_count);
  }
  for (const std::string& setting : options.settings) {
    const std::size_t equals_index = setting.find('=');
    if (equals_index == std::string::npos) {
      throw OperationError("--set={:?}: expected KEY=VALUE", setting);
    }
    values[setting.substr(0, equals_index)] = setting.substr(equals_index + 1);
  }
  std::string text;
  for (const auto& [key, value] : values) {
    std::int64_t number = 0;
    const bool is_literal = value == "true" || value == "false" || absl::SimpleAtoi(value, &number);
    text += fmt::format("{} = {}\n", key, is_literal ? value : nlohmann::json(value).dump());
  }
  return text;
}

std::string format_configuration(const DevClusterOptions& options,
                                 const nlohmann::ordered_json& emulated_sites) {
  std::string text = "cluster_name = \"dev\"\ncredentials_directory = \"credentials\"\n" +
                     format_settings(options);
  const auto add_node = [&](const std::string& name, const std::string& site, int sql_port,
                            int port_step) {
    const std::string host =
        emulated_sites.empty() ? options.host : emulated_sites.at(site).value("address", "");
    const auto format_port = [&](int index) {
      const int port = sql_port + index * port_step;
      if (port > UINT16_MAX) {
        throw OperationError("--base-port={} leaves no port for node {}", options.base_port, name);
      }
      return format_address({host, static_cast<std::uint16_t>(port)});
    };
    text += fmt::format(
        "\n[[nodes]]\nname = \"{0}\"\nsite = \"{1}\"\npeer_address = {2:?}\nsql_address = {3:?}\n"
        "http_address = {4:?}\ndata_directory = \"data/{0}\"\n",
        name, site, format_port(1), format_port(0), format_port(2));
  };
  int port = options.base_port;
  for (const auto& [name, site] : assign_names_and_sites(options.node_count)) {
    add_node(name, site, port++, 10);
  }
  port = options.base_port + 30;
  for (const auto& [name, site] : assign_names_and_sites(options.replica_count)) {
    add_node("replica-" + name, site, std::exchange(port, port + 3), 1);
    text += "kind = \"replica\"\n";
  }
  return text;
}

std::vector<std::string> list_node_names(const Configuration& configuration) {
  std::vector<std::string> names(configuration.nodes.size());
  std::ranges::transform(configuration.nodes, names.begin(), &NodeConfiguration::name);
  return names;
}

}  // namespace

DevCluster::DevCluster(const fs::path& directory)
    : directory_(fs::weakly_canonical(fs::absolute(directory))),
      configuration_path_(directory_ / "quorate.toml") {}

Configuration DevCluster::load_cluster_configuration() const {
  return load_configuration(configuration_path_);
}

DevCluster::Json DevCluster::read_emulated_sites() const {
  const fs::path path = directory_ / "network.json";
  return fs::exists(path) ? Json::parse(read_file(path)).at("sites") : Json::object();
}

std::vector<std::string> DevCluster::make_emulator_command(const std::string& verb) const {
  return {get_program_path().replace_filename("quorate-emulator"), verb, "--directory", directory_};
}

// network.json outlives the emulator, and so records how to start it again.
void DevCluster::start_emulator(double loss_percent) {
  std::vector<std::string> command = make_emulator_command("start");
  command.insert(command.end(), {"--loss-percent", fmt::to_string(loss_percent)});
  const fs::path log_path = directory_ / "logs/emulator.log";
  if (!run_process(command, log_path)) {
    throw OperationError("the network emulator did not start: {}", read_last_line(log_path));
  }
  Json network = Json::parse(read_file(directory_ / "emulator.json"));
  network["loss_percent"] = loss_percent;
  write_private_file(directory_ / "network.json", network.dump());
}

// Each run of the emulator has addresses of its own.
void DevCluster::move_nodes_to_new_sites(const Json& old_sites) {
  const Json new_sites = read_emulated_sites();
  std::map<std::string, std::string> replacements;
  for (const auto& [name, site] : old_sites.items()) {
    replacements[fmt::format("\"{}:", site.value("address", ""))] =
        fmt::format("\"{}:", new_sites.at(name).value("address", ""));
  }
  write_private_file(configuration_path_,
                     absl::StrReplaceAll(read_file(configuration_path_), replacements));
}

void DevCluster::create_files(const DevClusterOptions& options) {
  parse_configuration(format_configuration(options, Json::object()), configuration_path_);
  fs::create_directories(directory_ / "logs");
  if (options.emulates_network) {
    start_emulator(options.loss_percent);
  }
  write_private_file(configuration_path_, format_configuration(options, read_emulated_sites()));
  create_credentials(load_cluster_configuration());
}

void DevCluster::write_endpoints(const Configuration& configuration,
                                 const std::string& password) const {
  const Json sites = read_emulated_sites();
  Json document = {{"user", "admin"}, {"password", password}, {"database", "quorate"}};
  for (const NodeConfiguration& node : configuration.nodes) {
    // The benchmark writes through every entry of "nodes".
    document[node.is_replica ? "replicas" : "nodes"].push_back(
        {{"name", node.name},
         {"site", node.site},
         {"host", node.sql_address.host},
         {"port", node.sql_address.port},
         {"http_port", node.http_address.port},
         {"network_namespace", sites.empty() ? "" : sites.at(node.site).at("namespace_path")},
         {"pid_file", directory_ / (node.name + ".pid")}});
  }
  write_private_file(directory_ / "endpoints.json", document.dump(2) + "\n");
  write_private_file(directory_ / "pgpass",
                     fmt::format("*:*:*:admin:{}\n",
                                 absl::StrReplaceAll(password, {{"\\", "\\\\"}, {":", "\\:"}})));
}

std::optional<pid_t> DevCluster::find_node_process(const std::string& node_name) const {
  return find_process(directory_ / (node_name + ".pid"), {configuration_path_, node_name});
}

void DevCluster::start_nodes(const Configuration& configuration,
                             const std::vector<std::string>& node_names) {
  const auto get_log_path = [&](const auto& name) { return directory_ / "logs" / (name + ".log"); };
  // Before the first start: a stale PID file may name a new process, which looks like an exiting
  // one until it has its command line.
  std::vector<std::string> stopped_names;
  for (const std::string& name : node_names) {
    if (find_node_process(name)) {
      continue;
    }
    // A killed process loses its command line before it releases its locks and sockets.
    if (const auto process_id = find_exiting_process(directory_ / (name + ".pid"))) {
      wait_for_exit(*process_id, stop_timeout);
    }
    stopped_names.push_back(name);
  }
  std::map<std::string, pid_t> started_processes;
  for (const std::string& name : stopped_names) {
    std::vector<std::string> command;
    if (!read_emulated_sites().empty()) {
      command = make_emulator_command("exec");
      command.insert(command.end(), {"--site", configuration.get_node(name).site, "--"});
    }
    command.insert(command.end(),
                   {get_program_path(), "start", "--config", configuration_path_, "--node", name});
    started_processes[name] = spawn_process(command, get_log_path(name));
    write_private_file(directory_ / (name + ".pid"), fmt::format("{}\n", started_processes[name]));
  }
  ClusterClient client(configuration);
  for (const auto& [name, process_id] : started_processes) {
    bool has_exited = false;
    const bool has_ended_waiting = wait_until(start_timeout, [&] {
      has_exited = wait_for_exit(process_id, 0s);
      return has_exited || !client.fetch_status(name).contains("error");
    });
    if (has_exited || !has_ended_waiting) {
      throw OperationError("node {} did not start; {} ends with: {}", name,
                           get_log_path(name).string(), read_last_line(get_log_path(name)));
    }
  }
}

void DevCluster::stop_nodes(const std::vector<std::string>& node_names) {
  std::vector<pid_t> process_ids;
  for (const std::string& name : node_names) {
    if (const std::optional<pid_t> process_id = find_node_process(name)) {
      kill(*process_id, SIGTERM);
      kill(*process_id, SIGCONT);
      process_ids.push_back(*process_id);
    }
  }
  for (const pid_t process_id : process_ids) {
    if (!wait_for_exit(process_id, stop_timeout)) {
      fmt::print(stderr, "quorate: warning: killing process {}, which did not stop\n", process_id);
      kill(process_id, SIGKILL);
      wait_for_exit(process_id, stop_timeout);
    }
  }
}

void DevCluster::start_cluster(const DevClusterOptions& options) {
  const fs::path endpoints_path = directory_ / "endpoints.json";
  std::string password = fs::exists(endpoints_path)
                             ? Json::parse(read_file(endpoints_path)).value("password", "")
                             : read_admin_password();
  if (password.empty()) {
    password = generate_password();
  }
  const bool is_new = !fs::exists(configuration_path_);
  if (is_new) {
    create_files(options);
  } else if (const Json sites = read_emulated_sites();
             !sites.empty() && !run_process(make_emulator_command("status"), "/dev/null")) {
    stop_nodes(list_node_names(load_cluster_configuration()));
    start_emulator(Json::parse(read_file(directory_ / "network.json")).at("loss_percent"));
    move_nodes_to_new_sites(sites);
  }
  if (!is_new && options != DevClusterOptions{}) {
    fmt::print("The cluster exists, so {} applies instead of the options.\n",
               configuration_path_.string());
  }
  const Configuration configuration = load_cluster_configuration();
  write_endpoints(configuration, password);
  try {
    start_nodes(configuration, list_node_names(configuration));
    ClusterClient client(configuration);
    if (std::ranges::all_of(client.fetch_all_statuses(), [](const NodeStatus& status) {
          return status["state"] == "uninitialized";
        })) {
      initialize_cluster(configuration, password);
    }
    for (const NodeConfiguration& node : configuration.nodes) {
      client.wait_until_synced(node.name, start_timeout);
    }
  } catch (const OperationError&) {
    if (is_new) {
      // The next attempt may need other options, such as free ports.
      stop_cluster();
      fs::remove(configuration_path_);
      fs::remove(directory_ / "network.json");
    }
    throw;
  }
  print_status(configuration, false);
  const NodeConfiguration& first = configuration.nodes.front();
  fmt::print(
      "\nSQL prompt:   PGPASSFILE={0}/pgpass psql -h {1} -p {2} -U admin quorate\n"
      "Status page:  http://{3}/\n"
      "Stop:         quorate dev down --directory {0}\n",
      directory_.string(), first.sql_address.host, first.sql_address.port,
      format_address(first.http_address));
}

void DevCluster::stop_cluster() {
  stop_nodes(list_node_names(load_cluster_configuration()));
  if (!read_emulated_sites().empty()) {
    run_process(make_emulator_command("stop"), directory_ / "logs/emulator.log");
  }
  fmt::print("Stopped the cluster in {}\n", directory_.string());
}

void DevCluster::kill_node(const std::string& node_name, int signal_number) {
  const std::optional<pid_t> process_id =
      find_node_process(load_cluster_configuration().get_node(node_name).name);
  if (!process_id) {
    throw OperationError("--node={} is not running", node_name);
  }
  kill(*process_id, signal_number);
  if (signal_number == SIGKILL || signal_number == SIGTERM) {
    wait_for_exit(*process_id, stop_timeout);
  }
  fmt::print("Sent SIG{} to node {}\n", sigabbrev_np(signal_number), node_name);
}

void DevCluster::restart_node(const std::string& node_name) {
  const Configuration configuration = load_cluster_configuration();
  stop_nodes({configuration.get_node(node_name).name});
  start_nodes(configuration, {node_name});
  fmt::print("Started node {}\n", node_name);
}

}  // namespace quorate
