# How often a byte is written

**Problem.** A load wrote each byte of the graph to disk six to eight times, and the aim was half of that. We saved about a sixth.

Every figure is from one run of `USERS=... LEADER_MEMORY=160MiB DEV_FLAGS="--regions local --survive nothing" make measure-load`, on a shared machine with a
load average of 25 to 300. So the rates meant little. Compaction counts vary too, since a compaction that is late does more at once.

| MiB for a graph of 1,108 MiB (120,000 users) | Write-ahead log | Flushes | Compactions | For each byte |
|---|---|---|---|---|
| 6fd6d29, with write buffers of 24 to 32 MiB | 2,936 | 2,642 | 3,667 | 8.3 |
| Buffers of 16 MiB for the graph and for the log, and [a short log](log-retention.md) | 2,864 | 1,998 | 4,283 | 8.3 |
| That, with tables of 8 MiB | 2,882 | 1,976 | 4,092 | 8.1 |
| That, with universal compaction | 2,875 | 1,959 | 3,055 | 7.1 |
| Tables of 8 MiB, and always 20 of them at level 0¹ | 2,884 | 1,973 | 1,791 | 6.0 |
| **24 tables at level 0 during a burst, and otherwise 8**; two runs | 2,882; 2,867 | 1,920; 2,238 | 2,893; 2,580 | **7.0; 6.9** |

¹ This run waited less long for compactions to end, and may have left some undone.

For 438 MiB, run side by side with the same code without these changes, it was 6.3 against 7.6, with the same rate (98,000 and 100,600 links a second) and
CPU (58 and 56 s). The leader peaked at 318 MiB against 387. 6fd6d29 gave 6.4 and 6.7.

| 330,000 users, in the order run | Load average | Links a second | Writes retried | CPU | Peak MiB | Bytes for each |
|---|---|---|---|---|---|---|
| With these changes | 50 | 114,800 | 93,000 | 529 s | 463 | 9.6 |
| Without | 30 | 160,300 | 722,000 | 479 s | 511 | 11.2 |
| With | 25 | 175,900 | 1,236,000 | 509 s | 457 | 9.5 |

So at that size the changes cost 6% to 10% more CPU. In a profile, the prefetch's gets were half of the leader, and Bloom filters alone 18%. The main job's graph
went into five regions at 33,300 links a second, once, beside a build at a load average of 64. It took 61 s of CPU in each region, where 6fd6d29 took 23 to 33 in one.

- **A short log saves nothing by itself.** With the old buffers of 4 MiB, entries were flushed before they could be truncated. The log's buffers are now as
  large as the graph's, up to 32 MiB.
- **Level 0 piles up only during a burst.** Each table there costs a get one more filter and a hundredth of a disk read. So the usual limit returns
  within seconds of the last flush. We did not measure gets during a burst.
- **Universal compaction** was left, because its data can take three times the room, and compacting one range of tombstones rewrites everything.
- **Blob files** for the graph were not tried: a get would read the disk twice, and the repair of damage knows only tables.

## Why half needs another design

The write-ahead log takes 2.6 bytes for each: 1.1 for the Raft log and 1.5 for the graph's rows. The graph's flushes take 1.3 more. That is 3.9 before any
compaction, so no option reaches the aim. The graph's rows would have to skip the write-ahead log, and be applied again from the Raft log after a crash.
A restart would then go back by a whole write buffer, and the [inspection](damaged-tables.md) could no longer take a gap in the sequence numbers as a loss. It was not built.

## A leader's memory during a load

Most of the excess was freed memory that the allocator held. With mimalloc, a leader of 160 MiB peaked at 717 MiB; at 528 without huge pages; at 489 when it returned
pages at once; and at 340 with both. With the present allocator it peaks at 304 to 463, by the size of the graph, which is still 45 to 200 more than its setting and 100 MiB. The log's
three write buffers are up to 48 MiB of that. We did not break down the rest.
