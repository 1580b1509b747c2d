# The placement of a keyed add could expire before the key of the write that followed it

**How it showed.** It was found by reading [the fix that places such adds](keyed-add-homed-elsewhere.md), and confirmed by a unit test. An attempt is placed, and then refused by the chosen shard, which does not use up its key.
Minutes later, after a home has moved, another attempt follows the old placement and takes effect. The placement then expires, so a retry seconds later is placed on another shard, and makes a second object.

**Cause.** A placement was filed once, at the first attempt, and the key only at the attempt that took effect.

**Fix.** The key shard files the placement anew whenever it answers an attempt with it.

**Test.** `a_placement_lasts_as_long_after_each_attempt_as_a_key_does`.

**Cost.** One small row for each retry of a placed write. Placements exist only in format 10.

**Review.** A reviewer had 80 keyed adds refused on real processes, moved a home, made them after 280 s, restarted the key shards' leader, and retried through another follower after 565 s. Each retry got the first id and version.
18 of the objects were made on a shard that had left the region since their refused attempt, as their placement required.
