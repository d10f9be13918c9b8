#pragma once

#include <string>
#include <vector>

#include "pgwire/sql_server.h"
#include "replication/status.h"
#include "server/backup_source.h"
#include "server/verifier.h"
#include "sql/session/engine/engine.h"
#include "transaction/admission/admission_queue.h"
#include "transaction/transaction_manager.h"
#include "transport/peer_network.h"

namespace quorate {

// Everything that a node says about itself at one instant.
struct NodeReport {
  std::string cluster_name;
  NodeDescriptor node;
  // The nodes in its configuration file, as it last read it.
  std::vector<NodeDescriptor> file_nodes;
  ReplicaStatus replica;
  std::vector<LinkStatistics> links;
  StorageStatistics storage;
  TransactionStatistics transactions;
  AdmissionStatistics admission;
  sql::EngineStatistics engine;
  SqlServerStatistics sql_server;
  VerifierStatistics verifier;
  bool is_row_expiry_paused = false;
  BackupStatistics backups;
  WallTime certificate_expiry_time;
  std::uint64_t memory_budget = 0;
  bool is_read_only = false;
  bool is_drained = false;
  bool is_degraded = false;
  // See DegradationMonitor.
  std::map<NodeId, std::string_view> peer_health;
};

// The document of GET /status.
std::string format_status_json(const NodeReport& report);
// The document of GET /statements. HTTP has no login, so it omits all of a statement but its verb.
std::string format_statements_json(sql::Engine& engine);
// The document of GET /metrics.
std::string format_metrics(const NodeReport& report);

// One configured node, as the local node sees it.
struct MemberSummary {
  NodeDescriptor descriptor;
  // A NodeState's name, "unreachable", or "unknown" if the two nodes have no link.
  std::string_view state;
  bool is_sequencer = false;
  bool is_member = false;
  bool is_voter = false;
  SequenceNumber durable_sequence_number;
  SequenceNumber applied_sequence_number;
};

std::vector<MemberSummary> summarize_members(const ReplicaStatus& status,
                                             std::string_view local_name);
// The same for the nodes of kind "replica". A node knows only its own state and its children's.
std::vector<MemberSummary> summarize_replicas(const ReplicaStatus& status,
                                              std::string_view local_name);

}  // namespace quorate
