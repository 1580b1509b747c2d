# The check of the promises rejected two right answers around a long pause

**Found by** [the final check](../final-check.md), in the profile `marathon`, seed 527563. Both are mistakes of the checker, and are fixed.

**How it showed.** Twice, a region was paused for 150 s. Afterwards 76 commands on 64 connections got no answer, because their connections were closed. During one pause, two writes with a forged token got `UNKNOWN` from that region's proxy.

**Cause.** A follower that has not run for 30 s [must close each open connection at its next write](frozen-follower-repeats-once-write.md), and the checker did not know that. Every one of the 64 had been opened before the pause ended, and had sent a write.
A proxy passes a write's token on unjudged, so it cannot know the outcome while none of its followers answers. The checker allowed that only for a retype.

**Fix.** A closed connection is allowed only if it was open during such a pause of its own follower, and had sent a write that was unanswered at the pause's start or came later. `UNKNOWN` is allowed for a bad token only from a proxy whose followers are all paused or dead.
Another check still demands that such a write never appears.

**Cost.** Those two cases are no longer reported.

**Test.** No lasting one. The same history was judged again: 78 violations became none, and a closed connection that was then planted in it, outside any pause, was reported.
