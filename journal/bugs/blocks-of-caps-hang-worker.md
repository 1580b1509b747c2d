# Blocks of adds with `KEEP` stopped a leader's worker for a minute

**Who found it.** It was a suspicion: large blocks of `KEEP` and `LINK.INCR` had once got `UNKNOWN` with no fault.

**How it showed.** A standalone server on three cores had a list of 640,000 links. 32 clients each sent two blocks of 1,000 adds with `KEEP 500`. Two of the 64 succeeded, and the others got `UNKNOWN` or `UNAVAILABLE`.
So did nearly all of the 320 blocks that followed, with or without `KEEP`, unless they were shed. Blocks of increments alone, or of `KEEP` on short lists, did no harm.

**Cause.** Each such add deletes 16 links, and every third searches for the list's end, so a block takes about a second. The follower's write window counts it as one write, and the shard by its 50 KB. So the shard logged far more than it could apply in time.

**Fix.** A shard with 2,000 undecided adds with `KEEP` in blocks refuses further such blocks and parts, and takes every other write. The follower sends them again, or answers `OVERLOADED`.
In the same load, 55 of the 64 then got `OVERLOADED`, and all of the next blocks of increments succeeded. Six still ended in `UNKNOWN`: the load is ten times what the shard can carry, and a block may be admitted with only 1.4 s left.

**Test.** `a_shard_with_thousands_of_undecided_caps_refuses_only_further_caps`.

**Cost.** A shard takes about 2,000 such adds in the time of one commit, also if their lists are short.
