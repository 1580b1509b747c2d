# The loss of a region, or a cold start, collapsed a large cluster

**How it showed.** At [1,000 nodes](../a-thousand-nodes.md), and then with 200 processes whose packets were limited, shards lost their primaries after a region was cut off, and did not get them back.
A start of all nodes at once did the same with no client.

**The cause.** A follower asked every replica of a shard while none was current, which is so during every election. So each follower connected to every remote leader, and those packets kept the elections from ending.
Each such connection also made the leader send its list of followers to that whole remote region.

**The fix.** A follower has eight [scouts](../../core/source/src/scouts.rs) for all of its partitions together, and gets more only as they find replicas that it needs. A leader lists followers only for its own region.

| Option | Why not |
|---|---|
| Backing off between dials | The packets come from connections that stay open. It still collapsed. |
| Asking nobody while the source names no primary | A leader that is itself cut off names none either, so its followers would never look elsewhere. |
| A fixed number of scouts | When all local replicas lagged after a heal, the story still got stale reads. |
| One queue for all regions | Every scout could be in the region that was lost. |
| Holding the reads of every shard that awaits a turn | With `survive = "node"`, a lost region's shards have no current replica to find, so their reads would be refused for minutes. |

**The tests.** The stories of `large_clusters.rs` have 96 leaders. Without the bound, a follower asks 32 remote leaders when a region is lost, and 64 after a power cut. The other two stories fail if the search is too narrow:
they cut the follower's own leaders off, and stall all of its region's disks. The unit tests of `search.rs` cover the turns and the held reads.
The scripts of `testing/defects/scale` show it on 200 processes. Each held in three runs of three at ca567888. With a region cut off for 20 s, writes resumed within 3.0 s, no read was over 0.3 s stale, and no packet was dropped.
After a cold start all replicas were current in 2 s. A follower connected to 6, 8 and 10 remote leaders at 50, 100 and 200 nodes, where it had connected to 12, 24 and 48.
A run of 400 processes on eight shared cores timed out while it prepared its reads, before any fault, and gave no verdict. Later, [1,000 nodes on real machines](../cells-on-real-machines.md) survived the same fault.

**The cost.** No format changes. When dozens of a region's leaders fail at once, the search takes two or three turns of about three round trips each, where it took one. Reads wait meanwhile.
While hundreds of shards have no current replica for a long time, a further shard whose source names no primary must wait for a turn among them.

**Review.** With 96 leaders in the simulator, a reviewer killed 1, 12 and all 32 of a follower's local leaders, and isolated 1 and all 32. Reads were answered and writes resumed.
A heal after which no shard had a primary [gave stale reads](stale-until-a-scout-comes.md), which is fixed. The scripts of 200 processes were not run again.
