# A moving shard stayed without a primary, if its new voter was rebuilding and had the longer log

**How it showed.** [Damage seed 40703266](../bugs-found.md#two-damage-seeds-that-still-fail).

**Cause.** A rebuilding voter campaigned only if both sets of the joint consensus had an intact majority without it. But the votes are counted by the outgoing set alone, which holds every committed entry.

**Fix.** The decision to campaign uses the same set as the count. The candidate still needs every vote, so no election counts that did not count before.

**Test.** `an_incoming_sole_voter_that_is_rebuilding_is_elected_if_it_has_the_longer_log`.

**Cost.** None.

**Review.** A reviewer ran 56 variants of the story, with other lengths of the unsynced write's head start, and a restart of either voter up to 3 s later. Each elected a primary and took a write. On real processes, three moves of sole voters finished although both ends were killed, and lost no write.
