# A region that was cut off refused written objects that it had evicted

It was found after [an earlier fix](cut-region-refuses-written-items.md).

**How it showed.** In `cut_region_refuses_http_after_others_writes.py`, new HTTP connections were refused 40 of 40 objects that their follower had written and then evicted.

**The fix.** An HTTP read must see all that its follower has acknowledged, so the older copy is no answer. The same 16 MiB now also keep the newest state of each written object.

**The test.** The story `after_a_fallback_an_evicted_object_is_answered_as_it_was_written_and_never_older`, which failed without the fix.

**The cost.** One copy of each object that is written while the stream is remote. Once the 16 MiB are full, evicted items are refused as before.
