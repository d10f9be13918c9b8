#pragma once

// Commands that set up and inspect a cluster. They print to standard output and throw
// OperationError.

#include <string>

#include "server/configuration.h"

namespace quorate {

void create_credentials(const Configuration& configuration);
void reload_node_certificates(const Configuration& configuration);
// Says which node and site failures the configuration survives.
void print_failure_tolerance(const Configuration& configuration);

// Returns QUORATE_ADMIN_PASSWORD, or an empty string if it is unset.
std::string read_admin_password();
std::string generate_password();
// Returns once the role `admin` can log in on every node.
void initialize_cluster(const Configuration& configuration, const std::string& admin_password);
// Returns once the new password works on every node that is synced.
void reset_admin_password(const Configuration& configuration, const std::string& admin_password);

// Returns false if a configured node is still not synced after `timeout`.
bool wait_until_all_synced(const Configuration& configuration, Duration timeout);
// Returns false if no node answers.
bool print_status(const Configuration& configuration, bool is_json);
// Returns true if every node of the cluster has the same checksum.
bool verify_cluster(const Configuration& configuration);

}  // namespace quorate
