#pragma once

// Commands that change how running nodes serve, but not the quorum. They throw OperationError.

#include <string>

#include "server/configuration.h"

namespace quorate {

void reload_node_configurations(const Configuration& configuration);
// Returns once the node has no session.
void drain_node(const Configuration& configuration, const std::string& node_name);
void resume_node(const Configuration& configuration, const std::string& node_name);
// Returns once the node is the sequencer.
void move_sequencer(const Configuration& configuration, const std::string& node_name);

void issue_certificate(const Configuration& configuration, const std::string& client_name,
                       const std::string& role_name);
void revoke_certificate(const Configuration& configuration, const std::string& client_name);

void prune_audit_events(const Configuration& configuration, const std::string& time);

}  // namespace quorate
