# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'wakedisk_stalled_disks{instance="brief"}', values: 0 0 0 0 0 7}
      - {series: 'wakedisk_stalled_disks{instance="stalled"}', values: 0 0 0 7 7 7}
      - {series: 'wakedisk_guests_without_flushes_total{instance="restarted"}', values: 2 2 2 0 0 0}
      - {series: 'wakedisk_flush_duration_seconds_bucket{instance="slow", le="1.0"}', values: 0+90x20}
      - {series: 'wakedisk_flush_duration_seconds_bucket{instance="slow", le="2.5"}', values: 0+100x20}
      - {series: 'wakedisk_flush_duration_seconds_bucket{instance="slow", le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 5m
        alertname: WakediskDisksStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: stalled}
            exp_annotations:
              summary: "7 disks wait on stalled. `wakedisk status NAME` gives the cause."
      - {eval_time: 5m, alertname: WakediskGuestWithoutFlushes, exp_alerts: []}
      - eval_time: 20m
        alertname: WakediskFlushesSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: slow}
            exp_annotations:
              summary: "The p99 of flushes on slow is 2.35s. See docs/performance.md."
