# A repair brought back a one-sided link that was deleted between two recoveries

**Status: fixed,** unless [the two recoveries seem to be one](repair-takes-two-recoveries-for-one.md).

**Who found it.** An independent test of [the repair that does not guess](repair-guesses.md), with a random checker that models both shards.

**How it showed.** A shard loses an add, and is recovered. Before a repair has passed, a client deletes the link. The other shard loses that delete, and is recovered. `liana check --repair` brought the link back, and exited with 0.

**Cause.** The saved copies show which side was the later at each shard's first recovery. The repair took that as still true unless the outdated side showed a later write. But a delete of a side that is already missing leaves no version and no row in the feed.

**Fix.** [One rule](../../tools/data/src/check/survivors.rs): a shard that has been recovered after the other may have lost a later write, so it prevails only where the outdated side shows that there was none.
A side that exists can show that, by its list's version or by its shard's feed. A missing side never can, so its link stays undecided. [A repair's own add](repair-deletes-link-that-it-had-repaired.md) falls under the same rule.

| Not chosen | Why |
|---|---|
| To distrust only a shard that has been recovered twice | One recovery of each, at different times, is enough. The test has both cases. |
| To distrust every recovered shard | No lost add would come back after `liana recover --restored --all`, which stops all shards before it recovers any. |
| To record which shards one command has recovered, or a delete that finds nothing | Either is exact, and either changes a format. |

**What it still assumes.** Nothing records a command, so recoveries count as one while their histories begin within three seconds of each other, by the leaders' clocks. A slower command only leaves links undecided.
The old mistake needs a shard to serve, go back to old disks, restart and be recovered within those seconds plus the clocks' skew, or while other shards are being recovered without a pause.

**Cost.** If two shards are recovered at different times with no successful repair between, the adds that the first has lost need the operator, or `--guess`, which restores them. So do those of an outdated shard that is recovered twice. No format has changed.

**Tests.** `a_repair_does_not_revive_a_one_sided_link_that_was_deleted_between_two_recoveries` fails with the old program, as does `repair_revives_link_deleted_between_recoveries.py`.
Four tests in `recover.rs` had demanded that a lost add come back after separate recoveries, from the same two shards that this bug leaves. They now demand that exactly those links be named and left alone.
