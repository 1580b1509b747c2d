# For `promtool test rules`: a failover wakes nobody, and what lasts does.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a failover
    interval: 15s
    input_series:
      - {series: 'liana_troubled_shards{trouble="unwritable"}', values: 0x4 4 0x60}
      - {series: 'liana_lag_seconds{tier="follower", home="a"}', values: 0.3x4 6 0.3x60}
      - {series: 'liana_writes_total{job="liana"}', values: 0+1500x65}
      - {series: 'liana_errors_total{job="liana", operation="write", code="UNKNOWN"}', values: 0x4 100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 90s, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: []}

  - name: everything is wrong, and stays so
    interval: 15s
    input_series:
      - {series: 'up{job="liana"}', values: 0x65}
      - {series: 'liana_troubled_shards{trouble="unwritable"}', values: 4x65}
      - {series: 'liana_troubled_shards{trouble="unreadable"}', values: 4x65}
      - {series: 'liana_lag_seconds{tier="follower", home="a"}', values: 0+15x65}
      - {series: liana_replicas, values: 4x65}
      - {series: liana_replicas_current, values: 3x65}
      - {series: liana_disk_failed, values: 1x65}
      - {series: liana_audit_mismatches_total, values: 0x4 1x60}
      - {series: 'liana_writes_total{job="liana"}', values: 0+1500x65}
      - {series: 'liana_errors_total{job="liana", operation="write", code="UNKNOWN"}', values: 0+100x65}
      - {series: 'liana_read_duration_seconds_count{job="liana"}', values: 0+1000x65}
      - {series: 'liana_read_duration_seconds_bucket{job="liana", le="0.1"}', values: 0+999x65}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: "{}", value: 9}]}
