# Alert rules for Prometheus. They assume that every node's HTTP address is a target of the job `liana`.
# docs/operate/monitoring.md explains the metrics, and docs/operate/troubleshooting.md says more about what to do.
groups:
  - name: liana
    rules:
      - alert: LianaNodeDown
        expr: up{job="liana"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it again. If it was a leader, its shards have one replica fewer until then.

      - alert: LianaRepairHalted
        expr: liana_controller_away_leaders{outlook=~"mass_absence|no_room|no_majority"} > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $value }} leaders that are away cannot be rebuilt: {{ $labels.outlook }}."
          action: Run `liana status`, which says what to do. See docs/operate/repair.md.

      - alert: LianaLeaderReplaced
        expr: liana_controller_away_leaders{outlook="rebuilt"} > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} leaders are away, and hold no replica any more."
          action: Start them, or run `liana reconfigure remove`. Until then they can halt the next repair in their region.

      - alert: LianaWorkUneven
        expr: liana_controller_busiest_ratio > 1.5
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "A leader has {{ $value | humanizePercentage }} of its share of {{ $labels.measure }}."
          action: "`liana status --nodes` names it. Balancing is paused, or one shard is too large or too hot to even out."

      - alert: LianaShardsLost
        expr: liana_replicas_lost > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses to serve {{ $value }} shards, because they may lack acknowledged writes."
          action: Put back any missing disk, and delete nothing. Run `liana recover` to see what survives, and follow the runbook.

      - alert: LianaShardsUnreadable
        expr: liana_degraded_shards{reason="unreadable"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches no replica of {{ $value }} shards, so their misses fail."
          action: Look at the leaders of its region, and at its network.

      - alert: LianaShardsUnwritable
        expr: liana_degraded_shards{reason="unwritable"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to {{ $value }} shards."
          action: A failover takes 5 s, so its region is cut off or those shards have lost a majority. Run `liana status`.

      - alert: LianaFollowerStale
        expr: max without (home) (liana_lag_seconds{tier="follower"}) > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} serves data that is {{ $value | humanizeDuration }} old."
          action: The console's lag table shows which home region's data is late.

      - alert: LianaClockWrong
        expr: abs(liana_clock_offset_seconds) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from most other nodes' by {{ $value | humanizeDuration }}."
          action: Fix NTP on that machine. The node uses the other nodes' time meanwhile, and needs no restart.

      - alert: LianaUnderReplicated
        expr: liana_replicas - liana_replicas_current > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are not current."
          action: A rebuild shows in liana_snapshots_sending. Stop no other leader until this is over.

      - alert: LianaRebuildUnfinished
        expr: liana_replicas_rebuilding > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are still being rebuilt."
          action: A second damaged disk would now lose their shards. Check that liana_snapshots_installed_total rises.

      # The second half catches damage that a node finds as it starts, before its counter was ever scraped as 0.
      - alert: LianaDamageFound
        expr: |
          increase(liana_damage_found_total[1h]) > 0
          or
          (liana_damage_found_total > 0 unless liana_damage_found_total offset 1h)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk."
          action: The node repairs itself, as liana_damage_repaired_total shows. Check the disk, and replace it if this recurs.

      - alert: LianaDamageUnrepaired
        expr: liana_damage_found_total - liana_damage_repaired_total > 0 and liana_replicas_rebuilding > 0
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} damaged replicas on {{ $labels.instance }} have not been repaired for an hour."
          action: Run `liana status`. The repair needs a working majority of each shard, and room on this disk.

      - alert: LianaCopiesKept
        expr: liana_copies_quarantined > 0
        for: 7d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has kept {{ $value }} quarantined copies for a week, with all that has been purged since."
          action: Run `liana recover`, which lists them and the folders of damaged files and unapplied writes. Discard what you no longer need.

      # The scrub pauses for at most a day between two passes.
      - alert: LianaScrubStopped
        expr: |
          rate(liana_scrub_bytes_total[1h]) == 0
            and changes(liana_scrub_completed_timestamp_seconds[1h]) == 0
            and liana_replicas > 0
        for: 25h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not checked its disk for damage in over a day."
          action: Damage in cold data may be piling up unseen. Read the node's log, and restart it.

      - alert: LianaClosedForLoad
        expr: sum(liana_shards_closed_for_load) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A bulk load or a restore has closed {{ $value }} shards to clients."
          action: The load is large, or waits for a shard that is unavailable. See `liana status`.

      - alert: LianaDiskNearlyFull
        expr: liana_disk_nearly_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. A shard takes only deletes once most of its voters' disks are."
          action: Enlarge the disk, add a leader, or delete data, as the runbook says. Writes resume by themselves.

      - alert: LianaDiskFailed
        expr: liana_disk_failed == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          action: Make room, or replace the disk. The node tries again by itself.

      - alert: LianaDiskSlow
        expr: |
          histogram_quantile(0.9,
            sum by (job, instance, le) (rate(liana_store_operation_duration_seconds_bucket{operation="sync"}[5m]))) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One sync in ten on {{ $labels.instance }} takes over {{ $value | humanizeDuration }}."
          action: Look for a limit on the volume's IOPS, a neighbour or a failing disk. Replace the leader if it lasts.

      - alert: LianaDiskFilling
        expr: liana_disk_free_bytes / liana_disk_size_bytes < 0.2
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free."
          action: A rebuild or a compaction may no longer fit. Grow the disk, add a leader, or shorten the change feed.

      - alert: LianaFeedConsumerBehind
        expr: increase(liana_feed_reads_total{result="TRIMMED"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A consumer of {{ $labels.instance }} asked for changes that the feed no longer has."
          action: Start that consumer again from a snapshot. Raise --feed-age and --feed-size if it recurs.

      - alert: LianaCacheMismatch
        expr: increase(liana_audit_mismatches_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} had a cached item that differed from its leader's store."
          action: That is a bug or bad memory, and there may be more. Keep its log, and restart it.

      - alert: LianaRequestsFailing
        expr: |
          sum by (job) (rate(liana_errors_total{operation="read", code=~"UNAVAILABLE|OVERLOADED"}[5m]))
            / sum by (job) (rate(liana_reads_total[5m])) > 0.001
          or
          sum by (job) (rate(liana_errors_total{operation="write", code=~"UNAVAILABLE|OVERLOADED|UNKNOWN"}[5m]))
            / sum by (job) (rate(liana_writes_total[5m])) > 0.02
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of reads or of writes fail."
          action: OVERLOADED means that the cluster needs more nodes. Any other code means that something is down.

      # A render is ten reads, so this is about one render in a thousand.
      - alert: LianaReadsSlow
        expr: |
          1 - sum by (job) (rate(liana_read_duration_seconds_bucket{le="0.1"}[5m]))
            / sum by (job) (rate(liana_read_duration_seconds_count[5m])) > 0.0001
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of reads take over 100 ms."
          action: Run `liana status`, and send SLOWLOG GET to a follower that it names. Raise the limit if you use FRESH often.

      - alert: LianaCertificateExpiring
        expr: (liana_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: Run `liana keys renew`, and apply it as docs/operate/rotating-keys.md says.

      - alert: LianaAuthorityExpiring
        expr: (liana_ca_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The CA of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: Rotate the CA, as docs/operate/rotating-keys.md says.

      - alert: LianaKeysAboutToExpire
        expr: |
          (liana_certificate_expiry_timestamp_seconds > 0) - time() < 3 * 86400
          or (liana_ca_expiry_timestamp_seconds > 0) - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "Nobody will be able to connect to {{ $labels.instance }} in {{ $value | humanizeDuration }}."
          action: Renew its certificate, or rotate the CA if that is what expires. See docs/operate/rotating-keys.md.

      - alert: LianaKeysReloadFailed
        expr: liana_keys_reload_failed == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not reload its keys, and could not restart with these files."
          action: Its log and `liana status` name the bad file. Replace it, and send SIGHUP again.

      - alert: LianaLoginsFailing
        expr: rate(liana_failed_logins_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps getting wrong passwords."
          action: Its log gives their addresses. Look for a client that has a retired password.

      - alert: LianaForbiddenMessages
        expr: increase(liana_forbidden_messages_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A follower has sent {{ $labels.instance }} something that only a leader or an admin may send."
          action: The leader's log names the follower. Unless the leader's users.toml is out of date, treat that follower's key as stolen.
