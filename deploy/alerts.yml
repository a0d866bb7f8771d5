# Example alerts. docs/operating/troubleshooting.md says what to do about each, under its name.
# They expect the servers' admin ports to be scraped as the job `meridian`, one cluster to a job.
groups:
  - name: promises
    rules:
      # Only a server that takes part in a world has this series, and the alerts below need one.
      # A pod that has gone is no target, so it has not even an `up` of 0.
      - alert: ClusterDown
        expr: >-
          (count by (job) (up{job="meridian"}) or absent(up{job="meridian"}))
          unless on (job) count by (job) (meridian_metrics_age_seconds <= 5)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Every server is down, stuck, halted or waiting to join

      - alert: RegionsUnheard
        expr: meridian_regions_unheard > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no feed from {{ $value }} regions"

      - alert: DuplicateRecords
        expr: meridian_duplicate_records > 0
        labels: { severity: page }
        annotations:
          summary: "Regions on {{ $labels.instance }} have met two records for {{ $value }} ids"

      - alert: ChangesRefused
        expr: sum by (job) (rate(meridian_refusals_total{code=~"UNAVAILABLE|FORGOTTEN"}[1m])) > 0
        labels: { severity: page }
        annotations:
          summary: Legal changes are being refused

      # A viewer is unplaced for a moment at each login and each move of its view, so a busy server
      # usually has a few. This needs over 1% of its clients to be, at every scrape for a minute.
      - alert: ViewersUnplaced
        expr: meridian_connections_unplaced > meridian_connections / 100
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} viewers on {{ $labels.instance }} get no frames"

      # A tick takes 100 ms of the 250 that are promised, so no other stage may take as much.
      - alert: CommitsSlow
        expr: histogram_quantile(0.99, rate(meridian_commit_seconds_bucket[1m])) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of commits on {{ $labels.instance }} take over 100 ms"

      - alert: FeedsLagging
        expr: histogram_quantile(0.99, rate(meridian_feed_lag_seconds_bucket[1m])) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of deliveries to {{ $labels.instance }} take over 100 ms"

      - alert: Overloaded
        expr: meridian_overload_level > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is giving way, at level {{ $value }}"

  - name: causes
    rules:
      - alert: ServerDown
        expr: up{job="meridian"} == 0 or meridian_metrics_age_seconds > 5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is down or stuck"

      - alert: ServersUnreachable
        expr: max by (job) (meridian_servers_unreachable) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} members can't be reached"

      - alert: ServerHalted
        expr: meridian_halted == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has halted; its /ready says why, and what to do"

      - alert: ServerNotReady
        expr: meridian_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs, but has not caught up"

      - alert: RegionsUnderReplicated
        expr: sum by (job) (meridian_regions_under_replicated) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} regions are short of a copy"

      - alert: TooFewDomains
        expr: min by (job) (meridian_planned_copies) < 3
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster has room for only {{ $value }} copies"

      - alert: DirectoryUnreachable
        expr: count by (job) (meridian_directory_reachable == 0)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} servers can't reach the directory, or find it empty"

      - alert: FrontBusy
        expr: avg_over_time(meridian_front_busy_percent[5m]) > 70 or rate(meridian_views_step_seconds_sum[5m]) > 0.7
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The front or the views of {{ $labels.instance }} work for over 70% of their time"

      - alert: HandoffsPilingUp
        expr: meridian_handoffs_in_flight > 100 + rate(meridian_handoffs_total[1m])
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has over a second's handoffs unconfirmed"

      - alert: ViewersThrottled
        expr: sum by (job) (meridian_viewers_throttled) > sum by (job) (meridian_viewers) / 4
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: Over a quarter of all viewers get distant objects slowly

      - alert: CertificateOverdue
        expr: meridian_certificate_days_left and meridian_certificate_overdue == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value }} days left"
