# Prometheus alerting rules. Scrape the hosts as the job `wakedisk`, and the log servers as `wakedisk-log-server`.
# docs/operation.md#monitoring describes the metrics.
groups:
  - name: wakedisk-guests
    rules:
      - alert: WakediskDown
        expr: up{job=~"wakedisk.*"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the token. Run `wakedisk hosts`."
      - alert: WakediskDisksStalled
        expr: wakedisk_stalled_disks > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} disks wait on {{ $labels.instance }}. `wakedisk status NAME` gives the cause."
      - alert: WakediskGuestErrors
        expr: increase(wakedisk_guest_failed_requests_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Guests on {{ $labels.instance }} got I/O errors. Its log names the disks."
      - alert: WakediskGuestWithoutFlushes
        expr: increase(wakedisk_guests_without_flushes_total[30m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A guest on {{ $labels.instance }} sends no flushes, so its fsync is not durable. Check the VMM's cache mode."
      - alert: WakediskFlushesSlow
        # With log servers, lower this to about 0.05.
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(wakedisk_flush_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of flushes on {{ $labels.instance }} is {{ $value | humanizeDuration }}. See docs/performance.md."
      - alert: WakediskDisksLost
        expr: increase(wakedisk_lost_exports_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost awake disks. That is expected only after a forced wake."
  - name: wakedisk-hosts
    rules:
      - alert: WakediskStoreFailing
        expr: wakedisk_store_persistent_failure > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.method }} requests of {{ $labels.instance }} to the store are {{ $labels.cause }}. `wakedisk hosts` has the response."
      - alert: WakediskStoreThrottling
        expr: wakedisk_store_throttle_factor > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The store throttles each {{ $labels.direction }} of {{ $labels.instance }}."
      - alert: WakediskHostSealed
        expr: increase(wakedisk_sealed_logs_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} was taken over while it ran. Check its network and its pauses."
      - alert: WakediskUplinkFull
        expr: avg_over_time(wakedisk_upload_link_full[15m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Guests on {{ $labels.instance }} write more than its link carries."
      - alert: WakediskMemoryFull
        expr: wakedisk_memory_share_bytes < 8 * 1024 * 1024 and wakedisk_memory_waiting_writes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Small writes on {{ $labels.instance }} wait for memory. Raise memory-limit, or move disks."
      - alert: WakediskCacheFailing
        expr: >-
          wakedisk_cache_stall_seconds > 0
          or increase(wakedisk_cache_write_errors_total[10m]) > 0
          or increase(wakedisk_cache_corruptions_total[10m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cache device of {{ $labels.instance }} hangs, is full or corrupts data, which slows reads."
      - alert: WakediskGcErrors
        expr: increase(wakedisk_gc_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Garbage collection fails on {{ $labels.instance }}. `wakedisk fsck` names any damage."
      - alert: WakediskCredentialsNotReloaded
        expr: wakedisk_credential_reload_failing > 0 or wakedisk_log_server_credential_reload_failing > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The token file, the TLS files or the master keys of {{ $labels.instance }} are invalid. Repair them before it restarts."
      - alert: WakediskRefusalFlood
        expr: increase(wakedisk_audit_suppressed_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses more requests than it logs. Its audit lines name the token and the peer."
  - name: wakedisk-logs-and-backup
    rules:
      - alert: WakediskLogStoreUnusable
        expr: wakedisk_log_store_usable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use log store {{ $labels.log_store }}."
      - alert: WakediskLogServerMissing
        expr: wakedisk_log_server_members < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no log server in some zone. With fewer than two, flushes go to the bucket."
      - alert: WakediskLogServerFull
        expr: wakedisk_log_server_used_bytes / wakedisk_log_server_capacity_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log server {{ $labels.instance }} is {{ $value | humanizePercentage }} full. At 90%, hosts stop choosing it."
      - alert: WakediskLogServerSlow
        expr: histogram_quantile(0.5, sum by (instance, le) (rate(wakedisk_log_server_commit_seconds_bucket[5m]))) > 0.001
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The drive of log server {{ $labels.instance }} takes {{ $value | humanizeDuration }} for a sync."
      - alert: WakediskLogServerDamaged
        expr: wakedisk_log_server_damaged_streams > 0 or wakedisk_log_server_unreadable_entries_total > 0
        labels: {severity: critical}
        annotations:
          summary: "Log server {{ $labels.instance }} has lost synced data. Replace its drive."
      - alert: WakediskBackupBehind
        # Three times the default backup-interval.
        expr: wakedisk_backup_lag_seconds > 900
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backup of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind. `wakedisk backup status` gives the cause."
      - alert: WakediskBackupLacksDisabledDisks
        expr: wakedisk_backup_disabled_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot copy {{ $value }} disks of disabled or destroyed tenants. Enable the tenants for one pass, or purge the disks."
      - alert: WakediskTenantKeyUnavailable
        expr: wakedisk_tenant_keys_unavailable > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} uses keys of {{ $value }} tenants that the key store lacks."
      - alert: WakediskKeyStoreUnreachable
        expr: wakedisk_tenant_record_age_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The key store has not answered {{ $labels.instance }} for {{ $value | humanizeDuration }}."
      - alert: WakediskGuestsWaiting
        expr: wakedisk_waiting_guests > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has yet to resume {{ $value }} guests of an earlier process. `wakedisk hosts` has the cause."
      - alert: WakediskResumptionRefused
        # The counter starts with the process, usually before its first scrape.
        expr: >-
          increase(wakedisk_refused_resumptions_total[15m]) > 0
          or (wakedisk_refused_resumptions_total > 0 and wakedisk_uptime_seconds < 900)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has refused guests of an earlier process. Its log has each cause."
