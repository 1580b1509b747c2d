# The locks of large isolated blocks took a leader far past its memory

**Status: fixed,** in every format.

**Who found it.** An independent test of transactions.

**How it showed.** In [the reproduction](../../testing/defects/blocks/locks_exhaust_leader.py), 300 clients each keep one isolated block of 1,000 links in flight, with no contention. A leader with `--memory 256MiB` passed 2,000 MiB.

**Cause.** A write counted as its few dozen bytes in the log, although its five locks took kilobytes. The limit was also for each shard.

**Fix.** Locks are smaller, and primaries admit blocks by [one budget for the node](../bounded-blocks.md#one-budget-for-locks).

| Shards | Peak in MiB | Blocks made in 25 s | `OVERLOADED` | Other errors |
|---|---|---|---|---|
| 20 | 145 | 475 | 1,849 | 0 |
| 255 | 152 | 72 | 2,123 | 0 |
| 1,024 | 314 | 6 | 2,139 | 12 |

Each is one run on four cores of a shared machine. On 1,024 shards, such a block has about 2,000 pieces, and even one at a time can outlast its deadline.
The same test had also seen a flood of 500 clients with 100 links each make no block at all on 240 shards, since every attempt timed out. It now made 420 in 20 s.

**Test.** `a_flood_of_large_isolated_blocks_keeps_a_leader_within_its_margin`, in which the old program reaches 1,116 MiB.
`isolated_blocks_that_grow_when_they_get_their_locks_keep_a_leader_within_its_margin` covers retypes and merges. An independent test of the first fix found that [merges were not counted](../../testing/defects/blocks/isolated_merges_exhaust_leader.py), and that [stuck locks refused healthy shards' blocks](../../testing/defects/blocks/stuck_locks_refuse_healthy_shards_blocks.py).

**Cost.** The budget does not grow with `--memory`, since it is part of the margin. So a burst of the largest blocks that the old program made can now be shed in part: of eight on 255 shards in three regions, one or two got `OVERLOADED`. Their charge has since been cut to a third, and all eight were then made in each of three rounds, in 2.2 to 2.9 s.
A node holds about 15 of the largest blocks on 20 shards, about 300 that each retype a link with an inverse, about 40 whose merges wait for the disk, or several thousand small ones, and further ones wait at their followers. While a shard has locks, its primary works out each write's locks once more.
