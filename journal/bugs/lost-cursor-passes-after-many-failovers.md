# A lost cursor passes once 256 failovers have followed its version

**How it shows.** Every voter goes back to an old disk, and a fast clock had dated a lost change. After a failover, a new change gets the same version. The lost position gets `TRIMMED` [for its stamp](lost-cursor-passes.md),
but passes after 260 more failovers. The story does not wait for that chance: it joins the new change's id to the lost change's stamp.

**Cause.** A shard remembers the terms that followed a restart of most voters, but only the last 256 others. A position whose term is forgotten is not checked, since valid cursors would otherwise get `TRIMMED`.

**Attempt.** `forget_old_terms` forgot only the ordinary terms from before the first restart. The story then passed, and the valid position was still accepted.
But nearly every shard has had such a restart, so it would keep up to 65,536 terms. That is 2 MiB on every node, in a row that each new term rewrites. The case would also return after that many terms.
So it would burden every shard at each term, only to postpone a rare case, and it is not merged.

**Fix.** Every ended term already has a row on the disk, so a position whose term has left the memory gets its stamp from there. That costs one seek for each such request, even of a consumer that has caught up.
The entries of such a term are still sent without stamps.

**Test.** `a_stamp_shows_that_a_position_is_lost_after_hundreds_of_failovers`.
