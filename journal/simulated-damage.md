# Simulating disk damage and data loss

## The problem

[The simulator](simulator.md) checked a cluster against one true history, and it never harmed more than a minority of a shard's voters. So it could not see that small damage became total loss. We needed seeds that damage disks, in order to test
[the new code](histories.md) for damage, loss and recovery. That code had never run when these seeds were written, and their author had not written that code.

```sh
liana-sim --damage --seeds 0..500     # what make test runs
```

## How damage is simulated

The simulator's storage engine keeps its data in memory, and reports damage in the same ways as the real engine promises to:

- A flipped bit or a missing table file is a range of keys that cannot be read. The node does not know of it until a read or a scrub meets it.
- Lost writes are an earlier image of the store, together with a report of a *rollback*.
- A lost MANIFEST is an image with some rows missing, together with a report of a *salvage*.

Each kind of row is as likely to be damaged as any other. A choice among all keys would seldom hit the rows of which there is only one, and those matter most. They are the *inventory*, which lists a node's copies of a shard; a log's header; and a copy's *progress row*, which says
how far the copy has applied its log.

Half of the seeds keep a majority of each shard's voters intact, and all the existing checks apply to them. The other seeds harm a majority. They require each shard either to serve its whole history or to refuse at every follower, and they then recover the shard from a copy that is chosen at random.

## How to check a cluster that has lost data

| Option | Verdict |
|---|---|
| Predict from the faults which shards are lost | Rejected without building it. A repair within one tick can save a shard, so the prediction would have to repeat the code under test. |
| Keep a tree of histories in the model | This would be exact. But the inverse writes of a forked history reach the healthy shards, so the model would have to become a copy of the store. |
| **Keep one true history for each shard, and replace it at a recovery** | Chosen. The recovered state must equal the true state at the chosen copy's position, minus what was reported as unreadable. The model then continues from that state. |

The simulator cannot fully check two periods. After a recovery, a follower may show the old history until it hears of the new one. And voters with old disks can commit a *fork* of the history before any evidence of the lost writes reaches them. The simulator ignores a forked shard's answers and counts the case.
Afterwards it requires the shard to refuse, if any surviving node had seen a lost entry.

## The bugs that it found

| Bug | Found by | Fix |
|---|---|---|
| Two voters with old disks rebuilt the third, which then **deleted its damaged copy, the last copy with the newest writes**. The shard went on serving. | 7 of 1,500 seeds | A damaged copy's position counts as evidence, and the copy is deleted only once the rebuilt replica has passed through that position. |
| A salvage lost the node's cluster config. The older config did not place the shard on that node, so the node **deleted its quarantined copy**. | 1 of about 2,500 | No cluster config causes a quarantined copy to be deleted. |
| If the lost writes had higher terms and came from faster clocks, the voters **served and acknowledged writes despite the evidence**, until their clocks caught up. | Reading the code, and then a story | A position that was reported before a primary proposed an entry must come before that entry in the history. |
| A recovery from a copy with an unreadable progress row **applied the whole log again**, and so added objects twice. | 14 of 1,500 | The log of such a copy is reported as lost. |
| The same recovery, with a slow clock, gave new writes **versions below those of the surviving items**. | 1 of 1,200 | The recovery reads the items' versions. |
| Two recoveries from one copy **handed out the same ids**. | 1 of 1,500 | New ids are derived from the new history's version. |
| Damage to the inventory that had not been found yet stopped the node in the middle of a recovery. | 36 of 1,500 | The recovery first clears the range of keys around that row. |
| After damage that was fully repaired, a quarantined copy that no longer said which history it belonged to was kept for ever. | 184 of 1,200 | Such a copy is deleted if the shard has only ever had one history. |
| A replica checked the evidence only when its version rose, and so skipped the empty entry that opens a term. | A story | It checks after every entry. |
| After a salvage, a delete that found only the inverse link reported a version that its list never had. | 1 of 1,500 | It reports the list's own version. |

The seeds also found long lists whose counts were wrong after a salvage. [The trials on real processes](damage-trials.md) had found that at the same time.

## Wrong guesses

**Our first seeds missed the worst bug,** the first in the table, although they produced the faults that it needs. The followers always survived, and their evidence stopped the shard before the copy was deleted. Now a third of the scenarios that harm a majority also restart every follower.

**Our first fix was wrong.** It made a replica send the furthest position that it had heard of in place of its own position, and it kept only one reported position. The newer positions of a fork then hid the lost positions that a learner had reported, which 1 seed of 3,000 showed. Replicas now send both positions, and keep one
reported position for each primary.

## Results

`liana-sim --damage --seeds 0..10000` took 871 s on 6 threads of a shared, overloaded machine, and 9,998 seeds passed. They simulated 113 hours, with 87,470 bad blocks and 15,831 recoveries. The shards that had old disks on a majority of their voters ended as follows:

| Outcome | Shards |
|---|---|
| Nothing was lost | 1,656 |
| The shard refused before any client saw a fork | 3,317 |
| The shard forked until the evidence arrived | 158 |
| No evidence was left, mostly because every follower had restarted | 1,035 |

These were the two failures:

- Seed 8114 recovered a shard on a node that the recovered catalog then removed from the cluster, and the node deleted the chosen copy. The only voter of a recovery now keeps its replica, and the seed passes.
- Seed 8282 put a bad block over the engine's report of a salvage before the store had acted on the report, and so hid it. We tried making the store treat an unreadable report as if a report were there. We withdrew that, because one ordinary bad block could then have cost a node all of
  its shards. The error was in the simulated engine. The real engine reads its reports when it starts, and salvages the store again if one is unreadable. The simulated engine now does the same.

Later, on eight cores, the 30,000 seeds from 100000 had four failures, with [two causes](bugs-found.md#a-token-from-a-lost-history-was-ahead-of-the-recovered-shard). At db90fe0, after the fixes, all of those seeds passed. The next 15,000 passed with
[the elections for slow disks](slow-syncs.md). Seed 170133 then failed at commit 3085487, because [a replica that had diverged delivered an inverse write](bugs-found.md#a-replica-that-had-diverged-still-delivered-inverse-writes). So a long run without failures does not show that no rare bug is left.

These batches of new seeds came later. [Each failure has an entry](bugs-found.md#an-idle-worker-did-not-sync-the-deletion-of-a-bad-block) that gives its cause.

| Seeds | Failures |
|---|---|
| 300000..310000 | One, in the system: 306706. |
| 400000..420000 | Two in the system, with one cause, and two in a check. |
| 500000..540000, at ed2add3 | None. |
| 600000..610000, at ed2add3 | One, in the system: 600917. |
| 610000..650000, with that fixed | Four, all in the simulator. |
| 700000..720000, at 5106d91 | One, in the system: 703180. |
| 800000..820000, at cca7fbd | None. |

Of the 14 planted defects for promise 9, the first 500 seeds catch 11, and stories catch the other three. One of them, `quarantined-copy-not-evidence`, stops a damaged copy's position from counting as evidence. Its story missed it at first, because the damaged replica there reported its position just before it was quarantined.

## What is left

- [The promises](../docs/reference/fault-model.md#survived) name two limits: the evidence of a loss may not be reachable yet, and it may not exist.
- While the other voters rejoin a recovered shard, the chosen node is the only old voter of a joint configuration. If it loses its disk in that fraction of a second, the shard is lost again, and needs a second recovery.
- A run ends early if a catalog of an older format loses its link types, or after a fork that nothing shows. Such a fork is first given new links, which must have both sides.
- After a recovery, only puts are sent again to the recovered shard, and only if its copy was intact. No seed puts old disks on a majority during a membership change.
