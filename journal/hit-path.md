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

**Not done.** Keeping replies already serialised would remove the digits altogether, but a link would take about 40
bytes instead of 19, and in the real job memory buys hits, which are worth far more.
