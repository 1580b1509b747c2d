# A short read across deleted links waited behind deep reads

**Status: fixed.**

**Found by** an independent test of [the fix for reads of a cleared list](reads-of-cleared-list-stop-leader.md), which had caused it.

**How it showed.** One client read ten links across 1,100 deleted ones, while sixteen others paged deep into another list. Its median was 277 ms, and 910 ms on a busy machine. It had been 1 ms.

**Cause.** A read that gives up at 1,024 deleted rows was queued again with the long walks. It then waited for all of those that had come before it, and for their one thread.

**Fix.** Such reads have their own [queue](../../core/leader/src/reads/queue.rs) and thread, with the same limits as the long walks. The median is 1 ms again.
Letting them go first in the common queue would not have done, since one walk that is already running can take seconds.

**Test.** `a_short_walk_among_deleted_links_starts_while_long_walks_fill_their_queue`, and `reads/short_read_waits_behind_deep_reads.py`, which printed `DEFECT` before the fix and `held` after it.

**Cost.** One more thread, and up to 256 more waiting jobs for each worker. Floods of both kinds at once now take two cores, and not one.

**What remains.** Reads across deleted links still wait for each other, so a flood of reads of a list that is being cleared delays this one too.
