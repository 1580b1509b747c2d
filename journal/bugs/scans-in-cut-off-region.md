# In a region that is cut off, a scan is refused

**This is open.** Found by a review of the limits in the manual.

**How it shows.** A new scan gets `UNAVAILABLE`, although it has no option. So does a later page, if its connection has read something newer of that shard than the region's replica has.

**Cause.** A scan enters each shard as a `FRESH` read does. A later page [must not go back](scan-goes-back.md), which is judged for the whole shard.

**No fix has been tried.** The first refusal follows from the contract, which demands every item that was acknowledged before the first call: a region that is cut off cannot know them. But promise 7 does not except scans.

**Expected failure.** `a_region_that_is_cut_off_answers_a_scan`.
