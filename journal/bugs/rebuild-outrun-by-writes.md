# A rebuild never ended if writes outran its snapshot

**It is fixed.** A test of real processes once saw nine snapshots in a row, with a tiny `--raft-log-size` and a slow `--snapshot-rate`. A story now shows 15 in 150 s, and a replica that is still not current.

**Cause.** Beyond its limit, the primary kept the log only up to the size of what had been sent, on the ground that a longer log is not worth keeping. But the next snapshot is outrun just the same.
The log was also given up 30 s after the snapshot, even while the receiver was catching up from it.

**Fix.** The primary [keeps all that is written since its order](../../core/consensus/src/replication/snapshot_orders.rs), for as long as the receiver makes progress, with the snapshot or with the log. A disk that is [short of room](rebuild-fills-primarys-disk.md) keeps the old limit.

We did not simply lift the limit while an order is in force. A receiver that refuses every snapshot gets order after order, and would fill the primary's disk. Each new order therefore counts from its own start.

**Test.** `one_snapshot_is_enough_although_the_shard_is_written_faster_than_it_is_sent`.

**Cost.** The primary's log can exceed `--raft-log-size` by what is written during one rebuild. A change of primary, or a long interruption, can still void a snapshot.
