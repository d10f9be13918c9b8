# promtool test rules alerts_test.yml
rule_files: [../../../../examples/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="quorate",instance="a"}', values: 1x20}
      - {series: 'quorate_state{instance="a",state="synced"}', values: 1x20}
      - {series: 'quorate_is_sequencer{instance="a"}', values: 1x20}
      - {series: 'quorate_configured_nodes{instance="a"}', values: 5x20}
      - {series: 'quorate_member_nodes{instance="a"}', values: 5x20}
      - {series: 'quorate_tolerated_failures{instance="a"}', values: 2x20}
      - {series: 'quorate_link_connected{instance="a",peer="b"}', values: 1x20}
      - {series: 'quorate_link_relayed{instance="a",peer="b"}', values: 0x20}
      - {series: 'quorate_disk_stalled{instance="a"}', values: 0x20}
      - {series: 'quorate_checksum_mismatches_total{instance="a"}', values: 0x20}
      - {series: 'quorate_view_changes_total{instance="a"}', values: 3x20}
      - {series: 'quorate_commit_wait_seconds_bucket{instance="a",le="0.05"}', values: 0+100x20}
      - {series: 'quorate_commit_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x20}
      - {series: 'process_resident_memory_bytes{instance="a"}', values: 100x20}
      - {series: 'quorate_memory_budget_bytes{instance="a"}', values: 200x20}
      - {series: 'quorate_certificate_expiry_timestamp_seconds{instance="a"}', values: 9999999x20}
      - {series: 'quorate_expiry_lag_seconds{instance="a"}', values: 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: every rule fires on its condition
    interval: 1m
    input_series:
      - {series: 'up{job="quorate",instance="b"}', values: 0x20}
      - {series: 'quorate_state{instance="a",state="synced"}', values: 0x20}
      - {series: 'quorate_is_sequencer{instance="a"}', values: 1x20}
      - {series: 'quorate_configured_nodes{instance="a"}', values: 5x20}
      - {series: 'quorate_member_nodes{instance="a"}', values: 3x20}
      - {series: 'quorate_tolerated_failures{instance="a"}', values: 0x20}
      - {series: 'quorate_link_connected{instance="a",peer="b"}', values: 0x20}
      - {series: 'quorate_disk_stalled{instance="a"}', values: 1x20}
      - {series: 'quorate_checksum_mismatches_total{instance="a"}', values: 0 1x19}
      - {series: 'quorate_checksum_failures_total{instance="a"}', values: 0 1x19}
      - {series: 'quorate_view_changes_total{instance="a"}', values: 0+5x20}
      - {series: 'quorate_commit_wait_seconds_bucket{instance="a",le="0.05"}', values: 0+90x20}
      - {series: 'quorate_commit_wait_seconds_bucket{instance="a",le="1"}', values: 0+100x20}
      - {series: 'quorate_commit_wait_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x20}
      - {series: 'process_resident_memory_bytes{instance="a"}', values: 300x20}
      - {series: 'quorate_memory_budget_bytes{instance="a"}', values: 200x20}
      - {series: 'quorate_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x20}
      - {series: 'quorate_expiry_lag_seconds{instance="a"}', values: 3600x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{value: 13}]
  - name: a waiting quorum raises one alert that names the nodes
    interval: 1m
    input_series:
      - {series: 'quorate_quorum_waiting{instance="a",absent_nodes="c",unconfirmed_nodes="b"}', values: 1x3}
      - {series: 'quorate_quorum_waiting{instance="b",absent_nodes="c",unconfirmed_nodes="b"}', values: 1x3}
      - {series: 'quorate_quorum_waiting{instance="d"}', values: 0x3}
    alert_rule_test:
      - alertname: QuorateQuorumWaiting
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, absent_nodes: c, unconfirmed_nodes: b}
            exp_annotations:
              summary: >-
                A bare quorum waits for c. Start those nodes; or, if no disk was restored, run
                `quorate node confirm` for b.
  - name: lag is reported only while the node serves clients
    interval: 1m
    input_series:
      - {series: 'quorate_state{instance="a",state="synced"}', values: 1x3}
      - {series: 'quorate_state{instance="b",state="synced"}', values: 0x3}
      - {series: 'quorate_lag_seconds{instance="a"}', values: 1x3}
      - {series: 'quorate_lag_seconds{instance="b"}', values: 9x3}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{value: 1}]
  - name: the rules for disk space and storage debt fire on the affected node only
    interval: 1m
    input_series:
      - {series: 'quorate_state{instance="a",state="synced"}', values: 1x10}
      - {series: 'quorate_disk_available_bytes{instance="a"}', values: 5x10}
      - {series: 'quorate_disk_available_bytes{instance="b"}', values: 55x10}
      - {series: 'quorate_storage_disk_bytes{instance="a"}', values: 100x10}
      - {series: 'quorate_storage_disk_bytes{instance="b"}', values: 100x10}
      - {series: 'quorate_disk_refusals_total{instance="a"}', values: 0+1x10}
      - {series: 'quorate_storage_compaction_debt{instance="a"}', values: 0.9x10}
      - {series: 'quorate_storage_flush_debt{instance="b"}', values: 0.5x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="a"}', value: 3}]
  - name: old snapshots, archives and backups are reported, also after a restart
    interval: 1m
    input_series:
      - {series: 'quorate_state{instance="a",state="synced"}', values: 1x20}
      - {series: 'quorate_oldest_snapshot_age_seconds{instance="a"}', values: 0+60x20}
      - {series: 'quorate_archive_timestamp_seconds{instance="a"}', values: 1+60x5 0x14}
      - {series: 'quorate_backup_timestamp_seconds{instance="a"}', values: -690600x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 8m, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{value: 3}]
