# Reads were stale while restarted voters awaited a leader that was slow to open its store

**Status: fixed.**

**Found by** reading [the fix that caused it](cached-reads-refused-while-voters-await-dead-leader.md), and then shown in the simulator.

**How it showed.** A region missed a write, and the shard's voters lost power just after it, together with a leader that is no voter. Every process was started, but that leader needed over 20 s to open its store. From then on, the region's follower served its older copy. Promise 4 allows only `OVERLOADED`.

**Cause.** The voters hold no election until they have heard every node, and a follower holds its reads for that election only if it is coming. On its peer port, a leader that opens its store is as silent as one that hangs, so both counted as down after 20 s.

**Fix.** A node serves HTTP while it opens. So after 10 s of waiting, [the voters' leaders ask there](../../server/node/src/admin/opening_nodes.rs), and do not tell followers of an unheard node while all that they ask are opening.
That needs no message and no format.

| Option, none of them built | Why not |
|---|---|
| Hold reads while the leader's machine accepts connections. | It does so for a process that hangs, too. |
| The opening leader answers on its peer port. | The last release would take any answer but a greeting for a refusal, and the leader for dead. |
| Count any node that answers over HTTP. | It may be cut off on its peer port, and promise 7 then demands answers. |

**Tests.** `a_follower_refuses_for_as_long_as_an_awaited_leader_opens_its_store`, which catches *opening-node-taken-for-dead*. On real processes, `reads_are_held_for_a_leader_that_is_slow_to_open_its_store_and_not_for_one_that_hangs`.

**Cost.** A leader that waits sends up to eight requests a second. If a store never finishes opening, the shards whose voters await it refuse cached reads too, until it is stopped or excused.

**What is left.** Where leaders cannot reach each other's HTTP ports, the limit is still 20 s. A node that is started only after it has been awaited for 20 s is noticed within half a second, and the follower's hold begins 2.4 s after that.
