# Backing up and checking a cluster while writes go on

`liana export`, `liana backup` and `liana check` must each read whole shards while writes go on. The check must also compare replicas, which are never at the same position in the log, and compare links with their inverses, which are saved at different moments.

## Reading every replica at the same log position

| Option | Verdict |
|---|---|
| Scan each replica as it is, and skip items whose version is newer than the other replica's watermark | Not built. A deleted object leaves no version, and a hot list would never be compared. |
| Have every replica hash its shard when it applies a special command | Not built. It scans a whole shard for one command, does not say where the replicas differ, and is of no use for a backup. |
| A command in the log makes every replica keep a snapshot, called a *read view*, which clients read in pages | Chosen. |

The command that opens a read view travels like a write, so it needed no retries or failover of its own, and the view includes every write that was acknowledged before it. An iteration applies many entries in one write batch, so that batch is written early when a view is opened. Pages hold at most 4,096
rows, and are read on the leader's queue for slow reads. The nearest replica sends the rows, and the others send a checksum. Pages contain objects and links and not storage rows, so a backup can be restored into a cluster with any config.

Read views are kept in memory, so a replica that restarts loses them, and a new replica never had them. At first, a backup then began that shard again, and an export or a check failed. Now any replica that has the view takes over, since all have the same pages, and the check
compares the shard again. If no replica has the view, a backup still begins the shard again. An export cannot, because it has already written rows, and so it fails.

## Inverse links in a backup

The shards' read views are opened at different moments. If a backup kept both sides of a link, a restore could bring back a retyped link under both of its types. So a backup keeps only the side of the lower id. Everything that it says about a pair of ids then comes from one shard at one
moment. A restore makes ordinary writes, and the cluster creates the inverses. This also halves the size of the backup.

The highest id that has been handed out is read after the rows, and not with them. A shard whose view was opened late may hold a link to an object that was created after the view of that object's own shard. After a restore, a new object must not get that id and inherit the link.

## Inverse links in a check

Under load, some links always seem to lack their inverse. Looking again after a pause would be only a guess, since a pair that is written all the time may never be seen to agree. Instead the check reads each suspect pair three times, and between the readings
it makes both shards drain their outboxes to each other. A write that is half done at the middle reading changes both lists' versions. So if either version stayed the same, the difference is real. If both lists keep changing through twelve
readings, and the link neither changes nor agrees, the check reports that it could not decide.

The table of unmatched links is bounded. When it is full, the check defers half of the pairs to another pass.

## A restore that can be run again

A half-restored cluster is not empty, so a second run of the restore must be able to tell that the rows are its own. A note in the backup's folder would need that folder to be writable, and a mark in the catalog would change the disk format. So the marker is an
ordinary object that holds the backup's checksum. The restore writes it first and deletes it last.

## Trials

These trials used the default `liana dev` (five regions) with 1.57 million links. The machine's 32 cores had a load average of 100 to 150, so the times are upper bounds.

- With `liana verify` running and no faults, a check took 30 s and found nothing, a backup took 17 s for 9.8 MiB, and verify found no violation.
- With verify also injecting faults, five backups of five finished, and no check reported a difference.
- A restore into 7 shards in three regions took 46 s, while verify killed a leader and partitioned a region. The restored rows were then identical to the backup's, the check found nothing, and verify found no violation.
- The run with faults did break promise 4, while a leader with a corrupted disk was being rebuilt. It broke again with none of these commands running: `benchmarks/datasets.py`, and then `liana verify --dir DIR --seconds 50 --seed 3 --scenarios corrupt-disk`. Writes were missing for up to 6 s, and plain reads failed for as long. We fixed the rule for
  when a replica counts as current. The same run then showed no violation in its first rebuild, but it stopped there, because a follower did not report that it had caught up.

## An independent trial

Someone else ran this trial with a script that we did not keep, and the tests have a shorter form of it. For 68 s, the script replaced leaders and moved homes without a pause, killing each command midway and running it again. Every 10 s or
so, it killed, paused or isolated a leader. Meanwhile 48 writers recorded when each write was sent and acknowledged, backups ran back to back, and `liana verify` watched. Every row of every backup had to be a state that its item could have had since that backup began.

| | At first | When another replica takes over, and the check compares again | And a replica that has left the shard need not be compared |
|---|---|---|---|
| Backups that were whole and right | 45 of 45 | 43 of 43 | 47 of 47 |
| Exports that finished | 20 of 21 | 13 of 13 | 16 of 16 |
| Checks that compared everything | 10 of 21 | 12 of 13 | 16 of 16 |

No check reported a difference. One backup was then restored from 6 shards in three regions to 5 shards in two. The restore was killed three times, once together with the whole cluster, and a leader died during the fourth run. A backup of the result had the same rows, and the check found nothing.
The whole trial passed again with another seed at 252659d, with 36 backups, 14 exports and 14 checks. `liana verify` found no violation in any run. But it was told that the whole of each run was a fault, so it judged only the answers, and not how soon the cluster recovered.

The check does not compare state that no read shows: `ONCE` keys, the outbox, and the index from a long list's ids to their times.
