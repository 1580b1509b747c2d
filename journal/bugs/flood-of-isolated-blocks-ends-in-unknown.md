# A flood of isolated blocks admitted some too late to finish

**Status: fixed,** in every format.

**Who found it.** An independent test of transactions.

**How it showed.** In [the reproduction](../../testing/defects/limits/flood_of_isolated_blocks_makes_none.py), 500 clients each keep a block of 100 links in flight, on 240 shards. At first none was made.
[The budget for locks](../bounded-blocks.md#one-budget-for-locks) ended that, but 25 blocks in 20 s still got `UNKNOWN`.

**Cause.** A block that the budget had turned away was sent again until it had 1.4 s left, although a busy leader took longer than that for it.

**Fix.** A follower [remembers](../../core/follower/src/writes/block_times.rs) the longest that such a block has lately taken. It sends another again only while that has half as much more left, and otherwise answers `OVERLOADED`.

| Blocks made in 20 s | By 500 clients | Their `UNKNOWN` | By 12 or 20 clients, of whom none is refused |
|---|---|---|---|
| Before | 736 | 25 | 807 |
| After | 678 | 0 | 883 |
| After, again | 790 | 0 | 777 |

Each is one run on four cores of a busy machine, which the clients shared. So the flood made 77% and 102% of the unrefused rate, where the aim is 80%.
With blocks of 1,000 links on 1,024 shards, 300 clients had 29 made in 25 s and no `UNKNOWN`, and a lone client had 30. That run had [the deadlines](contended-blocks-end-unknown.md), but not yet this fix.

**A failed attempt.** A margin of 300 ms over the longest time left one `UNKNOWN` among the story's 86 replies.

**Test.** `a_block_that_has_waited_for_a_leaders_budget_is_not_admitted_too_late_to_finish`.

**Cost.** A flood's refusals come sooner, so clients that retry at once send three times as many blocks. After a slow spell, a shed block gets few retries for up to about half a minute.
