# The journal

This journal records how Liana came to be built as it is. Each entry is about one decision. It gives the problem and how we knew of it, each option that we tried with its numbers,
what failed, and why we chose as we did. We have left in our wrong guesses and the targets that we missed.

An entry's figures and settings are those of its time, and an entry whose mechanism has been replaced says so at the top. [The documents](../README.md#documents) describe Liana as it is now.

The entries use the terms of [the glossary](../docs/glossary.md). As in TAO, a *leader* and a *follower* are kinds of node, and what Raft calls the leader is the *primary*. "Promise 4" and the like refer to
[the numbered promises](../docs/promises.md). The *feed benchmark* is `make bench`, in which a *render* is ten graph reads that must finish within 100 ms. Its result is renders a second for each server core.

## The ten decisions that matter most

1. **[The core logic is state machines that do no I/O.](state-machines-without-io.md)** Liana's promises are about races, and we could trust them only if [a simulator](simulator.md) ran the real code through millions of orderings.
   The same design lets one fsync and one packet serve many requests.
2. **[A restarted voter does not count until it has caught up.](recovering-voters.md)** Raft assumes that a disk never goes back in time, but a restored volume snapshot does.
   With one voter of three rolled back, we saw a committed entry be overwritten.
3. **[A shard that has lost data refuses to serve until an operator decides.](histories.md)** One flipped bit on each of three leaders once removed 4,000 of 4,000 objects, and the cluster reported itself healthy.
   Now damage is repaired shard by shard, and only an operator can start a new history.
4. **[One rule chooses the replica that a follower streams from.](source-selection-rule.md)** A follower must stop serving stale data soon after a fault, and yet keep serving during a network partition.
   Our first design grew to 24 timers and still failed at both, so we replaced it, and let a follower's watermark fall while each connection remembers what it has seen.
5. **[A list's count and newest links are one row, with the same bytes in the store and in both caches.](one-encoding.md)** A render costs about one cache miss, so the cost of a miss largely sets the cost of the system.
   Most misses are now one lookup, and a write patches the caches in place with the same function that patches the store.
6. **[Clients route each id to one follower, and a follower receives changes only for what it holds.](fan-out.md)** At first every follower received every change, so eight times the followers meant 7.8 times the changes at each.
   Our third design brought that to 1.13 times, and [stock Redis Cluster clients](redis-cluster.md) can do the routing.
7. **[A hit does not wait behind a miss.](tickets.md)** With replies in order, the median render took 14 ms where its own reads needed 4, and a region whose leader was down had no render on time.
   A follower now answers a slow read with a ticket, and pushes the reply later.
8. **[Event loops batch by load, and not by sleeping.](batching-by-load.md)** Sleeping between iterations saved a sixth of the CPU, but it made a miss take 6 to 9 ms on an idle server, and halved the throughput of a few blocking clients.
   We removed the sleeps, accepted a [lower benchmark figure](waking-threads.md#the-result), and now delay only on a busy follower whose clients mostly use tickets.
9. **[Disk reads are batched beneath RocksDB, with io_uring.](disk-reads.md)** On a graph four times the memory, Liana served about 17,000 renders a second while most cores idled.
   Running each get twice over our own file system, together with [one memory budget for each node](memory-budget.md), raised that more than fourfold.
10. **[Under overload, followers refuse whole pages, by priority.](overload.md)** If a follower refuses commands at random, almost no render completes. At twice the highest rate, our first design kept 2% of that rate on time.
    Each page now carries one priority, so followers refuse the same pages without coordinating.

## Bugs

Each file whose name starts with `bug-` is about one bug.

## All entries

### How the promises are kept

- [The core logic is state machines that do no I/O](state-machines-without-io.md): why leaders and followers are state machines in an event loop, and not async tasks.
- [A restarted voter does not count until it has caught up](recovering-voters.md): how a node whose disk may be old is kept from breaking Raft.
- [Elections on slow disks](slow-syncs.md): keeping a slow fsync from ending an election, and keeping two candidates from splitting the vote.
- [Telling a shard that lost its data from a new one](histories.md): why each shard has a history, how a damaged replica is repaired, and how a lost shard is recovered.
- [Telling a torn write from a lost one](synced-position.md): recording how far the write-ahead log was synced, without a second fsync.
- [Repairing a bad block in a RocksDB table that many shards share](damaged-tables.md): patching the table, and why shards do not get files of their own.
- [`FRESH` reads go through the log](fresh-reads.md): why they commit a barrier, and use neither a lease nor a read-index.
- [Keeping a pipeline's writes in order](order-of-writes.md): one route for each item, when to give up on a write, and how soon writes resume after a failover.
- [The first design for choosing a follower's source](choosing-a-source.md): judging staleness without comparing clocks. Superseded.
- [When a follower is behind: serve stale data, refuse, or wait](serving-stale-data.md): where promises 4, 7 and 8 conflict. Superseded.
- [Refused reads in a network partition that follows another fault](partition-after-a-fault.md): five causes of refusing a read that could have been answered. Superseded.
- [A single rule for choosing a follower's source](source-selection-rule.md): what replaced the three entries above, and how the two designs compare.
- [Limiting the bytes that are sent to a replica that is catching up](catching-up.md): Raft limits messages and not bytes, so a returning replica stalled the healthy leaders.
- [Keeping the Raft log for as long as a member lacks it](log-retention.md): up to an hour while a leader is away, and almost nothing otherwise.
- [The nearest replica sends a snapshot](snapshot-sources.md): the primary chooses the sender, and a broken connection does not restart the transfer.
- [Writing a received snapshot directly to table files](ingesting-snapshots.md): twice the rate, and why each ingested table leaves a gap in the write-ahead log on purpose.
- [Adding, removing and replacing nodes while the cluster serves](reconfiguration.md): joint consensus with restarted voters, and what a move costs the renders.
- [Growing from one process to five regions](growth.md): `ONCE` keys that outlive their homes, a former sole voter, and failure domains.
- [Upgrading with no outage](upgrades.md): one format number, why each log entry carries it, and how the encodings are frozen.
- [TLS, passwords and limits on clients](security.md): securing the ports without slowing a cache hit, and what TLS costs.
- [Signing session tokens](signed-tokens.md): where the key lives, what the signature costs, and seeding the hash tables.
- [Outvoting a wrong clock](wrong-clocks.md): everything that depends on the time, and a second cause of slow reads that was no clock's fault.
- [Deletes and backups on a full disk](full-disks.md): refusing new data early, and why a first attempt still ran out of space.
- [Rotating and revoking keys while the cluster serves](key-rotation.md): a new certificate on an open connection, and slowing guesses without a lockout.
- [What a follower's key can do, and strangers' idle sockets](followers-and-strangers.md): four ways for an admin's command to travel, and whom to evict.

### Reads and caches

- [One encoding for the store, the network and both caches](one-encoding.md): how a list is stored, so that most fills are one lookup.
- [Making a cache hit cheap](hit-path.md): overlapping the waits for memory, and a gain that hardly showed in the feed benchmark.
- [Choosing what to evict from a cache](eviction.md): why an entry's size matters more than resistance to scans.
- [Tickets: hits that do not wait behind misses](tickets.md): replies out of order, and two client features that we removed.
- [Making a read of the store cheaper](store-reads.md): over half of a RocksDB get went to finding its index.
- [Reading a graph that is far larger than memory](disk-reads.md): batches of direct reads beneath RocksDB.
- [One memory budget for each node](memory-budget.md): most of the excess was freed memory that the allocator kept.
- [A graph ten times as large as the memory](big-graph.md): 30 GB for half an hour, indexes that outgrew their memory, and a missed target.
- [One post that everyone reads and likes](celebrity-posts.md): merging its changes, and a Bloom filter of who liked it.
- [Skipping long runs of tombstones and of taken ids](tombstones-and-taken-ids.md): reading a list after a mass deletion, and `OBJ.ADD` after an import.

### Writes

- [What a write costs](commit-path.md): we blamed RocksDB, but writes were waiting in flow-control windows, on one thread and on one disk.
- [What limits a bulk load](loading.md): replies in order, Bloom filters at level 0, and a window that filled with writes for the slowest shard.
- [Write amplification: how often a byte is written to disk](write-volume.md): what saved a sixth, and why saving half needs another design.
- [Applying writes without waiting for the disk](applying-writes.md): prefetching rows, compared with replicating each write's effects.
- [Inverse links with thousands of shards](outbox.md): an outbox with no state for idle pairs of shards, and a missed target.
- [Several writes at once](blocks.md): atomic blocks without two-phase commit, what they cost in five regions and in memory, and how a backup keeps them whole.
- [Deleting a person with a million links](purges.md): why each link has a version, what a purge costs renders, and how deleted bytes leave the disks.
- [The change feed](change-feed.md): where its rows go, why servers keep nothing for a consumer, and what it costs a bulk load.
- [Batches and the change feed in the clients](client-batches-and-feed.md): one token for many concurrent writes, and why a cursor grows with the shards.
- [The latency of a single write, compared with PostgreSQL](single-write-latency.md): fewer wake-ups, a padded log, and why PostgreSQL is still ahead.

### Threads and batching

- [Sleeping between iterations to form larger batches](pacing.md): our first way to save CPU on threads that are not saturated. Superseded.
- [Pacing a follower's packets by its leader's replies](packet-pacing.md): why a small leader was just as busy under less load. Superseded.
- [Batching by load, and not by sleeping](batching-by-load.md): what replaced the two entries above, and the two delays that are still worth their cost.
- [What waking threads costs the feed benchmark](waking-threads.md): the pool of readers, huge pages, and a wrong guess about level 0.
- [Scaling a follower across cores](follower-partitions.md): cache partitions whose readers never wait, and a missed target.
- [Scaling a leader across cores](leader-workers.md): workers that share only the storage engine, and what happens when it stalls.

### Large clusters

- [Sending each follower only the changes that it needs](fan-out.md): three designs, how slots are assigned to followers, and why many followers cost many packets.
- [Idle shards share their heartbeats](idle-shards.md): staying current without log entries, and how many shards a new cluster gets.
- [Speaking the Redis Cluster protocol](redis-cluster.md): computing slots cheaply, knowing which followers work, and what five stock clients needed.
- [What a stock cluster client costs the servers](stock-client-cost.md): the kernel's work for each packet, and three attempts that did not cut it.

### Overload and slow machines

- [When to shed load, and what to shed](overload.md): telling a burst from an overload, and refusing whole pages by priority.
- [Why the overload trial kept only 7% of its rate on time](overload-trial.md): the queue was in the load generators, which now have their own cores and send as the Rust client does.
- [Fair shares for connections](fair-shares.md): a short window for each leader, and shedding the connection that causes the wait.
- [Short iterations beside greedy clients](short-iterations.md): time slices, replies in pieces, and the cost of page faults.
- [Keeping writes visible under a flood of reads](changes-under-a-flood.md): why misses starved the log, and two wrong guesses.
- [Hedged reads in the clients](hedging.md): asking a second follower, without ever returning an older version.
- [Using a region's second copy when a leader is slow](second-copy.md): hedging and diverting misses, and what the copy costs.
- [Keeping renders on time through faults](on-time-through-faults.md): renders were late when a node returned, and not when it failed. Also the soak test.

### Testing and measuring

- [The deterministic simulator](simulator.md): running the real logic in virtual time, planting defects in it, and the results of the long runs.
- [Simulating disk damage and data loss](simulated-damage.md): how to check a cluster that has lost data, and the bugs that this found.
- [Trials of file damage and power cuts on real processes](damage-trials.md): a checker that knows no file format, what it found, and why the earlier tests missed so much.
- [Model checking our changes to Raft](model-checking.md): a model of one shard, the bugs that it found, and what fails without each rule.
- [`liana verify`: checking the promises from the clients' side](history-checker.md): how it checks every read, and the planted defects that it caught and missed.
- [Independent audits of the promises](audit.md): each promise attacked by someone who had not written the code, and reviews of the tests that changed.
- [Bugs that were found, with their causes and fixes](bugs-found.md): what found each bug, and the failures for which we changed a test.
- [Running a cluster on one machine: `liana dev`](local-cluster.md): how a TCP relay injects delays and network partitions.
- [Running on real machines](real-machines.md): why 100 nodes carried less than 25, and what power cuts and wrong clocks found.
- [Version 1 on real machines](version-1-at-scale.md): the figures of those runs.
- [A thousand nodes](a-thousand-nodes.md): why packets limit a large region, and how losing a region brought the largest cluster down.
- [The feed benchmark's graph and traffic](benchmark-workload.md): what a render is, and how every answer is checked.
- [Making the code readable by a stranger](readable-code.md): the layout, four readings by newcomers, import cycles, and a target that we missed.
- [Earlier benchmark figures](earlier-figures.md): the results that later runs replaced, and those that have not been repeated.
- [Making the comparison with Redis and PostgreSQL fair](benchmark-baselines.md): how the baseline is configured, and what the load generator costs.

### Clients and operations

- [A new operator's trial of growth, upgrades and keys](operator-trial.md): one cluster taken through all of them from the documents, and nine things that misled. A second trial covers slow reads, moving in and the packages.
- [`liana bootstrap` and `liana recover`: what an operator sees of a lost shard](bootstrap-and-recover.md): why a command makes the decision, and why the copy with the highest version is not the best.
- [Packages, the compose file and the Helm chart](packaging.md): who may bootstrap, why an upgrade restarts nothing, and which names were taken.
- [The Python and TypeScript clients](app-clients.md): connections, retries, partitioned followers, and the cost of one call.
- [The Rust client](rust-client.md): two connections to each follower, and how it reports an unknown outcome.
- [The HTTP interface is a client of the follower](http-as-a-client.md): a second interface with no rules of its own.
- [The cookbook, and the example's use of blocks, the feed and purges](cookbook.md): a home feed without a merge command, and two mistakes that running the recipes found.
- [Importing with ordinary writes](import.md): why there is no bulk path, and how no row is dropped silently.
- [Following PostgreSQL](following-postgresql.md): resuming after a crash without going back, and ids that do not collide.
- [Four defects in ordinary use: `MULTI`, clashing ids, the file limit and Ctrl-C](four-small-defects.md): each fix, and why the tests had missed the defect.
- [Backing up and checking a cluster while writes go on](backup-and-check.md): reading every replica at the same position in the log.
- [Collecting metrics without slowing a hit](sampled-metrics.md): latencies and hot items, from samples.
- [Finding out why a read is slow](slow-commands.md): the slow log, late reads, what lag means, and a quarter of a hit's instructions that nobody had meant to spend.
- [The auditor: comparing a cache with its source, without a race](auditor.md): how a follower finds a wrong entry in its own cache.
