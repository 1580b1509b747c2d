# Deletes and backups on a full disk

## The problem

A leader whose disk was full reopened its store read-only, and lost nothing. But a delete is a log entry, and so is the read view with which a backup begins. So the two things that an operator would try first were both refused.

## Options

| Option | Why not |
|---|---|
| Back up from read-only replicas | It does nothing for deletes, and such a replica may lack acknowledged writes. |
| A ballast file that the operator deletes, as in CockroachDB | The application's writes take the space at once. |
| Refuse new data as soon as any voter is short of space, as etcd's alarm does | One small disk would stop a shard that can survive the loss of that whole node. |
| Trim the change feed to make room | It would silently give up what the operator asked to keep. The runbook names the flag instead. |
| **Refuse new data unless most voters have room, and hold a reserve for the other cases** | **Chosen.** |

The reserve is created only when less than 4 GiB is free. Otherwise each of the leaders of `liana dev` would take 256 MiB of a laptop's disk.
While the disk is nearly full, a full compaction runs whenever the graph or the feed has changed, or a read view has closed. Counting tombstones would not do, since deleting a link from a short list only rewrites a row.

## What failed

We filled small file systems with pipelined writes of random bytes, took a backup, deleted half of the objects, and waited for a write to succeed. Each figure is from one run.

| Setup | An eighth of the disk kept free | A quarter, and small compactions |
|---|---|---|
| A standalone server, 256 MiB tmpfs, objects of 100 kB | The backup and the deletes worked, but no space was freed in 60 s. | Writes resumed 10 s after the deletes. |
| Three leaders, 64 MiB tmpfs each, objects of 4 kB | Leaders ran out of space and restarted, and the backup failed. | Writes resumed after 10 s. One leader ran out of space once, and came back by itself. |
| A standalone server, 128 MiB ext4, filled by `cat /dev/zero` | The backup and the deletes worked, but writes did not resume in 60 s. | Writes resumed after 10 s, once the reserve was released later. |

Those ten seconds were the backup's read views, which keep deleted rows alive, and otherwise stay open for a minute.

- **Small write buffers were not enough.** RocksDB still let dozens of tables collect at level 0, and then needed room for all of them at once. A disk under 8 GiB now compacts at two tables.
- **A bulk load crossed the whole headroom between two checks**, which were 100 ms apart. The interval now shrinks with the free space, down to 10 ms.
- **The reserve went to the wrong program.** We released it as soon as space was short, while `cat` was still running, and `cat` took it. It is now released after two seconds.
- **Ten seconds were too few.** A backup renewed its views every 15 s, so the first backup that took longer than that failed: 3 GiB of objects on a tmpfs of 8 GiB. It now renews them every 4 s, and a nearly full leader keeps them for 16 s.

## What is left

Disks of 8 GiB and more keep RocksDB's usual settings, and we filled only that one. Their headroom is an estimate of the largest compaction. A compaction that does not fit fails and is tried again.

## An open defect

`deletes_make_room_on_a_disk_that_another_program_has_filled` failed 8 of 35 runs on a busy machine: writes never resumed. In the failed runs that we looked into, the graph's tables still held the deleted rows. In some, a
compaction had run out of space, and RocksDB then refused every flush. Repeating the failed pass did not help. The test's backup leaves read views open, and a pass must then copy the deleted rows instead of dropping them, so a
nearly full leader now waits for its views to close. After that change, 2 of 36 runs failed. In one, a compaction ran out of space all the same, and the store needs a way to clear that error. In the other, a
compaction made room before the test had seen a refusal, which is a race in the test.
