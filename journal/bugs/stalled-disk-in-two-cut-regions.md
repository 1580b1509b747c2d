# A stalled disk makes one of two regions that are cut off together refuse a shard

**Status: open in large clusters.** In a small one, the follower [sees that a region is away](two-cut-regions-refuse.md#while-a-region-is-away), and answers.

**How it shows.** In `stalled_disk_beside_a_newer_replica_refuses_reads.py`, region c misses a write, and its leader's disk stalls. It is then cut off together with a, whose replica has the write but has restarted with its followers.
c's follower answers `OVERLOADED`, even for a cached object, which breaks promise 7. By reading, it is the same while c's replica is rebuilding.

**Cause.** A follower that knows of a newer replica [holds its reads](two-cut-regions-refuse.md). It may not stream from a restarted replica that it never knew, so the write must come through its own replica, which applies only what its disk has synced.

**What a fix for large clusters needs.** The replica would have to serve entries that it holds only in memory. But after a power cut, [a reminder](../../core/store/src/replica/recovery/restart.rs) would then name a position that its disk lacks, and the disk would count as old.
So such a position would have to be sent without a seal. The older object is no answer, since [the same messages could follow a heal](two-cut-regions-refuse.md#no-working-replica).
