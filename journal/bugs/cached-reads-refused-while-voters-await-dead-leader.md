# Cached reads were refused while rebooted voters awaited a dead leader

**Status: fixed.**

**Found by** an independent test of [the fix that caused it](stale-after-voter-loses-commit-index.md). No release had it.

**How it showed.** One leader was down, and a shard's voters rebooted. If that leader was no voter of the shard, followers in every region refused its cached reads until an operator excused the leader. That was half of all reads.

**Cause.** The first design (bf1c23cb) held reads for an election if all the shard's voters seemed to run. But restarted voters await every leader and follower, so the election might never come.

**Fix.** [Reads are not held](../../core/source/src/contacts.rs) while a node that the voters await seems to be down. A follower that keeps dialling every leader sees a dead one for itself, within 1.5 s.
For a dead follower, a leader that hangs, or any node of a large cluster, it needs the voters' word, which is the new message `AwaitsUnheardNode`. It believes that after 20 s, because a leader that is opening its store is unheard too. The message goes to any follower that knows format 14, even before that is finalised.

| Option, none of them built | Why not |
|---|---|
| Bound every hold. | An election on slow disks may take any time, and reads would be stale for the rest of it. |
| Go only by the follower's dials. | It dials no follower, and in a large cluster few leaders. |
| Believe the voters at once. | After a power cut, one leader that is slow to open would bring the stale reads back. |

**Test.** `reads_are_answered_while_restarted_voters_await_a_node_that_is_down`, which catches *reads-held-for-absent-node*, and `a_dead_leader_that_voters_await_holds_reads_only_once_it_has_been_started`.

**Cost.** One small message with each heartbeat of a voter that waits. Where the voters' word is needed, reads are still refused for up to 20 s.

**What is left.** A leader that took over 20 s to open its store [was taken to be down](slow-opening-leader-leaves-stale-reads.md).
Voters of the last release send no word, so beside them only a dead leader of a small cluster ends the hold.

Those 20 s break no promise. Promise 4 counts from the heal, and promise 7 lets a restarted replica answer nothing until it has caught up.
