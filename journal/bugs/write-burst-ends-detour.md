# After a burst of large writes, a cut-off region refused unchanged items through a proxy

**Status: fixed for large writes.** More changes than a replay buffer can even name still do it, as [a follower's restart](cut-region-refuses-proxys-clients.md) does.

**Who found it.** An independent test of the limits, with `cut_region_refuses_proxy_after_write_burst.py`.

**How it showed.** One object took 4 MB of writes while a region's leader was cut off. When the whole region then was, a new client of the proxy was refused objects that nobody had written.

**The cause.** The burst pushed everything out of the remote source's replay buffer. The follower's stream opened with no replay, so it had no detour, and knew of no item that it was unchanged.

**The fix.** A full buffer turns its oldest large changes into invalidations before it drops any. A replay could already carry those. The follower then loses only those items, and keeps the rest of its cache too.

**What would not work.** A new detour from where that stream opened says nothing of the changes before it, which the local replica lacks too.

**Tests.** The story `a_burst_of_large_writes_does_not_end_what_a_follower_knows_of_the_other_items`, and `a_change_that_is_too_large_for_the_buffer_costs_a_follower_only_that_item`.
The test of a buffer that is too short used one large write, and now uses many small ones.

**The cost.** Under large writes, a replay with all of its data reaches a quarter less far back.
