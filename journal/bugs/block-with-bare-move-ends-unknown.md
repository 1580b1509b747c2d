# A block that retyped an unrepaired link and wrote it again ended in `UNKNOWN`

**It is fixed.** Nothing was lost.

**Found by** `liana-sim --damage --seeds 298`, at 0d801d7e. Changes to the follower's timing had given that seed a new run.

**How it showed.** Long after the recoveries, a block retyped a link, added it again and retyped it again. It got `UNKNOWN` after 0.3 s, with no fault. So did a single retype that another write followed closely.

**Cause.** The other shard lacked the link, and asked for its data, which the block had replaced by then. So the move arrived [bare](../../core/state/src/moves.rs), and [a leader acknowledged no such write](suspended-former-primary-acknowledges-retype.md), although the link was set right a moment later.

**Fix.** The primary [holds the reply](../../core/leader/src/outbox/replaced_moves.rs) until the destination has every row that the outbox had once the data was replaced. The receipt names that later version of the destination.
An isolated block cannot be the replacing write, since its `Prepare` follows the move through the same outbox.

**Considered.** To look for the replacing write among the held replies would wait less, but it misses the writes of other leaders' clients.

**Tests.** `a_block_that_retypes_and_rewrites_an_unrepaired_link_is_acknowledged` got `UNKNOWN` without the fix. Two stories had demanded that `UNKNOWN`, and now demand the acknowledgment.
One of them, `no_region_acknowledges_a_retype_while_a_courier_has_left_its_link_without_a_side`, now delays the replacing row, and reads the link at the first reply. It catches the planted defect *bare-move-acknowledged-early*.

**Cost.** Such a reply waits for up to one more delivery. A former primary still answers `UNKNOWN`, since it does not deliver its successor's rows.
