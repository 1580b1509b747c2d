# Damage and power cuts on real processes

**Problem.** The simulator runs the real logic on a model of a disk. Every defect that led to promise 9 lay in the gap between that
model and RocksDB on ext4. We needed a judge of the whole program, which knows none of the server's code and none of its file formats.

## The trials

`liana-disk-trials` is that judge. `make disk-trials` runs the long form, and `make test` runs 20 damage trials and 18 power cuts, which took 61 s on two cores.

A **damage trial** starts a lone server or three voters and a follower. It writes, overwrites and deletes objects and links with inverses,
in short and long lists, across up to three restarts, and sometimes 40 MB more. One voter may miss the last writes. It then damages random files
of one, two or all data folders, one to eight times each: a flipped bit, a sector of zeros or of garbage, a truncation or a deletion. The
nodes were killed, stopped with SIGTERM, or are still running, and some are killed again while they repair. The rules are:

- Every acknowledged write reads back right, or is refused.
- The status is not healthy while a read stays refused, and it names each shard that refuses.
- If one voter of three was damaged, the cluster heals by itself, and `liana check` finds all replicas readable and equal.
- `liana recover` brings the shards back. It may lose only the writes after the chosen copy's version, and the ranges of ids that it named.

The trial then writes more, kills every node and judges again, because a running node can hide damage behind its caches.

A **power cut** is `EXT4_IOC_SHUTDOWN` with `NOLOGFLUSH`, on a private image that holds every node's data. It comes during the first start, a
restart, small writes, large writes with flushes, or a shutdown. Every node must start again, report no damage, refuse nothing and lose nothing.

We considered adding these faults to `liana verify`. It judges one long history, so it would need one cluster for each lost shard, and
it has no notion of an announced loss. A ledger with one writer for each item is simple enough to trust, and allows thousands of short trials.

## Results

All runs had 10 cores of a shared machine, whose load was often above 100. Seeds fix the plan and not the timing, so counts vary a little.

| Damage: `liana-disk-trials damage --trials N` | 6fd6d29, N = 300 | 31d1326, N = 1,000 |
|---|---|---|
| **Wrong or absent answers** | **71** | **0** |
| A lone server would not start, with no way back | 79 | 0 |
| One voter damaged, and it healed | 92 | 288 |
| More was damaged, and everything was served without an operator | 58 | 130 |
| Refused, and then recovered with nothing lost | | 311 |
| Refused, and then recovered with only the announced loss | | 237 |
| Refused, and no copy of some shard was left, as announced | | 34 |

No trial of the new code failed, nor did any of 1,500 at dd9f56f, 1,000 at e332d73, and 1,000 at 3085487, which took 16 minutes on eight busy cores. Of the 34 that left no copy of a shard, 29 were lone servers.

| Power cuts: `liana-disk-trials power --trials N`, with three cuts each | Cuts | Failed trials |
|---|---|---|
| 6fd6d29, in five runs | about 1,075 | 4, in which the server would not start |
| dd9f56f with `fsync` replaced by a function that does nothing | 20 trials | 20 |
| dd9f56f | 1,200 | 0 |
| 0d3308f | 300 | 0 |
| 3085487 | 300 | 0 |
| 439e131 | 300 | 0 |
| 31d1326, beside 56 damage trials, at a load of about 300 | 100 trials | **9**, which did not become healthy in 90 s |

Those nine (seeds 1, 2, 4, 11, 19, 21, 24, 28 and 29) all had three voters. None gave a wrong answer or reported damage, and two had not
yet had a cut. In each, the slow syncs that the leaders logged had a median of about one second, and the shards kept losing their
primaries. Elections did not settle when every voter's sync took that long, [which has been fixed](slow-syncs.md).

The trials provoke the old defect seldom. A script that only writes large objects to a new lone server met it in 7 of 56 cuts on the same day, and
we did not find out why it does so much better. More neighbours that commit ext4's journal, and only large writes, gave 3 in 180. The trials
therefore also count the cuts that leave a file ending in zeros, which were 67 of the 300 at 0d3308f.

## What they found

| Seen as | Cause | Fix |
|---|---|---|
| After a recovery, links went back to older values on a shard that had lost nothing (2 of 150) | The recovered shard renumbered its waiting inverse writes. The receiver took them for new, and did them again on top of later ones. | Each keeps its first number, and the receiver skips those that it had done. |
| A list had a count of 212, and 134 links (1 of 150) | Long lists were rewritten only near unreadable ranges. A store that was salvaged without its MANIFEST has no such ranges. | Every long list of an unverified copy is rewritten. |
| `liana recover` waited for ever (1 of 300) | More damage came to light after the order, so the shard was lost again. | The command fails, and says to run it again. |
| `liana recover` lost objects that it had not named (3 of 500) | The scrub found a bad block between the listing and the order, and the node dropped those rows too. | The order carries a digest of the damage that the operator saw, and the node declines if there is more. |
| A voter with a truncated MANIFEST dropped a table as a "torn end", and then would not start (1 of 600) | At a start, RocksDB raises its minimum log number before it lists the second column family's table. The inspection took that minimum to mean that both were flushed. | A minimum that a start wrote is ignored. |

All but the third have a unit test. The test for the last passed at first without the fix: the defect needs the graph to have had the last write.

Twice the trial was wrong, and the server right. It took a write that was refused after a recovery for a failure, when the scrub had only
then found the rest of the damage. It also gave up when `liana recover` refused to choose while a leader was still repairing its store
(3 of about 800). The trial's operator now recovers again in the first case, and waits in the second. Each failure of the other kinds still fails the trial.

## What leaves no evidence, and what is not tried

- If a lone server's whole folder vanishes, or every node goes back to an older copy of its folder, nothing shows the loss. The trials
  do not cause those, and the judge has no excuse for them.
- The record of the synced position [may lag by a second](synced-position.md). A lone server can lose that second in silence if the end of its log
  is damaged together with a power cut, or with the newest slot of both records. The trials never combine damage with a power cut, and did not meet the other case.
- A loop device keeps every write that reached it. A disk that loses its own cache, or tears a sector, is not modelled.
- The judge believes the ranges that `liana recover` announces. It does not check that they are as small as they could be, and they often
  are not: one bad record drops the rest of the write-ahead log, and a table without its footer costs its whole range of keys.
- A bad block counts even if its rows had been deleted. A shard can therefore be lost again after a recovery, until the scrub has finished a pass.

## Why the earlier checks missed the defects

| Defect | The simulator | `liana verify` | `disks.rs` |
|---|---|---|---|
| One flipped bit on each of three leaders emptied the cluster | Its disks could be old, empty or full, but never damaged. | It corrupted one leader at a time. | It damaged one voter, and expected it to discard its whole store. |
| A power cut left zeros, and the node would not start or discarded its store | Its power cut dropped whole batches. | On one machine it only killed processes, and peers rebuilt a discarded store unnoticed. | Its power cut shortened files, which RocksDB tolerates. |
| A missing `CURRENT` deleted every table | It has no files. | It overwrote bytes, or emptied the whole folder. | It deleted no single file, and never started twice after a failure. |
| A deleted or flipped log lost writes in silence | It has no files. | It never struck a lone server, and Raft refilled a voter's shortened log. | It zeroed 4 KiB in the middle of a log, which RocksDB always notices. |
| Empty voters began a second history; followers served a lost one | It was built never to let a majority forget. | It replaced one disk at a time. | It replaced one disk at a time. |
| An error that all replicas meet alike emptied them all | No entry ever failed to decode. | The same. | The same. |

The common cause is that every check stayed inside promise 1, so none asked what happens beyond it. We had also chosen each fault by
thinking of what the code handles. [The four smaller defects](four-small-defects.md#why-the-tests-missed-them) have their own account.
