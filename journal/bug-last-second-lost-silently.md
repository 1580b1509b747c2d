# A sole voter could lose its last second of writes without noticing

- **How it showed.** By reading; [the synced position's entry](synced-position.md) recorded it as a limit. A power cut that also damaged the end of the log looked like a harmless torn write.
- **Cause.** The synced position was made durable only once a second.
- **Fix.** A leader that is the only voter of any shard syncs the position after the log, and before it acknowledges. Where there are several voters, the others have the write.
- **Test.** `a_standalone_server_syncs_its_synced_position_before_each_acknowledgment`.
- **Cost.** A standalone server, and a cluster that survives nothing, make two syncs in a row for each group commit: 2.5 ms against 1.05, as measured for that entry.
- **What remains.** One power cut that damages the last second of the log on *every* voter that had a write is still not noticed.
