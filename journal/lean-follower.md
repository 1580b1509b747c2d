# A leaner follower

## The problem

At d155d02d a follower spent 10.6 µs on a render of the feed benchmark, where the floors of its steps add up to 3.5. A lookup took 270 ns, and a tight loop over the same memory takes 25.
[The earlier rounds](hit-path.md) had timed one session with warm processor caches. In the feed benchmark, replies flush a core's cache every millisecond, so **whatever is not used in every batch costs a wait for memory, and another for the page tables**.

## How we measured

Two clusters ran at the same moment on four cores. Each had a leader of d155d02d, and a follower with one thread and 109 MiB, which is half of a benchmark's region (`liana bench run --users 24000 --route --connections 2 --rate 33000`, or up to 40,000).
The figures are the follower's µs for a render, in three consecutive windows of 3 s. The builds had no link-time optimization.

The machine was busy with compilers. One build cost from 7 to 13 µs at different times, and two equal builds differed by up to 3% side by side. So small changes are judged by their shares of a profile.
We discarded the totals of about half the pairs, in which the followers shed load for lack of a core.

## What each change gained

| Change | Without | With |
|---|---|---|
| Segments from huge pages, and none for the heap (79c00267) | 9.3, 9.2, 10.0; 175 MiB resident | 9.9, 9.8, 10.5; 154 MiB |
| Each step of a lookup for 64 items at once (8cf40fd7) | Probing and prefetching take 17% | 7% |
| A read parsed in one pass (080da3e4), if every read hits | Parsing takes 13% | 8% |
| Digits from a table of 4 KB, not 40 KB (c083ebdb) | Waits for the table take 2.5% | Not timed by itself |
| A token checked only against the shards that it names (e8a84f10) | 11.3, 11.4, 11.4 | 11.2, 11.1, 11.1 |
| A miss's job in one box (341feb02) | The table of fetches takes 1.9% | 1.1% |
| **Those six**, with computed digits | 11.1, 11.8, 11.7 | **9.3, 9.8, 9.9** |
| Waking every 3 ms, and holding misses for 9 (19f4bf41)¹ | 9.2, 9.4, 9.5; the leader 19.2, 19.2, 18.2 | 8.8, 9.0, 8.9; the leader 17.3, 16.2, 16.2 |
| A packet's fills load their buckets, subscriptions and jobs together | Those waits take 4.8% | 3.7% |
| Headers of 12 bytes, a fuller index, and no padding for objects² | 0.318 and 0.994 | 0.301 and 0.968 |

¹ With its threshold lowered to this rate. The median render went from 9 ms to 12, and p99 from 29 to 45. A closed loop with tickets, misses and few requests in flight cannot go far beyond 450,000 hits a second for each thread, where the longer waits begin.
² Misses for a render, at the sizes of `make bench` and `make bench-disk`, when the benchmark's planner is replayed against the cache alone.

With every change but the longer waits, one pair gave 16.1, 15.5, 15.6 against 23.0, 22.0, 21.8 for d155d02d. The machine was then at half its usual speed, and both followers shed load, so we trust that ratio less.

**Huge pages alone made the follower slower**, although a trial had gained 3%. That trial had left the heap's huge pages on. We turned them off, because they kept 25 MiB of freed memory resident, and so the index lost its own.
A bucket's prefetch then took 48 ns. That showed the real defect: a prefetch does not retire until its address is translated, so prefetches that lie between the parser's instructions wait one after another. In a loop of their own they overlap.

We had believed that [such a mapping could not shrink without unsafe code](waking-threads.md). But the index knows segments only by number, so the last page's segments can be copied down, and the page unmapped.

## What lost

**Remembering verified tokens** (in 080da3e4, removed by 138928aa). Decoding and signing took 2.7% of the profile. Finding the token in a table of 1,024 took 3.9%, nearly all of it in waits for the slot and the text.
Much of a token's cost had been in checking it for each item, and a filter of 64 bits now skips that. It keeps no state, so a fallback has nothing to drop.

**Computing digits without a table** (a3d357e1). It made no visible difference to the feed benchmark's total, and answering took 15% longer when every read hit. Alone, with warm caches, a link took:

| Four digits from a table | Three | Arithmetic within a word | SSE2 | No conversion at all |
|---|---|---|---|---|
| 13 ns | **16** | 20 | 22 | 5 |

**Holding misses for 15 ms** gained nothing over 9: 7.8, 8.0, 8.4 against 7.9, 8.1, 8.6, and the leader's cost did not fall. It also made the follower shed, since a held miss looks like a slow one.

**Taking 256 KiB from a client in one iteration**, in place of 32, gave 8.0, 8.1, 8.4 against 8.2, 8.3, 8.7. That is near the noise, and a greedy client would hold up its neighbours for longer.

**Batching at low rates.** Three regions of one leader and two followers ran side by side, once, with a write for every 100 reads. Trial builds made the delays unconditional.

| All nodes' µs for a render, and its median in ms | At 1,600 a second | At 4,000 |
|---|---|---|
| **No delays** | 248, 1.1 | 137, 1.2 |
| Misses and writes held for 5 ms | 231, 1.2 | 113, 1.0 |
| Wake-ups 1 ms apart as well | 188, 3.9 | 91, 4.3 |

That saves a quarter to a third, where we wanted half. It would also slow every client that waits for its replies, and a follower [cannot tell those apart](batching-by-load.md#which-clients-may-be-made-to-wait).

**Caching only 12 links of a long list**, unless more are asked for, gave 0.303 misses for a render against 0.301.

**Sending an id's small lists with each fill** was not built. A model gave 3% fewer misses in memory and 7% from disk. But each further list must be read, sent, subscribed to, inserted and evicted, which we put at 1 µs or more.
Even one such list for each fill would cost about as much as those misses do.

## What remains

We wanted 5 µs, and **the ratios above suggest 8 to 8.5**. These shares are from the follower that took 8.9 µs at 19f4bf41.

| µs for a render | Now | Floor |
|---|---|---|
| Parsing | 0.7 | 0.4 |
| Tokens | 0.3 | 0.1 |
| Looking up, encoding and copying | 2.9 | 0.8 |
| The kernel | 1.9 | 1.3 |
| Misses, changes, writes and the rest | 3.1 | 0.9 |

`USERS=150000 RATE=60000 FLOOD=20 GENERATORS=1 benchmarks/disk.sh` killed no node in its one run. The followers held at most 268 MiB with caches of 208, and the leader 262 with a setting of 96.
Each figure includes about 29 MiB of the shared program, so their peaks leave only about 30 MiB of the 768.

The profile is now flat. The index still lies in small pages, and a miss still takes four allocations: its job, its command's text, its state and its reply.
