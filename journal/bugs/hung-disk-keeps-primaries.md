# A leader whose disk hung kept its primaries, so their shards took no writes

**How it showed.** With the syncs or the reads of one leader in three hanging, every write to its shards ended in `UNKNOWN` for as long as the disk hung, and `/health` passed
(`hung_disk_keeps_its_primaries`, `hung_disk_stops_writes_for_good`). A primary on a disk that was only very slow stayed too.

**Cause.** A primary sends entries without waiting for its disk, so nobody campaigns. But it applies, and so answers, only what it has synced and read itself.

**Fix.** [A primary that has waited a second for its disk](../../core/consensus/src/election/slow_disk.rs) to apply what is committed sends its status. A voter that has applied more, and whose own
recent waits are at most a fifth as long, asks for a handover, which then skips the wait for writes in progress. The old primary asks for the role again only when its disk has been fast for three to six seconds.
A store whose sync has taken a second makes its idle primaries propose an entry, so that they are judged too. `/health` fails when one read or sync has been under way for 30 s.

A primary that decided alone would pass the role round for ever when all disks read slowly, since slow reads delay no commit. That is why the voter asks.

With syncs of 1.6 s on every disk, 5 of 200 handovers took three elections, because the voters gave up on a candidate whose own vote was still being synced. A voter now also waits as long as its own disk
has lately taken, which left 1 of 300.

**Tests.** The stories in `slow_disks.rs`, the planted defect `stalled-primary-stays`, and the watchdog's unit test.

**Cost.** An idle store syncs every 1.2 s, and not every 2.4 s. No format changes. The writes that were in progress on the hung primary end in `UNKNOWN`.

**Review.** On real processes, a reviewer hung one leader's reads alone (in one region and in three), and its writes and syncs (with and without a bulk load), with writes to every shard. The last write
that failed was sent 1.6 s after the fault, and writes succeeded again within 2.8 s. `/health` failed after 30 s for reads and for syncs, and passed again after the heal. With every disk slow by a random 0.1 to 4 s,
redrawn each second, 9 of 160 simulated minutes had a change of primary, 8 of them with slow reads. One disk can be five times as slow as another there. The first write to each idle shard still failed
when only reads hung, however long ago they had begun to (`hung_reads_fail_first_write_of_idle_shard`).

**Found later.**

- [The first write to each idle shard failed if its primary's reads hung](hung-reads-fail-idle-shard.md)
- [An idle node did not know that its reads hung, and slow disks moved idle primaries back and forth](hung-reads-fail-idle-node.md)

**Further review.** On real processes with one and three workers, a reviewer hung the reads of one idle leader, of two, of all three, and of one beside a dead one, and hung and healed them in turns. The primaries moved to a sound leader after 4.1 to 4.4 s,
stayed while every disk hung, and came back after the heal. `/health` failed after 30 s, and no write was lost. A leader whose probe hangs [did not exit on SIGTERM](stuck-leader-ignores-sigterm.md), which is fixed.
