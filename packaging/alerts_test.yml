# Run with: promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy farm is quiet through restarts, a publish, and one origin's loss of a host
    interval: 1m
    input_series:
      - {series: 'up{job="farm",instance="o1"}', values: 1x9 0 1x50}
      - {series: 'up{job="another program",instance="o1"}', values: 0x60}
      - {series: 'swarmboot_origin_info{job="farm",instance="o1"}', values: 1x9 stale 1x50}
      - {series: 'swarmboot_origin_problems{job="farm",instance="o1"}', values: 0x9 1 0x50}
      - {series: 'swarmboot_origin_disk_free_bytes{job="farm",instance="o1"}', values: 1e11x60}
      - {series: 'swarmboot_origin_store_bytes{job="farm",instance="o1"}', values: 9e11x60}
      - {series: 'swarmboot_origin_copy_lag_seconds{job="farm",instance="o1"}', values: 0+60x20 0x40}
      - {series: 'swarmboot_farm_failed_reads_total{job="farm",instance="o1"}', values: 7x10 0x50}
      - {series: 'swarmboot_farm_failed_writes_total{job="farm",instance="o1"}', values: 0x60}
      - {series: 'swarmboot_farm_slow_reads_total{job="farm",instance="o1"}', values: 7x10 0x50}
      - {series: 'swarmboot_farm_oldest_read_seconds{job="farm",instance="o1"}', values: 0.2x60}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="missing"}', values: 1x60}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o2",state="missing"}', values: 0x20 20x3 0x40}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="drained"}', values: 3x60}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="faulty"}', values: 0x60}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="slow"}', values: 0x9 1x2 0x48}
      - {series: 'swarmboot_node_problems{job="hosts",instance="h1"}', values: 0x9 1 0x50}
      - {series: 'swarmboot_node_disk_free_bytes{job="hosts",instance="h1"}', values: 1e9x60}
      - {series: 'swarmboot_node_cache_bytes{job="hosts",instance="h1"}', values: 2e10x60}
      - {series: 'swarmboot_node_disks{job="hosts",instance="h1",state="kept"}', values: 1x60}
      - {series: 'swarmboot_node_disk_free_bytes{job="hosts",instance="h2"}', values: 1e9x60}
      - {series: 'swarmboot_node_cache_bytes{job="hosts",instance="h2"}', values: 1e9x60}
      - {series: 'swarmboot_node_guest_free_bytes{job="hosts",instance="h2"}', values: 6e9x60}
      - {series: 'swarmboot_node_disk_free_bytes{job="hosts",instance="older"}', values: 2e10x60}
      - {series: 'swarmboot_node_cache_bytes{job="hosts",instance="older"}', values: 1e9x60}
    promql_expr_test:
      - {eval_time: 1h, expr: 'count_over_time(ALERTS{alertstate="firing"}[2h])', exp_samples: []}

  - name: an origin that stays down keeps its alert until it is back
    interval: 1m
    input_series:
      - {series: 'up{job="farm",instance="o1"}', values: 1 0x3000 1x9}
      - {series: 'swarmboot_origin_info{job="farm",instance="o1"}', values: 1 stale}
    promql_expr_test:
      - {eval_time: 50h, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}
      - {eval_time: 50h5m, expr: ALERTS, exp_samples: []}

  - name: an origin that hears of old trouble raises no alert, and one that hears of new trouble does
    interval: 1m
    input_series:
      - {series: 'swarmboot_farm_failed_reads_total{job="farm",instance="o1"}', values: 0x19 1x19 2}
      - {series: 'swarmboot_farm_failed_writes_total{job="farm",instance="o1"}', values: 0x40}
      - {series: 'swarmboot_farm_slow_reads_total{job="farm",instance="o1"}', values: 0x19 1x19 2}
      - {series: 'swarmboot_farm_failure_age_seconds{job="farm",instance="o1"}', values: 1e6x19 900+60x19 1}
      - {series: 'swarmboot_farm_slow_read_age_seconds{job="farm",instance="o1"}', values: 1e6x19 900+60x19 1}
    promql_expr_test:
      - {eval_time: 39m, expr: 'count_over_time(ALERTS[1h])', exp_samples: []}
      - {eval_time: 40m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{labels: '{}', value: 2}]}

  - name: each trouble has its alert
    interval: 1m
    input_series:
      - {series: 'up{job="farm",instance="o2"}', values: 1 0x40}
      - {series: 'swarmboot_origin_info{job="farm",instance="o2"}', values: 1 stale}
      - {series: 'swarmboot_origin_problems{job="farm",instance="o1"}', values: 1x40}
      - {series: 'swarmboot_origin_disk_free_bytes{job="farm",instance="o1"}', values: 8e10x40}
      - {series: 'swarmboot_origin_store_bytes{job="farm",instance="o1"}', values: 9e11x40}
      - {series: 'swarmboot_origin_copy_lag_seconds{job="farm",instance="o1"}', values: 0+60x40}
      - {series: 'swarmboot_origin_backup_lag_seconds{job="farm",instance="o1"}', values: 1800+60x40}
      - {series: 'swarmboot_origin_backup_lag_seconds{job="farm",instance="o3"}', values: 0+60x40}
      - {series: 'swarmboot_farm_failed_reads_total{job="farm",instance="o1"}', values: 0x40}
      - {series: 'swarmboot_farm_failed_writes_total{job="farm",instance="o1"}', values: 0x38 1 1}
      - {series: 'swarmboot_farm_slow_reads_total{job="farm",instance="o1"}', values: 0x38 1 1}
      - {series: 'swarmboot_farm_oldest_read_seconds{job="farm",instance="o1"}', values: 0x39 20}
      - {series: 'swarmboot_farm_pause_age_seconds{job="farm",instance="o1"}', values: 1e6x39 20}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="missing"}', values: 2x40}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="faulty"}', values: 1x40}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="slow"}', values: 1x40}
      - {series: 'swarmboot_farm_hosts{job="farm",instance="o1",state="unreachable"}', values: 1x40}
      - {series: 'swarmboot_node_problems{job="hosts",instance="h1"}', values: 1x40}
      - {series: 'swarmboot_node_disk_free_bytes{job="hosts",instance="h1"}', values: 1e9x40}
      - {series: 'swarmboot_node_cache_bytes{job="hosts",instance="h1"}', values: 2e10x40}
      - {series: 'swarmboot_node_guest_free_bytes{job="hosts",instance="h1"}', values: 2e9x40}
      - {series: 'swarmboot_node_disk_free_bytes{job="hosts",instance="older"}', values: 1e9x40}
      - {series: 'swarmboot_node_cache_bytes{job="hosts",instance="older"}', values: 1e9x40}
      - {series: 'swarmboot_farm_due_keys{job="farm",instance="o1"}', values: 1x60}
      - {series: 'swarmboot_node_disks{job="hosts",instance="h1",state="refused"}', values: 1x40}
    promql_expr_test:
      - eval_time: 40m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="SwarmbootOriginDown",instance="o2"}', value: 1}
          - {labels: '{alertname="SwarmbootOriginProblem",instance="o1"}', value: 1}
          - {labels: '{alertname="SwarmbootOriginDiskLow",instance="o1"}', value: 1}
          - {labels: '{alertname="SwarmbootOriginBehind",instance="o1"}', value: 1}
          - {labels: '{alertname="SwarmbootBackupBehind",instance="o1"}', value: 1}
          - {labels: '{alertname="SwarmbootGuestErrors"}', value: 1}
          - {labels: '{alertname="SwarmbootReadStuck"}', value: 1}
          - {labels: '{alertname="SwarmbootSlowReads"}', value: 1}
          - {labels: '{alertname="SwarmbootNodePaused"}', value: 1}
          - {labels: '{alertname="SwarmbootHostsMissing"}', value: 1}
          - {labels: '{alertname="SwarmbootHostsFaulty"}', value: 1}
          - {labels: '{alertname="SwarmbootHostsSlow"}', value: 1}
          - {labels: '{alertname="SwarmbootHostsUnreachable"}', value: 1}
          - {labels: '{alertname="SwarmbootKeysDue"}', value: 1}
          - {labels: '{alertname="SwarmbootNodeProblem",instance="h1"}', value: 1}
          - {labels: '{alertname="SwarmbootNodeDiskLow",instance="h1"}', value: 1}
          - {labels: '{alertname="SwarmbootNodeDiskLow",instance="older"}', value: 1}
          - {labels: '{alertname="SwarmbootDiskRefused",instance="h1"}', value: 1}
    alert_rule_test:
      - eval_time: 40m
        alertname: SwarmbootOriginDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, job: farm, instance: o1}
            exp_annotations: {summary: Origin o1 has 80GB free. Run `swarmboot gc`.}
      - eval_time: 40m
        alertname: SwarmbootReadStuck
        exp_alerts:
          - exp_labels: {severity: critical, job: farm}
            exp_annotations: {summary: A guest's read has waited for 20s. `swarmboot farm` says for whom.}
