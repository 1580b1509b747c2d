# In a region that is cut off, a scan is refused or goes back

**This is open.** Found by a review of the limits in the manual.

**How it shows.** A new scan gets `UNAVAILABLE`, although it has no option. A scan that had entered its shard before the fault goes on from the region's older replica, and shows an object as it was before the version that its connection has read.

**Cause.** A scan enters each shard as a `FRESH` read does. Its later pages are bound by its cursor and by the connection's writes, but not by what the connection has read.

**No fix has been tried.** The refusal follows from the contract, which demands every item that was acknowledged before the first call: a region that is cut off cannot know them. But promise 7 does not except scans.
For promise 8, each item of a page would have to be checked against what the connection has seen, and noted there. The older object is still as new as the scan's own promise demands.

**Expected failure.** `a_region_that_is_cut_off_answers_a_scan` and `a_scan_shows_no_older_object_than_its_connection_has_read`.
