# The cost of a hit

**Problem.** The first version served 160,000 to 170,000 all-hit renders a second on a core, about what Redis does
with pre-serialised blobs. The profile showed one inlined function waiting for memory (three cache misses for each
item: hashbrown's control bytes, its slot, the entry), and `memmove` called for every number in a reply.

| Step | Why |
|---|---|
| An index of our own, with eight-byte slots | One line of index instead of two, and its address can be computed, which hashbrown does not allow. |
| Parse up to 24 items, prefetching their slots; prefetch their entries; then answer | The waits overlap, also across pipelined commands. |
| Write digits eight at a time, in place | A render has about a hundred numbers. |

Together, on one quiet machine (`liana bench hits`, a million ids, two or three runs each):

| | 16 connections × 16 | 64 × 1 |
|---|---|---|
| Before | 161,000, 170,000 | 78,000 |
| After | 296,000, 296,000, 372,000 | 98,000 |

The steps were not timed apart. With one render in flight, seven tenths of the time is the kernel's.

## A second round

That left us just short of the aims against Redis. A session was timed alone, with no sockets, on a million ids: once with
the uniform render of `liana bench hits`, and once with the main job's mix of reads and sizes.

| ns for a render, best of seven | Uniform | Mixed |
|---|---|---|
| Before | 2,380 | 3,030 |
| Digits from a table, four at a time; errors built out of line | 1,740 | 2,570 |
| Remember each item's slot, and fetch its entry to its length, three items ahead | 1,560 | 2,370 |

Batches of 64 items changed nothing. Fat LTO with one codegen unit ranged from 5% better to 2% worse, and was not taken.
What waiting is left is mostly at the prefetch instructions themselves, probably for the page tables.

**With one render in flight**, a system call came between each command and the next. Now 32 sockets are read first, and then
their commands are taken. In four noisy runs each, 64 × 1 went from a median of 103,000 a second to 119,000. Before that, a fifth of
the time went to waking the clients' threads, and nothing here changes it.

**With misses**, a connection always has a hole somewhere, so every reply was copied once more to join the pieces: 6% of
a follower. They now go out from where they lie, with `writev`. That step was not timed by itself.

**A disappointment.** On the main job, the table and the fetching hardly showed: 14.4 µs against 14.3, side by side, though
other changes had gone in between the two. There a follower waits for cold memory and for the kernel, and not for digits.

**Not done.** Keeping replies already serialised would remove the digits altogether, but a link would take about 40
bytes instead of 19, and in the real job memory buys hits, which are worth far more.
