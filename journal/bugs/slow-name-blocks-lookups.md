# One slow host name blocks every lookup of a node

**How it showed.** With a lost region's names timing out, a restarted follower elsewhere answered nothing for 20 s, and a leader's new address was never learned
(`slow_name_blocks_every_lookup`).

**Cause.** One thread made all lookups, from a queue that every dial filled with repeats.

**Fix.** Each name has at most one lookup, on its own thread, and at most four each second.

**Test.** `a_name_that_never_resolves_takes_one_lookup_and_holds_up_no_other`.

**Cost.** One short-lived thread for each named peer that is being dialled.

**Review.** The script held again, and the unit test fails once lookups wait for each other.
