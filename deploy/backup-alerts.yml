# Alert rules for a continuous backup. They assume that each process's --metrics address is a target of the job `liana-backup`.
# docs/operate/backups.md explains the metrics.
groups:
  - name: liana-backup
    rules:
      - alert: LianaBackupLagging
        expr: liana_backup_lag_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The last {{ $value | humanizeDuration }} cannot be restored."
          action: Read the log of each backup process. Once the feed has been trimmed, that time is lost for good. A first full backup also shows as lag.

      # Each start resets the lag, and answers a few scrapes, so neither of the rules around this one sees a loop of restarts.
      - alert: LianaBackupNeverReady
        expr: min_over_time(liana_backup_starting[2m]) == 1 and up offset 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for two minutes, so the latest changes may not be saved."
          action: Read its log. It may be restarting, as when the store cannot be reached. A first full backup also takes this long.

      - alert: LianaBackupDown
        expr: up{job="liana-backup"} == 0 or absent(up{job="liana-backup"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A process of the continuous backup does not answer."
          action: Start it again. It continues where it stopped, if the feed still reaches back that far.

      - alert: LianaBackupHasGap
        expr: max_over_time(liana_backup_recent_gap[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has missed changes, so some times cannot be restored."
          action: Run `liana backup PLACE --verify` to see which. Unless a recovery or a bulk load was the cause, raise --feed-size or add processes.

      - alert: LianaFullBackupOverdue
        expr: liana_backup_full_overdue_seconds > 6 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The next full backup is {{ $value | humanizeDuration }} overdue, so old data is kept for too long."
          action: The log of the first process says why. If a full backup simply takes this long, raise this limit.
