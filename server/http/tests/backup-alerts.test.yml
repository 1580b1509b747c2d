# For `promtool test rules`: each alert of a continuous backup fires although its process restarts, and a restart alone wakes nobody.
rule_files: [../../../deploy/backup-alerts.yml]
evaluation_interval: 15s

tests:
  - name: one restart
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 1x19 0 1x40}
      - {series: 'liana_backup_starting{job="liana-backup", instance="one"}', values: 0x19 stale 1 1 0x38}
      - {series: 'liana_backup_lag_seconds{job="liana-backup", instance="one"}', values: 5x19 stale 2 17 5x38}
      - {series: 'liana_backup_recent_gap{job="liana-backup", instance="one"}', values: 0x19 stale 0x40}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m30s, exp_samples: []}
      - {expr: *firing, eval_time: 7m, exp_samples: []}

  - name: restarts in a loop
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 1x19 0 1x3 0 1x3 0 1x3 0 1x3 0 1x3 0 1x3}
      - {series: 'liana_backup_starting{job="liana-backup", instance="one"}', values: 0x19 stale 1x3 stale 1x3 stale 1x3 stale 1x3 stale 1x3 stale 1x3}
      - {series: 'liana_backup_lag_seconds{job="liana-backup", instance="one"}', values: 5x19 stale 10+15x3 stale 10+15x3 stale 10+15x3 stale 10+15x3 stale 10+15x3 stale 10+15x3}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m15s, exp_samples: [{labels: '{alertname="LianaBackupNeverReady"}', value: 1}]}
      - {expr: *firing, eval_time: 7m30s, exp_samples: [{labels: '{alertname="LianaBackupNeverReady"}', value: 1}]}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="LianaBackupNeverReady"}', value: 1}]}

  - name: long pauses between short runs
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 1x19 0x5 1 0x5 1 0x5 1 0x5 1}
      - {series: 'liana_backup_starting{job="liana-backup", instance="one"}', values: 0x19 stale _x5 1 stale _x5 1 stale _x5 1 stale _x5 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="LianaBackupNeverReady"}', value: 1}]}
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="LianaBackupNeverReady"}', value: 1}]}

  - name: a restart that falls behind later, and then stays down
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 1x3 0 1x19 0x20}
      - {series: 'liana_backup_starting{job="liana-backup", instance="one"}', values: 0x3 stale 0x19 stale}
      - {series: 'liana_backup_lag_seconds{job="liana-backup", instance="one"}', values: 5x3 stale 5+15x19 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: [{labels: '{alertname="LianaBackupLagging"}', value: 1}]}
      - {expr: *firing, eval_time: 9m, exp_samples: [{labels: '{alertname="LianaBackupDown"}', value: 1}]}

  - name: a gap that is found at a start, by a process that restarts again
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 0x3 1x3 0 1x300}
      - {series: 'liana_backup_recent_gap{job="liana-backup", instance="one"}', values: _x4 1x3 stale 0x300}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: [{labels: '{alertname="LianaBackupHasGap"}', value: 1}]}
      - {expr: *firing, eval_time: 55m, exp_samples: [{labels: '{alertname="LianaBackupHasGap"}', value: 1}]}
      - {expr: *firing, eval_time: 65m, exp_samples: []}

  - name: a full backup that is still overdue after a restart
    interval: 15s
    input_series:
      - {series: 'up{job="liana-backup", instance="one"}', values: 1x3 0 1x9}
      - {series: 'liana_backup_full_overdue_seconds{job="liana-backup", instance="one"}', values: 30000x3 stale 0 30100x8}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="LianaFullBackupOverdue"}', value: 1}]}
