# A plan waits for another region in each of its rounds

**This is open.** Found by an independent check of clients' histories.

**How it shows.** A plan of ten rounds reads a shard whose home is 600 ms away. With `MAXAGE 100`, a follower answers in 0.6 s, and a proxy refuses after 4.8 s. With `FRESH`, the follower refuses too, after 4.6 s. The contract counts both options from the plan's arrival. No answer is too old.

**Cause.** The proxy sends each round as a `READ` with the plan's options unchanged, so the follower counts `MAXAGE` from that round. At a follower, `defer_for_plan` gives every job the plan's options anew. A barrier lowers the demand only of the jobs that waited for it, and its version never returns to the plan, so each round asks for another.

**No fix has been tried.** The proxy could add the plan's age to its `MAXAGE`. A follower's plan could keep each shard's barrier, and demand only that version in later rounds. For `FRESH` through the proxy, a reply would have to name that version.

**Expected failure.** `known/plan_waits_for_freshness_in_each_round.py`.
