# With slow disks, reads were shed for longer than promise 4 allows

**The shedding in a partition is fixed. The 39 s have not been reproduced.**

**How it showed.** In [one trial](../catching-up.md), two clusters shared a disk whose syncs had begun to take 2 s, and reads were refused for 39 s after a restart. With one copy on a disk of 50 ms, a region that was cut off also shed reads.

**What was tried.** In the simulator, every leader's syncs took up to 2, 4 and 8 s for a minute, under four writes a second, and no read was refused. Nor was one in a region that was cut off with syncs of up to 4 s.
With real processes, a region came back 15 MB behind while every sync took 2 s, and none of 15,720 reads was refused in 40 s. So slow syncs alone do not cause it, and the trial's 18 MB/s of writes probably exceeded what its disk could take.
A third attempt is `slow_syncs_shed_reads_for_long.py`: a leader restarts 30 MB behind, and every disk then takes 2 s under continuous writes of 100 KB. No read was refused in 42 s.

The second case does show, in the profile `slow` of [the promises' check](../../testing/promises): 29 of 12,060 reads were refused after the only leader restarted during a partition.

**Why the first case has no fix.** A replica whose disk takes less than its shard writes never catches up, and a follower that knows so must refuse. Only slowing the shard's writes to its slowest replica would end that, which would let one region stall all the others.
That is a lack of disk, for which the contract has `OVERLOADED`.

**Review.** `slow_disk_sheds_reads_in_partition.py` shows the second case by overloading the disk. Of 60,000 misses at once, 48,533 were refused. Of 10,000, none was. The reviewer did not try the first case.

**Found later.**

- [A leader with a slow disk shed reads that its disk could have served](slow-disk-sheds-reads-in-partition.md)

## For comparison

When two regions came back at once to four busy cores, even the healthy regions shed reads, for up to 20 s of the 30 that are allowed. Data was up to 4.2 s stale, and for 15 s most writes ended in `UNKNOWN`. With a second cluster on the same disk, the shedding once lasted 39 s.
