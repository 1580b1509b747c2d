# Copying and checking a cluster that keeps changing

Export, backup and check must each read whole shards while writes go on. Check must also compare replicas, which are
never at the same place in the log, and links whose two sides are saved at different moments.

## One place in the log

| Option | Verdict |
|---|---|
| Scan each replica as it is, and excuse items whose version is newer than the other's watermark | Not built. A deleted object leaves no version, and a hot list would never be compared. |
| Have every replica hash its shard when it applies a command | Not built. It walks a whole shard for one command, says nothing of where they differ, and is of no use to backup. |
| A command in the log makes every replica keep a snapshot, a *pin*, which clients read in pages | Chosen. |

The pin travels as a write does, so it needed no retries or failover of its own, and it follows every acknowledged
write. A turn applies many entries in one batch, so the batch is written early at a pin. Pages hold at most 4,096
rows and are read on the leader's slow queue. The nearest replica sends rows, and the others a checksum. Pages
are logical, so a backup fits a cluster of any shape.

Pins live in memory, so a replica that restarts loses them, and a new one never had them. At first backup then began that shard
again, and export and check failed. Now any replica that has the pin takes over, since all have the same pages, and check
compares the shard again. Backup still begins again if none has it. Export cannot, having written rows, and fails.

## Inverse links in a backup

Shards are pinned at different moments. Keeping both sides of a link could bring back a retyped link under both its
types. So a backup keeps only the side of the lower id: all that it says of two ids is then from one shard at one
moment. Restore makes ordinary writes, and the cluster makes the inverses. It also halves the backup.

The highest id handed out is read after the rows, not with them. A shard pinned late may hold a link to an object
that was made after its own shard's pin, and a new object must not inherit that link.

## Inverse links in a check

Under load, some links always seem to lack their inverse. Looking again after a pause would be a guess: a pair that
is written all the time may never be seen to agree. Instead each suspect is looked at three times, and between looks
its two shards do all that they owe each other. A write that is half done at the middle look changes both lists'
versions, so if either version stood still, the difference is real. If both lists keep changing through twelve
looks, and the link neither changes nor agrees, check says that it could not judge.

The ledger of unmatched links is bounded. When it is full it gives up half of the pairs to another pass.

## A restore that can be run again

A half-restored cluster is not empty, so a second run must know that the rows are its own. A note in the backup's
folder would need that folder to be writable, and a mark in the catalog would change the disk format. It is an
ordinary object, written first and deleted last, that holds the backup's checksum.

## Trials

On the default `liana dev` (five regions) with 1.57 million links, on a machine whose 32 cores had a load of 100 to
150, so the times are upper bounds:

- With `liana verify` running and no faults: a check took 30 s and found nothing, a backup took 17 s for 9.8 MiB,
  and verify found no violation.
- With verify's faults too: five backups of five finished, and no check reported a difference.
- A restore into 7 shards in three regions took 46 s while verify killed a leader and cut off a region. Its imported
  rows were then identical to the backup's, check found nothing, and verify found no violation.
- The run with faults did break promise 4, while a leader with a corrupted disk was being rebuilt. It broke again
  with none of these commands running: `benchmarks/datasets.py`, then `liana verify --dir DIR --seconds 50 --seed 3
  --scenarios corrupt-disk`. Writes were missing for up to 6 s, and plain reads failed for as long. After a fix to
  when a replica counts as current, the same run showed no violation in its first rebuild, but stopped there: a
  follower did not report that it had caught up.

## A second person's trial

A script that is not kept did this, and the tests have a shorter form of it. For 68 s, leaders were replaced and homes moved without a pause, each command being killed midway and run again, and every 10 s or
so a leader was killed, paused or cut off. Meanwhile 48 writers noted when each write was sent and acknowledged, backups ran back to
back, and `liana verify` watched. Every row of every backup had to be a state that its item could have had since the backup began.

| | At first | With stand-ins, and comparing again | And a replica that was let go is no gap |
|---|---|---|---|
| Backups that were whole and right | 45 of 45 | 43 of 43 | 47 of 47 |
| Exports that finished | 20 of 21 | 13 of 13 | 16 of 16 |
| Checks that compared everything | 10 of 21 | 12 of 13 | 16 of 16 |

No check reported a difference. One backup was then restored from 6 shards in three regions to 5 in two. The restore was killed three
times, once with the whole cluster, and a leader died under the fourth. A backup of the result had the same rows, and check found nothing.
All of it passed again with another seed at 252659d: 36 backups, 14 exports and 14 checks. `liana verify` found no violation in any
run, but was told that the whole of each was a fault, so it judged answers and not how soon they recovered.

Check does not compare what no read shows: `ONCE` keys, inverse writes, and the index from a long list's ids to their times.
