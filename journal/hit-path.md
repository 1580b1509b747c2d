# Making a cache hit cheap

## The problem

When every read was a hit, the first version served 160,000 to 170,000 renders a second on one core. That is about what Redis does with blobs that are already serialised.
The profile showed two costs. One inlined function waited for memory, with three processor cache misses for each item: hashbrown's control bytes, its bucket, and the entry. And `memmove` was called for every number in a reply.

## The first round of changes

| Change | Why it helps |
|---|---|
| Our own hash index, with buckets of eight bytes | A lookup touches one cache line of the index instead of two. We can also compute that line's address to prefetch it, which hashbrown does not allow. |
| Parse up to 24 items and prefetch their buckets, then prefetch their entries, and then answer | The waits for memory overlap, even across pipelined commands. |
| Write digits eight at a time, directly into the reply | A render's replies contain about a hundred numbers. |

We measured the changes only together, on one quiet machine, with `liana bench hits`, a million ids, and two or three runs each. The figures are renders a second.

| | 16 connections with 16 renders in flight on each | 64 connections with 1 |
|---|---|---|
| Before | 161,000, 170,000 | 78,000 |
| After | 296,000, 296,000, 372,000 | 98,000 |

With one render in flight on each connection, seven tenths of the time is spent in the kernel.

## The second round of changes

We were still just short of our targets against Redis. We timed one session alone, with no sockets, on a million ids. We did so once with the uniform render of `liana bench hits`, and once with the feed benchmark's mix of reads and sizes.

| ns for a render, best of seven | Uniform | Mixed |
|---|---|---|
| Before | 2,380 | 3,030 |
| Take digits from a table, four at a time, and build errors outside the hot code | 1,740 | 2,570 |
| Also remember each item's bucket, and prefetch the whole of its entry, three items ahead | 1,560 | 2,370 |

Batches of 64 items changed nothing. Fat LTO with one codegen unit ranged from 5% better to 2% worse, so we did not take it. Most of the remaining wait is at the prefetch instructions themselves, probably for the page tables.

**With one render in flight on each connection**, the follower made a system call between each command and the next. It now reads 32 sockets first, and then runs their commands. In four noisy runs each, 64 connections with 1 render each went from a median of 103,000 renders a second to 119,000.
Before that change, a fifth of the time went to waking the clients' threads, and nothing here reduces that cost.

**With misses**, a connection always has some reply pending, so its output is in several pieces. Every reply was copied once more to join the pieces, which took 6% of a follower's CPU. The pieces are now sent from where they are, with `writev`. We did not time that change by itself.

**The result on the feed benchmark was disappointing.** The table of digits and the prefetching hardly showed there: 14.4 µs against 14.3, side by side, though other changes had gone in between the two builds. In that benchmark a follower waits for cold memory and for the kernel, and not for the formatting of digits.

[A third round](lean-follower.md) followed that lead.

## What we did not do

Caching replies in serialised form would remove the formatting altogether. But a link would then take about 40 bytes instead of 19. Under real traffic, memory buys cache hits, which are worth far more.
