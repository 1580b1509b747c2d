# With no fault, atomic reads were refused beside steady blocks

**Status: fixed, but for [two cases](../atomic-reads-that-converge.md#what-stays-open).**

**Who found it.** An independent test of transactions.

**How it showed.** 39% to 72% of `ATOMIC` reads were `UNAVAILABLE`: [reads of 300 objects](../../testing/defects/limits/wide_atomic_read_starves.py) beside 30 transfers a second, and
[reads of two objects that no block wrote](../../testing/defects/limits/full_ledger_refuses_atomic_reads.py) beside wide blocks and a hot counter. The manual excepted two busy lists, and blocks with `OBJ.ADD`.

**The causes.** Each attempt read every item again at its newest state, and so met a new half of a block. And a full ledger forgot blocks while locks as old were still held, so that what every answer needed kept ahead of what any had.

**The fix.** [A read keeps its answers, and raises only those that lag](../atomic-reads-that-converge.md), to the earliest state that will do. A forgotten block counts only against the states that may show it. In the scripts, all of 125 and all of 397 reads are now answered.

**Tests.** In `atomic_reads.rs`: `a_wide_read_is_answered_while_blocks_keep_writing_its_objects`, `a_wide_read_is_answered_although_those_blocks_make_new_objects`, `two_lists_are_read_while_blocks_write_both_without_a_pause` and
`quiet_objects_are_read_while_ledgers_forget_every_block_at_once`. `a_new_object_is_not_absent_beside_the_rest_of_its_block` and the unit test of random races guard the new rules.

**The cost.** Memory for old states, while reads are being repeated. The entry on the design has the rest.
