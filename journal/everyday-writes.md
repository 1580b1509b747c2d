# Likes, blocking, counters, caps and expiry

A trial with the jobs of Mastodon and Bluesky found five everyday writes unsafe or slow. A second tap erased a like's data. A blocked user stayed a follower in 40% of
provoked races. A counter with `IFVERSION` made 6 increments a second. Trimming an inbox by hand doubled a fan-out's time, and stories needed a sweeper.
Each needed a read and then a write. We gave each one step in a shard's log. Only the chosen designs were built, so the others have reasons and no figures.

## A check runs its block on scratch lists

A `LINK.CHECK` sees its block's earlier writes, and a refusal must leave nothing to undo. Making the writes and rolling them back would have touched the batch, the
prefetched rows, the feed, the outbox and the changes. So the coordinator first runs the writes on copies that hold only the links' times. We had expected a set of
links to do. But an earlier `KEEP` may delete the checked link, and an earlier increment decides whether it does, so a copy needs the list's order at its end.

## `KEEP` stores the list's last positions in its head

| How to find the last links | Verdict |
|---|---|
| Scan the list at each add | Up to 10,000 rows on the thread that applies the log, and a scan cannot be prefetched. |
| Scan backwards from the end | Every row that the cap has deleted lies there until it is compacted. The engine would also need a second kind of scan. |
| Remember them in memory | A fan-out visits millions of cold inboxes, so it would mostly miss. |
| A row of their own | Either every plain write reads it, or every plain write makes it useless. |
| **Up to 48 positions in the head** | Every write rewrites the head anyway. A list that never meets `KEEP` has none. |

When the positions run out, about once in 47 adds, the rows before them are scanned. That scan does block the apply thread, and we have not measured it on a cold disk.

The first version always found its place by binary search with forward scans. The first search spans all times down to 0, in about thirty seeks by our estimate, and the
inboxes of a fan-out all need it at once. The first capped fan-out to 1,000 full inboxes took 869 ms against 451 ms for a plain one (f5427b17). Scanning a list of under
1,024 links whole brought that to 577, 569, 473 and 553 ms, against 492, 475, 463 and 470.

The deletes are stored before the add, though the feed has them after it. In the other order, `KEEP 64` would spill the head into 128 rows and delete them again at every add.

An add and its deletes are several changes with one version. Two places assumed that a list has one change for each version, and the compiler could point to neither: a pending
fill skipped the later changes, and a merged run was sent once for each. We found both by reading.

## An increment is charged for the data that it finds

It moves up to 64 KiB, as a retype does. But a shard admits only 2,000 undecided retypes, which at a commit of 70 ms would have capped a counter near 28,000 a second. So
outside a block it may be turned away when its entry has cost too much, as a merge may. In a block, which cannot be turned away, it counts as a retype.

A backup redoes a late increment from its delta, and decides `NX` and `KEEP` again. The shard's own result may include writes that the backup lacks, and a restored
count would then disagree with the votes beside it.

## A deadline is an age of the shard

A wall time would let a wrong clock delete data. The age cannot, but it loses the time since the last entry at each change of primary. An idle shard logs an entry only
every 20 s, so even a planned handover could have made an object 20 s late. A shard with deadlines therefore logs one about every 2 s.

The deadline is in the object's own row, so a plain put learns that there is none without a read or a blind delete. An index by deadline tells the primary what to propose.
It holds each object's size, so that one entry never reads thousands of large objects. Expiries have a limit of unfinished purges of their own, since any share of the
clients' limit would get a client's purge refused sooner.

The row also has the age at which it was written, because [a recovery must not turn the age back](bugs/recovery-restarts-age.md).

A restore loads the expiring objects last. Otherwise one could expire before its links had arrived, and they would stay for ever.

## A batch goes in rounds

A sliding window would not fit the Python client, whose calls are generators that wait for a whole step. All three clients now send 4,000 writes, and then as many as the
last round's pace saves in 2.5 s, up to 16,000. A fan-out to 20,000 fell from 8.5 s to between 1.6 and 2.5 s.
Later, with data in memory and no limit of four cores, it took 1.79, 1.16 and 1.12 s, at a load average of 90 to 124 on 32 cores.

## What missed its target

[The benchmarks](../docs/benchmarks.md#likes-counters-caps-and-expiry) have the runs. All ten nodes and the load generators shared four cores with other work.

- **Renders beside a hot counter or many expiries were late.** In two profiles the nodes got 1.7 and 1.4 of the four cores, and no function had over 7% of the samples in any one kind of thread.
  So an increment costs about 40 µs over all five regions, and an expiry about 85 µs. We have not run them on cores of their own.
- **A flood of capped adds to one list is 26 to 35% slower than a plain one**, when the CPU is the limit. Each rewrites the head twice, deletes two rows and has two feed entries.
  Rewriting the head once is the next thing to try.

Whether plain writes have slowed was below what that machine could resolve. In six alternating pairs on a standalone server, an add took 14.3 to 18.4 µs of user time at d155d02d and 15.2 to
18.7 µs after, with many other changes between the two. The later build was the slower in every pair. The state machine's share of the samples was 3.9 to 4.3% before, and 4.1 to 4.5% after.
