# Bulk loads

`liana import` and `liana restore` sent every link as a client's write. Each link then cost two log entries on each of five
replicas, two reads of a list's head, a relayed inverse, and rewrites by compactions. An import ran at 50,000 to 100,000
links/s and slowed as the lists left the cache. [Benchmarks](../docs/benchmarks.md#bulk-loads) has the present figures, and
[the reference](../docs/reference/commands.md#bulk-loads) has the rules.

## The design

1. The tool reads all of its input, adds the inverses, and sorts by shard and key on disk (`tools/data/src/bulk`). Bad input is
   found here, before anything is sent. The last record of a key wins.
2. It **stages** each shard's records as chunks, through the shard's log. Clients are served meanwhile, and see none of them.
3. It **closes** every shard, waits for the inverses under way, and has each shard **check** that it has none of the items.
4. Shard 0 **commits** the load, or it is abandoned. Whoever finds a closed cluster asks shard 0, so the tool keeps no state.
5. Each replica turns the chunks into tables, a step of a few MiB for each log entry, and **ingests** them as it does a
   snapshot's ([ingesting snapshots](ingesting-snapshots.md)). The rows come from the types that ordinary writes use.
6. When all shards have finished, one entry **opens** each. That entry also trims the change feed. Caches were emptied at the
   close, and nothing has filled them since.

## Options

**How the data reaches the replicas.**

| Option | For | Against |
|---|---|---|
| The tool sends finished tables to each replica, and a log entry names them | No replica spends CPU on rows | A replica that lacks the files has a log that matches, and Raft cannot be made to send it a snapshot. `liana recover` replays logs, and would meet entries without their data. The tool would need the store's encoders and each replica's copy number. |
| **Records through the log** | A replica that is down, restarts or moves catches up by the log or by a snapshot, as always. The simulator runs the same code. | Each replica builds its own tables, and writes the records twice more: to the log, and as chunks. |

**One entry or many.** One entry for a whole shard would hold up its log for minutes, and a restart would begin again. With
steps, memory is bounded and a restart loses one step. Clients still see the load appear at one entry, because the shard is
closed until then.

**Closed, or serving.** To serve during the ingestion, every read would have to hide the load's rows until a moment that all
shards and all caches agree on. Otherwise a client could see a link without its inverse. That would put a check on the path of
every read, for an operation that is mostly run on a new cluster. So the cluster answers `UNAVAILABLE` from step 3 to step 6.
A region that is cut off meanwhile stays closed until the heal. That [breaks promise 7](../docs/reference/fault-model.md#during-a-bulk-load), and is a known issue.

**Adding, or merging.** A merge into an existing list needs a read for each link, which is the cost that a bulk load avoids. So
a load only adds objects and lists that do not exist. The check makes that a refusal, before anything has changed.

**Where the chunks lie.** In the feed's space, above every id of the feed. Snapshots already carry that space, no miss reads its
tables, and one range deletion drops the chunks.

**Time.** A shard's age stands still while it ingests. Otherwise the steps would give different deadlines to objects that had the
same time to live, and the sweep could remove an object that a later step counts.

## Followers that miss the close

We had assumed that closing every shard empties every cache. A follower that reached only some leaders never heard of the other
shards' close, and so showed the loaded lists of some shards beside the cached, empty ones of the others
(`half_cut_follower_shows_part_of_load.py`). A replica that lags, a fallback, and a proxy with one follower cut off did the same.

| Option | Result |
|---|---|
| The load waits until every follower has confirmed the close, or its lease has ended. | Not built. A region that is cut off would have to stop answering, against promise 7. |
| A follower that hears of a close refuses every shard. | Not built. A load can still be abandoned then, and a follower that starts later never hears of the close. |
| Compare the shards' versions or times. | Not built. It would rest on the clocks. |
| **Each stream names the last load that its replica has opened.** A shard waits while it lacks one that another has. | Chosen. A hit costs one more comparison. |

- The follower's number is the highest that its shards have *now*. Had it only risen, a region that falls back to before a load
  would refuse everyone. Each connection keeps the highest that it has been shown, so only those connections are refused.
- One `READ` can have a hit from before a load, and a miss that is answered after a heal. The session refuses the later answer.
  Pipelined reads are answered in any order too, so a reply that would follow one from a later load is refused.
- A shard that a recovery has taken back to before a load never names it. A barrier shows that there is nothing to wait for. So a
  follower must reach that shard's primary once before it serves the shard beside loaded ones.
- The proxy demands one load for all parts of a read, with `CLIENT LOAD`. A number in each reply would have cost every read some
  bytes, and a push would not work in RESP2. The follower only compares the client's number, so a client cannot raise the follower's.
- Our own clients join followers' answers too. Their connections are shared by concurrent batches, so they name the load in each
  `READ`, as its `LOAD` option. The proxy sends a command for every id, so it sets that option once for the connection.
- A Redis Cluster client names no load, so it still saw a part (`cluster_client_sees_part_of_load.py`). One of its two followers would
  have to refuse. The one that is cut off cannot tell that from a cut-off region whose other nodes are down, where it must answer.
  The other cannot tell it from a dead follower, and would refuse for as long. A lease from most of a region's nodes would keep a
  whole region answering, but it needs new messages, and would take every hit from a lone follower, load or no load.

We had only weighed making followers refuse. **Now the load refuses** (`tools/data/src/bulk/confirm.rs`), which needs no new message and no lease.
After the close, the tool reads one id of each shard at every follower, and demands the close's own refusal. It also demands that each leader's
report shows its replicas closed, since a follower could later fall back to one that is behind. Otherwise it abandons the load.

- The price is that one dead node stops a load, after about 15 seconds in which clients are refused.
- A cluster with one follower is not asked. No other follower can differ from it, and a standalone server's listed address may be out of reach.
- A report shows that the close is applied, not that it is synced. So followers [vouch for no replica that may have lost it](bugs/replica-forgets-close-of-load.md).
- A leader's report names the load, because a replica that is still closed for an earlier one opens again as it catches up.
- Each follower is asked about every shard. We have not measured that on a large cluster.
- At first the load asked only the nodes that `TOPOLOGY` lists, and `--ignore-absent` skipped the check. [Both gave wrong answers](bugs/load-skips-former-members.md).

## What we got wrong

- **We expected ingested tables to go to the last level.** Most went to level 0, where they waited for compactions that rewrote all
  that had been loaded. We blamed the bookkeeping rows, whose one table spans every shard, and built the gaps described below. On
  a new cluster they gained nearly nothing. The MANIFEST then showed the first cause: a step usually ends inside a list, so the next
  step's table overlapped it by one key. The rows of that id now go apart from the rest.
- **The second cause shows on a store that has been compacted.** A table must also fit *between* those of the last level. So
  compactions now leave gaps where tables are arriving (`server/table-io/src/linux/gaps.rs`). Snapshots get the same gaps.
- **We took slow staging for a lack of CPU.** A follower takes 8 MiB from one connection before it answers, which is 20 MB a second to
  distant shards. The tool now has eight connections.
- **Old tests of a restore watched its rows appear** to know when to interrupt it. No row is visible any longer, so they hold the
  tool at a chosen request, through a proxy.
- **A replica that is behind prefetches rows for later entries.** Rows that it read before a step are stale after it. The planted
  defect `prefetch-outlives-load` keeps them.

## What each change gained

These are seconds for 10 million links, from single runs at load averages of 65 to 300, so small differences mean nothing.

| Five regions, a new cluster | Read and sort | Stage | Close and check | Ingest |
|---|---|---|---|---|
| At first | 6.3 | 8.2 | 3.8 | 25.4 (41 to 48 in earlier runs) |
| With gaps, and a quick path for plain CSV lines | 5.2 | 8.2 | 4.1 | 22.6 |
| And a continued id's rows apart | 6.8 | 11.1 | 4.8 | 10.5 |
| And eight connections | 5.4 | 5.3 | 3.6 | 5.8 |
| 40 million links, with all of those | 27.8 | 25.6 | 8.3 | 34.3 |

In the last run, all 289 tables of one leader went to the last level. On one leader whose store had been compacted first, side by side, the gaps cut the
ingestion from 14.4 to 9.1 s, the leader's CPU from 20.1 to 15.6 s, and its writes from 1.68 to 1.37 GB.

## Still to try

- The phases run one after another, and one thread parses. Reading the input on several threads is the next step.
- RocksDB rewrites an ingested table once, at a low priority, probably to drop its sequence number.
- A node builds tables on its two to four snapshot threads, however many cores it has.
