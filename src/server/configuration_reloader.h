#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "server/configuration.h"
#include "sql/session/engine/engine.h"
#include "transport/tls_credentials.h"

namespace quorate {

// Applies a changed configuration file, and changed credentials, to a running node. Thread-safe.
class ConfigurationReloader {
 public:
  // `configuration` and `node` are those of the node's start. `settings` is applied at once, and
  // follows the reloads. All must outlive this object. Throws OperationError.
  ConfigurationReloader(const Configuration& configuration, const NodeConfiguration& node,
                        ReloadableSettings& settings, TlsCredentials& credentials,
                        sql::Engine& engine);

  // Both log the outcome, and keep whatever they cannot replace.
  // Returns the expiry time of the node's certificate.
  absl::StatusOr<WallTime> reload_credentials();
  // Also reloads the credentials. Returns a sentence that names the changed keys.
  absl::StatusOr<std::string> reload_configuration();

  [[nodiscard]] std::shared_ptr<const ClientAccess> get_client_access() const;
  [[nodiscard]] ReloadableSettings get_settings() const;

  // Called after each change. Set it before the first reload.
  std::function<void()> handle_change = [] {};

 private:
  // Throws OperationError, and then has changed nothing.
  void apply_settings(const ReloadableSettings& settings);
  absl::StatusOr<WallTime> reload_node_certificate();

  const Configuration& configuration_;
  const NodeConfiguration& node_;
  TlsCredentials& credentials_;
  sql::Engine& engine_;
  // Held during a reload, which reads files.
  std::mutex reload_mutex_;
  // Guards the members below.
  mutable std::mutex mutex_;
  ReloadableSettings& settings_;
  std::shared_ptr<const ClientAccess> client_access_;
};

}  // namespace quorate
