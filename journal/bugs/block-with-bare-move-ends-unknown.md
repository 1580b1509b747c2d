# A block that retypes an unrepaired link and writes it again ends in `UNKNOWN`

**It is open.** Nothing is lost.

**Found by** `liana-sim --damage --seeds 298`, at 0d801d7e. Changes to the follower's timing had given that seed a new run.

**How it showed.** Long after the recoveries, a block retyped a link, added it again and retyped it again. It got `UNKNOWN` after 0.3 s, with no fault.

**Cause.** The trace has a confirmation with a [bare move](../../core/state/src/moves.rs) just before that reply. By reading, the other shard lacked the link, and asked for its data, which the block had replaced by then. A leader acknowledges no write whose move may have gone without its link.
That rule is [older](suspended-former-primary-acknowledges-retype.md) than those changes. The simulator records a repair without making it, so its links stay one-sided.

**The fix to try.** Hold the reply until the destination has the write that replaced the data, and then acknowledge it. Nothing has been tried.

**Test.** `a_block_that_retypes_and_rewrites_an_unrepaired_link_is_acknowledged` is an expected failure.
