# A leader with a slow disk shed reads that its disk could have served

It was found after [an earlier fix](long-shedding-on-slow-disks.md).

**The cause.** The disk was not the limit, since it is slow but has a deep queue. The leader had six readers, each with one batch of 32 reads at the disk, so at 50 ms it could not pass 3,840 reads a second.

| Attempt | Of 60,000, refused |
|---|---|
| None | 48,146 to 50,001 |
| Batches that grow to 256 in a backlog | 11 in one run. But a batch of large objects could then take 256 MiB, and lists' further reads would wait in a longer line. |
| The same, with those two bounded and every reader in use | 16,153 to 21,297 |
| That, and a follower's window three times as large | None. But every other client would wait behind three times the work. |
| **[32 readers](../../server/node/src/disk/reader_count.rs)**, as where io_uring is missing | None |

**The fix** is the last row. A reader wakes only while the others wait for the disk. So that 32 batches of large objects cannot fill the memory, a batch [in a backlog](../../core/leader/src/reads/queue.rs) stops at 2 MiB, and its other misses are asked for again.

**The tests.** The script, which held in three runs of three. CI asserts no speed, so a unit test only demands enough readers for a follower's window, and two more cover the limit of a batch.

**The cost.** 26 more threads, which are mostly idle. In a backlog, gets are made one by one and not by `MultiGet`. The benchmarks have not been run on this change.
More misses than a follower's window can carry in 4.6 s, which is about 90,000 at 50 ms, are still shed.

**Review of the 32 readers.** By reading alone: the first 192 reads may hold as much as before, and the 26 further batches up to 3 MiB each. No leader's margin was measured again.
