# One rule for a follower's source

**Problem.** The follower chose its source by [probes and offers](choosing-a-source.md), and [each fault](serving-stale-data.md) that
[we found](partition-after-a-fault.md) added a timer or a special case. The mechanism had grown to 24 timers, and it still broke two rules:

- A region that restarted during a partition, with its leader on an old disk, answered 600 of 600 reads with values that only that disk held.
- A region that was cut off just after its leader had paused or flapped refused 30 to 49% of its reads over HTTP. Two regions that were
  cut off together refused up to 16% on new connections too.

The second had one root: a follower's watermark could never fall. After a spell on a far stream, the follower was ahead of its own
region's replica, and could use it only through a side channel that Bloom filters guarded.

## Options

| Option | Result |
|---|---|
| Let the watermark fall, and keep only a token of each connection's writes | A prototype broke promise 8 in 29 of 2,000 seeds. Weakening the promise was rejected. |
| Let it fall, and keep a floor for each connection and shard | Not built. A pooled connection lives for days, so it would lose whole shards for the whole partition. It is now what a record degrades to. |
| Let it fall, and keep an exact record for each connection | Chosen. The prototype passed 12,000 seeds. |
| A restarted replica answers nothing until it hears from its group | A prototype broke promise 7 in 82 of 2,000 seeds, because a leader that lost power in a partition never came back. |
| The same, but a follower that knew the replica can prove its disk | Chosen. |

[The page on failover](../docs/failover.md) states the result. Four choices in it were not obvious.

**The follower asks for each heartbeat.** The leader then keeps no state, the echo of the follower's clock is exact, and an idle link to
another region can still be closed. Shards that are asleep ask too, a few at a time. Without that, a follower could not prove the disk for a
shard that it had not used yet.

**A follower falls back only on its own region.** Records are pruned at the lowest watermark of the region's replicas, which keeps them empty
in the usual case. A far replica may be below that, and is often a commit behind the follower during an ordinary election.

**The proof of a disk stays with the replica.** One follower that kept running is then enough for the region. Each follower still refuses a
replica that is behind what it had itself been told.

**Each HTTP connection has its own connection to the follower.** [The pool](http-as-a-client.md) had made all HTTP readers one
connection for promise 8, which is why HTTP was refused so much. The cost is a socket pair for each open HTTP connection.

## The two designs

All runs shared a machine with other work, at a load of 30 to 170 on 32 cores. "Before" is commit 6fd6d29.

| | Before | After |
|---|---|---|
| Lines of the mechanism, without tests; and without comments or blank lines | 1,035; 749 | 839; 603, lost shards included |
| Timers | 24, in five files | 5, in one |
| Ways to answer a miss | 2 | 1 |
| Reads answered from an old disk | 600 of 600 | 0, in five runs of five cases |
| Reads refused in a partition that follows another fault, beyond what promise 8 needs | up to 49% | 0, in five runs of five cases |
| Time to refuse a read that would go back | 4.6 s | at once, when the follower has fallen back |
| Instructions for a hit, on a near stream and on a far one | 1,346 and 1,517 | 1,336 and 1,456 |
| Renders a second for each core, when all reads hit: the median of seven, and the range | 281,000 (226,000 to 364,000) | 299,000 (238,000 to 403,000) |
| Pause in writes over 18 faults: median and worst | 2.77 and 3.29 s | 2.71 and 3.22 s |
| Longest that a read was stale after those faults healed | 2.03 s | 2.03 s |

We had expected to delete more. The exact record, the lost shards and the shards that sleep take back part of what the probes gave up.

The instructions are callgrind's count inside `Session::receive`, for `READ`s of 20 objects in the simulator. The renders are from
`liana bench hits --layout liana --ids 100000 --connections 16 --in-flight 16 --seconds 3`, with the two builds taking turns, both without link-time
optimization; the difference is noise. The faults are from `liana verify --seconds 280 --seed 7 --clients 2 --scenarios
kill-leader,pause-leader,isolate-leader,isolate-region,kill-region,one-way` on five regions, with the two builds side by side.

Virtual time gives figures that a busy machine cannot disturb (`cargo run --release --example failover_times`). Each is the median of 30 runs, in
milliseconds until a read shows a write that was made after the fault. Regions are 100 ms apart. A follower of a large cluster must dial first.

| The follower's fault | Small cluster, before | After | Large cluster, before | After |
|---|---|---|---|---|
| Its leader is killed | 320 | 320 | 900 | 470 |
| Its leader is paused | 2,180 | 1,690 | 2,800 | 1,840 |
| Its leader hears no other | 2,960 | 2,710 | 3,510 | 2,760 |
| The primary is killed | 2,110 | 2,160 | 2,160 | 2,160 |
| A partition of 20 s heals | 1,160 | 1,160 | 1,210 | 1,160 |
| The same, but its leader stays cut off | 3,210 | 2,860 | 2,510 | **2,710** |
| Its region restarts after 20 s | 490 | 520 | 480 | 530 |

The client asks every 50 ms, so a difference of that size means nothing. The one real loss is in bold: the old design gave the region's own replica
less time after a heal in a large cluster.

## What the fallback costs

We paused a region's leader for 5 s and then cut the region off for 14 s, under `liana bench run --users 10000 --route --rate 8000` in that region, while another
region offered 1,000 renders a second with one write for every 50 reads. Each design ran once.

| | Before | After |
|---|---|---|
| Renders on time, of 192,000 | 82.6% | 82.7% |
| The worst second | 20% | 48% |
| Renders that failed | 471 | **9,159** |

The refill overloaded nothing: all 13 shards fell back, and no follower shed a read. But twenty times as many renders failed. The generator's connections
are long-lived, and had seen the popular items at newer versions. The old design went on serving those from its cache, and the new one drops them with the
shard. Promise 8 allows these refusals, and a new connection gets none.

## Keeping the newer entries

An audit then found the same effect in 45% of a region's reads, on a few items that changed often. The refused items were nearly all still in memory,
since a fallback only stops trusting a shard's entries and leaves them to eviction.

| Option | Result |
|---|---|
| Copy the newer entries aside at the fallback | Not built. It walks the whole cache once for each shard, and needs a bound of its own. |
| Keep a set of the keys that are newer than the region's replica | Not built. It costs something on every change, for a rare event. |
| Answer every reader from a newer entry | Not built. Each new connection would record the newer version, and be refused once the entry is evicted. |
| Leave the entries where they are, and read one only for a read that would be refused | Chosen. It costs nothing until a fallback. |

A distrusted entry was once committed, so it is a right answer if its version is at least what the connection has seen, and above the watermark. The follower
keeps, for each shard, the range of versions that it streamed since it last dropped the shard for any other reason. An entry outside that range may be of another history, and is never used.
A fill does not overwrite a newer entry, so new connections miss on those few items until the heal.

`make measure-fallback` is the trial above, on three regions with caches of a quarter of the graph. On a shared machine, with `USERS=10000`:

| Three runs, taking turns | Before | After |
|---|---|---|
| Renders that failed, of 176,000 | 18,988; 19,216; 18,073 | 3,476; 8,594; 5,210 |
| Renders on time | 76.3%, 80.3%, 81.0% | 74.3%, 85.0%, 83.1% |

So two thirds of the refusals are gone, and we had hoped for more. The first "after" is 1fe49c7 with hedging added, and the others are 403e90d. We did not trace the rest.
The mechanism cannot help a deleted object, an evicted entry, or a question about links that lie deeper than the entry holds.

## What the simulator found

The first version passed 6,000 seeds, once [one check](#the-check-that-was-replaced) was replaced. Longer runs found these.

- **A fallback that was not needed** (seed 203639). The plan was to fall back whenever no replica was current, even with a far stream, because misses time
  out on a lossy one. During a slow election the follower left a good far stream, and served older data five seconds after the heal. Now it stays for as long as that
  replica's heartbeats come without delay. They share the connection with the misses, so they measure just what matters.
- **A replica that was current and behind** (seed 207328). A restarted replica won an election and was cut off before it committed. It said that it was current,
  below what it had reported earlier, and the follower waited for it for ever. Now the follower reminds any replica that is behind its own reports, whatever its health.
- **A shard that was lost while it moved** (seed 2471). Its new voters were all empty, and said so. A follower that hears a heartbeat four times a second
  passes such a moment on to its clients. An empty replica now also counts the shard's old holders.

After these fixes, `liana-sim --seeds 200000..290000` had one failure, which was not the follower's. In seed 256662 a primary made voters of two learners whose
disks had just been wiped, and the joint group had no intact majority.

## The check that was replaced

The simulator demanded an answer from a region that was cut off even if its replica had just restarted and no follower had known it before. Nothing can then show
that the disk is not an old one, so the answer is forbidden. In that one case the simulator and one story now demand `UNAVAILABLE`. The simulator works out who knew what
from the messages on the wire ([reported_watermarks.rs](../testing/sim/src/world/reported_watermarks.rs)), and checks after every turn that no replica is willing to answer too soon.
`liana verify` had judged only partitions of a cluster that had been whole. It now judges those that follow other faults too, and demands the same refusal.

The price of the rule is that a cluster which restarts whole, with one region still down, answers nothing until that region returns or an operator trusts the disks.
