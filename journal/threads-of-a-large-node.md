# What stops a large node from using its cores

## The problem

A follower on 16 threads rendered 0.74 times as much for each core as 16 followers of one thread on the same cores. The target was 0.95. We also planned several network threads for both tiers, shared batches of disk reads,
and fewer threads for a half-busy follower. **We built none of them, and the target is missed.** This entry says what we measured instead.

`make measure-follower-cores` now makes that comparison. On an idle machine of 32 cores, at 4a7e8687:

| Two alternating runs | Renders a second for each busy core | In all | Cores busy |
|---|---|---|---|
| 16 threads | 71,100, 77,700 | 1,019,000, 1,127,000 | 14.3, 14.5 |
| 16 processes | 95,000, 98,300 | 1,163,000, 1,214,000 | 12.2, 12.3 |

## Which stage fills first

These figures are from one run of that script on a busy machine, without link-time optimization.

| Stage | Measured | It would fill a core at |
|---|---|---|
| The follower's network thread | 3.5% of the follower's CPU, and each other thread 6.1% to 7.0%, at 4.4% misses | 29 busy cores, or about 9 at 14% misses |
| The leader's network thread | 35% of a core for 380,000 misses and 11,000 writes a second, while each of four workers took 49% | 1.1 million misses a second, when the workers keep about six cores busy |

So neither limits this benchmark, and a second network thread could have shown no gain in it. [The projection](../docs/scale.md) gives a leader 740,000 misses and 105,000 writes a second, which would take most of a core, before TLS.
Its followers miss 14% of reads. **Both tiers would need a second network thread at about that size.** Until then, a machine can run two followers.

One stage did limit a leader's writes: each worker's fixed share of the lookups at the disk. [That has an entry of its own](flooded-shards.md).

## Where the threads lose

In that run's profiles, the functions that make, take and answer jobs had 20% of the threads' time, and 5% of a process's, which missed more. The locks of the views had about 1%.
The hot places were each first touch of a job or a reply that another core had written. And a read that meets a withdrawn view becomes a job too. A busy machine makes that worse, since every owner waits for a reader that has lost its core, with its view withdrawn.

The commit "Try five ways to make a follower's threads cheaper" has a switch for each idea. These are two runs each with nine threads, on a machine so busy that they got 2.7 to 3.8 cores.

| Renders a second for each core | 16 renders in flight on a connection | One |
|---|---|---|
| No change | 55,200, 47,900 | 27,900, 21,800 |
| Jobs and replies are prefetched | 54,100, 56,200 | 27,900, 24,900 |
| A partition gets its inputs at most once a millisecond, and so withdraws its view less | 51,900, 53,000 | 24,500, 22,000 |
| Once in 2 ms, with the prefetching | 62,900, 53,600 | 22,500, 23,900 |
| The network thread runs at most once a millisecond | 51,500, 63,700 | 33,200, 21,400 |
| Every thread does | 61,800, 53,200 | 25,800, 32,400 |
| An owner spins ten times as long before it sleeps | 57,400, 57,800 | 28,700, 24,800 |

Equal runs differ by as much as any two rows, so **we kept none**. The four rows that delay misses by a millisecond or more lowered the total rate of callers in a loop in most runs. The next step is to repeat this table on an idle machine, beginning with the prefetching and the spinning, which delay nothing.
Even to remove all of the jobs' extra 15% would give only about 0.9.

## The leader's CPU in a fleet

We profiled one leader in `make bench-fleet`, at 9,000 renders a second. The machine was overloaded, and the build had no link-time optimization.

| Part | Share |
|---|---|
| The kernel, of which switching threads is 8.5 | 30% |
| B-trees: the memtables' index, and the maps of shards and peers | 11% |
| RocksDB | 6% |
| `memmove`, and allocation | 4% each |
| The largest module of our own | 3% |

Only switching threads and `memmove` had over 2.5% as single functions, so we changed nothing. [Real machines](where-the-time-goes.md) agree: a leader's cost at such rates is mostly fixed, and goes to wake-ups and packets.
