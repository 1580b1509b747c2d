# Old disks served although a follower could reach a forgotten witness

**Status: fixed wherever a follower or one of the shard's replicas can reach the witness. Otherwise no fix is possible.**

**Found by** an independent test of the bugs that only prose admitted.

**How it showed.** A leader was cut off from the other leaders and forgotten, and its follower told it of a later write. The voters went back to old disks, and the followers restarted. `FRESH` gave the old data, although that follower was connected to the witness throughout.

**Cause.** Restarted voters do not wait for a forgotten leader, and the floors cover only what the other leaders had told it. A replica gave its evidence to followers only if its disk was read-only.

**Fix.** Any replica that is not current sends a follower the furthest position that it has heard of and not reached. It cannot know that it is forgotten.
A follower [passes on](../../core/source/src/muted.rs) what a muted replica knows, and tries to reach each one before it answers a roll call. So the voters hear of the loss before they elect, or as soon as the witness is reached.

**Attempts that failed.** At first a follower kept the evidence of every replica, and gave it in roll calls. That hid the planted defect `cursor-not-shared-with-peers`, so it now keeps only that of a read-only or a muted one. To tell a muted leader nothing would make the script pass, but only by having no witness: the same write would be lost, and never found out.

**Tests.** `old_disks_serve_nothing_while_any_follower_can_reach_a_forgotten_witness`, `old_disks_stop_as_soon_as_a_follower_reaches_a_forgotten_witness`, the planted defect `forgotten-witness-not-consulted`, and `forgotten_witness_is_ignored.py`.

**Cost.** After a power cut, a shard that still has a replica on a dead, forgotten leader elects later, by the follower's limit of silence and three round trips. A replica that lags behind a follower sends it one more message with each heartbeat. No format changes.

## A witness that nobody reaches

In one execution, a forgotten leader is dead, and the other nodes lose their power. Promise 10 demands that the shard serves. In the other, that leader is cut off from all of them and knows of a later write, and they come back from copies that were made at the moment of that power cut.
Their disks, files and messages are the same. So with `--forget-after` the shard serves until the witness is reached, and the expected failure `old_disks_serve_nothing_although_no_node_can_reach_a_forgotten_witness` shows it.

A leader that holds no replica of the shard passes nothing on. If it alone can reach the witness, the controller recalls that, but too late for this election.
