# Example alert rules. Scrape /metrics on every aggregator, and with a log archive on every leaf,
# under one job for each cluster.
groups:
  - name: twinleaf
    rules:
      - alert: TwinleafPartitionsUnavailable
        expr: min by (job) (twinleaf_partitions_unavailable) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions refuse service for longer than a failover takes"
      - alert: TwinleafSingleCopyPartitions
        expr: min by (job) (twinleaf_partitions_single_copy) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions have only one in-sync copy"
      - alert: TwinleafWitnessLogGap
        expr: max by (job) (twinleaf_partitions_witness_log_gap) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} partitions have acknowledged writes on only one disk"
      - alert: TwinleafNoMaster
        expr: max by (job) (twinleaf_master_available) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "There is no master, so a failed leaf would not be replaced"
      - alert: TwinleafSlowLeaf
        expr: max by (job, leaf) (twinleaf_slow_leaf_delay_seconds) > 0.02
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.leaf }} delays each request by {{ $value | humanizeDuration }}"
      - alert: TwinleafLeafShedsLoad
        expr: rate(twinleaf_leaf_shed_requests_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.leaf }} is overloaded and refuses requests"
      - alert: TwinleafRetryableErrors
        expr: >
          sum by (job) (rate(twinleaf_statement_errors_total{kind="retryable"}[1m]))
          / sum by (job) (rate(twinleaf_statement_duration_seconds_count[1m])) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of statements fail from overload, failover or deadlock"
      - alert: TwinleafUnknownCommitOutcome
        expr: increase(twinleaf_statement_errors_total{kind="outcome_unknown"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} do not know whether a commit succeeded"
      - alert: TwinleafNodesUnreachable
        expr: min by (job, role) (twinleaf_nodes_unreachable) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes with the role {{ $labels.role }} do not answer"
      - alert: TwinleafNodesDegraded
        expr: max by (job, role) (twinleaf_nodes_degraded) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes with the role {{ $labels.role }} are degraded; see SHOW CLUSTER EVENTS"
      - alert: TwinleafLeafRefusesWrites
        expr: twinleaf_leaf_write_stalled > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.leaf }} refuses writes and its partner cannot take over; check the free disk space"
      - alert: TwinleafLogArchiveLag
        expr: twinleaf_log_archive_lag_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not archived its last {{ $value }} seconds; see its log"
      - alert: TwinleafLogArchiveGap
        expr: max by (job) (twinleaf_log_archive_gaps) > max by (job) (twinleaf_log_archive_gaps offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "The log archive has a new gap; make new backups"
      - alert: TwinleafStandbyLag
        expr: max by (job) (twinleaf_standby_lag_seconds) > 30
        labels: {severity: warning}
        annotations:
          summary: "The standby is {{ $value }} seconds behind its source; see SHOW STANDBY STATUS"
      - alert: TwinleafConnectionsRefused
        expr: increase(twinleaf_connections_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses connections; see --max-connections"
