# With slow disks, reads were shed for longer than promise 4 allows

**The shedding in a partition is fixed. The 39 s have not been reproduced.**

**How it showed.** In [one trial](catching-up.md), two clusters shared a disk whose syncs had begun to take 2 s, and reads were refused for 39 s after a restart. With one copy on a disk of 50 ms, a region that was cut off also shed reads.

**What was tried.** In the simulator, every leader's syncs took up to 2, 4 and 8 s for a minute, under four writes a second, and no read was refused. Nor was one in a region that was cut off with syncs of up to 4 s.
With real processes, a region came back 15 MB behind while every sync took 2 s, and none of 15,720 reads was refused in 40 s. So slow syncs alone do not cause it, and the trial's 18 MB/s of writes probably exceeded what its disk could take.
A third attempt is `slow_syncs_shed_reads_for_long.py`: a leader restarts 30 MB behind, and every disk then takes 2 s under continuous writes of 100 KB. No read was refused in 42 s.

The second case does show, in the profile `slow` of [the promises' check](../testing/promises): 29 of 12,060 reads were refused after the only leader restarted during a partition.

**Why the first case has no fix.** A replica whose disk takes less than its shard writes never catches up, and a follower that knows so must refuse. Only slowing the shard's writes to its slowest replica would end that, which would let one region stall all the others.
That is a lack of disk, for which the contract has `OVERLOADED`.

**Review.** `slow_disk_sheds_reads_in_partition.py` shows the second case by overloading the disk. Of 60,000 misses at once, 48,533 were refused. Of 10,000, none was. The reviewer did not try the first case.

## The shedding in a partition

**The cause.** The disk was not the limit, since it is slow but has a deep queue. The leader had six readers, each with one batch of 32 reads at the disk, so at 50 ms it could not pass 3,840 reads a second.

| Attempt | Of 60,000, refused |
|---|---|
| None | 48,146 to 50,001 |
| Batches that grow to 256 in a backlog | 11 in one run. But a batch of large objects could then take 256 MiB, and lists' further reads would wait in a longer line. |
| The same, with those two bounded and every reader in use | 16,153 to 21,297 |
| That, and a follower's window three times as large | None. But every other client would wait behind three times the work. |
| **[32 readers](../server/node/src/disk/reader_count.rs)**, as where io_uring is missing | None |

**The fix** is the last row. A reader wakes only while the others wait for the disk. So that 32 batches of large objects cannot fill the memory, a batch [in a backlog](../core/leader/src/reads/queue.rs) stops at 2 MiB, and its other misses are asked for again.

**The tests.** The script, which held in three runs of three. CI asserts no speed, so a unit test only demands enough readers for a follower's window, and two more cover the limit of a batch.

**The cost.** 26 more threads, which are mostly idle. In a backlog, gets are made one by one and not by `MultiGet`. The benchmarks have not been run on this change.
More misses than a follower's window can carry in 4.6 s, which is about 90,000 at 50 ms, are still shed.

**Review of the 32 readers.** By reading alone: the first 192 reads may hold as much as before, and the 26 further batches up to 3 MiB each. No leader's margin was measured again.
