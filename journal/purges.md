# Deleting a person with a million links

## The problem

`OBJ.DEL` leaves an object's links, so deleting an account meant that the application paged through every list and sent a `LINK.DEL` for each link. If it
died half-way, nobody finished the job. We also could not say when deleted bytes leave the disks, which is the first question of a request for erasure.

A background delete has one hard race. Half of a list's links are ordered by the shard of their other end. A delete that travels there must not remove a
link that a client has just added again, although the purged list's shard has not yet heard of that write.

## Which links to spare

| Option | Result |
|---|---|
| Compare the link's time | Not built. The client chooses the time, and may give the same one again. |
| Refuse writes to a purged id, with a tombstone | Not built. Every write to a link would have to consult a second shard, and the contract lets newer links stay. |
| Compare the version of the whole list at the other end | Not built. It needs no new storage, but a list that is written all the time would never be purged. |
| Mark the link on its ordering shard, check again, and then delete | Not built. It stores nothing until a purge begins, but takes four messages for each link and not two. |
| Store a version with each link | **Kept** ([purge.rs](../core/model/src/replication/purge.rs)). |

The versions cost 8 bytes for each link in a list's head, and 9 to 11 in the index row of a long list's link. They follow the bytes that the caches use, so
a fill is still a slice of one row, and no cache, stream or hit has changed. Each side of a link has only its own shard's version. The delete names the
version of the last inverse write that its shard has had from the ordering shard, which proves the same as a second version in each link would.

A list's head also records its inverse type. Otherwise `OBJ.PURGE` would need the catalog, which a leader may not have, and a follower may have stale.

## Who finds the links

The state machine cannot scan, because it must never wait for the disk. So the primary reads ids on a disk thread and proposes them, and the state machine
checks each one again. A stale or repeated step is then harmless, and a new primary needs nothing but the purge's row.

A purge could end when its last delete is in the outbox. We let it make a checking pass instead. `liana status` then shows it until the list is empty, and it
finishes even if a recovery has lost one side of a link.

## The cost to renders

`RATE=136000 make measure-purge` runs five regions and the load generator on one machine of 8 cores, with 68,000 renders a second, which is half of its highest
rate. It purges a person with a million followers.

| Version | Renders before the purge | Renders during it | The purge took |
|---|---|---|---|
| One log entry for 1,000 links, first run (the renders covered half of the purge) | 100.000% on time, p99 6 ms | 99.963%, p99 22 ms | 203 s |
| The same, second run | 100.000%, p99 19 ms | 99.964%, p99 40 ms | 212 s |
| Eight entries of 125 links, in successive iterations | 100.000%, p99 11 ms | no render late, p99 15 ms | 207 s |
| The same, second run (with a baseline of only 20 s) | 100.000%, p99 7 ms | no render late, p99 11 ms | 208 s |

An entry is applied in one iteration, on the thread that also answers cache misses. The late renders came in the seconds when all five leaders were also
compacting, and so waited for a core. We had guessed that limiting the rate would be enough, but the size of each burst mattered more.

With the leader that drove it killed twice, for 10 s each time, a purge took 208 s, and `liana check` then found no difference between replicas or inverses.

One more baseline, with no purge running, had only 99.1% on time. It followed the first purge and the import of a second million links, and the leaders'
reads of the store had become slow. The benchmark gives each leader 28 MB for a store that has by then grown past 700 MB, so we suspect the block cache. We
have not confirmed that, nor ruled out the first purge's tombstones.

## Taking the bytes off the disk

We found two places that kept deleted data without a useful bound.

- **A quiet shard's Raft log.** Its last 128 KiB stayed until a summary gave the entries an age, which took 1,024 entries, or nearly six hours on an idle
  shard. Merging spans could then make an entry younger again. A log is now also summarized in each quarter of `--raft-log-age`.
- **RocksDB's last level**, which nothing compacts in a store that is seldom written.

| Option | Result |
|---|---|
| Compact the purged id's keys when its purge ends | Not built. The same data is in the inverse lists, on every shard, and later in the feed's dropped rows. It also would not cover `OBJ.DEL`. |
| RocksDB's periodic compaction | Not built. A tombstone sinks one level in each period, and nothing reports how far it has come. |
| A key for each person, which a purge destroys | Not built. It would reach backups too, but a link belongs to two people, and every miss would need a key. |
| Rewrite every table once in an interval, and check that no old table is left | **Kept** ([full_compaction.rs](../server/node/src/disk/rocks/full_compaction.rs)). |

We have not measured a full compaction of a large store under load.

## What we got wrong

- A purge keeps its place in a pipeline, which the contract does not ask for, but which anyone who sends `LINK.ADD` and then `LINK.CLEAR` expects. In our first
  version, a block that waited behind a purge made later writes wait too, and one of those could be overtaken once the purge had been answered. The
  simulator found that in its first 300 seeds.
- We expected 10,000 links a second. A purge reads its next links only after the last have been committed, so between continents it gets every second tick.
