# A single rule for choosing a follower's source

A follower's *source* for a shard is the replica that sends it the shard's stream. Below, a *near* replica is in the follower's own region, and a *far* replica is in another.

## The problem

In [the first design](choosing-a-source.md), a follower probed the replicas and weighed their answers. Each fault that we found ([stale data](serving-stale-data.md), and
[refusals in a partition](partition-after-a-fault.md)) added a timer or a special case to it. The mechanism had grown to 24 timers, and it still failed in two ways:

- A region restarted during a network partition, with its leader on an old disk. It answered 600 of 600 reads with values that only that old disk held.
- A region that was partitioned just after its leader had paused or flapped refused 30 to 49% of its reads over HTTP. Two regions that were partitioned from the rest together refused up to 16% of
  reads on new connections too.

The refusals had one root cause: a follower's watermark could never fall. After a period on a far stream, the follower was ahead of its own region's replica, so it could take no stream from that
replica. It could only send it separate queries, and rely on Bloom filters to say which answers were safe to use.

## The options

The first three options let the watermark fall, and differ in how they keep a connection from seeing an older version than before (promise 8). The last two deal with the old disk.

| Option | Result |
|---|---|
| Let the watermark fall, and keep only a token of each connection's writes | A prototype broke promise 8 in 29 of 2,000 seeds. We rejected weakening the promise. |
| Let the watermark fall, and keep one lowest allowed version for each connection and shard | Not built. A pooled connection lives for days, so it would be refused whole shards for the whole partition. The chosen design degrades to this when a connection's record grows too large. |
| Let the watermark fall, and keep for each connection an exact *record* of the versions of the items that it has seen | Chosen. The prototype passed 12,000 seeds. |
| A restarted replica answers nothing until it hears from its Raft group | A prototype broke promise 7 (a partitioned region answers reads) in 82 of 2,000 seeds, because a leader that lost power during a partition never resumed serving. |
| The same, but a follower that knew the replica before the restart can prove that its disk is not old | Chosen. |

[The page on failover](../docs/internals/failover.md) states the resulting rule. Four choices in it were not obvious.

**The follower asks for each heartbeat, and the leader only answers.** The leader then keeps no state for heartbeats, its echo of the follower's clock is exact, and an idle connection to another region can still be closed.
The follower also asks for heartbeats for the shards whose streams it has not opened, a few at a time. Without that, it could not prove the disk for a shard that it had not used yet.

**A follower falls back only on its own region's replicas.** A connection's record drops every version up to the lowest watermark of the region's replicas, which keeps records empty in the usual case. A far replica may be below that
watermark, and during an ordinary election it is often a commit behind the follower.

**The replica keeps the proof that its disk is not old.** So one follower that kept running is enough for the whole region. Each follower still refuses a replica that is behind what that replica had reported to it.

**Each HTTP connection has its own connection to the follower.** [A shared pool of connections](http-as-a-client.md) had made all HTTP readers count as one connection for promise 8, which is why so many HTTP reads were refused. The cost is a socket
pair for each open HTTP connection.

## How the two designs compare

All runs shared a machine with other work, at a load average of 30 to 170 on 32 cores. "Before" is commit 6fd6d29.

| | Before | After |
|---|---|---|
| Lines of the mechanism without its tests; and the same without comments or blank lines | 1,035; 749 | 839; 603, including the handling of lost shards |
| Timers | 24, in five files | 5, in one file |
| Ways to answer a miss | 2 | 1 |
| Reads answered from an old disk | 600 of 600 | 0, in five runs of five cases |
| Reads refused in a partition that follows another fault, beyond what promise 8 requires | up to 49% | 0, in five runs of five cases |
| Time to refuse a read that would see an older version | 4.6 s | at once, when the follower has fallen back |
| Instructions for a hit, with a near source and with a far one | 1,346 and 1,517 | 1,336 and 1,456 |
| Renders a second for each core when all reads hit: the median of seven runs, and the range | 281,000 (226,000 to 364,000) | 299,000 (238,000 to 403,000) |
| Pause in writes over 18 faults: median and worst | 2.77 and 3.29 s | 2.71 and 3.22 s |
| Longest that a read was stale after those faults healed | 2.03 s | 2.03 s |

We had expected to delete more code. The exact record, the handling of lost shards, and the shards whose streams are closed while unused take back part of the lines that removing the probes saved.

The figures were measured as follows.

- The instructions are callgrind's count inside `Session::receive`, for `READ`s of 20 objects in the simulator.
- The renders are from `liana bench hits --layout liana --ids 100000 --connections 16 --in-flight 16 --seconds 3`, with the two builds alternating, both without link-time optimization. The difference is noise.
- The faults are from `liana verify --seconds 280 --seed 7 --clients 2 --scenarios kill-leader,pause-leader,isolate-leader,isolate-region,kill-region,one-way` on five regions, with the two builds side by side.

The simulator's virtual time gives figures that a busy machine cannot disturb (`cargo run --release --example failover_times`). Each figure below is the time in milliseconds until a read shows a write that was made after the fault, as the
median of 30 runs. Regions are 100 ms apart. In a large cluster, a follower keeps no connections to other regions, so it must dial a far leader first.

| The fault, as the follower sees it | Small cluster, before | After | Large cluster, before | After |
|---|---|---|---|---|
| Its leader is killed | 320 | 320 | 900 | 470 |
| Its leader is paused | 2,180 | 1,690 | 2,800 | 1,840 |
| Its leader hears from no other leader | 2,960 | 2,710 | 3,510 | 2,760 |
| The primary is killed | 2,110 | 2,160 | 2,160 | 2,160 |
| A partition of 20 s heals | 1,160 | 1,160 | 1,210 | 1,160 |
| The same, but its leader stays partitioned | 3,210 | 2,860 | 2,510 | **2,710** |
| Its region restarts after 20 s | 490 | 520 | 480 | 530 |

The client reads every 50 ms, so a difference of that size means nothing. The one real regression is in bold. In a large cluster, the old design gave the region's own replica less time to catch up after a partition healed.

## What a fallback costs

We paused a region's leader for 5 s, and then partitioned the region for 14 s. That region was under `liana bench run --users 10000 --route --rate 8000`, while another region offered 1,000 renders a second with one write for every 50 reads.
Each design ran once.

| | Before | After |
|---|---|---|
| Renders on time, of 192,000 | 82.6% | 82.7% |
| Renders on time in the worst second | 20% | 48% |
| Renders that failed | 471 | **9,159** |

Refilling the caches overloaded nothing: all 13 shards fell back, and no follower shed a read. But twenty times as many renders failed. The load generator's connections are long-lived, and had seen the popular items at newer versions than the near
replica had. The old design went on serving those items from its cache, while the new design invalidated them along with the rest of the shard. Promise 8 allows these refusals, and a new connection gets none.

## Keeping the newer entries

An audit then found the same effect in 45% of a region's reads, on a few items that changed often. Nearly all of the refused items were still in memory, since a fallback only marks a shard's cache entries as invalid, and leaves them to be evicted.

| Option | Result |
|---|---|
| Copy the newer entries to a separate place at the fallback | Not built. It would walk the whole cache once for each shard, and that place would need a memory bound of its own. |
| Keep a set of the keys that are newer than the region's replica | Not built. It costs something on every change, for the sake of a rare event. |
| Answer every reader from a newer entry | Not built. Each new connection would record the newer version, and would be refused once the entry is evicted. |
| Leave the entries where they are, and use one only for a read that would otherwise be refused | Chosen. It costs nothing until a fallback happens. |

An invalidated entry holds a state that was once committed. So it is a right answer if its version is at least what the connection has seen, and is above the watermark. For each shard, the follower keeps the range of versions that it has streamed since
it last invalidated the shard for any reason other than a fallback. An entry outside that range may belong to another history, and is never used. A fill does not overwrite a newer entry, so new connections miss on those few items until the partition heals.

`make measure-fallback` runs the trial above on three regions, with caches that hold a quarter of the graph. These results are from a shared machine, with `USERS=10000`:

| Three runs of each, alternating | Before | After |
|---|---|---|
| Renders that failed, of 176,000 | 18,988; 19,216; 18,073 | 3,476; 8,594; 5,210 |
| Renders on time | 76.3%, 80.3%, 81.0% | 74.3%, 85.0%, 83.1% |

The first run under "After" is 1fe49c7 with hedging added, and the others are 403e90d. So two thirds of the refusals are gone. We had hoped for more, and we did not trace the remaining ones.
The mechanism cannot help with a deleted object, an evicted entry, or a read of links that lie deeper in the list than the entry holds.

## Bugs that the simulator found in the new design

The first version passed 6,000 seeds, once we had replaced [one check](#the-check-that-was-replaced). Longer runs found these bugs.

- **A fallback that was not needed** (seed 203639). Our plan was to fall back whenever no replica was current, even if the follower had a far stream, because misses time out on a far stream that loses packets. During a slow election, the follower therefore
  left a good far stream, and served older data five seconds after the fault had healed. Now it stays for as long as that replica's heartbeats arrive without delay. Heartbeats use the same connection as misses, so their delay measures just what matters.
- **A replica that was current, and yet behind** (seed 207328). A restarted replica won an election, and was partitioned before it committed anything. It said that it was current, at a position below the one that it had reported before the restart, and the follower waited
  for it for ever. Now the follower reminds any replica that is behind that replica's own earlier reports, whether or not it says that it is current.
- **A shard that was reported lost while it moved** (seed 2471). Its new voters were all empty, and reported the shard as lost. A follower that hears a heartbeat four times a second passes even such a brief state on to its clients. An empty replica now also counts
  the nodes that held the shard before.

After these fixes, `liana-sim --seeds 200000..290000` had one failure, which was not the follower's fault. In seed 256662, a primary promoted two learners whose disks had just been wiped, and the joint configuration had no intact majority.
[The entry on histories](histories.md#telling-a-loss-from-a-first-start) has the fix.

## The check that was replaced

The simulator required an answer from a partitioned region even if the region's replica had just restarted and no follower had known it before the restart. In that case nothing can show that the disk is not an old one, so the new rule forbids the answer.
In that one case, the simulator and one story now require `UNAVAILABLE`. The simulator works out which follower knew which replica from the messages between them
([reported_watermarks.rs](../testing/sim/src/world/reported_watermarks.rs)), and after every event-loop iteration it checks that no replica is willing to answer too soon.

`liana verify` had checked promise 7 only for partitions of a cluster that had been healthy. It now also checks partitions that follow other faults, and requires the same refusal.

The price of the rule is that when a whole cluster restarts with one region still down, it answers nothing until that region returns, or until an operator tells it to trust the disks.
