# Prometheus alert rules. They assume one scrape job, named quorate, for one cluster.
groups:
  - name: quorate
    rules:
      - alert: QuorateNoPrimaryComponent
        expr: absent(quorate_state{state="synced"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No node is synced, so the cluster accepts no writes.
      - alert: QuorateQuorumWaiting
        expr: max by (absent_nodes, unconfirmed_nodes) (quorate_quorum_waiting) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            A bare quorum waits for {{ $labels.absent_nodes }}. Start those nodes; or, if no disk
            was restored, run `quorate node confirm` for {{ $labels.unconfirmed_nodes }}.
      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: QuorateNodeNotSynced
        expr: quorate_state{state="synced"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no clients."
      - alert: QuorateNodeDegraded
        expr: quorate_is_degraded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, and sends its clients to other nodes."
      - alert: QuorateNodeLagging
        expr: quorate_lag_seconds > 0.5 and ignoring(state) quorate_state{state="synced"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lags by over 0.5 s; at 2 s it refuses clients."
      - alert: QuorateTimestampAhead
        expr: quorate_timestamp_lead_seconds > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The log's timestamp is ahead of the clocks; see {{ $labels.instance }}/status."
      - alert: QuorateExpiryLagging
        expr: abs(quorate_expiry_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Rows outlive their deadlines on {{ $labels.instance }}. Check the clocks, then see `quorate status`."
      - alert: QuorateNoSpareNode
        expr: >
          quorate_tolerated_failures < 1 and quorate_member_nodes < quorate_configured_nodes
          and quorate_is_sequencer == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more node failure stops all writes.
      - alert: QuorateChecksumMismatch
        expr: increase(quorate_checksum_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The data of {{ $labels.instance }} and of a peer differed."
      - alert: QuorateChecksumFailed
        expr: increase(quorate_checksum_failures_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A node could not read its data. The log of {{ $labels.instance }} names it."
      - alert: QuorateDiskStalled
        expr: quorate_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is stalled or full."
      - alert: QuorateDiskFilling
        expr: quorate_disk_available_bytes < quorate_storage_disk_bytes / 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has room for under 20% more data."
      - alert: QuorateDiskFull
        expr: increase(quorate_disk_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes, because no quorum has disk space."
      - alert: QuorateStorageOverloaded
        expr: quorate_storage_compaction_debt > 0.8 or quorate_storage_flush_debt > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The storage of {{ $labels.instance }} is close to stalling commits."
      - alert: QuorateLinkDown
        expr: quorate_link_connected == 0 or quorate_link_relayed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no direct link to {{ $labels.peer }}."
      - alert: QuorateMembershipFlapping
        expr: increase(quorate_view_changes_total[10m]) > 20
        labels: {severity: warning}
        annotations:
          summary: Membership keeps changing; the log gives the reason for each view.
      - alert: QuorateSlowCommits
        expr: histogram_quantile(0.99, rate(quorate_commit_wait_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit wait of {{ $labels.instance }} exceeds 100 ms."
      # Resident memory also counts the mapped temporary files of a large statement.
      - alert: QuorateOverMemoryBudget
        expr: process_resident_memory_bytes > quorate_memory_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than its memory_budget."
      - alert: QuorateRowExpiryPaused
        expr: quorate_row_expiry_paused == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Rows have not expired on {{ $labels.instance }} since a restore. Run `quorate expiry resume`."
      - alert: QuorateOldSnapshot
        expr: quorate_oldest_snapshot_age_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: "A transaction on {{ $labels.instance }} keeps old data; see pg_stat_activity."
      # A node forgets these two times when it restarts, so the rules look back.
      - alert: QuorateArchiveLagging
        expr: time() - (max(max_over_time(quorate_archive_timestamp_seconds[1d])) > 0) > 300
        labels: {severity: critical}
        annotations:
          summary: The archive lacks more than 5 minutes of commits.
      - alert: QuorateSlotBehind
        expr: min(quorate_slot_retention_ratio) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "A replication slot needs over half of the log that any node can keep for it."
      - alert: QuorateSubscriptionFailed
        expr: max(quorate_failed_subscriptions) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An error has stopped a subscription.
      - alert: QuorateBackupOld
        expr: time() - max(max_over_time(quorate_backup_timestamp_seconds[8d])) > 8 * 86400
        labels: {severity: warning}
        annotations:
          summary: No backup was taken in 8 days.
      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
