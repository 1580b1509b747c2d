# A plan that waited for a shard kept a proxy's other wide plans waiting

**Found by** an independent test of [the proxy's budget](../proxy-budget.md), whose commit 321a7ede had caused it.

**How it showed.** Slow readers held half of the memory, and three plans of 300 ids waited for a shard that was cut off. Other clients' plans of 300 cached ids took 3.5 s, and some were refused.

**Cause.** Without memory to spare, a thread ran one round of over 200 ids at a time, however small it was, and however long it waited.

**Fix.** Such rounds [share an eighth of the memory](../../tools/proxy/src/budget.rs), by their ids. A round stops counting there once a part has waited for a second. The slowest of those plans now takes 6 ms.

**Test.** `rounds_that_wait_for_a_shard_keep_out_only_those_that_do_not_fit_beside_them`, and `limits/stuck_plan_starves_others.py`. Neither reaches the rule of a second.

**Cost.** Wide rounds may take an eighth of the memory when none is to spare, and as much again for each second in which they are stuck. A round that does not fit beside the stuck ones still waits for a second or more.
