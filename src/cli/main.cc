#include <algorithm>
#include <array>
#include <csignal>

#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include "cli/backup_commands.h"
#include "cli/cluster_commands.h"
#include "cli/dev_cluster.h"
#include "cli/maintenance_commands.h"
#include "cli/membership_commands.h"
#include "cli/recovery_commands.h"
#include "cli/repository_commands.h"
#include "pgwire/tls_allocator.h"
#include "replication/tree/replica_registry.h"
#include "runtime/fiber.h"
#include "server/errors.h"
#include "server/node_process.h"

namespace quorate {
namespace {

// The values of all commands' options.
struct Arguments {
  std::string node_name;
  std::string directory;
  std::string report_directory;
  std::string client_name;
  std::string role_name;
  std::string time;
  std::optional<std::string> expiry_time;
  bool is_json = false;
  std::optional<int> wait_seconds;
  bool exits_when_current = false;
  RestoreTarget restore_target;
  std::string repository_name;
  std::size_t kept_count = 0;
  ClusterId removed_cluster_id;
  std::string work_directory;
  sql::TableScriptOptions table_options;
  std::optional<std::string> confirmation;
  DevClusterOptions dev_options;
  std::string signal_name = "KILL";
};

// A node, `restore` and `recover` keep every table file open.
void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A command whose check fails has already said why.
void require_success(bool has_succeeded) {
  if (!has_succeeded) {
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
}

// Passes QUORATE_ADMIN_PASSWORD to `set_password`, or else a generated password, which it prints.
auto make_password_command(void (*set_password)(const Configuration&, const std::string&)) {
  return [set_password](const Configuration& configuration) {
    const std::string given_password = read_admin_password();
    const std::string password = given_password.empty() ? generate_password() : given_password;
    set_password(configuration, password);
    if (given_password.empty()) {
      fmt::print("Password of role admin: {}\n", password);
    }
  };
}

class CommandLine {
 public:
  explicit CommandLine(CLI::App& app) : app_(app) {
    app.set_version_flag("--version", "quorate " QUORATE_VERSION);
    app.require_subcommand(1);
    app.footer(
        "Examples:\n"
        "  quorate dev up --directory cluster\n"
        "  quorate certs create --config quorate.toml\n"
        "  quorate start --config quorate.toml --node east-1\n"
        "  quorate init --config quorate.toml\n"
        "  quorate status --config quorate.toml");
    define_setup_commands();
    define_inspection_commands();
    define_membership_commands();
    define_backup_commands();
    define_dev_commands();
  }

 private:
  CLI::App* add_group(const char* name, const char* description) {
    return app_.add_subcommand(name, description)->require_subcommand(1);
  }

  // Adds a command that reads --config and passes it to `run`.
  CLI::App* add_command(CLI::App* parent, const char* name, const char* description,
                        const std::function<void(const Configuration&)>& run) {
    CLI::App* command = parent->add_subcommand(name, description);
    // CLI11 assigns the environment variable to the options of the commands that were not named
    // too, so they must not share a variable.
    const CLI::Option* path = command->add_option("--config", "The configuration file")
                                  ->type_name("FILE")
                                  ->envname("QUORATE_CONFIG")
                                  ->required();
    return command->callback([path, run] { run(load_configuration(path->as<std::string>())); });
  }

  CLI::App* require_node(CLI::App* command) {
    command->add_option("--node", arguments_.node_name, "The node's name")->required();
    return command;
  }

  CLI::App* require_directory(CLI::App* command, const char* description) {
    command->add_option("--directory", arguments_.directory, description)
        ->required()
        ->check([](const std::string& text) {
          return is_url(text)
                     ? fmt::format("expected a path in a mounted file system, not the URL {:?}",
                                   text)
                     : "";
        });
    return command;
  }

  void define_setup_commands() {
    require_node(add_command(&app_, "start", "Run one node in the foreground",
                             [this](const auto& configuration) {
                               run_node_process(configuration, arguments_.node_name);
                             }));
    const char* password_footer =
        "The password of role admin is QUORATE_ADMIN_PASSWORD, or else generated.";
    add_command(&app_, "init", "Create the cluster, once all nodes run empty",
                make_password_command(initialize_cluster))
        ->footer(password_footer);
    add_command(add_group("password", "Manage the password of role admin"), "reset",
                "Replace a lost password", make_password_command(reset_admin_password))
        ->footer(password_footer);
    add_command(add_group("expiry", "Manage row expiry"), "resume",
                "Let rows expire again after a restore, or skip the expiry clock ahead",
                [this](const auto& configuration) {
                  resume_row_expiry(configuration, arguments_.expiry_time);
                })
        ->add_option(
            "--time", arguments_.expiry_time,
            "Remove, for good, the rows that are due by this time, such as 2027-01-07T18:30:00Z");
    CLI::App* certificates = add_group("certs", "Manage certificates");
    add_command(certificates, "create", "Create the certificates that do not exist yet",
                create_credentials);
    add_command(certificates, "reload", "Make every node read its certificate again",
                reload_node_certificates);
    CLI::App* issue = add_command(certificates, "issue", "Create a SQL client's certificate",
                                  [this](const auto& configuration) {
                                    issue_certificate(configuration, arguments_.client_name,
                                                      arguments_.role_name);
                                  });
    issue->add_option("--role", arguments_.role_name, "The role that it logs in as")->required();
    CLI::App* revoke =
        add_command(certificates, "revoke", "Add a SQL client to the revocation list",
                    [this](const auto& configuration) {
                      revoke_certificate(configuration, arguments_.client_name);
                    });
    for (CLI::App* command : {issue, revoke}) {
      command->add_option("--client", arguments_.client_name, "The device's or person's name")
          ->required();
    }
    add_command(
        add_group("audit", "Manage quorate.audit_events"), "prune", "Remove old events",
        [this](const auto& configuration) { prune_audit_events(configuration, arguments_.time); })
        ->add_option("--before", arguments_.time, "A time, such as 2027-01-07T18:30:00Z")
        ->required();
    CLI::App* file = add_group("config", "Work with the configuration file");
    add_command(file, "reload", "Make every node apply its file and certificates",
                reload_node_configurations);
    add_command(file, "check", "Validate the file and list the failures that it survives",
                print_failure_tolerance);
  }

  void define_inspection_commands() {
    CLI::App* status =
        add_command(&app_, "status", "Print one row per node", [this](const auto& configuration) {
          const std::optional<int> seconds = arguments_.wait_seconds;
          const bool has_timed_out =
              seconds && !wait_until_all_synced(configuration, std::chrono::seconds(*seconds));
          require_success(print_status(configuration, arguments_.is_json));
          if (has_timed_out) {
            throw OperationError("--wait={}: not every node is synced", *seconds);
          }
        });
    status->add_flag("--json", arguments_.is_json,
                     "Print an array of the nodes' /status documents");
    status
        ->add_option("--wait", arguments_.wait_seconds,
                     "First wait this many seconds for every node to be synced, or fail")
        ->check(CLI::Range(0, 1'000'000));
    add_command(&app_, "verify", "Compare every node's data checksum, online",
                [](const auto& configuration) { require_success(verify_cluster(configuration)); });
  }

  void define_membership_commands() {
    CLI::App* group = add_group("node", "Change the cluster's nodes");
    const auto add_change = [&](const char* name, const char* description, auto change) {
      require_node(add_command(group, name, description, [this, change](const auto& configuration) {
        change(configuration, arguments_.node_name);
      }));
    };
    add_change("add", "Add a running node that the file lists", add_node);
    add_change("update", "Apply a node's weight, site and peer_address from the file", update_node);
    add_change("remove", "Remove a node", remove_node);
    add_change("confirm", "Attest that a restarted node's disk was not restored", confirm_node);
    add_change("move-log", "Move a stopped node's log after a change of log_directory",
               move_node_log);
    add_change("drain", "Stop serving clients; the node keeps voting", drain_node);
    add_change("resume", "Serve clients again", resume_node);
    group = add_group("sequencer", "Choose the node that orders the commits");
    add_change("move", "Hand the role to a node", move_sequencer);
  }

  CLI::App* require_backup_location(CLI::App* command, const char* directory_description) {
    CLI::App* location = command->add_option_group("location");
    require_directory(location, directory_description)->get_option("--directory")->required(false);
    location->add_option("--repository", arguments_.repository_name,
                         "The name of a [[repositories]] table");
    location->require_option(1);
    return command;
  }

  [[nodiscard]] BackupLocation get_backup_location() const {
    return {arguments_.directory, arguments_.repository_name};
  }

  void add_restore_options(CLI::App* command) {
    RestoreTarget& target = arguments_.restore_target;
    CLI::App* limit = require_backup_location(command, "The backup")
                          ->add_option_group("limit")
                          ->require_option(0, 1);
    limit
        ->add_option("--sequence-number", target.sequence_number,
                     "Restore nothing after this entry")
        ->check(CLI::NonNegativeNumber);
    limit
        ->add_option_function<std::uint64_t>(
            "--before", [&target](std::uint64_t number) { target.sequence_number = number - 1; },
            "Restore the entries before this one, such as that of an audit event")
        ->check(CLI::PositiveNumber);
    limit->add_option("--time", target.time,
                      "Restore nothing after this time, such as 2027-01-07T18:30:00Z");
    command->add_option("--backup", target.backup_name, "Start from this backup of the repository");
  }

  void define_backup_subcommands(CLI::App* backup) {
    CLI::App* list =
        add_command(backup, "list", "Print the backups and the times that they can restore",
                    [this](const auto& configuration) {
                      print_backups(configuration, get_backup_location(), arguments_.is_json);
                    });
    require_backup_location(list, "The backup")
        ->add_flag("--json", arguments_.is_json, "Print an array");
    require_backup_location(
        add_command(backup, "check", "Read every byte, and compare the checksums",
                    [this](const auto& configuration) {
                      check_backups(configuration, get_backup_location());
                    }),
        "The backup");
    CLI::App* prune = add_command(
        backup, "prune", "Remove old backups and their log", [this](const auto& configuration) {
          prune_repository(configuration, arguments_.repository_name, arguments_.kept_count,
                           arguments_.removed_cluster_id);
        });
    prune
        ->add_option("--repository", arguments_.repository_name,
                     "The name of a [[repositories]] table")
        ->required();
    prune
        ->add_option("--keep", arguments_.kept_count,
                     "The number of each cluster's backups that remain")
        ->required()
        ->check(CLI::Range(1, 1'000'000));
    prune->add_option("--remove-cluster", arguments_.removed_cluster_id.value,
                      "Remove all backups of this other cluster ID");
    CLI::App* extract =
        add_command(backup, "extract", "Print a psql script that creates a copy of one table",
                    [this](const auto& configuration) {
                      std::setvbuf(stdout, nullptr, _IOFBF, 0);
                      extract_table(configuration, get_backup_location(), arguments_.restore_target,
                                    arguments_.work_directory, arguments_.table_options);
                    });
    add_restore_options(extract);
    sql::TableScriptOptions& options = arguments_.table_options;
    extract->add_option("--database", options.database_name)->capture_default_str();
    extract->add_option("--table", options.table_name, "The table in the backup")->required();
    extract->add_option("--as", options.new_table_name, "The table to create")->required();
    extract
        ->add_option("--work-directory", arguments_.work_directory,
                     "Has room for the whole database")
        ->required()
        ->check(CLI::ExistingDirectory);
    for (CLI::App* command :
         backup->get_subcommands([](CLI::App* each) { return !each->get_name().empty(); })) {
      command->preparse_callback([backup](std::size_t) {
        backup->get_option("--config")->required(false);
        backup->get_option_group("location")->require_option(0);
        backup->callback({});
      });
    }
  }

  void define_backup_commands() {
    CLI::App* backup =
        add_command(&app_, "backup", "Copy the data, online", [this](const auto& configuration) {
          if (arguments_.directory.empty()) {
            back_up_to_repository(configuration, arguments_.repository_name, arguments_.node_name);
          } else {
            back_up_cluster(configuration, arguments_.node_name, arguments_.directory);
          }
        });
    require_backup_location(backup, "A new directory")
        ->add_option("--node", arguments_.node_name, "The node to copy from");
    define_backup_subcommands(backup);

    CLI::App* archive = add_command(
        &app_, "archive", "Append later commits to a backup, continuously",
        [this](const auto& configuration) {
          if (arguments_.directory.empty()) {
            archive_to_repository(configuration, arguments_.repository_name,
                                  arguments_.exits_when_current);
          } else {
            archive_log(configuration, arguments_.directory, arguments_.exits_when_current);
          }
        });
    require_backup_location(archive, "The backup")
        ->add_flag("--once", arguments_.exits_when_current, "Exit after catching up");

    add_restore_options(require_node(
        add_command(&app_, "restore", "Make an empty node the seed of a new cluster, from a backup",
                    [this](const auto& configuration) {
                      restore_backup(configuration, arguments_.node_name, get_backup_location(),
                                     arguments_.restore_target);
                    })));

    CLI::App* recover = add_command(
        &app_, "recover", "Continue from one stopped node after losing a majority; may lose data",
        [this](const auto& configuration) {
          force_recovery(configuration, arguments_.node_name, arguments_.directory,
                         arguments_.report_directory, arguments_.confirmation);
        });
    recover
        ->add_option("--log", arguments_.directory,
                     "A quarantined log, or another node's, with later entries")
        ->check(CLI::ExistingDirectory);
    recover->add_option("--salvage", arguments_.report_directory,
                        "Give up unreadable rows, and list them in this new directory");
    require_node(recover)->add_option("--confirm", arguments_.confirmation,
                                      "The cluster's name, instead of the prompt");
  }

  void define_dev_commands() {
    CLI::App* group = add_group("dev", "Run a local cluster of real processes");
    const auto add_dev_command = [&](const char* name, const char* description, auto run) {
      return require_directory(group->add_subcommand(name, description), "The cluster's directory")
          ->callback([this, run] { run(DevCluster(arguments_.directory)); });
    };
    DevClusterOptions& options = arguments_.dev_options;
    CLI::App* up = add_dev_command("up", "Create the cluster, or start its stopped nodes",
                                   [&options](auto&& cluster) { cluster.start_cluster(options); });
    up->footer("All options but --directory apply only when the cluster is created.");
    up->option_defaults()->always_capture_default();
    up->add_option("--nodes", options.node_count, "Spread over east, central and west")
        ->check(CLI::Range(1, 9));
    up->add_option("--replicas", options.replica_count,
                   "Nodes without a vote; each takes 3 more ports")
        ->check(CLI::Range(std::size_t{0}, max_replica_count));
    up->add_option("--host", options.host, "The address to listen on");
    up->add_option("--base-port", options.base_port, "The first of 30 ports, and the first for SQL")
        ->check(CLI::Range(1, 65'500));
    CLI::Option* emulate = up->add_flag("--emulate-network", options.emulates_network,
                                        "Delay and drop packets between sites; needs root");
    up->add_option("--loss-percent", options.loss_percent, "Packets lost between sites")
        ->check(CLI::Range(0.0, 100.0))
        ->needs(emulate);
    up->add_option("--set", options.settings, "A configuration setting, such as memory_budget=1GiB")
        ->type_name("KEY=VALUE")
        ->default_str("");

    add_dev_command("down", "Stop all nodes and keep their data",
                    [](auto&& cluster) { cluster.stop_cluster(); });
    add_dev_command("status", "Print one row per node", [this](const auto& cluster) {
      require_success(print_status(cluster.load_cluster_configuration(), arguments_.is_json));
    })->add_flag("--json", arguments_.is_json, "Print an array of the nodes' /status documents");

    static const std::map<std::string, int> signals = {
        {"KILL", SIGKILL}, {"TERM", SIGTERM}, {"STOP", SIGSTOP}, {"CONT", SIGCONT}};
    require_node(add_dev_command("kill", "Send a signal to one node",
                                 [this](auto&& cluster) {
                                   cluster.kill_node(arguments_.node_name,
                                                     signals.at(arguments_.signal_name));
                                 }))
        ->add_option("--signal", arguments_.signal_name)
        ->capture_default_str()
        ->check(CLI::IsMember(signals));
    require_node(
        add_dev_command("restart", "Start one node, after stopping it if it runs",
                        [this](auto&& cluster) { cluster.restart_node(arguments_.node_name); }));
  }

  CLI::App& app_;
  Arguments arguments_;
};

// A data file that took the number of a closed standard descriptor would receive the output.
bool open_closed_standard_descriptors() {
  return std::ranges::all_of(
      std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int descriptor) {
        return fcntl(descriptor, F_GETFD) >= 0 || open("/dev/null", O_RDWR) == descriptor;
      });
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** argument_values) {
  if (!quorate::open_closed_standard_descriptors()) {
    std::perror("quorate: cannot open /dev/null");
    return EXIT_FAILURE;
  }
  quorate::pgwire::install_tls_allocator();
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  quorate::set_default_thread_stack_size();
  quorate::raise_open_file_limit();
  quorate::configure_logging("warning");
  CLI::App app("A multi-primary replicated SQL database.", "quorate");
  quorate::CommandLine command_line(app);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "quorate: {}\n", error.what());
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
