# After a fallback, an object that a write had found absent was refused

**Status: fixed.**

**How it showed.** In `copies`, seed 812129, a region that was cut off refused an object over HTTP. Another client's merge through the same follower had found it absent, and the region's replica still had it.

**Cause.** The writer and every HTTP connection must see what that merge found, so the replica's copy is no answer. The follower [keeps the state](cut-region-refuses-evicted-objects.md) of each object that it writes through another region, but not an absence, which has no version.

**Fix.** It [keeps an absence too](../../core/follower/src/fallback/kept_items.rs), with the last watermark at which its stream showed it. That answers any reader who needs no later version.

The write's own reply would not do. A retry with `ONCE` repeats an old result, and a block may create the object again, so the reply does not say at which version the object was absent.

**Test.** The story `after_a_fallback_an_object_that_a_write_found_absent_is_answered_as_absent` failed without the fix. `after_a_fallback_an_evicted_object_is_answered_as_it_was_written_and_never_older` expected a refusal of an object that its reader had seen deleted, and now expects the absence.

**Cost.** None. The object is still refused if it was not cached when the write was acknowledged, and the partition came within a round trip.

**Review.** Nothing was found. In 260 orders of a delete, puts from two regions, reads by two connections and evictions before a fallback, the simulator's model accepted all 1,036 answers, and 4 reads were refused.
