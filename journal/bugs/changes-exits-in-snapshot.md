# `liana changes` exited if Liana restarted during its snapshot

**How it showed.** The command is said to outlast any outage, but it exited with "the replica no longer holds the read view".

**Cause.** Only the reading of the feed was retried.

**Fix.** One loop retries both the snapshot and the feed, from the checkpoint, and a lost read view counts as a passing error. A shard that is scanned again keeps its first position.

**Test.** `a_snapshot_is_finished_although_the_server_restarts_during_it`.

**Cost.** The unfinished shards' rows are printed again.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**Review.** A second reviewer killed the server 14 times, during the snapshot and the feed, under puts and deletes. The command carried on, and its output gave the same objects as the graph.
