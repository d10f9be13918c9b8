#include <fstream>

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>
#include <unistd.h>

#include "common/descriptor_reserve.h"
#include "group/quorum.h"
#include "server/node_report.h"
#include "transaction/disk_read_waits.h"

namespace quorate {
namespace {

double to_double(Duration duration) {
  return to_seconds(duration);
}
double to_double(auto number) {
  return static_cast<double>(number);
}

class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // By Prometheus's convention, exactly the counters' names end in _total.
  void add_value(std::string_view name, std::string_view help, auto value, Labels labels = {}) {
    prometheus::ClientMetric& metric = add_metric(
        name, help,
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge);
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = to_double(value);
  }

  // `counts` is not cumulative, and has one element more than upper_bounds.
  void add_histogram(std::string_view name, std::string_view help,
                     std::span<const int> upper_bounds, double units_per_second,
                     std::span<const std::uint64_t> counts, Duration sum, Labels labels = {}) {
    prometheus::ClientMetric& metric = add_metric(name, help, prometheus::MetricType::Histogram);
    metric.label = std::move(labels);
    auto& histogram = metric.histogram;
    histogram.sample_sum = to_double(sum);
    for (std::size_t index = 0; index < counts.size(); ++index) {
      histogram.sample_count += counts[index];
      histogram.bucket.push_back(
          {histogram.sample_count, index < upper_bounds.size()
                                       ? upper_bounds[index] / units_per_second
                                       : std::numeric_limits<double>::infinity()});
    }
  }

  prometheus::ClientMetric& add_metric(std::string_view name, std::string_view help,
                                       prometheus::MetricType type) {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) {
      family = families_.insert(family, {std::string(name), std::string(help), type});
    }
    return family->metric.emplace_back();
  }

  [[nodiscard]] std::string format_text() const {
    return prometheus::TextSerializer().Serialize(families_);
  }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_replication_metrics(const ReplicaStatus& status, MetricSet& metrics) {
  for (const NodeState state : {NodeState::uninitialized, NodeState::non_primary,
                                NodeState::catching_up, NodeState::synced}) {
    metrics.add_value("quorate_state", "1 for the node's current state", status.state == state,
                      {{"state", std::string(get_state_name(state))}});
  }
  metrics.add_value("quorate_is_sequencer", "1 on the sequencer", status.is_sequencer);
  const TreeStatus& tree = status.tree;
  metrics.add_value("quorate_is_replica", "1 on a node of kind replica", tree.is_replica);
  metrics.add_value("quorate_registered_replicas", "Nodes of kind replica in the cluster",
                    tree.registry ? tree.registry->size() : 0);
  metrics.add_value("quorate_tree_children", "Replicas that follow this node",
                    tree.children.size());
  metrics.add_value("quorate_tree_depth", "Links between this node and a voter", tree.depth);
  metrics.add_value("quorate_tree_parent_changes_total", "Parents that have accepted this replica",
                    tree.parent_change_count);
  metrics.add_value("quorate_has_diverged_history",
                    "1 while this replica holds entries that the cluster's history lacks",
                    tree.has_diverged);
  metrics.add_value("quorate_epoch", "Epoch of the last entry", status.last_position.epoch.value);
  metrics.add_value("quorate_configured_nodes", "Nodes in the configuration",
                    status.view.nodes.size());
  const auto is_member = [](const ViewNode& node) { return static_cast<bool>(node.member_boot); };
  metrics.add_value("quorate_member_nodes", "Members of the latest view",
                    std::ranges::count_if(status.view.nodes, is_member));
  metrics.add_value("quorate_tolerated_failures",
                    "Members of the latest view that can fail, whichever they are, without "
                    "stopping writes",
                    Quorum::from_selection(status.view, is_member).count_tolerated_failures());
  metrics.add_value("quorate_is_confirmed", "1 once this process is known not to have an old disk",
                    status.is_confirmed);
  const QuorumWait wait = status.quorum_wait.value_or(QuorumWait());
  metrics.add_value(
      "quorate_quorum_waiting", "1 while a bare quorum waits because a node is unconfirmed",
      status.quorum_wait.has_value(),
      {{"absent_nodes", fmt::to_string(fmt::join(wait.absent_node_names, ","))},
       {"unconfirmed_nodes", fmt::to_string(fmt::join(wait.unconfirmed_node_names, ","))}});
  metrics.add_value("quorate_durable_sequence_number", "Last entry synced to this node's log",
                    status.durable_sequence_number.value);
  metrics.add_value("quorate_stable_sequence_number", "Last entry known durable on a quorum",
                    status.stable_sequence_number.value);
  metrics.add_value("quorate_applied_sequence_number", "Last entry visible on this node",
                    status.applied_sequence_number.value);
  metrics.add_value("quorate_lag_seconds", "Time since this node last had every stable entry",
                    status.lag);
  metrics.add_value("quorate_timestamp_lead_seconds",
                    "How far the log's timestamp is ahead of the nodes' clocks",
                    status.timestamp_lead);
  metrics.add_value("quorate_expiry_lag_seconds",
                    "How far the expiry clock is behind the nodes' clocks; negative if it is ahead",
                    status.expiry_lag);
  metrics.add_value("quorate_log_bytes", "Size of the retained log", status.log_byte_count);
  metrics.add_value("quorate_disk_stalled", "1 while the log's disk is stalled or full",
                    status.is_disk_stalled);
  const ReplicaCounters& counters = status.counters;
  metrics.add_value("quorate_applied_commits_total", "Commits applied, from all origins",
                    counters.applied_commit_count);
  metrics.add_value("quorate_log_appended_batches_total", "Batches appended to the log",
                    counters.appended_batch_count);
  metrics.add_value("quorate_log_appended_bytes_total", "Bytes appended to the log",
                    counters.appended_byte_count);
  metrics.add_value("quorate_log_syncs_total", "Syncs of the log", counters.log_sync_count);
  metrics.add_value("quorate_log_sync_seconds_total", "Time spent writing and syncing the log",
                    counters.log_sync_duration);
  for (std::size_t index = 0; index < commit_stage_names.size(); ++index) {
    const StageHistogram& histogram = counters.stage_histograms[index];
    metrics.add_histogram("quorate_commit_stage_seconds", "Time that commits spend in each stage",
                          StageHistogram::bucket_microseconds, 1e6, histogram.counts, histogram.sum,
                          {{"stage", std::string(commit_stage_names[index])}});
    metrics.add_value("quorate_slow_commit_stage_seconds_total",
                      "Time that the slowest 1% of the sampled commits spent in each stage",
                      counters.slow_commits.get_sums()[index],
                      {{"stage", std::string(commit_stage_names[index])}});
  }
  metrics.add_value("quorate_slow_commits_total", "The slowest 1% of the sampled commits",
                    counters.slow_commits.get_commit_count());
  metrics.add_value("quorate_view_changes_total", "View changes", counters.view_change_count);
  metrics.add_value("quorate_donated_bytes_total", "Bytes sent to nodes that catch up",
                    counters.donated_byte_count);
  metrics.add_value("quorate_transfer_budget_bytes_per_second",
                    "The rate that this node may now send to joiners and backups",
                    counters.donation_bytes_per_second);
}

void add_link_metrics(const LinkStatistics& link, MetricSet& metrics) {
  const MetricSet::Labels labels = {{"peer", link.peer_name}};
  metrics.add_value("quorate_link_connected", "1 while messages reach the peer", link.is_connected,
                    labels);
  metrics.add_value("quorate_link_relayed", "1 while messages pass through a third node",
                    !link.relay_name.empty(), labels);
  if (link.round_trip_time) {
    metrics.add_value("quorate_link_round_trip_seconds", "Round trip to the peer",
                      *link.round_trip_time, labels);
  }
  metrics.add_value("quorate_link_silence_timeout_seconds",
                    "Silence after which the peer is suspected, if it is the sequencer",
                    link.silence_timeout, labels);
  metrics.add_value("quorate_link_sent_bytes_total", "Bytes sent", link.sent_byte_count, labels);
  metrics.add_value("quorate_link_received_bytes_total", "Bytes received", link.received_byte_count,
                    labels);
  metrics.add_value("quorate_link_dropped_messages_total", "Messages dropped before sending",
                    link.dropped_message_count, labels);
  metrics.add_value("quorate_link_retransmitted_packets_total", "Packets sent again",
                    link.retransmitted_packet_count, labels);
}

void add_client_metrics(const NodeReport& report, MetricSet& metrics) {
  const pgwire::RequestWaits& waits = report.sql_server.request_waits;
  metrics.add_histogram("quorate_request_queue_seconds",
                        "Time from a request's arrival in its socket until its execution starts",
                        StageHistogram::bucket_microseconds, 1e6, waits.queue.counts,
                        waits.queue.sum);
  metrics.add_histogram(
      "quorate_request_wait_seconds",
      "Time from a request's arrival in its socket until its commit's submission or its reply",
      StageHistogram::bucket_microseconds, 1e6, waits.total.counts, waits.total.sum);
  const StageHistogram disk_waits = get_disk_read_waits();
  metrics.add_histogram(
      "quorate_disk_read_wait_seconds", "Time that a request waits for one disk read",
      StageHistogram::bucket_microseconds, 1e6, disk_waits.counts, disk_waits.sum);
  metrics.add_histogram(
      "quorate_commit_wait_seconds", "Time from submitting a commit to its outcome",
      commit_wait_bucket_milliseconds, 1e3, report.transactions.commit_wait_counts,
      report.transactions.commit_wait_sum);
  metrics.add_value("quorate_commits_total", "Commits of this node's clients",
                    report.transactions.commit_count);
  metrics.add_value("quorate_conflicts_total", "Certifications lost by this node's clients",
                    report.transactions.conflict_count);
  metrics.add_value("quorate_revalidations_total", "Comparisons of reads with a later snapshot",
                    report.transactions.revalidation_count);
  metrics.add_value("quorate_revalidated_rows_total", "Rows that successful revalidations compared",
                    report.transactions.revalidated_row_count);
  metrics.add_value("quorate_predicted_reads_total",
                    "Reads offered for prefetching while a statement waited for the disk",
                    report.transactions.predicted_read_count);
  metrics.add_value("quorate_snapshot_refreshes_total",
                    "Moves of a running transaction to a later snapshot",
                    report.transactions.refresh_count);
  metrics.add_value("quorate_statement_retries_total", "Statements that this node ran again",
                    report.engine.statement_retry_count);
  metrics.add_value("quorate_transaction_retries_total",
                    "Implicit transactions that this node ran again",
                    report.engine.local_rerun_count);
  metrics.add_value("quorate_compiled_requests_total", "Requests that ran on the fast path",
                    report.engine.compiled_request_count);
  metrics.add_value("quorate_abandoned_compiled_requests_total",
                    "Requests that began on the fast path, and were repeated on the general one",
                    report.engine.abandoned_request_count);
  metrics.add_value("quorate_implicit_locks_total",
                    "Locks requested for transactions that kept losing",
                    report.transactions.implicit_lock_count);
  metrics.add_value("quorate_deadlocks_total", "Statements that failed with 40P01",
                    report.transactions.deadlock_count);
  metrics.add_value("quorate_early_grants_total", "Locks that were granted before they were stable",
                    report.transactions.early_grant_count);
  metrics.add_value("quorate_lock_transfers_total", "Updates that followed an undecided commit",
                    report.transactions.lock_transfer_count);
  metrics.add_value("quorate_pending_inserts_total", "Inserts that did not wait for their locks",
                    report.transactions.pending_insert_count);
  metrics.add_value("quorate_pipelined_locks_total", "Writes whose locks were requested together",
                    report.transactions.pipelined_lock_count);
  metrics.add_value("quorate_forwarded_transactions_total", "Transactions sent to the sequencer",
                    report.transactions.forwarded_count);
  metrics.add_value("quorate_replays_total", "Replays that this node ran as the sequencer",
                    report.transactions.replay_count);
  metrics.add_value("quorate_declined_replays_total", "Replays that it declined",
                    report.transactions.declined_replay_count);
  metrics.add_value("quorate_parked_replays_total", "Replays that waited on it for a lock",
                    report.transactions.parked_replay_count);
  metrics.add_value("quorate_replayed_rows_total", "Rows of batches that it ran again",
                    report.transactions.replayed_row_count);
  metrics.add_value("quorate_statements_total", "Statements executed",
                    report.engine.statement_count);
  metrics.add_value("quorate_statement_errors_total", "Statements that failed",
                    report.engine.error_count);
  metrics.add_value("quorate_slow_statements_total", "Statements over slow_query_threshold",
                    report.engine.slow_statement_count);
  metrics.add_value("quorate_plan_cache_misses_total", "Statements that had to be planned",
                    report.engine.plan_cache_miss_count);
  metrics.add_value("quorate_request_memory_bytes", "Memory of large requests and transactions",
                    report.engine.request_memory_size);
  metrics.add_value("quorate_prepared_memory_bytes", "Memory of prepared statements",
                    report.engine.prepared_memory_size);
  const WallTime current_time = SystemClock().get_wall_time();
  metrics.add_value("quorate_oldest_snapshot_age_seconds",
                    "Age of the oldest client transaction that holds a snapshot",
                    current_time - report.engine.oldest_snapshot_time.value_or(current_time));
  metrics.add_value("quorate_slot_retention_ratio",
                    "Largest share of the log that slots may retain that one of them needs",
                    report.engine.slot_retention_ratio);
  metrics.add_value("quorate_failed_subscriptions", "Subscriptions that an error has stopped",
                    report.engine.failed_subscription_count);
  metrics.add_value("quorate_connections", "Open SQL connections",
                    report.sql_server.open_connection_count);
  metrics.add_value("quorate_accepted_connections_total", "SQL connections accepted",
                    report.sql_server.accepted_connection_count);
  metrics.add_value("quorate_refused_connections_total", "SQL connections refused",
                    report.sql_server.refused_connection_count);
  metrics.add_value("quorate_drained", "1 while the node is drained or stopping",
                    report.is_drained ? 1 : 0);
  metrics.add_value("quorate_is_degraded", "1 while the node is slow and sends its clients away",
                    report.is_degraded ? 1 : 0);
  metrics.add_value("quorate_shed_sessions_total", "Sessions closed because the node was slow",
                    report.sql_server.shedding.closed_session_count);
  metrics.add_value("quorate_shed_logins_total", "Logins refused because the node was slow",
                    report.sql_server.shedding.refused_login_count);
  metrics.add_value("quorate_audit_log_dropped_lines_total",
                    "Lines that the audit log could not buffer",
                    report.engine.dropped_audit_line_count);
  metrics.add_value("quorate_authentication_failures_total", "Failed SQL authentications",
                    report.sql_server.authentication_failure_count);
}

void add_storage_metrics(const NodeReport& report, MetricSet& metrics) {
  metrics.add_value("quorate_storage_disk_bytes", "Size of the storage files",
                    report.storage.disk_byte_count);
  metrics.add_value("quorate_storage_memory_bytes", "Memory used by storage",
                    report.storage.memory_byte_count);
  metrics.add_value("quorate_storage_unflushed_bytes", "Applied data that a restart would replay",
                    report.storage.unflushed_byte_count);
  metrics.add_value("quorate_storage_pending_compaction_bytes", "Compaction backlog",
                    report.storage.pending_compaction_byte_count);
  metrics.add_value("quorate_storage_open_files", "Table files that hold a descriptor",
                    TableFileCounter::get_count());
  metrics.add_value("quorate_storage_reads_total", "Reads of table files",
                    report.storage.read_count);
  metrics.add_value("quorate_storage_written_bytes_total", "Bytes that flushes and merges wrote",
                    report.storage.written_byte_count);
  metrics.add_value("quorate_storage_stall_seconds_total", "Time that applying waited for the disk",
                    report.storage.stall_duration);
  metrics.add_value("quorate_backup_timestamp_seconds",
                    "Start of the latest backup that this process has served, or 0",
                    report.backups.backup_time.time_since_epoch());
  metrics.add_value("quorate_archive_timestamp_seconds",
                    "Time up to which this process knows the archive to be complete, or 0",
                    report.backups.archive_time.time_since_epoch());
  metrics.add_value("quorate_checksum_agreements_total", "Comparisons that agreed with a quorum",
                    report.verifier.agreement_count);
  metrics.add_value("quorate_checksum_mismatches_total",
                    "Peers' checksums and indexes that differed", report.verifier.mismatch_count);
  metrics.add_value("quorate_checksum_failures_total",
                    "Checksums, of this node or of peers, that ended with an error",
                    report.verifier.failure_count);
}

void add_admission_metrics(const NodeReport& report, MetricSet& metrics) {
  const AdmissionStatistics& admission = report.admission;
  metrics.add_value("quorate_storage_compaction_debt",
                    "0 while compaction keeps up, 1 when it stops flushes",
                    report.storage.compaction_debt);
  metrics.add_value("quorate_storage_flush_debt",
                    "0 while flushes keep up, 1 when they stop commits", report.storage.flush_debt);
  metrics.add_value("quorate_admission_pressure",
                    "Highest load of any member; bulk writes slow down from 0.27 and stop at 1",
                    admission.load.pressure);
  metrics.add_value("quorate_admission_waiters", "Bulk write-sets that await admission",
                    admission.waiter_count);
  metrics.add_value("quorate_admitted_bulk_bytes_total", "Bytes of admitted bulk write-sets",
                    admission.admitted_byte_count);
  metrics.add_value("quorate_admission_wait_seconds_total",
                    "Time that bulk write-sets awaited admission", admission.wait_duration);
  metrics.add_value("quorate_disk_available_bytes",
                    "Free space and evictable log on this node's disk beyond the reserve",
                    report.replica.load.new_data_capacity);
  metrics.add_value("quorate_disk_refusals_total", "Writes refused with 53100",
                    admission.disk_refusal_count);
}

void add_process_metrics(const NodeReport& report, MetricSet& metrics) {
  metrics.add_value("quorate_build_info", "The running release", 1, {{"version", QUORATE_VERSION}});
  metrics.add_value("quorate_certificate_expiry_timestamp_seconds", "When the certificate expires",
                    report.certificate_expiry_time.time_since_epoch());
  metrics.add_value("quorate_row_expiry_paused", "1 from a restore until `quorate expiry resume`",
                    report.is_row_expiry_paused ? 1 : 0);
  metrics.add_value("quorate_memory_budget_bytes", "The memory budget", report.memory_budget);
  std::int64_t virtual_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  metrics.add_value("process_resident_memory_bytes", "Resident memory",
                    resident_page_count * sysconf(_SC_PAGESIZE));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  metrics.add_value("process_cpu_seconds_total", "User and system CPU time",
                    Duration((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                             usage.ru_utime.tv_usec + usage.ru_stime.tv_usec));
}

}  // namespace

std::string format_metrics(const NodeReport& report) {
  MetricSet metrics;
  add_replication_metrics(report.replica, metrics);
  for (const LinkStatistics& link : report.links) {
    add_link_metrics(link, metrics);
  }
  add_client_metrics(report, metrics);
  add_storage_metrics(report, metrics);
  add_admission_metrics(report, metrics);
  add_process_metrics(report, metrics);
  return metrics.format_text();
}

}  // namespace quorate
