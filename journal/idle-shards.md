# Idle shards share their heartbeats

**Problem.** A shard with no writes committed an empty entry three times a second. That was how its replicas and followers knew that they were current,
and how `MAXAGE` was met without asking the primary. With 4,096 shards in five regions, an idle leader used most of a core and sent 2 MB a second.

| Option | Verdict |
|---|---|
| Fewer empty entries | Not built. A follower leaves a silent source after 1.5 s, and promises 4 and 6 leave no room to stretch that. |
| Let only shards with no open stream sleep | Not built. One read opens a stream for five minutes, so under any load no shard would sleep. |
| Stop ticking an idle group, as CockroachDB's quiescence and TiKV's hibernation do | Not built. It is the only way to a cost of zero. But each needs a second failure detector to wake the groups, and CockroachDB needs a separate transport for its closed timestamps. Every timer of a failover would have had a second path. |
| **Take the three steps of a commit with no entry, and share the messages** | Chosen ([replication/idle.rs](../core/store/src/replica/replication/idle.rs)). It is Raft's ReadIndex, on every beat. No replica sleeps, so no timer changed, and the follower changed by one comparison. |

On a virtual machine of 8 cores, an idle leader went from 9% of a core to 3% with 256 shards, and from 88% to 20 or 23% with 4,096. There it sends a sixteenth as much, and writes
a fiftieth as much to disk. A failover takes 2 s as before (`make measure-shards`; [the benchmarks](../docs/benchmarks.md#the-number-of-shards) have the rest).

**Idle shards do not yet cost nothing.** Each replica is still ticked ten times a second, and looked at by a dozen loops on each beat. The profile is flat, and
most of it is cache misses. With real traffic few shards are idle anyway: ids are spread by a hash, so at 20,000 writes a second even 4,096 shards each get a write on most beats.

## What had relied on the empty entries

- **A write expires** a minute after the shard's age that its follower knew, and only entries advance that age. So an idle shard still commits every 20 s.
- **A full disk** was noticed within a beat. A story showed that the first write after it would now end `UNKNOWN`, and not with the reason. An idle worker therefore deletes one unused key on each beat.
- **A silent peer** fell behind, and so was not chosen for a handover or as a snapshot's source. The primary now goes back to entries while a linked peer is silent.
- **The simulator's checker** had counted on logs that grow by themselves, in three places. It compared a forked shard with the branch that it had left, which the fork used to outgrow.
  A function that the stories share forgot that a shard had forked. And it missed a fork if the replica had already dropped the first differing entry, which failed 5 of 3,000 damage seeds; it now reads that entry's term.

One more story had broken each of a follower's connections with a chance of a half, and passed only if the right one broke. It now breaks them all.
The planted defect *late-confirmation* dates a round by its responses, and a story with a paused primary catches it.
The [model](model-checking.md) does not cover these rounds, which change no log, term or vote.

## How many shards a new cluster gets

The number is fixed for a cluster's life, and `liana init` gave four for each leader, so a cluster that grew fourfold had no shard left to move.

It now gives 256, rounded down so that each region is home to as many. Up to there, every follower keeps every stream open.

We had expected idle shards to decide this, and had thousands in mind. The cost under load decides it: with more shards, fewer writes share an entry, and each follower is sent more watermarks.
Against 20 shards, a render cost 7% more CPU with 255, 20% more with 1,024 and 43% more with 4,096, and loading was 13%, 47% and 83% slower
(`RATE=25000 make measure-shards-job`, medians of three runs on a virtual machine of 8 cores, where each leader holds every shard).
256 shards give four each to 64 leaders in a region, and a shard of an 8 TB graph has 32 GB. `liana dev` keeps four for each leader, since it never grows far.
