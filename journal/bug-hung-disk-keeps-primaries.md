# A leader whose disk hung kept its primaries, so their shards took no writes

**How it showed.** With the syncs or the reads of one leader in three hanging, every write to its shards ended in `UNKNOWN` for as long as the disk hung, and `/health` passed
(`hung_disk_keeps_its_primaries`, `hung_disk_stops_writes_for_good`). A primary on a disk that was only very slow stayed too.

**Cause.** A primary sends entries without waiting for its disk, so nobody campaigns. But it applies, and so answers, only what it has synced and read itself.

**Fix.** [A primary that has waited a second for its disk](../core/store/src/replica/election/slow_disk.rs) to apply what is committed sends its status. A voter that has applied more, and whose own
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

**Idle shards.** A hung read is a fact about the node, so its workers now [share how long they have waited](../core/store/src/store/read_waits.rs) for their prefetches. After 3.5 s every primary of the node
sends its status, and a voter that is level with it asks for the role, unless its own node's reads have lately stalled too. The stories of idle primaries in `slow_disks.rs` show it. No format changes, but a voter
of an older release does not ask.

**Review.** In the simulator, a reviewer slowed the reads of all three disks, sent 40 bursts of writes to one shard, and counted the terms of an idle one. It kept its primary with reads of 4 s, and of a random 3 to 6 s.
With 15 s between the bursts, it had 2 new terms with random reads of 0.1 to 6 s, 4 with reads of 8 s, and 24 with reads of 20 s. So equally slow disks can move an idle primary back and forth. It was at home and took a write once the disks were fast again.

**Idle nodes.** Both that and the first write to a node that had read nothing (`hung_reads_fail_first_write_of_idle_node`) had one cause: a node knew nothing of its reads until a write needed one. Each leader now
[probes its disk](../server/node/src/disk/rocks/probe_file.rs) on every heartbeat tick, by dropping a small file from the page cache and reading it. So a hung node finds out within 3.8 s, and a slow voter knows that it is slow.
On real processes the primaries moved after 4.3 s (`idle_leader_keeps_primaries_while_reads_hang.py`), and the kernel counted 16 KiB read from the disk for each probe.
A replica also no longer forgets a long wait while the next is under way, which had made a disk with waits of 20 s seem fast at the start of each. The tests are `a_node_that_takes_no_writes_finds_out_that_its_reads_hang`,
`the_first_write_to_an_idle_node_succeeds_five_seconds_after_its_reads_hung` and `no_primary_moves_between_bursts_of_writes_however_slow_all_disks_are`. The cost is three small reads a second. A cache below the page cache, such as that of ZFS or of a
storage controller, can answer the probe, and then a hang shows only when a write needs a read.
