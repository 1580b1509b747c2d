# Chance differences in the misses moved shards back and forth

**Status: fixed.** Chance still wins in about one period of a hundred, in the worst case that we could build.

**How it showed.** Seeds 440003753, 440012953 and 440018653 at d3a02707, and `--controller` seed 1246, said that the config was "stuck". We first read that as a repair that never ends, or a returned leader that still counts as away.
Both were wrong. The absent leader had been destroyed, and its repair took a few seconds. Then shards changed leaders every 6 to 30 s, so the config never rested.

**Cause.** Six shards cannot be even on four leaders, so every period ends with a search for better places. The odd shard goes to whichever leader had fewer misses, and in five seconds those differ by chance by more than the 5% that a move must gain.

**Fix.** The controller works out what the planned moves would have gained in each sample of the period. If the net gain is under five standard errors of those, the gain in misses does not count. Gains in bytes and primaries still do.

The table is from `chance_differences_between_a_few_misses_rarely_move_a_shard…`, which is deterministic.

| Standard errors demanded | 0 | 3 | 4 | 5 (chosen) | 6 | 7 |
|---|---|---|---|---|---|---|
| Balancings in 1,000 periods of pure noise | 738 | 65 | 24 | 8 | 7 | 1 |
| The test of a shard that is too hot passes | yes | yes | yes | yes | no | no |

Subtracting the errors from the whole gain did about as well (38 at three, 10 at four), but would let unsteady misses veto a balancing of bytes. [A higher floor under the counts](../fleet-trial.md#three-ways-in-which-shards-did-swing) had hidden real differences.

**Cost.** In a region that is always uneven, a new load that begins well into a period may wait for the end of the next.

**Tests.** That unit test, `bytes_are_balanced_however_unsteady_the_misses_are`, and the story `chance_differences_between_a_few_misses_do_not_swing_a_shard`, which catches *chance-moves-shards*.
