# Full backups from the leaders

A full backup was one task that read the cluster twice, through one follower, as RESP. By estimate, 8 TB would have taken four days, and an outage of the store or a kill threw all of it away.
[The manual](../docs/operate/backups.md#full-backups) has the present rules, and [the benchmarks](../docs/benchmarks.md#full-backups) have the figures.

## What a backup holds

| Option | For | Against |
|---|---|---|
| Each leader uploads tables of its shards | It grows with the leaders, and a restore could ingest them. | The leaders need the store's credentials. A table has both sides of each link, the links that a purge has yet to delete, and parts of blocks. So the cut's late writes, purges, moments and undo would all need a second implementation, in the tools that have lost data most often. |
| A binary file of records | It spares the JSON and some compression. | It is a fourth format, and the previous release could not restore it. |
| **The same files, from pages that the leaders give to the command** | No rule about rows changes, and either release restores the other's backups. The follower's path stays as a fallback, and a test compares the two byte for byte. | All bytes pass through one machine. |

The pages come over the leader's HTTP port, which the command already used, and two threads of their own read them. A request names the cluster and the shard's history, since a view is only a log index.

## Reading once

The first reading looked for [links that lack their saved side](bugs/backup-lacks-repaired-link.md). In the copy, such a link looks like one that is being written, and it passes the later check if it has been repaired meanwhile.

- Refusing every suspect that exists afterwards would have refused nearly every backup of a cluster in which likes are taken back and given again.
- **The earlier views are still opened, but only the suspects' lists are read from them.** If a suspect was one-sided there too, the copy counts as the first reading, and the backup is taken once more.

A restored cluster used to get a whole `liana check` before every backup, for ever. Format 13 records whether a repair is due, so it now gets one only then.

## Resuming

A note has the cut, the finished files with their hashes, and the table of one-sided links. The successor reads the same views, so it writes what the first process would have.

- **A single backup resumes only with `--resume`.** Otherwise a command that exits with 0 would lack writes from before it began. A continuous backup has those among its changes.
- **In an archive, the successor has a folder of its own,** and has the store copy the files. The first process may only be paused, and would delete a shared folder when it failed.
- **It deletes every unfinished folder of its backup at the end.** At first it deleted only those that its note named, which missed a successor that had been killed before its own first note.
- **The views live for a minute,** as before. A longer life would keep purged data on the leaders' disks after a command has died.
- **Shards from two cuts are never mixed.** A continuous backup's changes might make up for that, but its purges and late blocks assume one cut.

## Where the time goes

A profile of the first version, on 1 million objects and 5 million links, had a surprise: a third of the command's CPU went to the table of one-sided links. Each side changes three random cells of 12 MiB, and each thread has a table.
With the updates made 256 at a time, so that their cache misses overlap, the command's CPU fell from 16.1 s to 8.7 s. Those were single runs without link-time optimisation, and the second also went back to the first compressor below.
The other changes were not measured one by one.

Compression is the largest part of the rest. These are MB of JSON a second on one busy core, and the size that is left. A byte of rows makes about 1.3 of JSON.

| `flate2`'s backend | Level 1 | Level 2 |
|---|---|---|
| **`miniz_oxide`, as before** | **120, 33%** | 77, 29% |
| `zlib-rs` | 121, 39% | 103, 29% |
| `sirocco` | 181, 28% | 175, 28% |

We expected `zlib-rs` to double the rate, and it only made the files larger. `sirocco` is faster, but young, and nothing decompresses a backup before its restore.

So gzip alone holds a core to about 90 MB of rows a second, and the leaders need a core for each 70 to 140. The target of 250 needs the first option above, with no pass over single rows.
A restore still sorts on one machine, since each link's inverse belongs to another shard, and sends its rows through the followers and the logs.

## A restore with only majorities

It is [not built](../docs/known-issues.md). A node that the command cannot reach may be cut off and serving, and would show an empty graph beside a restored one. The command cannot know that no client has come since it looked.
So a new cluster's nodes would have to refuse clients until the catalog records the first one. That changes the path of every read, and what a cut-off region may answer, and needs the simulator.

## Refusals before the close

A bulk load now reads its objects and lists as a client would, and asks every node, before it closes anything. The checks after the close remain, and have the last word.
That [costs about 5 µs for each item](../docs/benchmarks.md#bulk-loads) that may exist.
A check by the shards during the staging would spare the follower, but each step holds up its shard's log, which is then serving clients.
