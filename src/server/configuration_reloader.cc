#include "server/configuration_reloader.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "server/errors.h"

namespace quorate {
namespace {

std::string join_changed_keys(std::initializer_list<std::pair<std::string_view, bool>> changes) {
  std::vector<std::string_view> keys;
  for (const auto& [key, is_changed] : changes) {
    if (is_changed) {
      keys.push_back(key);
    }
  }
  return fmt::to_string(fmt::join(keys, ", "));
}

#define QUORATE_COMPARE_KEY(first, second, key) {#key, (first).key != (second).key}

std::string list_reloadable_changes(const ReloadableSettings& first,
                                    const ReloadableSettings& second) {
  return join_changed_keys({QUORATE_COMPARE_KEY(first, second, max_connections),
                            QUORATE_COMPARE_KEY(first, second, slow_query_threshold),
                            QUORATE_COMPARE_KEY(first, second, slow_query_literals),
                            QUORATE_COMPARE_KEY(first, second, drain_delay),
                            QUORATE_COMPARE_KEY(first, second, drain_timeout),
                            QUORATE_COMPARE_KEY(first, second, shed_clients),
                            QUORATE_COMPARE_KEY(first, second, log_level),
                            QUORATE_COMPARE_KEY(first, second, audit_log_file),
                            QUORATE_COMPARE_KEY(first, second, audited_roles),
                            QUORATE_COMPARE_KEY(first, second, client_rules)});
}

std::string list_restart_changes(const Configuration& first_file, const NodeConfiguration& first,
                                 const Configuration& second_file,
                                 const NodeConfiguration& second) {
  return join_changed_keys(
      {QUORATE_COMPARE_KEY(first_file, second_file, cluster_name),
       QUORATE_COMPARE_KEY(first_file, second_file, credentials_directory),
       {"peer_address", format_address(first.peer_address) != format_address(second.peer_address)},
       {"peer_listen_address",
        format_address(first.peer_address) == format_address(second.peer_address) &&
            format_address(first.peer_listen_address) !=
                format_address(second.peer_listen_address)},
       {"sql_address", format_address(first.sql_address) != format_address(second.sql_address)},
       {"http_address", format_address(first.http_address) != format_address(second.http_address)},
       QUORATE_COMPARE_KEY(first, second, data_directory),
       QUORATE_COMPARE_KEY(first, second, log_directory),
       QUORATE_COMPARE_KEY(first, second, runtime_directory),
       QUORATE_COMPARE_KEY(first.settings, second.settings, memory_budget),
       QUORATE_COMPARE_KEY(first.settings, second.settings, sql_thread_count),
       QUORATE_COMPARE_KEY(first.settings, second.settings, background_thread_count),
       QUORATE_COMPARE_KEY(first.settings, second.settings, log_retention_size),
       QUORATE_COMPARE_KEY(first.settings, second.settings, max_slot_retention_size),
       QUORATE_COMPARE_KEY(first.settings, second.settings, transfer_rate_limit),
       QUORATE_COMPARE_KEY(first.settings, second.settings, verify_interval)});
}

#undef QUORATE_COMPARE_KEY

}  // namespace

ConfigurationReloader::ConfigurationReloader(const Configuration& configuration,
                                             const NodeConfiguration& node,
                                             ReloadableSettings& settings,
                                             TlsCredentials& credentials, sql::Engine& engine)
    : configuration_(configuration),
      node_(node),
      credentials_(credentials),
      engine_(engine),
      settings_(settings) {
  apply_settings(get_settings());
}

void ConfigurationReloader::apply_settings(const ReloadableSettings& settings) {
  const ClientAuthorityFiles files =
      get_client_authority_files(configuration_.credentials_directory);
  auto access = require_value(
      ClientAccess::load_files(settings.client_rules, files.certificate, files.revocation_list));
  require_ok(engine_.apply_options({.slow_query_threshold = settings.slow_query_threshold,
                                    .logs_slow_query_literals = settings.slow_query_literals,
                                    .max_connection_count = settings.max_connections,
                                    .audit_log_path = settings.audit_log_file,
                                    .audited_roles = settings.audited_roles}));
  spdlog::set_level(spdlog::level::from_str(settings.log_level));
  {
    const std::lock_guard lock(mutex_);
    settings_ = settings;
    client_access_ = std::move(access);
  }
  handle_change();
}

absl::StatusOr<WallTime> ConfigurationReloader::reload_node_certificate() {
  if (absl::Status status = credentials_.reload(); !status.ok()) {
    spdlog::error("keeping the previous certificates: error={:?}", get_message(status));
    return status;
  }
  spdlog::info("reloaded the certificates");
  return credentials_.get_expiry_time();
}

absl::StatusOr<WallTime> ConfigurationReloader::reload_credentials() try {
  const std::lock_guard lock(reload_mutex_);
  absl::StatusOr<WallTime> expiry_time = reload_node_certificate();
  apply_settings(get_settings());
  return expiry_time;
} catch (const OperationError& error) {
  spdlog::error("keeping the previous client authority: error={:?}",
                std::string_view(error.what()));
  return absl::FailedPreconditionError(error.what());
}

absl::StatusOr<std::string> ConfigurationReloader::reload_configuration() try {
  const std::lock_guard lock(reload_mutex_);
  const Configuration configuration = load_configuration(configuration_.path);
  const NodeConfiguration& node = configuration.get_node(node_.name);
  const std::string applied_keys =
      list_reloadable_changes(get_settings(), node.settings.reloadable);
  apply_settings(node.settings.reloadable);
  std::string summary = applied_keys.empty() ? "applied no change" : "applied " + applied_keys;
  const std::string restart_keys = list_restart_changes(configuration_, node_, configuration, node);
  if (!restart_keys.empty()) {
    summary += "; a restart is needed for " + restart_keys;
  }
  spdlog::log(restart_keys.empty() ? spdlog::level::info : spdlog::level::warn,
              "reloaded the configuration: {}", summary);
  if (const absl::StatusOr<WallTime> expiry_time = reload_node_certificate(); !expiry_time.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("{}, but {}", summary, get_message(expiry_time.status())));
  }
  return summary;
} catch (const OperationError& error) {
  spdlog::error("keeping the previous configuration: error={:?}", std::string_view(error.what()));
  // A mistake in the file must not delay a revocation.
  reload_credentials().IgnoreError();
  return absl::FailedPreconditionError(error.what());
}

std::shared_ptr<const ClientAccess> ConfigurationReloader::get_client_access() const {
  const std::lock_guard lock(mutex_);
  return client_access_;
}

ReloadableSettings ConfigurationReloader::get_settings() const {
  const std::lock_guard lock(mutex_);
  return settings_;
}

}  // namespace quorate
