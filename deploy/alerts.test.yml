# promtool test rules deploy/alerts.test.yml
# Each story lists every alert that fires, so one that fires wrongly fails it too.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a server that is back within half a minute alerts nobody
    interval: 15s
    input_series:
      - { series: 'up{job="meridian",instance="a"}', values: 1 0 0 1x40 }
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x43 }
      - { series: 'meridian_ready{job="meridian",instance="a"}', values: 1 _ _ 0 1x40 }
      - { series: 'meridian_regions_unheard{job="meridian",instance="b"}', values: 0 3 0x40 }
      - { series: 'meridian_regions_under_replicated{job="meridian",instance="b"}', values: 0 9 9 9 0x40 }
      - { series: 'meridian_refusals_total{job="meridian",instance="b",code="FORBIDDEN"}', values: 0+50x40 }
      - { series: 'meridian_connections{job="meridian",instance="b"}', values: 2000x40 }
      - { series: 'meridian_connections_unplaced{job="meridian",instance="b"}', values: 3 700 90 3x40 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: [] }

  - name: a majority is lost, with the directory
    interval: 15s
    input_series:
      - { series: 'up{job="meridian",instance="a"}', values: 0x40 }
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0+15x40 }
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="c"}', values: 0x40 }
      - { series: 'meridian_ready{job="meridian",instance="c"}', values: 0x40 }
      - { series: 'meridian_regions_unheard{job="meridian",instance="c"}', values: 4x40 }
      - { series: 'meridian_regions_under_replicated{job="meridian",instance="c"}', values: 2x40 }
      - { series: 'meridian_planned_copies{job="meridian",instance="c"}', values: 2x40 }
      - { series: 'meridian_directory_reachable{job="meridian",instance="c"}', values: 0x40 }
      - { series: 'meridian_handoffs_in_flight{job="meridian",instance="c"}', values: 0+150x40 }
      - { series: 'meridian_handoffs_total{job="meridian",instance="c"}', values: 0+150x40 }
      - { series: 'meridian_refusals_total{job="meridian",instance="c",code="UNAVAILABLE"}', values: 0+5x40 }
      - { series: 'meridian_connections{job="meridian",instance="c"}', values: 2000x40 }
      - { series: 'meridian_connections_unplaced{job="meridian",instance="c"}', values: 50x40 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="ServerDown"}', value: 2 }
          - { labels: '{alertname="ServerNotReady"}', value: 1 }
          - { labels: '{alertname="RegionsUnheard"}', value: 1 }
          - { labels: '{alertname="RegionsUnderReplicated"}', value: 1 }
          - { labels: '{alertname="TooFewDomains"}', value: 1 }
          - { labels: '{alertname="DirectoryUnreachable"}', value: 1 }
          - { labels: '{alertname="HandoffsPilingUp"}', value: 1 }
          - { labels: '{alertname="ChangesRefused"}', value: 1 }
          - { labels: '{alertname="ViewersUnplaced"}', value: 1 }

  - name: one server halts, and three minutes later the other
    interval: 15s
    input_series:
      - { series: 'up{job="meridian",instance="a"}', values: 1x20 }
      - { series: 'up{job="meridian",instance="b"}', values: 1x20 }
      - { series: 'meridian_halted{job="meridian",instance="a"}', values: 1x20 }
      - { series: 'meridian_halted{job="meridian",instance="b"}', values: 0x11 1x8 }
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x11 stale }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="ServerHalted",severity="page"}', value: 1 }
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="ServerHalted",severity="page"}', value: 2 }
          - { labels: '{alertname="ClusterDown",severity="page"}', value: 1 }

  - name: server a is overloaded, and b only busy
    interval: 15s
    input_series:
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="a",le="0.1"}', values: 0+980x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="a",le="0.25"}', values: 0+1000x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="a",le="+Inf"}', values: 0+1000x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="b",le="0.1"}', values: 0+995x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="b",le="0.25"}', values: 0+1000x80 }
      - { series: 'meridian_commit_seconds_bucket{job="meridian",instance="b",le="+Inf"}', values: 0+1000x80 }
      - { series: 'meridian_feed_lag_seconds_bucket{job="meridian",instance="a",le="0.1"}', values: 0+500x80 }
      - { series: 'meridian_feed_lag_seconds_bucket{job="meridian",instance="a",le="0.25"}', values: 0+1000x80 }
      - { series: 'meridian_feed_lag_seconds_bucket{job="meridian",instance="a",le="+Inf"}', values: 0+1000x80 }
      - { series: 'meridian_views_step_seconds_sum{job="meridian",instance="a"}', values: 0+14x80 }
      - { series: 'meridian_views_step_seconds_sum{job="meridian",instance="b"}', values: 0+9x80 }
      - { series: 'meridian_overload_level{job="meridian",instance="a"}', values: 2x80 }
      - { series: 'meridian_overload_level{job="meridian",instance="b"}', values: 0x80 }
      - { series: 'meridian_viewers{job="meridian",instance="a"}', values: 900x80 }
      - { series: 'meridian_viewers_throttled{job="meridian",instance="a"}', values: 900x80 }
      - { series: 'meridian_handoffs_in_flight{job="meridian",instance="b"}', values: 400x80 }
      - { series: 'meridian_handoffs_total{job="meridian",instance="b"}', values: 0+150000x80 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="CommitsSlow",instance="a"}', value: 1 }
          - { labels: '{alertname="FeedsLagging",instance="a"}', value: 1 }
          - { labels: '{alertname="Overloaded",instance="a"}', value: 1 }
          - { labels: '{alertname="FrontBusy",instance="a"}', value: 1 }
          - { labels: '{alertname="ViewersThrottled"}', value: 1 }

  - name: a region meets two records for one id
    interval: 15s
    input_series:
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x80 }
      - { series: 'meridian_duplicate_records{job="meridian",instance="a"}', values: 0 1x8 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="DuplicateRecords"}', value: 1 }

  - name: one certificate is short-lived, and another has not been renewed
    interval: 15s
    input_series:
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x80 }
      - { series: 'meridian_certificate_days_left{job="meridian",instance="a"}', values: 3x40 }
      - { series: 'meridian_certificate_overdue{job="meridian",instance="a"}', values: 0x40 }
      - { series: 'meridian_certificate_days_left{job="meridian",instance="b"}', values: 9x40 }
      - { series: 'meridian_certificate_overdue{job="meridian",instance="b"}', values: 1x40 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="CertificateOverdue",instance="b"}', value: 1 }]

  - name: one pod vanishes with its target, and five minutes later the rest
    interval: 15s
    input_series:
      - { series: 'up{job="meridian",instance="a"}', values: 1 stale }
      - { series: 'up{job="meridian",instance="b"}', values: 1x20 stale }
      - { series: 'meridian_metrics_age_seconds{job="meridian",instance="b"}', values: 0x20 stale }
      - { series: 'meridian_servers_unreachable{job="meridian",instance="b"}', values: 0 1x19 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{ labels: '{alertname="ServersUnreachable"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: '{alertname="ClusterDown"}', value: 1 }]
