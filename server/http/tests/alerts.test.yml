# For `promtool test rules`: a failover wakes nobody, and what lasts does.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s

tests:
  - name: a failover
    interval: 15s
    input_series:
      - {series: 'liana_degraded_shards{reason="unwritable"}', values: 0x4 4 0x60}
      - {series: 'liana_lag_seconds{tier="follower", home="a"}', values: 0.3x4 6 0.3x60}
      - {series: 'liana_writes_total{job="liana"}', values: 0+1500x65}
      - {series: 'liana_errors_total{job="liana", operation="write", code="UNKNOWN"}', values: 0x4 100x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 90s, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: []}

  - name: damage that is found at a start and repaired makes one ticket, and damage that stays pages
    interval: 1m
    input_series:
      - {series: 'liana_damage_found_total{instance="repaired"}', values: 1x130}
      - {series: 'liana_damage_repaired_total{instance="repaired"}', values: 0 1x129}
      - {series: 'liana_replicas_rebuilding{instance="repaired"}', values: 1 0x129}
      - {series: 'liana_damage_found_total{instance="stuck"}', values: 0 1x129}
      - {series: 'liana_damage_repaired_total{instance="stuck"}', values: 0x130}
      - {series: 'liana_replicas_rebuilding{instance="stuck"}', values: 0 1x129}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing", instance="repaired"})'
        eval_time: 30m
        exp_samples: [{labels: '{alertname="LianaDamageFound"}', value: 1}]
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing", severity="page"})'
        eval_time: 2h
        exp_samples: [{labels: '{alertname="LianaDamageUnrepaired", instance="stuck"}', value: 1}]

  - name: a repair that runs its course wakes nobody, and one that cannot does
    interval: 1m
    input_series:
      - {series: 'liana_controller_away_leaders{outlook="waiting"}', values: 1x5 0x20}
      - {series: 'liana_controller_away_leaders{outlook="rebuilding"}', values: 0x5 1x20}
      - {series: 'liana_controller_away_leaders{outlook="mass_absence"}', values: 0x12 2x13}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 12m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 20m
        exp_samples: [{labels: '{alertname="LianaRepairHalted"}', value: 1}]

  - name: a clock that is ahead or behind makes a ticket, and ordinary skew does not
    interval: 15s
    input_series:
      - {series: 'liana_clock_offset_seconds{instance="ahead"}', values: 600x20}
      - {series: 'liana_clock_offset_seconds{instance="behind"}', values: -2x20}
      - {series: 'liana_clock_offset_seconds{instance="right"}', values: 0.05x20}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 3m
        exp_samples: [{labels: '{alertname="LianaClockWrong"}', value: 2}]

  - name: a scrub that rests for a day is fine, and one that has stopped is not
    interval: 1m
    input_series:
      - {series: 'liana_replicas{instance="resting"}', values: 4x1700}
      - {series: 'liana_scrub_bytes_total{instance="resting"}', values: 5x1440 6+1x259}
      - {series: 'liana_scrub_completed_timestamp_seconds{instance="resting"}', values: 1x1700}
      - {series: 'liana_replicas{instance="stopped"}', values: 4x1700}
      - {series: 'liana_scrub_bytes_total{instance="stopped"}', values: 5x1700}
      - {series: 'liana_scrub_completed_timestamp_seconds{instance="stopped"}', values: 1x1700}
      - {series: 'liana_replicas{instance="follower"}', values: 0x1700}
      - {series: 'liana_scrub_bytes_total{instance="follower"}', values: 0x1700}
      - {series: 'liana_scrub_completed_timestamp_seconds{instance="follower"}', values: 0x1700}
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 26h
        exp_samples: [{labels: '{alertname="LianaScrubStopped", instance="stopped"}', value: 1}]

  - name: a slow disk and a filling disk each make a ticket, and a follower has neither
    interval: 1m
    input_series:
      - {series: 'liana_store_operation_duration_seconds_bucket{instance="slow", operation="sync", le="0.1"}', values: 0+50x30}
      - {series: 'liana_store_operation_duration_seconds_bucket{instance="slow", operation="sync", le="0.25"}', values: 0+100x30}
      - {series: 'liana_store_operation_duration_seconds_bucket{instance="slow", operation="sync", le="+Inf"}', values: 0+100x30}
      - {series: 'liana_disk_free_bytes{instance="filling"}', values: 10x30}
      - {series: 'liana_disk_size_bytes{instance="filling"}', values: 100x30}
      - {series: 'liana_disk_free_bytes{instance="follower"}', values: 0x30}
      - {series: 'liana_disk_size_bytes{instance="follower"}', values: 0x30}
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="LianaDiskSlow", instance="slow"}', value: 1}
          - {labels: '{alertname="LianaDiskFilling", instance="filling"}', value: 1}

  - name: only a read of the feed that was trimmed makes a ticket
    interval: 1m
    input_series:
      - {series: 'liana_feed_reads_total{result="ok"}', values: 0+100x10}
      - {series: 'liana_feed_reads_total{result="TRIMMED"}', values: 0x4 1x5}
    promql_expr_test:
      - expr: 'count by (alertname, result) (ALERTS{alertstate="firing"})'
        eval_time: 9m
        exp_samples: [{labels: '{alertname="LianaFeedConsumerBehind", result="TRIMMED"}', value: 1}]

  - name: everything is wrong, and stays so
    interval: 15s
    input_series:
      - {series: 'up{job="liana"}', values: 0x65}
      - {series: 'liana_degraded_shards{reason="unwritable"}', values: 4x65}
      - {series: 'liana_degraded_shards{reason="unreadable"}', values: 4x65}
      - {series: 'liana_lag_seconds{tier="follower", home="a"}', values: 0+15x65}
      - {series: liana_replicas, values: 4x65}
      - {series: liana_replicas_current, values: 3x65}
      - {series: liana_replicas_lost, values: 1x65}
      - {series: liana_replicas_rebuilding, values: 1x65}
      - {series: liana_damage_found_total, values: 0x4 1x60}
      - {series: liana_damage_repaired_total, values: 0x65}
      - {series: liana_disk_failed, values: 1x65}
      - {series: liana_audit_mismatches_total, values: 0x4 1x60}
      - {series: 'liana_writes_total{job="liana"}', values: 0+1500x65}
      - {series: 'liana_errors_total{job="liana", operation="write", code="UNKNOWN"}', values: 0+100x65}
      - {series: 'liana_read_duration_seconds_count{job="liana"}', values: 0+1000x65}
      - {series: 'liana_read_duration_seconds_bucket{job="liana", le="0.1"}', values: 0+999x65}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: "{}", value: 12}]}

  - name: a certificate makes a ticket a month before it expires and then pages, and a node without keys is quiet
    interval: 1m
    input_series:
      - {series: 'liana_certificate_expiry_timestamp_seconds{instance="no keys"}', values: 0x30}
      - {series: 'liana_ca_expiry_timestamp_seconds{instance="no keys"}', values: 0x30}
      - {series: 'liana_certificate_expiry_timestamp_seconds{instance="40 days"}', values: 3456000x30}
      - {series: 'liana_certificate_expiry_timestamp_seconds{instance="20 days"}', values: 1728000x30}
      - {series: 'liana_ca_expiry_timestamp_seconds{instance="2 days"}', values: 172800x30}
      - {series: 'liana_keys_reload_failed{instance="bad file"}', values: 1x30}
      - {series: 'liana_failed_logins_total{instance="typo"}', values: 0x5 3x25}
      - {series: 'liana_failed_logins_total{instance="guessed at"}', values: 0+15x30}
      - {series: 'liana_forbidden_messages_total{instance="attacked"}', values: 0x20 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="LianaCertificateExpiring", instance="20 days"}', value: 1}
          - {labels: '{alertname="LianaAuthorityExpiring", instance="2 days"}', value: 1}
          - {labels: '{alertname="LianaKeysAboutToExpire", instance="2 days"}', value: 1}
          - {labels: '{alertname="LianaKeysReloadFailed", instance="bad file"}', value: 1}
          - {labels: '{alertname="LianaLoginsFailing", instance="guessed at"}', value: 1}
          - {labels: '{alertname="LianaForbiddenMessages", instance="attacked"}', value: 1}
