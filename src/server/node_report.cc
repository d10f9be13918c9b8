#include "server/node_report.h"

#include <absl/strings/ascii.h>
#include <nlohmann/json.hpp>

#include "server/degradation_monitor.h"
#include "sql/session/monitoring/statement_views.h"

namespace quorate {
namespace {

using Json = nlohmann::ordered_json;

Json describe_transfer(const std::optional<TransferStatus>& transfer) {
  if (!transfer) {
    return nullptr;
  }
  return {{"kind", get_transfer_kind_name(transfer->kind)},
          {"donor", transfer->donor},
          {"write_set_count", transfer->write_set_count},
          {"byte_count", transfer->byte_count},
          {"duration_seconds", to_seconds(transfer->duration)},
          {"is_complete", transfer->is_complete},
          {"completed_fraction", transfer->is_complete ? 1.0 : transfer->completed_fraction},
          {"remaining_seconds", transfer->remaining_duration && !transfer->is_complete
                                    ? Json(to_seconds(*transfer->remaining_duration))
                                    : Json()}};
}

Json describe_quorum_wait(const std::optional<QuorumWait>& wait) {
  if (!wait) {
    return nullptr;
  }
  return {{"absent_nodes", wait->absent_node_names},
          {"unconfirmed_nodes", wait->unconfirmed_node_names},
          {"message", wait->format_message()}};
}

Json describe_admission(const AdmissionStatistics& admission) {
  return {{"pressure", admission.load.pressure},
          {"limiting_node", admission.load.limiting_node},
          {"limiting_resource", admission.load.limiting_resource},
          {"window_byte_count", admission.window_size},
          {"waiter_count", admission.waiter_count}};
}

Json describe_member(const MemberSummary& member) {
  return {{"name", member.descriptor.name},
          {"site", member.descriptor.site},
          {"weight", member.descriptor.weight},
          {"peer_address", member.descriptor.peer_address},
          {"state", member.state},
          {"is_sequencer", member.is_sequencer},
          {"is_member", member.is_member},
          {"is_voter", member.is_voter},
          {"durable_sequence_number", member.durable_sequence_number.value},
          {"applied_sequence_number", member.applied_sequence_number.value}};
}

Json describe_tree(const TreeStatus& tree) {
  Json children = Json::array();
  std::ranges::transform(tree.children, std::back_inserter(children), &PeerSummary::name);
  return {{"parent", tree.parent_name.empty() ? Json() : Json(tree.parent_name)},
          {"gateway", tree.gateway_name.empty() ? Json() : Json(tree.gateway_name)},
          {"depth", tree.depth},
          {"children", std::move(children)},
          {"has_diverged", tree.has_diverged},
          {"refusal", tree.refusal.empty() ? Json() : Json(tree.refusal)}};
}

Json describe_replicas(const TreeStatus& tree) {
  Json replicas = Json::array();
  if (tree.registry) {
    for (const auto& [descriptor, index, is_read_only] : *tree.registry) {
      replicas.push_back({{"name", descriptor.name},
                          {"site", descriptor.site},
                          {"peer_address", descriptor.peer_address},
                          {"index", index},
                          {"is_read_only", is_read_only},
                          {"is_connected", std::ranges::count(tree.connected_indexes, index) > 0}});
    }
  }
  return replicas;
}

Json describe_link(const LinkStatistics& link) {
  return {{"peer", link.peer_name},
          {"is_connected", link.is_connected},
          {"relay", link.relay_name.empty() ? Json() : Json(link.relay_name)},
          {"round_trip_seconds",
           link.round_trip_time ? Json(to_seconds(*link.round_trip_time)) : Json()},
          {"datagram_byte_count", link.datagram_byte_count},
          {"sent_byte_count", link.sent_byte_count},
          {"received_byte_count", link.received_byte_count},
          {"last_error", link.last_error}};
}

// Null if the node has sent no recent report.
Json describe_health(const NodeReport& report, const MemberSummary& member) {
  if (member.descriptor.name == report.node.name) {
    return get_health_name(report.replica.state == NodeState::synced && !report.is_drained,
                           report.is_degraded);
  }
  const auto position = report.peer_health.find(make_node_id(member.descriptor.name));
  return position != report.peer_health.end() ? Json(position->second) : Json();
}

}  // namespace

std::vector<MemberSummary> summarize_members(const ReplicaStatus& status,
                                             std::string_view local_name) {
  // Outside the primary component, the last view no longer describes a working group.
  const bool is_view_current = status.state != NodeState::non_primary;
  std::vector<MemberSummary> members;
  for (const ViewNode& node : status.view.nodes) {
    MemberSummary member{.descriptor = node.descriptor,
                         // A replica has no link to the voters, except perhaps to its parent.
                         .state = status.tree.is_replica ? "unknown" : "unreachable",
                         .is_sequencer = is_view_current && node.id == status.view.sequencer,
                         .is_member = is_view_current && node.member_boot,
                         .is_voter = node.is_voter};
    const auto peer = std::ranges::find(status.peers, node.descriptor.name, &PeerSummary::name);
    if (node.descriptor.name == local_name) {
      member.state = get_state_name(status.state);
      member.durable_sequence_number = status.durable_sequence_number;
      member.applied_sequence_number = status.applied_sequence_number;
    } else if (peer != status.peers.end()) {
      member.state = peer->is_reachable ? get_state_name(peer->state) : member.state;
      member.durable_sequence_number = peer->durable_sequence_number;
      member.applied_sequence_number = peer->applied_sequence_number;
    }
    members.push_back(std::move(member));
  }
  return members;
}

std::string format_statements_json(sql::Engine& engine) {
  constexpr std::size_t max_statement_count = 10;
  Json statements = Json::array();
  for (const sql::StatementEntry& entry :
       sql::list_slowest_statements(engine.get_state(), max_statement_count)) {
    const sql::StatementTotals& totals = entry.totals;
    Json stages = Json::object();
    for (std::size_t index = 0; index < sql::wait_stages.size(); ++index) {
      stages[std::string(sql::wait_stages[index].name)] =
          to_seconds(totals.usage.stage_durations[index]);
    }
    const std::string verb(totals.query.begin(),
                           std::ranges::find_if_not(totals.query, absl::ascii_isalpha));
    statements.push_back({{"query_id", fmt::to_string(static_cast<std::int64_t>(entry.query_id))},
                          {"verb", absl::AsciiStrToUpper(verb)},
                          {"call_count", totals.call_count + totals.error_count},
                          {"error_count", totals.error_count},
                          {"retry_count", totals.usage.retry_count},
                          {"total_seconds", to_seconds(totals.usage.duration)},
                          {"p99_seconds", to_seconds(totals.estimate_quantile(0.99))},
                          {"stage_seconds", std::move(stages)}});
  }
  return statements.dump();
}

std::vector<MemberSummary> summarize_replicas(const ReplicaStatus& status,
                                              std::string_view local_name) {
  std::vector<MemberSummary> replicas;
  if (!status.tree.registry) {
    return replicas;
  }
  for (const auto& [descriptor, index, is_read_only] : *status.tree.registry) {
    MemberSummary& replica = replicas.emplace_back(MemberSummary{descriptor, "unknown"});
    const auto child = std::ranges::find(status.tree.children, descriptor.name, &PeerSummary::name);
    if (descriptor.name == local_name) {
      replica.state = get_state_name(status.state);
      replica.durable_sequence_number = status.durable_sequence_number;
      replica.applied_sequence_number = status.applied_sequence_number;
    } else if (child != status.tree.children.end()) {
      replica.state = get_state_name(child->state);
      replica.applied_sequence_number = child->applied_sequence_number;
    }
  }
  return replicas;
}

std::string format_status_json(const NodeReport& report) {
  const ReplicaStatus& status = report.replica;
  Json member_names = Json::array();
  Json nodes = Json::array();
  for (const MemberSummary& member : summarize_members(status, report.node.name)) {
    nodes.push_back(describe_member(member));
    nodes.back()["health"] = describe_health(report, member);
    if (member.is_member) {
      member_names.push_back(member.descriptor.name);
    }
  }
  Json file_node_names = Json::array();
  std::ranges::transform(report.file_nodes, std::back_inserter(file_node_names),
                         &NodeDescriptor::name);
  Json links = Json::array();
  std::ranges::transform(report.links, std::back_inserter(links), describe_link);
  Json bounds = Json::array();
  for (const auto milliseconds : commit_wait_bucket_milliseconds) {
    bounds.push_back(to_seconds(std::chrono::milliseconds(milliseconds)));
  }
  // Random 64-bit identifiers are strings, because JavaScript would round them.
  const Json document = {
      {"name", report.node.name},
      {"site", report.node.site},
      {"kind", status.tree.is_replica ? "replica" : "voter"},
      {"is_read_only", report.is_read_only},
      {"cluster_name", report.cluster_name},
      {"cluster_id", fmt::to_string(status.view.cluster_id.value)},
      {"version", QUORATE_VERSION},
      {"cluster_version", fmt::underlying(status.view.cluster_version)},
      {"state", get_state_name(status.state)},
      {"is_sequencer", status.is_sequencer},
      {"is_confirmed", status.is_confirmed},
      {"quorum_wait", describe_quorum_wait(status.quorum_wait)},
      {"epoch", status.last_position.epoch.value},
      {"view_id", status.view.view_id},
      {"view_reason", status.view.reason},
      {"members", std::move(member_names)},
      {"boot_id", fmt::to_string(status.boot.value)},
      {"incarnation", fmt::to_string(status.incarnation.value)},
      {"first_retained_sequence_number", status.first_retained_sequence_number.value},
      {"durable_sequence_number", status.durable_sequence_number.value},
      {"stable_sequence_number", status.stable_sequence_number.value},
      {"applied_sequence_number", status.applied_sequence_number.value},
      {"lag_seconds", to_seconds(status.lag)},
      {"expiry_lag_seconds", to_seconds(status.expiry_lag)},
      {"timestamp_lead_seconds", to_seconds(status.timestamp_lead)},
      {"is_disk_stalled", status.is_disk_stalled},
      {"is_row_expiry_paused", report.is_row_expiry_paused},
      {"admission", describe_admission(report.admission)},
      {"last_transfer", describe_transfer(status.last_transfer)},
      {"log_byte_count", status.log_byte_count},
      {"storage_byte_count", report.storage.disk_byte_count},
      {"available_byte_count", report.replica.load.new_data_capacity},
      {"is_drained", report.is_drained},
      {"is_degraded", report.is_degraded},
      {"connection_count", report.sql_server.open_connection_count},
      {"applied_commit_count", status.counters.applied_commit_count},
      {"local_commit_count", report.transactions.commit_count},
      {"local_conflict_count", report.transactions.conflict_count},
      {"donated_byte_count", status.counters.donated_byte_count},
      {"commit_wait",
       {{"upper_bounds_seconds", bounds}, {"counts", report.transactions.commit_wait_counts}}},
      {"nodes", std::move(nodes)},
      {"replicas", describe_replicas(status.tree)},
      {"tree", describe_tree(status.tree)},
      {"file_nodes", std::move(file_node_names)},
      {"links", std::move(links)}};
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace quorate
