# One memory budget for each node

## The problem

`--memory` covered only the caches. A leader needed up to 700 MiB more, and an operator had to guess how much. Direct I/O makes that worse, because the kernel has no page cache left to shrink. The first build with direct reads was killed for lack of memory within a minute.

## The budget

A leader's setting now also covers RocksDB's indexes, filters and write buffers, and the replay buffer. A leader with little memory gives it to the indexes first. Its cache of items comes last, because with clients that route, that cache answered only 0.3% of the misses in
`make bench-disk`. With no setting, a node takes half of the machine's memory or of its control groups' limit, whichever is least.

## The allocator kept freed memory

The budget alone was not enough. A leader that was set to 128 MiB still reached 555 MiB in a bulk load, and was killed. RocksDB's own counters explained about 120 MiB. We first guessed that the queues of writes held the rest, but most of it was memory that had been freed and that the allocator had kept.

The table shows the leader in the first 15 to 18 s of `liana bench load --users 330000`, set to 96 or 128 MiB. Each is one run on a virtual machine of 8 cores.

| Allocator | Peak resident, MiB | Heap after the load, MiB |
|---|---|---|
| mimalloc, as it was | killed | |
| Returning memory after 10 ms, and not after 1 s | 422, and killed later in a whole load | |
| That, without huge pages | 337 and 437, in two builds | 252 |
| That, and collecting more often or reclaiming pages across threads | 431, 439 | 228, 253 |
| **jemalloc, with a background thread and a decay of 1 s** | 347 | **110** |
| The same with a decay of 100 ms | 336 | 100 |

No option made mimalloc return the memory that an idle leader no longer used. We believe that those pages belonged to threads that had gone to sleep, such as RocksDB's compaction threads, but we did not prove it. jemalloc's background thread returns memory on behalf of sleeping threads. In `make bench-disk`, the 140 MiB that this saves go to the
followers' caches.

**The cost of the change is small.** mimalloc asked for huge pages, and jemalloc does not. On hits alone, over a cache of 600 MiB, three runs gave 244,000 to 302,000 renders/s with jemalloc, and 210,000 to 310,000 with mimalloc, so the difference was within the noise. jemalloc with `MALLOC_CONF=thp:always` gave 343,000 to 402,000, but it took
more memory and gained nothing on the disk benchmark. Followers [now use huge pages](waking-threads.md#the-followers) where memory is plentiful.

## Bounding the queues

In a bulk load, writes in flight still took a leader about 280 MiB over its setting, and a follower up to 170 MiB. Those queues were bounded, but their bounds did not depend on the setting. That killed the leader in one of seven loads of `make bench-disk`. We first capped the benchmark's loader, which helped no other client.
Now [every queue](../docs/operate/memory.md) has a bound, and the bounds for clients' commands, writes and proposals follow the setting. While listing the queues, we found three that had no bound at all:

- A connection kept up to 2 MiB of empty buffers after one large reply, and the budget counted only the bytes that were in use.
- An HTTP answer was counted only after it had been copied twice.
- An answer of 64 MiB was in memory several times over, on the leader and on the follower, for each connection that asked for it. It is now sent [in pages](fair-shares.md).

A follower slows busy connections before it closes any. They divide a part of `--client-memory` among them, and TCP's flow control holds their clients back.

**The budget for proposals was a disappointment.** It hardly changed the leader's peak in a bulk load: 341 MiB before, and 343 and 322 after, with a setting of 96 MiB. So with a capped loader, that peak is not in our queues. We suspect RocksDB's write buffers and compactions, and memory that is freed but not yet returned, but we did not profile it. The peak does not limit the caches
of `make bench-disk`, which are empty during the load. While it serves reads, that leader holds about 185 MiB.

## How much the followers gained

We gave each follower 236 MiB, of 768 MiB for the three nodes. Five minutes at twice the highest rate killed nothing, but one follower reached 329 MiB, which left only about 30 MiB spare.
We then made followers read half as far ahead on a busy connection, and tried 228 MiB. That was a wrong guess. In the next overload test a follower was killed, though both held only 260 MiB of anonymous memory.
The leader had risen from its usual 160 MiB to 226, for a reason that we have not found. So the followers now have 208 MiB, where they had 200.
