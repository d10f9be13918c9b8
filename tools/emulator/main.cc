#include <algorithm>
#include <csignal>
#include <fstream>
#include <iostream>
#include <map>
#include <optional>
#include <set>

#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "emulator/forwarder.h"
#include "emulator/system_call.h"

namespace quorate::emulator {
namespace {

using Json = nlohmann::ordered_json;

constexpr int highest_priority = -20;

struct Options {
  std::string directory;
  std::vector<std::string> sites{"east", "central", "west"};
  double initial_loss_percent = 0.1;
  pid_t parent_process_id = 0;
  // A thread per site raises the highest packet rate, but needs more CPU for the same load.
  // Raise it when the one thread is saturated. See journal/network-emulator.md.
  std::size_t thread_count = 1;

  std::string site;
  std::vector<std::string> between;
  bool is_one_way = false;
  std::optional<double> round_trip_milliseconds;
  std::optional<double> loss_percent;
  std::optional<double> rate_megabits;
  bool should_cut = false;
  bool should_heal = false;

  std::vector<std::string> command;
};

volatile std::sig_atomic_t is_stop_requested = 0;

std::filesystem::path get_description_path(const Options& options) {
  return std::filesystem::path(options.directory) / "emulator.json";
}

void set_round_trip(Link& link, double milliseconds) {
  link.delay_microseconds = std::llround(milliseconds * 500);
}

void set_initial_conditions(const Options& options, Links& links) {
  const std::map<std::set<std::string>, double> round_trip_milliseconds{
      {{"east", "central"}, 12}, {{"central", "west"}, 20}, {{"east", "west"}, 30}};
  for (std::size_t source = 0; source < options.sites.size(); ++source) {
    for (std::size_t destination = 0; destination < options.sites.size(); ++destination) {
      const auto position =
          round_trip_milliseconds.find({options.sites[source], options.sites[destination]});
      Link& link = links[source][destination];
      set_round_trip(link, position == round_trip_milliseconds.end() ? 0 : position->second);
      link.loss_probability = options.initial_loss_percent / 100;
    }
  }
}

void detach_standard_streams() {
  const FileDescriptor null_device(require_success(::open("/dev/null", O_RDWR), "open /dev/null"));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::dup2(null_device.get(), stream);
  }
}

// Writes one byte to `ready_pipe` once the sites exist.
void run_forwarder(const Options& options, const FileDescriptor& ready_pipe) {
  ::setsid();
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { is_stop_requested = 1; });
  }
  const LinkTable table = LinkTable::create(options.directory);
  set_initial_conditions(options, table.get_links());
  const SiteNetwork network(options.sites.size());
  Json description{{"pid", ::getpid()}};
  for (std::size_t index = 0; index < options.sites.size(); ++index) {
    description["sites"][options.sites[index]] = {
        {"address", network.get_address(index)},
        {"namespace_path", network.get_namespace_path(index)}};
  }
  if (!(std::ofstream(get_description_path(options)) << description.dump(2) << '\n'
                                                     << std::flush)) {
    throw std::runtime_error("cannot write " + get_description_path(options).string());
  }
  std::cout << description.dump(2) << '\n' << std::flush;
  detach_standard_streams();
  require_success(::write(ready_pipe.get(), "", 1), "report readiness");

  // These keep the delays exact on a busy machine. Containers may refuse them. Where the kernel
  // schedules each session as a group, the group's priority is the one that counts.
  std::ofstream("/proc/self/autogroup") << highest_priority;
  ::setpriority(PRIO_PROCESS, 0, highest_priority);
  ::prctl(PR_SET_TIMERSLACK, 1);
  forward_packets(network, table.get_links(), options.thread_count, [&] {
    return is_stop_requested != 0 ||
           (options.parent_process_id != 0 && ::kill(options.parent_process_id, 0) != 0);
  });
}

int start_emulator(const Options& options) {
  if (std::set(options.sites.begin(), options.sites.end()).size() != options.sites.size()) {
    throw std::runtime_error(fmt::format("--sites repeats a name: {}", options.sites));
  }
  std::array<int, 2> pipe_ends{};
  require_success(::pipe2(pipe_ends.data(), O_CLOEXEC), "create a pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  if (const FileDescriptor write_end(pipe_ends[1]); require_success(::fork(), "fork") == 0) {
    run_forwarder(options, write_end);
    return EXIT_SUCCESS;
  }
  char byte = 0;
  return ::read(read_end.get(), &byte, 1) == 1 ? EXIT_SUCCESS : EXIT_FAILURE;
}

// The emulator that runs in options.directory.
struct RunningEmulator {
  explicit RunningEmulator(const Options& options) : table(LinkTable::open(options.directory)) {
    if (!table) {
      throw std::runtime_error("no emulator runs in " + options.directory);
    }
    description = Json::parse(std::ifstream(get_description_path(options)));
    for (const auto& site : description.at("sites").items()) {
      site_names.push_back(site.key());
    }
  }

  void require_site(const std::string& name) const {
    if (std::ranges::find(site_names, name) == site_names.end()) {
      throw std::runtime_error(
          fmt::format("unknown site \"{}\", expected one of {}", name, site_names));
    }
  }

  // Calls visit(source name, destination name, link) for each direction of each link.
  void visit_links(auto visit) const {
    for (std::size_t source = 0; source < site_names.size(); ++source) {
      for (std::size_t destination = 0; destination < site_names.size(); ++destination) {
        if (source != destination) {
          visit(site_names[source], site_names[destination],
                table->get_links()[source][destination]);
        }
      }
    }
  }

  std::optional<LinkTable> table;
  Json description;
  std::vector<std::string> site_names;
};

void set_conditions(const Options& options) {
  const RunningEmulator emulator(options);
  const std::vector<std::string> ends =
      options.site.empty() ? options.between : std::vector{options.site};
  std::ranges::for_each(ends, [&](const std::string& name) { emulator.require_site(name); });
  const auto is_selected = [&](const std::string& source, const std::string& destination) {
    return ends.empty() || (source == ends[0] && (ends.size() == 1 || destination == ends[1]));
  };
  emulator.visit_links([&](const std::string& first, const std::string& second, Link& link) {
    if (!is_selected(first, second) && (options.is_one_way || !is_selected(second, first))) {
      return;
    }
    if (options.round_trip_milliseconds) {
      set_round_trip(link, *options.round_trip_milliseconds);
    }
    if (options.loss_percent) {
      link.loss_probability = *options.loss_percent / 100;
    }
    if (options.rate_megabits) {
      link.rate_bits_per_second = *options.rate_megabits * 1e6;
    }
    if (options.should_cut || options.should_heal) {
      link.is_cut = options.should_cut;
    }
  });
}

void print_status(const Options& options) {
  const RunningEmulator emulator(options);
  Json status = emulator.description;
  emulator.visit_links([&](const std::string& source, const std::string& destination, Link& link) {
    status["links"].push_back({{"source", source},
                               {"destination", destination},
                               {"delay_ms", static_cast<double>(link.delay_microseconds) / 1000},
                               {"loss_percent", link.loss_probability * 100},
                               {"rate_mbit", link.rate_bits_per_second / 1e6},
                               {"is_cut", link.is_cut.load()},
                               {"forwarded_packet_count", link.forwarded_packet_count.load()},
                               {"dropped_packet_count", link.dropped_packet_count.load()},
                               {"forwarded_byte_count", link.forwarded_byte_count.load()}});
  });
  std::cout << status.dump(2) << '\n';
}

void execute_in_site(Options options) {
  if (options.command.empty()) {
    throw std::runtime_error("exec requires -- followed by a program");
  }
  const RunningEmulator emulator(options);
  emulator.require_site(options.site);
  enter_namespace(emulator.description.at("sites").at(options.site).at("namespace_path"));
  std::vector<char*> arguments(options.command.size() + 1);
  std::ranges::transform(options.command, arguments.begin(),
                         [](std::string& argument) { return argument.data(); });
  require_success(::execvp(arguments[0], arguments.data()), "run " + options.command[0]);
}

void stop_emulator(const Options& options) {
  if (LinkTable::open(options.directory)) {
    const RunningEmulator emulator(options);
    require_success(::kill(emulator.description.at("pid"), SIGTERM), "stop the emulator");
    emulator.table->wait_for_forwarder_exit();
  }
}

void add_set_options(CLI::App& command, Options& options) {
  CLI::Option* between =
      command.add_option("--between", options.between, "The link's two sites; default: all links")
          ->delimiter(',')
          ->expected(2);
  command.add_option("--site", options.site, "Every link of this site")->excludes(between);
  command.add_flag("--one-way", options.is_one_way, "Only packets sent by the site named first");
  command
      .add_option("--round-trip-ms", options.round_trip_milliseconds,
                  "Each selected direction is delayed by half of this")
      ->check(CLI::Range(0.0, 60'000.0));
  command.add_option("--loss-percent", options.loss_percent, "Packet loss in each direction")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--rate-mbit", options.rate_megabits, "Bandwidth; 0 means unlimited")
      ->check(CLI::Range(0.0, 0.0) | CLI::Range(0.01, 1e6));
  CLI::Option* cut = command.add_flag("--cut", options.should_cut, "Drop every packet");
  command.add_flag("--heal", options.should_heal, "Undo --cut")->excludes(cut);
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Delays, drops and cuts IP packets between network namespaces. Requires root.",
               "quorate-emulator");
  app.footer(
      "Example:\n"
      "  quorate-emulator start --directory /tmp/net\n"
      "  quorate-emulator exec --directory /tmp/net --site east -- ip address\n"
      "  quorate-emulator set --directory /tmp/net --between east,west --cut\n"
      "  quorate-emulator stop --directory /tmp/net");
  app.require_subcommand(1);
  Options options;
  int exit_code = EXIT_SUCCESS;
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("--directory", options.directory, "Holds the emulator's state")->required();
    return command->callback([&options, run] { run(options); });
  };

  CLI::App* start = add_command("start", "Start in the background and print the sites as JSON",
                                [&](const Options&) { exit_code = start_emulator(options); });
  start->add_option("--sites", options.sites, "Site names")
      ->delimiter(',')
      ->expected(1, max_site_count)
      ->capture_default_str();
  start->add_option("--loss-percent", options.initial_loss_percent, "Packet loss on every link")
      ->check(CLI::Range(0.0, 100.0))
      ->capture_default_str();
  start->add_option("--parent-pid", options.parent_process_id, "Stop when this process exits")
      ->check(CLI::PositiveNumber);
  start
      ->add_option("--threads", options.thread_count,
                   "Forwarding threads; up to one per site helps")
      ->check(CLI::Range(std::size_t{1}, max_site_count))
      ->capture_default_str();
  add_set_options(*add_command("set", "Change links; other conditions stay", set_conditions),
                  options);
  add_command("status", "Print the sites, conditions and counters as JSON", print_status);
  CLI::App* execute =
      add_command("exec", "Run the program that follows -- inside a site", execute_in_site);
  execute->add_option("--site", options.site, "Site name")->required();
  add_command("stop", "Stop the emulator, if it runs", stop_emulator);
  // CLI11 would split a program's argument such as "[a,b]" into a list.
  char** const end = arguments + argument_count;
  char** const separator = std::find(arguments, end, std::string_view("--"));
  options.command.assign(separator == end ? end : separator + 1, end);
  CLI11_PARSE(app, static_cast<int>(separator - arguments), arguments);
  return exit_code;
}

}  // namespace
}  // namespace quorate::emulator

int main(int argument_count, char** arguments) {
  try {
    return quorate::emulator::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "quorate-emulator: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
