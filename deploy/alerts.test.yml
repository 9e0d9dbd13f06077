# The tests of alerts.yml, for `promtool test rules`. The series ALERTS shows all that fire, so none may fire besides.
rule_files: [alerts.yml]
tests:
  - name: a node restarts into a new release
    interval: 1m
    input_series:
      - {series: 'up{job="hedgerow", instance="a"}', values: 1 0 0 1x40}
      - {series: 'up{job="hedgerow", instance="b"}', values: 1x43}
      - {series: 'hedgerow_refs_leading{job="hedgerow", instance="b"}', values: 0 1x42}
      - {series: 'hedgerow_refs_leading{job="hedgerow", instance="a"}', values: 1 stale _ 0x40}
      - {series: 'hedgerow_refs_serving{job="hedgerow", instance="a"}', values: 1 stale _ 0 1x39}
      - {series: 'hedgerow_whole{job="hedgerow", instance="a"}', values: 1 stale _ 0 0 1x38}
      - {series: 'hedgerow_release{job="hedgerow", instance="a", release="0.10.0"}', values: _x3 1x40}
      - {series: 'hedgerow_release{job="hedgerow", instance="b", release="0.9.0"}', values: 1x43}
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="b", request="Merge", outcome="ok", token="lab"}', values: 0+100x43}
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="b", request="Merge", outcome="Unavailable", token="lab"}', values: 0 50x42}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  - name: the only node stays down
    interval: 1m
    input_series:
      - {series: 'up{job="hedgerow", instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HedgerowNodeDown", instance="a"}', value: 1}
          - {labels: '{alertname="HedgerowNoLeader"}', value: 1}
  - name: a node has no quorum
    interval: 1m
    input_series:
      - {series: 'up{job="hedgerow", instance="a"}', values: 1x10}
      - {series: 'hedgerow_refs_leading{job="hedgerow", instance="a"}', values: 0x10}
      - {series: 'hedgerow_refs_serving{job="hedgerow", instance="a"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HedgerowNoLeader"}', value: 1}
          - {labels: '{alertname="HedgerowNotVoting", instance="a"}', value: 1}
  - name: one repair stalls, one goes on, and one cannot
    interval: 1m
    input_series:
      - {series: 'hedgerow_missing_copies{job="hedgerow", instance="a"}', values: 9x40}
      - {series: 'hedgerow_beyond_repair{job="hedgerow", instance="a"}', values: 0x40}
      - {series: 'hedgerow_whole{job="hedgerow", instance="b"}', values: 0x40}
      - {series: 'hedgerow_missing_copies{job="hedgerow", instance="b"}', values: 900-10x40}
      - {series: 'hedgerow_missing_copies{job="hedgerow", instance="c"}', values: 2x40}
      - {series: 'hedgerow_beyond_repair{job="hedgerow", instance="c"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="HedgerowRepairStalled", instance="a"}', value: 1}
          - {labels: '{alertname="HedgerowDataLost"}', value: 1}
  - name: a disk fills
    interval: 1m
    input_series:
      - {series: 'hedgerow_disk_total_bytes{job="hedgerow", instance="a"}', values: 100x30}
      - {series: 'hedgerow_disk_free_bytes{job="hedgerow", instance="a"}', values: 20-1x20}
      - {series: 'hedgerow_full{job="hedgerow", instance="a"}', values: 0x17 1x5}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HedgerowDiskFilling", instance="a"}', value: 1}
          - {labels: '{alertname="HedgerowDiskFull", instance="a"}', value: 1}
  - name: the bucket is cut off, and a role keeps ending
    interval: 1m
    input_series:
      - {series: 'hedgerow_reaches_bucket{job="hedgerow", instance="a"}', values: 0x10}
      - {series: 'hedgerow_restarts_total{job="hedgerow", instance="a", role="keeper"}', values: 0+1x10}
      - {series: 'hedgerow_restarts_total{job="hedgerow", instance="b", role="front"}', values: 0 1x9}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="HedgerowNoBucket", instance="a"}', value: 1}
          - {labels: '{alertname="HedgerowProcessesRestarting", instance="a"}', value: 1}
  - name: one token's requests fail
    interval: 1m
    input_series:
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="a", request="Merge", outcome="ok", token="lab"}', values: 0+90x10}
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="a", request="Merge", outcome="Unavailable", token="lab"}', values: 0+10x10}
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="a", request="Merge", outcome="NotFound", token="ci"}', values: 0+90x10}
      - {series: 'hedgerow_request_seconds_count{job="hedgerow", instance="a", request="other", outcome="Unavailable", token="nobody"}', values: 0+90x10}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="HedgerowRequestsFailing", token="lab"}', value: 1}
  - name: an upgrade is left half done
    interval: 1m
    input_series:
      - {series: 'hedgerow_release{job="hedgerow", instance="a", release="0.10.0"}', values: 1x1500}
      - {series: 'hedgerow_release{job="hedgerow", instance="b", release="0.9.0"}', values: 1x1500}
    promql_expr_test:
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 23h
        exp_samples: []
      - expr: count by (alertname, instance, token) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="HedgerowMixedReleases"}', value: 1}
