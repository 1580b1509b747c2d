# A region that stood in for a drained one lost its own new objects to that region

**Status: fixed.**

**How it showed.** In `drain_misplaces_new_objects.py`, d held c's shards while c was drained. After `undrain`, 10 of the 20 objects that d's clients had added without `ONCE` were homed in c.

**Cause.** A new id went to any shard that was at home in the region at that moment.

**Fix.** It goes to one that will also stay, if the region has any. That covers the shards that a new region is about to take, too.

**Test.** `no_regions_new_objects_go_to_the_shards_that_it_holds_for_a_drained_one` fails without the fix.

**Cost.** None. A region that has only another's shards still puts its new objects on those, where they are homed as asked until the shards leave.

**Review.** `new_objects_stay_in_their_region_through_any_drains_and_moves` checks 12,000 configs on the way through random drains, their ends and moves of homes, which overlap. It found nothing.
