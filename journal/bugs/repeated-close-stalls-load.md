# A bulk load stalled if its first `CLOSE` was repeated

**It is fixed.** It was found by reading.

**How it showed.** With the answer to the first `CLOSE` lost, and clients sending isolated blocks, shard 0 stayed closed while the load waited.

**Cause.** The first `CLOSE` of shard 0 does not wait for its locks, since the other shards are still open and their blocks keep taking more. A repeat looks like the later rounds, which must wait.

**Fix.** While it waits for that answer, the command asks for shard 0's status every second, and goes on once that is closed. Nothing changes in the shards.

**Test.** `a_load_goes_on_if_its_first_close_has_to_be_repeated_beside_isolated_blocks`. Its proxy refuses the repeats as the shard does, so that it does not depend on a race.
