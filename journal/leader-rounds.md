# A leader's threads: rounds, joint reads and beats

## The problem

At half load the leaders cost 51 to 70 µs a render, and 36 to 44 when busy. [On real machines](large-leaders.md) a batch of reads held 1.0 to 1.4 gets, and seven workers were dearer than two.
Each worker had a thread and batches of its own, and each packet of any peer began an iteration. We aimed at a leader that costs the same at half load, and with any number of workers. **Both aims are missed**, the second narrowly.

## How we measured

This is a small copy of [the whole job](the-whole-job.md) on six cores: five regions of two leaders, 16 shards, 30,000 users, direct I/O, and one proxy at 6,000 renders a second. A trial lasted 6 s. **The machine and its disk were shared, and up to 18% of our cores was stolen.**
Everything took about twice as long as on a calm machine, and the builds had no LTO. So trust the counts and the ratios. *Threads* means the µs for a render of the network, worker, reader and sync threads, at both leaders together.
Either the two leaders ran different builds at once and then swapped them, or a switch changed between trials.

## What each change gained

| Change | Conditions | Measure | Without | With |
|---|---|---|---|---|
| **Rounds and joint reads** (9074363e) | Two workers, at once, with overloaded clients | Threads | 130 | 124 |
| | | A leader's switches a second | 3,370, 2,900 | 2,730, 2,900 |
| | 16 workers on three cores, only misses, in a closed loop¹ | Misses a second | 102,000 | 156,000 |
| | The same, only writes | Writes a second | 43,000 | 41,000 |
| | Three workers¹ | Misses a second | 184,000, 186,000 | 207,000, 168,000 |
| | | Writes a second | 67,000, 74,000 | 81,000, 71,000 |
| **Joint reads alone** | Eight workers | Threads | 194 | 158, 175 |
| | | A leader's batches a second | 1,420 | 750, 610 |
| **A beat for followers** (416e1847) | Eight followers with direct clients, no writes, eight workers; the busier leader | Its threads | 90, 79 | 70, 61 |
| | | Its switches a second | 5,250, 5,770 | 2,720, 2,660 |
| | | A render's median, ms | 5.9, 4.6 | 6.0, 4.8 |

¹ One leader in one region, with its store on a tmpfs. The later build also had cheaper gets.

Eight workers now cost 175, where two cost 152 to 161. Before, they cost 242 and 188, in other runs.

**Rounds.** Workers wait in [one queue](../server/node/src/leader/run_queue.rs), and one thread is awake for each half millisecond of work. Any thread that brings a little work runs it, as before, but now for all workers, and sends once.
The queue also keeps the workers' timers. Paced entries used to be made 2 ms before their packets left, to leave the workers' threads time. Now they are made at the beat, and the packets wait for them for up to 2 ms.

**Joint reads** need one snapshot for several workers. A later snapshot might do for fills, but not for a replica that has been deleted meanwhile. So batches [join](../server/node/src/leader/gathered_reads.rs) only if their workers have written nothing since their own
snapshots, which makes the rows the same. We did not build readers that run batches as coroutines on one ring. They could join all kinds of batch, but need unsafe code around RocksDB's thread-local state.

**The followers' beat.** A leader cannot tell a fleet from eight clients in a loop, since both send thousands of packets a second. A follower can, so it [says](../server/node/src/follower/beats/share.rs) when 31 of 32 jobs come from clients on its own beat.
The period is 1 ms, because p99 through proxies has no room for more. For the same reason the beat begins only at 1,600 packets a second. With four followers and fewer packets, we could see no gain.
A client that is not on a beat, but makes too few misses to be noticed, waits up to 1 ms more beside such a fleet.

A lone client's median miss took 0.47, 0.54 and 0.40 ms against 0.49, 0.92 and 0.42, and its write 0.74, 0.63 and 0.68 against 0.78, 1.70 and 1.11.
With one worker its miss took 0.43, 0.41, 0.47 and 0.43 against 0.35, 0.41, 0.44 and 0.40. That is within this machine's noise, but never better, so it should be timed on a calm one.

## What lost: a beat for other leaders

Nine peers each sent a paced packet every 16 to 20 ms, at their own times. So a leader made 900 writes to its store a second, for 62 syncs. We moved the paced connections to a second poll, and read it just before the sync and the entries,
for which most of their messages wait anyway (2b6b0e23). We expected a write to lose 4 ms, at its last hop.

| Variant | Without | With | A write |
|---|---|---|---|
| Two reads in a gap, for other regions only | 3,400 to 5,600 switches | 2,800 to 3,400 | Not timed apart |
| Also for the region's other leader | Threads 188; 815 writes to the store | 152; 310 | With 40 writers in a loop, 2% to 8% slower |
| Results of prefetches and syncs wait for the beat too (2f96d86e), with eight workers | Threads 197; 4,440 switches | 192; 4,070 | Not timed apart |
| Four reads in a gap, and only prefetches wait (63b65281) | Threads 160, 161, 152 | 142, 138, 136 | The mean was 258, 262 and 251 ms, against 250, 247 and 240 |

A write with an inverse has five or six hops, and seems to lose about 2 ms at each. **A write may not get slower, so 8e5ab4fe removed it.** A shorter gap would win the time back, but by our estimate its syncs and packets would take half of the gain.
The saving is a fixed amount, about 0.06 of a core for each leader here, and should grow with a leader's busy peers. It is worth another try where those are dozens, or if 5% of a write's wait is for sale.

## The network thread

**It is no cheaper for a message, and there is still only one.** In the closed loops above it took 0.9 to 1.1 µs for a miss in either build. A write took it 2.0 and 2.3 µs against 1.8, including the rounds that it ran. That was up to 7% of the leader's CPU,
so it would be full when a leader keeps about 14 cores busy. A machine of 32 cores still needs two or more leaders.

We had blamed decoding and routing. But with misses alone, at 80 for an iteration, 30% of its profile, which included our timers, was waking and waiting and 14% the sockets, and none of our functions had over 1.1%. So it now wakes at most two runners in an iteration, which wake
the others, and it stops running all but the smallest rounds once it is half busy. Six cores were too few to show what that gains. A second thread would need the sockets and TLS out from under the dispatcher's lock, and we did not build it.

A full network thread limits what one leader can carry, which breaks no promise.

## What stands in the way

| Obstacle | The measurement |
|---|---|
| Every peer's packet is an iteration, with a write to the store | 900 writes a second with two workers, and 1,450 with eight. Only the beat that lost reduced them. |
| Each worker writes for itself | With that beat, eight workers made 860 writes a second, and two made 300. |
| A sync costs the same at any load | 62 a second took 690 switches, and a tenth of the threads' time. |
| Most of a light leader's time is its own code, on cold caches | With the beat, waking and waiting were 12% of the profile, and copying and allocating 20%. No function of ours had over 1.2% of it on any thread. |
| In one region nothing is paced | [Real machines](large-leaders.md) made 1,400 syncs a second. Nothing here changes that. |
