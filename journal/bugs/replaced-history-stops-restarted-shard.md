# A replaced history stops a recovered shard whose voter has restarted

**Status: impossible to fix.** The test is `outbox_numbers::a_replaced_history_does_not_stop_a_restarted_shard_once_the_clock_has_passed_its_id`.

**How it shows.** A shard is recovered with a clock that is 200 s ahead, and again with a right one. Its voter restarts, and a cursor of the first history returns after the clock has passed that history's id. The shard refuses until it is recovered once more.

**Cause.** The cursor could as well show a later history that was lost. [The earlier fix](replaced-history-stops-shard.md) gives both executions, and [a reviewer agrees](outbox-numbers-used-again.md#review-of-the-probes).
