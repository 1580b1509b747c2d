# Keeping renders on time through faults

## The problem

At 70% of the highest rate, three events each made 1 to 4% of a run's renders late: a follower's return with a cold cache, a leader's return in a region with a second copy, and the healing of a region's network partition. The share on time in each second showed that the fault itself cost nothing. All
of the late renders came in the second or two after the node or the region *returned*.

We ran three regions on twelve cores at 107,000 renders/s, with a fault of 12 s in a run of 26. The table gives the share on time in the worst region, and in brackets the share in its worst seconds.

| | A follower returns | A region's partition heals |
|---|---|---|
| Before | 99.3% (82%) | 98.3% (70%, 85%) |
| Short iterations | 100% | 97.0% (82%, 41%) |
| And a longer wait for the near replica after a partition | | 100% |

## Short iterations

A leader applied up to 64 KiB of one replica's log in an iteration, which is some 35 ms of work. A miss needs two iterations, one to start the read and one to send the answer, and a render has three rounds. Replies came in order, so on a shared
connection every render then waited. We made an iteration take 8 KiB of a replica's log, and end after 200 rows instead of 1,000. With that change, a leader's return beside a second copy was 100% on time too.

We had expected that a cold follower would need a slow start in the clients, or would have to keep its port closed until its streams were open. Neither was needed, though with one run each we cannot say that short iterations are the whole reason.

## Waiting longer for the near replica after a partition

*This wait is part of a design that was later [replaced by a single rule](source-selection-rule.md).*

The log showed followers moving to another region's replica 1.6 s after the partition healed, and moving back within 0.4 s. In between, every miss crossed the WAN, and every reply behind it waited. We had chosen the 1.6 s for a replica that falls
behind with no fault, where part of promise 4's five seconds has already passed. After a partition, those seconds start only when it heals. So we gave the near replica 3 s, less six round trips to the far one.

## Tickets

In five regions at four times the rate, two runs of three met each target. The third run was 95% on time through a follower's loss and return, and 98.2% through a partition. Once [hits no longer waited behind misses](tickets.md), six runs of six met the target for a partition, and five met it for a follower. A slow start did not help.

## What is left

The time that a replica needs to catch up is proportional to the length of the partition. Once it passes about 3 s, followers must move to a far replica to keep promise 4, and their region's renders are late until they can move back.

We considered one remedy, and did not build it. A follower could take its changes from the far replica, but take fills from the near one for items that have not changed since. The order of replies defeated that idea. Changed items are the popular ones, so some misses must always go to the far replica, and one in a
hundred was enough to delay a whole connection. With tickets it could work.

## The soak test of thirty minutes

The first soak test, on twelve cores, was 80% on time over 16 minutes. Every render was on time for the first few minutes. Then, about every 15 s, there were whole seconds in which none was, in every region at once.
We suspected the expiry of `ONCE` keys, the rebuilding of Bloom filters, and a reader waiting for a lock that a compaction held. We timed every iteration, every read of the store and every miss, in a shorter run that had the same symptom. No miss waited over
0.4 s and no iteration took over 60 ms, while renders took 1.2 s. So the queue was most likely in the load generator, which had one thread for each region, on cores that were nine tenths busy. A run with as many writes a second but a third of the reads was 99.99% on time. We did not prove that the queue was there.

**The periodic stalls were compactions, in every region at once.** Every replica takes the same writes, so all five leaders filled their write buffers together. RocksDB's logs showed them starting each compaction in the same second, every 15 s. Compaction runs at the lowest priority, but on one machine it still
adds five busy threads for two or three seconds. A short run shows the effect, with five regions on eight cores, 115,000 renders/s, and 170 reads for each write.

| About a minute each, with builds running at the lowest priority | On time | Late seconds |
|---|---|---|
| As it was, with compactions at seconds 9, 24, 39 and 53 | 92.2%, 94.6% | 9 to 11, 24 to 27, 39, 53 |
| Each node picks a random size for its write buffers; the log's large entries in blob files | 95.9% | wherever several compactions still coincided |
| And compaction in Linux's idle scheduling class | 97.5% | the same |
| **Each node picks a random size, and compacts half as often** | 99.998% | none under 99.9% |

The last row is one run, on a later commit, made straight before the 94.6%. We dropped the idle scheduling class, because its gain was within the noise, and because a thread that holds RocksDB's lock should not be starved.

Nothing else stalled. We ran one region at twice the soak test's writes, with `ONCE` keys expiring every 30 s and the log being truncated. It had no late render in 7 million, and no step over 50 ms. The load generator's tables have a fixed size, and files
are deleted only by background threads. Nodes now [log any slow step](../server/node/src/slow_steps.rs). The soak test ends by [listing its late seconds](../benchmarks/python/late_seconds.py) beside those log lines, and beside what every thread, the disk and the host were doing.

The graph was also too small for the test. Ten minutes of writes made it four times as large, and the misses doubled, so 70% of the first minute's highest rate soon became the whole of the cluster's capacity. With 200,000 users and twenty cores, hits stayed at 96%, and 99.7% of renders were on time. That still
misses the target. The late renders were bunched in two minutes in which no node logged a slow write, and the machine's other cores were busy with builds and simulations throughout.

**With the 32 cores to itself, the test was no better:** 99.68%, at two thirds more load. So we had been wrong to blame the builds. A dozen short periods contain most of the late renders.
In most of them, several leaders logged reads of the store that took 50 to 200 ms, at the same instant, while the disk was busy. We guessed that the file system's journal was the cause.

We then sampled the stacks of blocked threads in a second run, of three minutes, which had slow reads but was on time. Nearly all of the samples, 692 of 701, were waiting for a page of a file. The machine had
memory to spare, and we do not know why it had evicted those pages. Six samples were readers that had closed a deleted file, and were waiting while its blocks were freed. So a
miss can queue behind five regions' compactions on one disk. In other late periods, a load generator's thread was saturated. **We did not try** a disk for each leader, as a real cluster has, or a limit on the rate of compaction.
