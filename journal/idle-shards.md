# Idle shards share their heartbeats

## The problem

A shard with no writes committed an empty entry three times a second. Those commits told its replicas and followers that they were current, and let a follower meet `MAXAGE` without asking the primary. With 4,096 shards in five regions, an idle leader used most of a core and sent 2 MB a second.

## The options

| Option | Verdict |
|---|---|
| Commit empty entries less often | Not built. A follower leaves a silent source after 1.5 s, and promises 4 and 6 leave no room to lengthen that. |
| Let only the shards with no open stream sleep | Not built. One read opens a stream for five minutes, so under any load no shard would sleep. |
| Stop ticking an idle group, as CockroachDB's quiescence and TiKV's hibernation do | Not built. It is the only way to a cost of zero. But both systems need a second failure detector to wake the groups, and CockroachDB needs a separate transport for its closed timestamps. Every timer of a failover would have had a second code path. |
| **Send the three messages of a commit without a log entry, and batch them for all shards** | Chosen ([replication/idle.rs](../core/consensus/src/replication/idle.rs)). This is Raft's ReadIndex, run on every heartbeat tick. No replica sleeps, so no timer changed, and the follower changed by one comparison. |

## The result

On a virtual machine of 8 cores, an idle leader went from 9% of a core to 3% with 256 shards, and from 88% to 20 or 23% with 4,096. At that size it sends a sixteenth as much, and writes a fiftieth as much to disk. A failover takes 2 s, as before.
The command is `make measure-shards`, and [the benchmarks](../docs/benchmarks.md#the-number-of-shards) have the other figures.

**Idle shards still have a cost.** Each replica is ticked ten times a second, and a dozen loops look at it on each heartbeat tick. The profile is flat, and most of it is processor cache misses. With real traffic few shards are idle anyway. Ids are spread by a hash, so at 20,000 writes a second even 4,096 shards each get a write between most heartbeats.

## What had relied on the empty entries

- **The expiry of writes.** A write expires a minute after the shard's age that its follower knew when it sent the write, and only log entries advance that age. So an idle shard still commits an entry every 20 s.
- **Noticing a full disk**, which used to take one heartbeat. A story showed that the first write after the disk filled would now end in `UNKNOWN`, and not in an error that gives the reason. An idle worker therefore deletes one unused key on each heartbeat tick.
- **Avoiding a silent peer.** Such a peer used to fall behind in the log, and so it was not chosen for a handover or as a snapshot's sender. The primary now goes back to empty entries while a connected peer is silent.
- **The simulator's checker**, which assumed in three places that logs grow by themselves. It compared a forked shard with the branch that the shard had left, which the fork used to outgrow.
  A function that the stories share forgot that a shard had forked. And the checker missed a fork if the replica had already truncated the first entry that differed, which failed 5 of 3,000 damage seeds. It now reads that entry's term.

One more story had broken each of a follower's connections with a probability of a half, and passed only if the right one broke. It now breaks them all.

The planted defect *confirmation-dated-late* dates a heartbeat round by when its responses arrive, and a story with a paused primary catches it. The [model of Raft](model-checking.md) does not cover these rounds, which change no log, term or vote.

## How many shards a new cluster gets

The number of shards is fixed for a cluster's life. `liana init` gave four for each leader, so a cluster that grew fourfold had no shard left to move to a new leader.
It now gives 256, rounded down so that every region is home to the same number. Up to that number, every follower keeps every stream open.

We had expected the cost of idle shards to decide this number, and had thousands in mind. In fact the cost under load decides it. With more shards, fewer writes share a log entry, and each follower is sent more watermarks.
Compared with 20 shards, a render cost 7% more CPU with 255, 20% more with 1,024 and 43% more with 4,096, and loading was 13%, 47% and 83% slower.
Those are medians of three runs of `RATE=25000 make measure-shards-renders`, on a virtual machine of 8 cores, where each leader holds every shard.

256 shards are enough to give four each to 64 leaders in a region, and a shard of an 8 TB graph then has 32 GB. `liana dev` keeps four for each leader, since its clusters never grow far.
