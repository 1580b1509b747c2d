# A power cut could lose the last second of writes without anyone noticing

- **How it showed.** By reading; [the synced position's entry](synced-position.md) recorded it as a limit. A power cut that also damaged the end of the log looked like a harmless torn write.
- **Cause.** The synced position was made durable only once a second. A first fix covered only sole voters, but one power cut can damage the end of the log on every voter that had a write.
- **Fix.** Every leader syncs the position after the log, and before it acknowledges. A voter whose log then ends too early is rebuilding, and a shard with too few other voters is reported as lost.
- **Tests.** `a_standalone_server_syncs_its_synced_position_before_each_acknowledgment` and `a_majority_of_voters_syncs_its_synced_position_before_each_acknowledgment`.
- **Cost.** Each group commit makes two syncs in a row: 2.5 ms against 1.05, as measured for that entry. The two cannot overlap, since a position that is ahead of the log would turn an ordinary power cut into a loss.

**Review.** 12 power trials and 100 damage trials lost nothing silently, and no power cut raised a false alarm.
