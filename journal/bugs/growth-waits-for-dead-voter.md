# A leader that died while three voters became five was never repaired

**Status: fixed.**

**Found by** an independent test of upgrades and changes of the cluster.

**How it showed.** A leader died during `liana reconfigure copies 2`. Its shards stayed in joint consensus, and after the loss of a second leader 36 of 100 writes failed.

**Cause.** [That step ends](former-voters-elect.md) only when all three former voters know of it, or the missing one is being removed. Nothing else happens to a group in joint consensus.

**Fix.** [The step also ends](../../core/consensus/src/replication/membership.rs) without a voter that is away, once the controller has given its vote to another.

We did not build replacing the dead voter among three first. It cannot help a group that is already in joint consensus, and it ends in the same state: five voters, and a former one that knows nothing of them. Any repair that is followed by a growth has always led there.
What keeps two old disks and that voter from electing a primary is that [they must hear every leader](former-voters-elect.md#every-leader-must-be-heard). The small models do not cover this excuse.

**Tests.** `a_leader_that_dies_while_three_voters_become_five_is_repaired`, the planted defect `growth-awaits-replaced-voter`, and `repair_never_ends_while_copies_grow.py`.

**Cost.** No format changes, since only the primary decides this.
