# Prometheus's alert rules for a cluster that is scraped as the job `hedgerow`. See docs/operations/monitoring.md.
# A rolling restart sets off none. After a change, run `promtool test rules alerts.test.yml`.
groups:
  - name: hedgerow
    rules:
      - alert: HedgerowNodeDown
        expr: up{job="hedgerow"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: HedgerowNoLeader
        expr: max by (job) (up{job="hedgerow"}) unless max by (job) (hedgerow_refs_leading) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node leads the journal, so all requests wait."}

      - alert: HedgerowNotVoting
        expr: hedgerow_refs_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not count in the journal's quorums."}

      - alert: HedgerowRepairStalled
        expr: >
          (hedgerow_whole == 0 or hedgerow_missing_copies > hedgerow_beyond_repair)
          unless delta(hedgerow_missing_copies[15m]) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks copies, and is not catching up."}

      - alert: HedgerowDataLost
        expr: max by (job) (hedgerow_beyond_repair) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Some objects have no intact copy: run `hedgerow check`."}

      - alert: HedgerowDiskFilling
        expr: hedgerow_disk_free_bytes / hedgerow_disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."}

      - alert: HedgerowDiskFull
        expr: hedgerow_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} takes no more objects."}

      - alert: HedgerowNoBucket
        expr: hedgerow_reaches_bucket == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot read or write the bucket."}

      - alert: HedgerowProcessesRestarting
        expr: increase(hedgerow_restarts_total[15m]) > 3
        labels: {severity: warning}
        annotations: {summary: "The role {{ $labels.role }} on {{ $labels.instance }} keeps ending: see its log."}

      # Health checks and scrapes are counted as the request "other".
      - alert: HedgerowRequestsFailing
        expr: >
          sum by (job, token) (rate(hedgerow_request_seconds_count{request!="other", outcome=~"Unavailable|HedgerowError"}[2m]))
          / sum by (job, token) (rate(hedgerow_request_seconds_count{request!="other"}[2m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the requests of {{ $labels.token }} fail."}

      - alert: HedgerowMixedReleases
        expr: count by (job) (count by (job, release) (hedgerow_release)) > 1
        for: 24h
        labels: {severity: warning}
        annotations: {summary: "The nodes have run different releases for a day: finish the upgrade, or go back."}
