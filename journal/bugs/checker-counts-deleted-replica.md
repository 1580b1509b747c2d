# The simulator took a replica that had been deleted for a survivor

**Status: the check was wrong, and has been replaced.** The store is unchanged.

**How it showed.** Damage seed 151000972 ended with "the best copy is gone".

**Cause.** A shard had moved, and its former voter [rightly deleted](moved-replica-was-last-copy.md) its replica. 18 ms later, all three new voters lost their disks. The check listed the survivors from what each disk had synced, and a sync took 30 ms, so it still saw that replica.

**Fix.** [The check](../../testing/sim/src/scenario/damage/loss_checks.rs) leaves out a replica whose every row had been deleted before the damage, unless its leader restarts with the damage. A deletion after the damage fails as before.

**Test.** The seed is in `damage_seeds_that_once_failed_pass`.

**Review.** The check was wrong. The trace has the move's end at 5.292 s and the damage at 5.310 s, so the replica was not the last copy when it was deleted. The new check leaves out only a replica that has no row before the damage, and is as strict for every other.
