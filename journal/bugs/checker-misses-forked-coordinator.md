# The simulator blames a block that a fork has coordinated

**Status: fixed.** The bug was in the checker, and not in the server.

**How it showed.** At d587dc31, damage seed 151004859 reported that a block was acknowledged but never committed.

**Cause.** Shard 2 had been put back to old disks with no surviving witness, so the model no longer followed its log. The block named only other shards, but it followed an earlier block of its connection to shard 2,
which coordinated it. All three of its writes were applied and checked. Only the entry that decided it was unseen.

**Fix.** Such a block is not compared with its reply, as is already so for a block that names a forked shard. The model must still have seen every one of its writes applied, so a block that is acknowledged and lost still fails.

**Test.** That seed fails at d587dc31, and passes there with this change alone. Later changes have shifted what the seed does, so no test in CI stages it.

**Cost.** None.

**Review.** The change was read. It excuses only a block that the model never saw decided, and whose possible coordinators include a fork. A write counts as arrived if an equal one that was registered later has taken effect,
which another client's delete could satisfy, but every write of the block would need such a twin.
