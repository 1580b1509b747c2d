# When many followers came back at once, their replays made the leader close connections

**It is fixed.**

- **How it showed.** In `replays_overflow_connections.py`, 32 followers miss 120,000 small changes and come back together, as after the loss of another leader. With small socket buffers, the leader closed 71 to 138 healthy connections,
  and the followers were stale for up to 9.2 s. Before [the connections shared their bound](stalled-followers-exhaust-leader.md) that took 3 to 4 s, and 1.3 GiB.
- **Cause.** Each follower had a budget of 8 MiB of replays, and small changes were always sent. Seventeen budgets are more than all connections may now buffer. A follower whose connection was closed asked for the same again.
- **Fix.** The replays have [a common budget](../../core/leader/src/streams/replay_pacer.rs) of 48 MiB. Beyond it, a replay has one invalidation for each item that has changed. The same run closes nothing, takes 1.3 s and peaks at 372 MiB.
- **Test.** `the_replays_of_many_followers_fit_in_one_bound_and_still_name_every_item_that_has_changed`, which failed without the fix.
- **Cost.** After so large a failover, the next read of an item that has changed is a miss. No format changes.
- **Not chosen.** Making a replay wait for the common budget. A few slow followers could then keep the others stale.

**Review.** An independent reviewer made every replay name only its items, and ran 200 seeds. None failed.

**Review.** With every replay forced to be invalidations, 400 seeds and 150 seeds of damage passed. Followers of this release and of a2adec98 then lost their connections 22 times, while objects, links and link types were written.
In 457,000 reads none went back or missed its own write, and nothing stayed stale. Without the forcing, 90 followers each missed 200,000 different items, which cannot be merged, and no connection was closed.
The test failed without the fix. By reading, a follower keeps its part of the budget only while it is congested, so stalled followers can cost the others misses, but no delay.
Also by reading, an invalidation is not [kept](../../core/follower/src/fallback/kept_items.rs) for a fallback, so a cut that follows at once may refuse more reads of the items that the follower has just written.
