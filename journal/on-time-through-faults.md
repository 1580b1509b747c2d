# On time through faults

**Problem.** At 70% of the highest rate, a follower's cold return, a leader's return beside a second copy, and a region's
heal each cost 1 to 4% of a run's renders. The share on time in each second showed that the fault itself cost nothing. All
of the loss came in the second or two after the *return*.

Three regions on twelve cores, 107,000 renders/s, a fault of 12 s in a run of 26. The worst region, and its worst seconds:

| | A follower returns | A region heals |
|---|---|---|
| Before | 99.3% (82%) | 98.3% (70%, 85%) |
| Short turns | 100% | 97.0% (82%, 41%) |
| And patience after a cut | | 100% |

**Short turns.** A leader applied up to 64 KiB of one replica's log in a turn, which is some 35 ms of work. A miss needs two
turns, one to start the read and one to send it, and a render has three rounds. Replies are in order, so on a shared
connection every render then waits. Now a turn takes 8 KiB of a replica's log, and ends after 200 rows, not 1,000. With that, a
leader's return beside a second copy was 100% on time too. We had expected a cold follower to need a slow start in the clients,
or to keep its port shut until its streams were open. Neither was needed, though with one run each we cannot say that short
turns are the whole reason.

**Patience after a cut.** The log showed followers moving to another region's replica 1.6 s after the heal, and back within
0.4 s. In between every miss crossed the WAN, and everything behind it waited. The 1.6 s was sized for a replica that falls
behind with no fault, where the five seconds are partly gone already. After a cut they start at the heal, so the near replica
now gets 3 s less six round trips to the far one.

**Tickets.** In five regions at four times the rate, two runs of three met each aim. The third had 95% through a follower's loss and return,
and 98.2% through a cut. Once [hits no longer waited behind misses](tickets.md), six runs of six met the aim for a cut, and five for a follower. A slow start did not help.

**What is left.** Catching up takes time in proportion to the cut. Once that passes about 3 s, followers must go far to keep
promise 4, and their region's renders are late until they can come back.

**Reasoned, and not built:** take changes from the far replica, but fills from the near one, for items that have not changed
since. It failed on the order of replies. Changed items are the popular ones, so some miss always has to go far, and one in a
hundred was enough to hold up a whole connection. With tickets it could work.

## Thirty minutes

The first soak, on twelve cores, had 80% on time over 16 minutes: all for the first few, and then whole seconds with none, in every region
at once, about every 15 s. We suspected the expiry of `ONCE` keys, the rebuilding of Bloom filters, and a reader waiting for a lock that a
compaction held. We timed every turn, every read of the store and every miss in a shorter run that showed the same. No miss waited over
0.4 s and no turn over 60 ms, while renders took 1.2 s. So the queue was most likely in the generator, one thread for each region on cores that were nine
tenths full; as many writes a second with a third of the reads were 99.99% on time. We did not prove it.

**It was compaction, in every region at once.** Every replica takes the same writes, so all five leaders filled their buffers together, and
RocksDB's logs showed them starting each compaction in the same second, every 15 s. It runs at the lowest priority, but on one machine that
is five more busy threads for two or three seconds. A short run shows it: five regions on eight cores, 115,000 renders/s, and 170 reads for each write.

| About a minute each, with builds running at the lowest priority | On time | Late seconds |
|---|---|---|
| As it was, with compactions at seconds 9, 24, 39 and 53 | 92.2%, 94.6% | 9 to 11, 24 to 27, 39, 53 |
| Each node draws its own buffer size; the log's large entries in blob files | 95.9% | wherever several still met |
| And compaction in Linux's idle class | 97.5% | the same |
| **Each draws its own size, and compacts half as often** | 99.998% | none under 99.9% |

The last is one run, on a later commit, straight before the 94.6%. The idle class was dropped: its gain was within the noise, and a thread
that holds RocksDB's lock should not starve. Nothing else stalled. One region at twice the soak's writes, with `ONCE` keys expiring every 30 s and
the log being truncated, had no late render in 7 million, and no step over 50 ms. The generator's tables are of fixed size, and files
are deleted only by background threads. Nodes now [log any slow step](../server/node/src/slow_steps.rs), and the soak ends by
[setting its late seconds](../benchmarks/python/witness.py) beside those, and beside what every thread, the disk and the host did.

The graph was also wrong for the test. Ten minutes of writes made it four times as large, and the misses doubled, so 70% of the first
minute's highest rate was soon all of it. With 200,000 users and twenty cores, hits stayed at 96% and 99.7% were on time. That is still a
miss. The late renders bunch in two minutes, when no node logged a slow write, and the machine's other cores were full of builds and simulations
throughout.

**Alone on 32 cores, it was no better:** 99.68%, at two thirds more load. So blaming the builds was a wrong guess. A dozen spells hold most of the late renders.
In most, several leaders logged reads of the store that took 50 to 200 ms, at the same instant, while the disk was busy. We guessed at the file system's journal,
and then sampled the stacks of blocked threads in a second run, of three minutes, which had slow reads but was on time. Nearly all, 692 of 701, were waiting for a page of a file, though the machine had
memory to spare; we do not know why it had let them go. Six were readers that had closed a deleted file, and waited while its blocks were freed. So a
miss can queue behind five regions' compactions on one disk. In other spells a generator's thread was full. **Not tried:** a disk for each
leader, as a real cluster has, and a limit on compaction's rate.
