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

This was true until [a later fix](bugs/deletes-free-nothing-on-full-disk.md). Disks of 8 GiB and more keep RocksDB's usual settings, and we filled only that one. Their headroom is an estimate of the largest compaction. A compaction that does not fit fails and is tried again. Its partial output
fills the disk for a second, so a delete that arrives then can make the leader reopen its store.

## A disk that stayed full

`deletes_make_room_on_a_disk_that_another_program_has_filled` failed 8 of 35 runs on a busy machine: writes never resumed. In the failed runs that we looked into, the graph's tables still held the deleted rows. In some, a
compaction had run out of space, and RocksDB then refused every flush. Repeating the failed pass did not help. The test's backup leaves read views open, and a pass must then copy the deleted rows instead of dropping them, so a
nearly full leader now waits for its views to close. After that change, 2 of 36 runs failed. In one, a compaction ran out of space all the same, and RocksDB kept that error. In the other, a
compaction made room before the test had seen a refusal, which is a race in the test.

RocksDB clears the error only when as much space is free as the failed compaction's input takes. So the error blocks the very compaction that would free that space.

| Option | Why not |
|---|---|
| `DB::Resume` | It is not in the C interface, and it refuses while RocksDB's own recovery waits for space. |
| Reopen the store | It stops reads for a moment and ends a running backup, although nothing was lost. |
| **A listener that discards this one error, and a new pass after a failed one while the disk is nearly full** | **Chosen.** A failed flush or log write still reopens the store. Only Linux has the listener. |

A unit test on a tmpfs stages the case. It passed 36 of 36 runs, and none of 12 without the listener.

The process tests had three races of their own. All come from a server that rightly takes writes again once a compaction has made room.

- If room appeared before the first refusal, the test waited for ever. It now fills the disk again, down to the same 8 MiB.
- A brief refusal could end the test's load early, at as few as 144 of its 400 objects. Deleting so few need not free the 18 MiB that writes need. We suspect this in one failure in 300 runs, whose
  files we did not have. A load of 60 objects gives the same symptom. The load now always completes.
- The test of a real file system of 8 MiB called any acknowledgment after the first refusal false, and failed 2 of 13 runs. It now waits for five refusals with no acknowledgment between them, and as before
  checks every acknowledged write after a kill. It then passed 48 of 48 runs. The tests with injected faults still allow no acknowledgment at all.

The first test then passed 60 of 60 runs with 15 at a time, and 60 of 60 with 20 at a time on two cores. One earlier run does not count, because its server was stopped by a signal that the test had not sent.
