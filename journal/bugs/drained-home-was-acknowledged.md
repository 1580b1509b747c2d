# `HOME` with a drained region was acknowledged, and homed in another

**Status: fixed.** No release had it.

**How it showed.** It was found in the review of an attempt to end [the refusal of such adds](drained-home-is-refused.md). After `liana reconfigure drain c`, `OBJ.ADD ... HOME c` gave an id whose home, by `LOCATE`, was another region.

**Cause.** The attempt counted a home that comes later as kept. But the contract says that the add "creates an object, homed in that region", and knows no other home than the one that `LOCATE` gives.
The add begins after the drain has ended its moves, so it cannot count as made before them. And the home may never come: a drained region can be retired, and so can one that is still being added.
`UNAVAILABLE` says only that the write never takes effect, which is true, and the client can name another region.

**Fix.** A region that is named must be home to a shard at that moment, as before the attempt. The documents say so again.

**Test.** The process test `a_drained_region_is_refused_as_a_home_but_a_retry_gets_its_first_id`, which fails without the fix.

**Cost.** Those adds are refused again.
