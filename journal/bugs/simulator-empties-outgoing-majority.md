# The simulator emptied the disks of two of a moving shard's three outgoing voters

**Status: fixed.** The bug was in the simulator, and the server is unchanged.

**How it showed.** At d587dc31, seed 150010837 broke promise 4, since a drain never ended. The shard was in joint consensus, and reported itself as lost, because two of its outgoing voters were empty.

**Cause.** [The simulator](../../testing/sim/src/scenario/disk_rollbacks.rs) takes disks from only a minority of each set of voters, old or new, as promise 1 requires. A node counts until it has caught up, and a former voter has done so once it has no replica and the latest config.
Node 0 had an empty disk that was also full, so it ran without any replica. It was an outgoing voter, and not in the shard's target, so it passed for a former voter. The simulator then emptied node 2 as well.

**Fix.** A node without a replica has not caught up while the config names it as any holder of the shard, and not only as one of the target. No check has changed.

**Test.** At d587dc31, the seed fails without this change and passes with it.

**Review.** By reading, the change holds back only a fault beyond promise 1, since an outgoing voter without a replica has lost its disk. A holder that has a replica is judged by its health, as before.
