# Prometheus alert rules for one cluster. Free disk space is not among them: alert on it
# from the node exporter.
#
# A sale lasts ten minutes, so each group has its own interval, and a lasting fault fires within that time.
# A counter may rise before a process's first scrape, where increase() misses it. A rule for one
# event therefore also fires for any count of a process that has started in the last ten minutes.
# The metadata leader's gauges are 0 while that leader changes. max_over_time keeps that from restarting a rule's wait.
# A rule that each restart of a server triggers uses it only during such a change, or a rolling restart would fire it.
groups:
  - name: jorvik-availability
    interval: 5s
    rules:
      - alert: JorvikProcessDown
        expr: up{job="jorvik"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: JorvikProcessRestarting
        expr: changes(process_start_time_seconds{job="jorvik"}[10m]) >= 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has started {{ $value }} times in ten minutes. The end of its log before each start names the cause."
      - alert: JorvikNoReadyGateway
        expr: absent(jorvik_ready{role="gateway"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway is ready, so no order can be placed. The /readyz of each names the cause."
      - alert: JorvikLastingCondition
        # A restart or a move has such conditions for a while.
        expr: >-
          max by (code) (jorvik_conditions) > 0 or max by (code) (max_over_time(jorvik_conditions[30s])) > 0
          and on () (changes(jorvik_meta_is_leader[15s]) > 0 or absent(jorvik_meta_is_leader == 1))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The condition {{ $labels.code }} has lasted five minutes. jorvik status or a /readyz has its message, and the runbook its action."
      - alert: JorvikNoMetadataLeader
        # A leader whose followers' disks have stalled keeps its title, but confirms nothing.
        expr: absent(jorvik_meta_is_leader == 1 unless on (job, instance) jorvik_conditions{code="NO_METADATA_LEADER"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node issues timestamps, so no order commits. The /readyz of each server names the nodes that it waits for."
      - alert: JorvikShardsWithoutLeader
        expr: max(jorvik_meta_leaderless_shards) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader, and orders that need them are refused. jorvik status says what they wait for."
      - alert: JorvikCommitsMissing
        expr: jorvik_replica_shards_missing_commits > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards of {{ $labels.instance }} lack confirmed commits, and wait for an operator. See COMMITS_MISSING in the runbook."
      - alert: JorvikClusterRolledBack
        expr: max_over_time(jorvik_gateway_rolled_back[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found the cluster in an earlier state. Do not stop it, and see CLUSTER_ROLLED_BACK in the runbook."
      - alert: JorvikShardsUnderReplicated
        # Every restart raises the gauge until the node has caught up and votes again.
        expr: >-
          max(jorvik_meta_under_replicated_shards) > 0 or max(max_over_time(jorvik_meta_under_replicated_shards[30s])) > 0
          and on () (changes(jorvik_meta_is_leader[15s]) > 0 or absent(jorvik_meta_is_leader == 1))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have fewer than three working voters. Restart or replace the missing nodes, and stop no other."
      - alert: JorvikServerDegraded
        expr: jorvik_degraded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers much later than the other servers, and has handed over its leaderships. Check its network and its disk."
      - alert: JorvikLinkDegraded
        expr: jorvik_relayed_link == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.server }} is slow or broken, so its requests go through another server."
      - alert: JorvikMajorityInOneZone
        expr: max(max_over_time(jorvik_meta_single_zone_shards[30s])) > 0
        for: 5m30s
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone would stop {{ $value }} shards. jorvik status names the zone; keep live servers in three zones."
      - alert: JorvikForcedRecovery
        expr: >
          increase(jorvik_rare_path_total{path="recovery_membership_forced"}[10m]) > 0
          or jorvik_rare_path_total{path="recovery_membership_forced"} > 0 and on (job, instance) time() - process_start_time_seconds < 600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} recovered a shard whose other voters were lost or damaged. Its log names them; check their disks."
      - alert: JorvikFrequentElections
        expr: increase(jorvik_replica_elections_won_total[5m]) > 20
        for: 5m30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections. Look for CPU starvation, packet loss or disk stalls."
  - name: jorvik-orders
    interval: 5s
    rules:
      - alert: JorvikUnknownOutcomes
        expr: sum(rate(jorvik_gateway_orders_total{outcome="unknown"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Orders end with an unknown outcome. Callers must retry or resolve them under the same order ID."
      - alert: JorvikOrdersRefused
        expr: sum(rate(jorvik_gateway_orders_total{outcome="refused"}[1m])) > 0.01 * sum(rate(jorvik_gateway_orders_total[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of orders are refused, because of overload or a shard without a leader."
      - alert: JorvikOrdersSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(jorvik_gateway_order_duration_seconds_bucket[1m]))) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of orders is {{ $value | humanizeDuration }}."
  - name: jorvik-storage
    interval: 5s
    rules:
      - alert: JorvikGarbageCollectionStalled
        # The gauge is 0 until the first collection. The start of the oldest server then stands in for it.
        expr: >
          time() - (max(jorvik_meta_safe_point_timestamp_seconds > 0)
          or min(process_start_time_seconds and on (job, instance) jorvik_meta_safe_point_timestamp_seconds)) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "History is kept from {{ $value | humanizeDuration }} ago. A client keeps reading an old snapshot, or a shard has no leader."
      - alert: JorvikLogWritesFailing
        expr: increase(jorvik_raftlog_write_errors_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its Raft log. Free space or replace the disk."
      - alert: JorvikLogDamaged
        # The counter rises before a process's first scrape, so increase() would miss it. A start that finds no damage clears it.
        expr: jorvik_raftlog_damaged_ranges_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} skipped {{ $value }} damaged ranges of its Raft log at its start. Its log names the files; check its disk."
      - alert: JorvikLogSyncSlow
        expr: histogram_quantile(0.99, rate(jorvik_raftlog_sync_duration_seconds_bucket[5m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync of {{ $labels.instance }} takes {{ $value | humanizeDuration }}, and every order waits for two."
      - alert: JorvikStoreFailure
        expr: >
          increase(jorvik_rare_path_total{path="replica_store_failure"}[10m]) > 0 or increase(jorvik_rare_path_total{path="replica_lost"}[10m]) > 0 or increase(jorvik_storage_merge_failures_total[10m]) > 0
          or (jorvik_rare_path_total{path="replica_store_failure"} or jorvik_rare_path_total{path="replica_lost"} or jorvik_storage_merge_failures_total) > 0
          and on (job, instance) time() - process_start_time_seconds < 600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} met an I/O error or corrupt data. Read its log and check its disk."
      - alert: JorvikDamageNotRepaired
        expr: jorvik_scrub_damaged_replicas > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged replicas that are not rebuilt yet. Erase no disk until jorvik node verify --all exits with 0."
      - alert: JorvikScrubOverdue
        expr: jorvik_scrub_age_ratio > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read all its blocks within --scrub-interval. Read its log, and run jorvik node verify."
      - alert: JorvikBackupLagging
        expr: max(max_over_time(jorvik_backup_lag_seconds[30s])) > 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup lacks the last {{ $value | humanizeDuration }}. jorvik backup status says why."
      - alert: JorvikWriteStalls
        expr: increase(jorvik_storage_write_stalls_total[5m]) > 0
        for: 5m30s
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints on {{ $labels.instance }} wait for merges. Its disk is too slow for the load."
      - alert: JorvikGarbageCollectionFailing
        expr: sum(increase(jorvik_meta_failed_garbage_collections_total[15m])) > 0 and sum(increase(jorvik_meta_failed_garbage_collections_total[30m])) > 2.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Old versions are not being dropped, so disk use grows faster than the orders kept."
  - name: jorvik-processes
    interval: 5s
    rules:
      - alert: JorvikMemoryOverBudget
        expr: process_resident_memory_bytes{job="jorvik"} > 1.25 * jorvik_memory_budget_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B, well over its --memory."
      - alert: JorvikPeerQueueFull
        expr: increase(jorvik_transport_dropped_messages_total{reason="queue_full"}[1m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops messages for a peer that does not keep up."
      - alert: JorvikPeersRefused
        expr: increase(jorvik_transport_refusals_total[5m]) > 0
        for: 5m30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a peer. Its log gives the peer and the reason."
      - alert: JorvikCertificateExpiring
        expr: (jorvik_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: JorvikCertificateReloadFailed
        expr: increase(jorvik_certificate_reload_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not load its new certificates, and would not start with them. Its log names the cause."
      - alert: JorvikTokenFileInvalid
        expr: increase(jorvik_token_reload_errors_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has an invalid or unreadable token file, and may refuse valid tokens. Its log names the cause."
