# Damage in the simulator

**Problem.** [The simulator](simulator.md) checked a cluster against one true history, and it never harmed more than a minority of a
shard's voters. So it could not see that small damage became total loss. [The new code](histories.md) for damage, loss and recovery
had never run when these seeds were written, by someone who had not written that code.

```sh
liana-sim --damage --seeds 0..500     # what make test runs
```

The engine in memory offers what the real one promises. A flipped bit or a missing table is a range of keys that cannot be read, and
nobody knows of it until a read or a scrub meets it. Lost writes are an earlier image with a report of a rollback. A lost manifest
is an image with rows missing and a report of a salvage. Each table is as likely to be hit as any other, because the single rows
(an inventory, a log's header, a copy's progress) matter most, and a choice by key would seldom hit them.

Half of the seeds keep a majority of each shard's voters intact, and every old check applies. The others harm a majority, demand
that each shard either serves its whole history or refuses at every follower, and then recover it from a copy chosen at random.

## How to judge a cluster that has lost data

| Option | Verdict |
|---|---|
| Predict from the faults which shards are lost | Rejected on paper. A repair within one tick can save a shard, and the prediction would repeat the code under test. |
| Keep a tree of histories in the model | Exact, but a fork's inverse writes reach the healthy shards, so the model would have to copy the store. |
| **One true history for each shard, replaced at a recovery** | Chosen. The recovered state must equal the true one at the copy's position, minus what was reported unreadable. The model then goes on from it. |

Two periods cannot be judged fully. After a recovery, a follower may show the old history until it hears of the new one. And voters
with old disks can commit a *fork* before any evidence reaches them. The judge ignores a forked shard's answers, counts the case,
and demands a refusal afterwards if any survivor had seen a lost entry.

## What it found

| Flaw | Found by | Fix |
|---|---|---|
| Two voters with old disks rebuilt the third, which then **deleted its damaged copy, the last one with the newest writes**. The shard went on serving. | 7 of 1,500 seeds | A damaged copy's position is evidence, and the copy is deleted only once the replica has passed through it. |
| A salvage lost the node's shape. The older shape did not give it the shard, so it **deleted its set-aside copy**. | 1 of about 2,500 | No shape deletes a set-aside copy. |
| If the lost writes had higher terms and faster clocks, the voters **served and acknowledged writes despite the evidence**, until their clocks caught up. | Reading, then a story | A position that was reported before a primary proposed an entry must come before that entry. |
| A recovery from a copy with an unreadable progress row **applied the whole log again**, and so added objects twice. | 14 of 1,500 | Such a copy's log is reported as lost. |
| The same recovery, with a slow clock, gave **versions below those of the surviving items**. | 1 of 1,200 | It reads the items' versions. |
| Two recoveries from one copy **handed out the same ids**. | 1 of 1,500 | New ids follow the new history's version. |
| Damage over the inventory that nobody had found stopped the node in the middle of a recovery. | 36 of 1,500 | The recovery clears the row's range first. |
| A copy that no longer named its history was kept for ever, after damage that was fully repaired. | 184 of 1,200 | It is deleted if the shard has only ever had one history. |
| A replica judged evidence only when its version moved, and so passed over the empty entry that opens a term. | A story | It judges after every entry. |
| After a salvage, a delete that found only the inverse link reported a version that its list never had. | 1 of 1,500 | It reports the list's own version. |

The seeds also found long lists that were miscounted after a salvage, which [the trials](damage-trials.md) had found at the same time.

**Wrong guesses.** The first seeds missed the worst flaw, although they produced its faults. Followers always survived, and their
evidence stopped the shard before the copy was deleted. Now a third of the disasters restart every follower. Our first fix sent a
replica's furthest evidence in place of its own position, and kept only one position. A fork's newer positions then hid a learner's
lost ones, which 1 seed of 3,000 showed. Replicas now send both, and keep one position for each primary.

## Results

`liana-sim --damage --seeds 0..10000` took 871 s on 6 threads of a shared, overloaded machine, and 9,998 seeds passed. They ran 113 virtual
hours, with 87,470 bad blocks and 15,831 recoveries. Of the shards with old disks on a majority, 1,656 lost nothing, 3,317 refused before
anyone saw a fork, 158 forked until the evidence arrived, and 1,035 left no evidence, mostly because every follower had restarted.

- Seed 8114 recovered a shard on a node that the recovered catalog then removed from the cluster, and the node deleted the chosen copy.
  The only voter of a recovery now keeps its replica, and the seed passes.
- Seed 8282 put a bad block over the engine's report of a salvage, before the store had acted on it, and so hid the report. We tried
  having the store take an unreadable report for a present one, and withdrew that: one ordinary bad block could then have cost a node all of
  its shards. The fault was in the simulated engine. The real one reads its reports when it starts, and salvages the store again if one is
  unreadable. The simulated one now does the same.

Later, on eight cores, the 30,000 seeds from 100000 had four failures, with [two causes](bugs-found.md#a-token-from-a-lost-history-was-ahead-of-the-recovered-shard).
At db90fe0, after the fixes, all of them passed. The next 15,000 passed with [the new elections](slow-syncs.md). Seed 170133 then failed at 3085487, because
[a replica that had diverged delivered an inverse write](bugs-found.md#a-replica-that-had-diverged-still-delivered-inverse-writes). So a long clean run does not show that no rare flaw is left.

Of the 14 planted defects for promise 9, the first 500 seeds catch 11, and stories catch the other three. One, *unheard-copy*, was
missed at first, because the damaged replica in its story reported its position just before it was set aside.

## What is left

- The two limits in [the promises](../docs/promises.md#known-limits): evidence that cannot be reached yet, and evidence that does not exist.
- While the other voters rejoin a recovered shard, the chosen node is the only old voter of a joint group. If it loses its disk in
  that fraction of a second, the shard is lost again, and needs a second recovery.
- If a damaged copy's progress row is among the unreadable ones when its node starts, the copy is no evidence.
- A run ends early if the catalog loses its link types. No seed sends a write again with its `ONCE` key across a loss, and none puts
  old disks on a majority while the voters are changing.
