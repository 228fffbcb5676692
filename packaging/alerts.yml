# Prometheus alert rules. Scrape every origin of a farm in one job: they all count the same farm_ figures.
groups:
  - name: swarmboot
    rules:
      - alert: SwarmbootOriginDown
        # The alert itself is the evidence that the target is an origin, once its last sample is over a day old.
        expr: >-
          up == 0 and on (job, instance)
          (last_over_time(swarmboot_origin_info[1d]) or last_over_time(ALERTS{alertname="SwarmbootOriginDown"}[1d]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Origin {{ $labels.instance }} does not answer.
      - alert: SwarmbootOriginProblem
        expr: swarmboot_origin_problems > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Origin {{ $labels.instance }} refuses tags, cannot reach or agree with another, or has trouble with its disk or a caller's key. `swarmboot farm` says which.
      - alert: SwarmbootOriginDiskLow
        expr: swarmboot_origin_disk_free_bytes < clamp_min(swarmboot_origin_store_bytes / 10, 30e9)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Origin {{ $labels.instance }} has {{ $value | humanize }}B free. Run `swarmboot gc`.
      - alert: SwarmbootOriginBehind
        expr: swarmboot_origin_copy_lag_seconds > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Origin {{ $labels.instance }} has lacked an image for half an hour.
      - alert: SwarmbootBackupBehind
        expr: swarmboot_origin_backup_lag_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: The bucket of origin {{ $labels.instance }} has lacked a change for {{ $value | humanizeDuration }}. `swarmboot farm` says why.

      # An origin that returns from a pause or a cut counts old events, which their ages tell from new ones.
      - alert: SwarmbootGuestErrors
        expr: >-
          max by (job) (increase(swarmboot_farm_failed_reads_total[5m]) + increase(swarmboot_farm_failed_writes_total[5m])
          unless swarmboot_farm_failure_age_seconds > 300) > 0
        labels: {severity: critical}
        annotations:
          summary: Guests have had I/O errors. `swarmboot farm` names them.
      - alert: SwarmbootReadStuck
        expr: max by (job) (swarmboot_farm_oldest_read_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: A guest's read has waited for {{ $value | humanizeDuration }}. `swarmboot farm` says for whom.
      - alert: SwarmbootSlowReads
        expr: max by (job) (increase(swarmboot_farm_slow_reads_total[5m]) unless swarmboot_farm_slow_read_age_seconds > 300) > 0
        labels: {severity: warning}
        annotations:
          summary: Guests' reads have taken over 2 s.
      - alert: SwarmbootNodePaused
        expr: min by (job) (swarmboot_farm_pause_age_seconds) < 300
        labels: {severity: warning}
        annotations:
          summary: A node did not run for over 2 s, and its guests' reads waited meanwhile. `swarmboot farm` names it for a minute.
      - alert: SwarmbootHostsMissing
        expr: min by (job) (swarmboot_farm_hosts{state="missing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hosts that no origin hears from: {{ $value }}. Start them, or run `swarmboot forget`."
      - alert: SwarmbootHostsFaulty
        expr: max by (job) (swarmboot_farm_hosts{state="faulty"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Hosts whose disks or guests are failing: {{ $value }}. `swarmboot farm` says why."
      - alert: SwarmbootHostsUnreachable
        expr: min by (job) (swarmboot_farm_hosts{state="unreachable"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Hosts to which others cannot connect: {{ $value }}. `swarmboot farm` names them."
      - alert: SwarmbootHostsSlow
        expr: min by (job) (swarmboot_farm_hosts{state="slow"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Hosts that are slow: {{ $value }}. `swarmboot farm` says why."
      - alert: SwarmbootKeysDue
        expr: max by (job) (swarmboot_farm_due_keys) > 0
        labels: {severity: warning}
        annotations:
          summary: "Keys that will soon expire: {{ $value }}. `swarmboot farm` names them."

      # These need the nodes to be scraped too.
      - alert: SwarmbootNodeProblem
        expr: swarmboot_node_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} should get no new VM. `swarmboot status` there says why.
      - alert: SwarmbootNodeDiskLow
        expr: (swarmboot_node_guest_free_bytes or swarmboot_node_disk_free_bytes + swarmboot_node_cache_bytes) < 5e9 # an older node has only the latter
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} has {{ $value | humanize }}B left for guests' writes.
      - alert: SwarmbootDiskRefused
        expr: swarmboot_node_disks{state="refused"} > 0
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.instance }} refuses a damaged disk. `swarmboot vms` there names it.
