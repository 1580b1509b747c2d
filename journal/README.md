# The journal

This journal records how Liana came to be built as it is. Each entry is about one decision. It gives the problem and how we knew of it, each option that we tried with its numbers,
what failed, and why we chose as we did. We have left in our wrong guesses and the targets that we missed.

An entry's figures and settings are those of its time, and an entry whose mechanism has been replaced says so at the top. [The documents](../README.md#documents) describe Liana as it is now.
The reviews and audits that the entries mention were made by language models, and not by people.

The entries use the terms of [the glossary](../docs/reference/glossary.md). As in TAO, a *leader* and a *follower* are kinds of node, and what Raft calls the leader is the *primary*. "Promise 4" and the like refer to
[the numbered promises](../docs/reference/promises.md). The *feed benchmark* is `make bench`, in which a *render* is ten graph reads that must finish within 100 ms. Its result is renders a second for each server core.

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

## All entries

### How the promises are kept

- [The core logic is state machines that do no I/O](state-machines-without-io.md): why leaders and followers are state machines in an event loop, and not async tasks.
- [A restarted voter does not count until it has caught up](recovering-voters.md): how a node whose disk may be old is kept from breaking Raft.
- [Elections on slow disks](slow-syncs.md): keeping a slow fsync from ending an election, and keeping two candidates from splitting the vote.
- [Telling a shard that lost its data from a new one](histories.md): why each shard has a history, how a damaged replica is repaired, and how a lost shard is recovered.
- [Two branches with acknowledged writes stop the shard](two-branches.md): why no date chooses between forks or between recoveries, and how an operator declares a restore.
- [Configs, repairs and recoveries name what they descend from](config-lineage.md): why no epoch or count decides after a loss, and why a leader carries its config over.
- [Forgetting a node without losing its evidence](forgetting.md): how the config stands in for a seat or an absent node, and why the farewell lost.
- [Restarts while another leader is down](restarts-beside-a-dead-leader.md): a proof in tmpfs, the catalog's word on the config, and an operator's excuse.
- [A controller that repairs and balances the cluster](controller.md): why it only records what it observes, how it asks, and what keeps shards from swinging.
- [Trying the controller on a fleet](fleet-trial.md): 140 processes under load, three ways in which shards swung after all, and the cost of planning.
- [Hearing the cursors before restarted voters go on](cursor-inquiries.md): one question for each leader, in place of a probe for each pair of shards.
- [Telling a torn write from a lost one](synced-position.md): recording how far the write-ahead log was synced, without a second fsync.
- [Repairing a bad block in a RocksDB table that many shards share](damaged-tables.md): patching the table, and why shards do not get files of their own.
- [A damaged copy's log is never run](damaged-logs.md): why a recovery lists what it would have to guess, outlives lost keys, and skips doubtful deliveries.
- [The retry of a lost block](lost-blocks.md): why every recovery outlives its keys, and the marks that this replaced.
- [`FRESH` reads go through the log](fresh-reads.md): why they commit a barrier, and use neither a lease nor a read-index.
- [A token's floor is judged by its exact entries](witnesses-of-floors.md): noticing a lost write that a token no longer names, and when a read must wait for that.
- [An absent object gets its shard's version, on request](versions-of-absences.md): why there are no tombstones, and why the clients keep absences apart.
- [Keeping a pipeline's writes in order](order-of-writes.md): one route for each item, when to give up on a write, and how soon writes resume after a failover.
- [The first design for choosing a follower's source](choosing-a-source.md): judging staleness without comparing clocks. Superseded.
- [When a follower is behind: serve stale data, refuse, or wait](serving-stale-data.md): where promises 4, 7 and 8 conflict. Superseded.
- [Refused reads in a network partition that follows another fault](partition-after-a-fault.md): five causes of refusing a read that could have been answered. Superseded.
- [A single rule for choosing a follower's source](source-selection-rule.md): what replaced the three entries above, and how the two designs compare.
- [Reads while the links between regions lose packets](lossy-links.md): why followers left their region, and how their misses now stay in it.
- [Limiting the bytes that are sent to a replica that is catching up](catching-up.md): Raft limits messages and not bytes, so a returning replica stalled the healthy leaders.
- [Keeping the Raft log for as long as a member lacks it](log-retention.md): up to an hour while a leader is away, and almost nothing otherwise.
- [The nearest replica sends a snapshot](snapshot-sources.md): the primary chooses the sender, and a broken connection does not restart the transfer.
- [Writing a received snapshot directly to table files](ingesting-snapshots.md): twice the rate, and why each ingested table leaves a gap in the write-ahead log on purpose.
- [Adding, removing and replacing nodes while the cluster serves](reconfiguration.md): joint consensus with restarted voters, and what a move costs the renders.
- [A drain moves primaries, and not homes](drains-keep-homes.md): a refusal that we had proved unavoidable, from a premise of our own.
- [Where a node listens, and what it tells clients](names-and-addresses.md): a machine's view of its own name is not the network's.
- [A log that nobody reads](stalled-log.md): a bounded queue, and the three other writes that could freeze a node.
- [Where a leader records the config](config-records.md): a change that no shipped deployment could finish.
- [Growing from one process to five regions](growth.md): `ONCE` keys that outlive their homes, a former sole voter, and failure domains.
- [Safety before an upgrade is finalised](unfinalised-safety.md): how three losses were ended in format 10, with nothing new stored.
- [Upgrading with no outage](upgrades.md): one format number, why each log entry carries it, and how the encodings are frozen.
- [Retiring formats 8 and 9](retired-formats.md): a migration that lets Raft make the logs equal, and the rules that old entries keep.
- [Retiring format 11](retiring-format-11.md): two planted defects that only it had shown, and rows that begin with their version.
- [TLS, passwords and limits on clients](security.md): securing the ports without slowing a cache hit, and what TLS costs.
- [Signing session tokens](signed-tokens.md): where the key lives, what the signature costs, and seeding the hash tables.
- [Outvoting a wrong clock](wrong-clocks.md): everything that depends on the time, and a second cause of slow reads that was no clock's fault.
- [Deletes and backups on a full disk](full-disks.md): refusing new data early, and why a first attempt still ran out of space.
- [Rotating and revoking keys while the cluster serves](key-rotation.md): a new certificate on an open connection, and slowing guesses without a lockout.
- [What a follower's key can do, and strangers' idle sockets](followers-and-strangers.md): four ways for an admin's command to travel, and whom to evict.

### Reads and caches

- [One encoding for the store, the network and both caches](one-encoding.md): how a list is stored, so that most fills are one lookup.
- [One gate for reads](one-gate.md): one judge of what a reader may see, with the same fingerprints, and code that grew where it should have shrunk.
- [Making a cache hit cheap](hit-path.md): overlapping the waits for memory, and a gain that hardly showed in the feed benchmark.
- [A leaner follower](lean-follower.md): huge pages that first made it slower, tokens that are cheaper to verify than to remember, and longer batches.
- [Profile-guided builds](profile-guided-builds.md): a recorded profile gives every build a tenth.
- [Choosing what to evict from a cache](eviction.md): why an entry's size matters more than resistance to scans.
- [Tickets: hits that do not wait behind misses](tickets.md): replies out of order, and two client features that we removed.
- [Making a read of the store cheaper](store-reads.md): over half of a RocksDB get went to finding its index.
- [Reading a graph that is far larger than memory](disk-reads.md): batches of direct reads beneath RocksDB.
- [Answering gets from summaries of RocksDB's tables](table-summaries.md): a reader of our own, compared with a hash index over rows.
- [A miss on the leader](misses-on-the-worker.md): the worker reads the page cache itself, and the disk job turned out to be bound by its reads.
- [One memory budget for each node](memory-budget.md): most of the excess was freed memory that the allocator kept.
- [A graph ten times as large as the memory](big-graph.md): 30 GB for half an hour, indexes that outgrew their memory, and a missed target.
- [One post that everyone reads and likes](celebrity-posts.md): merging its changes, and a Bloom filter of who liked it.
- [Skipping long runs of tombstones and of taken ids](tombstones-and-taken-ids.md): reading a list after a mass deletion, and `OBJ.ADD` after an import.

### Writes

- [What a write costs](commit-path.md): we blamed RocksDB, but writes were waiting in flow-control windows, on one thread and on one disk.
- [Every replica counts the majority](local-commits.md): announcements, couriers and watches, which take a third off a write between regions.
- [What limits a bulk load](loading.md): replies in order, Bloom filters at level 0, and a window that filled with writes for the slowest shard.
- [Write amplification: how often a byte is written to disk](write-volume.md): what saved a sixth, and why saving half needs another design.
- [Sizing the store](sizing-the-store.md): write buffers that grow with the data, and why tiered compaction lost.
- [The feed in segments](feed-segments.md): tables that are merged once, and a retention that follows the disks.
- [Measuring a deep store](deep-stores.md): a scale model of a large leader, and how far it can be trusted.
- [Applying writes without waiting for the disk](applying-writes.md): prefetching rows, compared with replicating each write's effects.
- [What a write costs each replica](write-cost.md): B-trees in the memtables, a filter of `ONCE` keys, and a target that we missed.
- [Fuller entries, and rows read at the last moment](fuller-entries.md): a seventh less CPU for a write, and why its bytes stay.
- [Keeping RocksDB's write-ahead log beside the Raft log](one-log.md): what raft-engine would save, and what a recovery would then lose.
- [Inverse links with thousands of shards](outbox.md): an outbox with no state for idle pairs of shards, and a missed target.
- [Several writes at once](blocks.md): atomic blocks without two-phase commit, what they cost in five regions and in memory, and how a backup keeps them whole.
- [Listing the blocks that a recovery leaves in part](partial-blocks.md): why the feed's origins find only half of them.
- [Telling a lost result from a slow one](lost-results.md): why a block waited out its deadline at a failover, and why no timeout could end that.
- [Writes after a link fails in one direction](one-way-cuts.md): why they paused for over four seconds, and on an idle shard for good.
- [Each write is described once](describing-writes.md): what routing, ordering, prefetch and limits know of a write, and a trial command that followed the compiler.
- [Likes, blocking, counters, caps and expiry](everyday-writes.md): how `KEEP` finds the end of a list, and why no clock can hasten a `TTL`.
- [Deleting a person with a million links](purges.md): why each link has a version, what a purge costs renders, and how deleted bytes leave the disks.
- [The change feed](change-feed.md): where its rows go, why servers keep nothing for a consumer, and what it costs a bulk load.
- [A stamp in every id of the feed](stamped-feed-ids.md): why it has 53 bits, and what accepting made-up positions gives up.
- [Batches and the change feed in the clients](client-batches-and-feed.md): one token for many concurrent writes, and why a cursor grows with the shards.
- [The latency of a single write, compared with PostgreSQL](single-write-latency.md): fewer wake-ups, a padded log, and why PostgreSQL is still ahead.
- [Isolated blocks and atomic reads](transactions.md): the design, and what its model found.
- [Scans of a type](scans.md): a cursor that keeps nothing open.
- [Replacing a list](replaced-lists.md): one version, and a file in any order.
- [Building isolated blocks](isolated-blocks.md): replies, parked writes, expiry, and what the tests found.

### Threads and batching

- [Sleeping between iterations to form larger batches](pacing.md): our first way to save CPU on threads that are not saturated. Superseded.
- [Pacing a follower's packets by its leader's replies](packet-pacing.md): why a small leader was just as busy under less load. Superseded.
- [Batching by load, and not by sleeping](batching-by-load.md): what replaced the two entries above, and the two delays that are still worth their cost.
- [Sharing a follower's wake-ups among a fleet](beats.md): delaying only the connections that can wait, the proxy's tick, and where the memory goes.
- [What waking threads costs the feed benchmark](waking-threads.md): the pool of readers, huge pages, and a wrong guess about level 0.
- [The cost of a render far below the peak](low-rates.md): batching a load once it has proved to be an open loop, and why we removed that.
- [Scaling a follower across cores](follower-partitions.md): cache partitions whose readers never wait, and a missed target.
- [Scaling a leader across cores](leader-workers.md): workers that share only the storage engine, and what happens when it stalls.

### Large clusters

- [Sending each follower only the changes that it needs](fan-out.md): three designs, how slots are assigned to followers, and why many followers cost many packets.
- [Idle shards share their heartbeats](idle-shards.md): staying current without log entries, and how many shards a new cluster gets.
- [Speaking the Redis Cluster protocol](redis-cluster.md): computing slots cheaply, knowing which followers work, and what five stock clients needed.
- [A proxy that makes many followers look like one connection](proxy.md): a floor for each slot, retries that keep their order, and what it costs.
- [When the proxy gathers](proxy-gathering.md): by the rate of reads, and only while that does not fall.
- [What a stock cluster client costs the servers](stock-client-cost.md): the kernel's work for each packet, and three attempts that did not cut it.

### Overload and slow machines

- [When to shed load, and what to shed](overload.md): telling a burst from an overload, and refusing whole pages by priority.
- [Why the overload trial kept only 7% of its rate on time](overload-trial.md): the queue was in the load generators, which now have their own cores and send as the Rust client does.
- [Fair shares for connections](fair-shares.md): a short window for each leader, and shedding the connection that causes the wait.
- [Short iterations beside greedy clients](short-iterations.md): time slices, replies in pieces, and the cost of page faults.
- [Keeping writes visible under a flood of reads](changes-under-a-flood.md): why misses starved the log, and two wrong guesses.
- [Hedged reads in the clients](hedging.md): asking a second follower, without ever returning an older version.
- [Taking work from slow machines](slow-machines.md): why earlier hedges lost, the signal of slowness, lent slots, and a hot shard.
- [Using a region's second copy when a leader is slow](second-copy.md): hedging and diverting misses, and what the copy costs.
- [Keeping renders on time through faults](on-time-through-faults.md): renders were late when a node returned, and not when it failed. Also the soak test.

### Testing and measuring

- [The deterministic simulator](simulator.md): running the real logic in virtual time, planting defects in it, and the results of the long runs.
- [Simulating disk damage and data loss](simulated-damage.md): how to check a cluster that has lost data, and the bugs that this found.
- [The seeds that were run after the fixes](seeds-after-the-fixes.md): their ranges and commits, and the cause of each failure.
- [The long checks of format 11](seeds-of-format-11.md): new seeds, the model checker, the disk trials and the reproductions.
- [Upgrades, old data, installs and two cores](release-checks.md): what a release of format 11 was tried with, and the runs that failed.
- [Trials of file damage and power cuts on real processes](damage-trials.md): a checker that knows no file format, what it found, and why the earlier tests missed so much.
- [Model checking our changes to Raft](model-checking.md): a model of one shard, the bugs that it found, and what fails without each rule.
- [`liana verify`: checking the promises from the clients' side](history-checker.md): how it checks every read, and the planted defects that it caught and missed.
- [Isolated blocks from outside](checking-transactions.md): a search for a serial order that knows only the contract, and what backups had assumed.
- [Independent audits of the promises](audit.md): each promise attacked by someone who had not written the code, and reviews of the tests that changed.
- [One Python history checker in place of two](one-history-checker.md): where each check went, and why a backup need not be a prefix of the feed.
- [What CI runs, and why it can fail](tests-that-can-fail.md): expected failures, debug assertions and planted defects, within its time.
- [Bugs that were found, with their causes and fixes](bugs-found.md): what found each bug, and the failures for which we changed a test.
- [Running a cluster on one machine: `liana dev`](local-cluster.md): how a TCP relay injects delays and network partitions.
- [Running on real machines](real-machines.md): why 100 nodes carried less than 25, and what power cuts and wrong clocks found.
- [Version 1 on real machines](version-1-at-scale.md): the figures of those runs.
- [On real machines, before cells](before-cells-at-scale.md): the figures of the runs in which 1,000 nodes collapsed.
- [Cells on real machines](cells-on-real-machines.md): the rate for each core up to 250 nodes, and faults at 250 and 1,000.
- [Where the time goes](where-the-time-goes.md): one region and five on real machines, beside the hardware's limit.
- [Cells](cells.md): how a follower of a large region gets by with ten connections, and stays a witness of every shard that it has read.
- [Recorded slots, and seats for autoscaling](slots-and-seats.md): why a change moves few slots, and how followers come and go with no operator.
- [Connections between leaders](connections-between-leaders.md): why inverses take a hop through another leader, and why most followers have no stream of the catalog.
- [A thousand nodes](a-thousand-nodes.md): why packets limit a large region, and how losing a region brought the largest cluster down.
- [The feed benchmark's graph and traffic](benchmark-workload.md): what a render is, and how every answer is checked.
- [A benchmark in a real fleet's shape](fleet-benchmark.md): independent clients, five regions' writes, and proxies that see 28 followers.
- [Reading long lists](long-lists.md): from the end, since a time, and repeated lookups by id.
- [A page in one request](plans.md): how a follower suspends a plan, what a plan costs, and where it should run.
- [A cheaper load generator](cheaper-generator.md): why it, and no server, limited the highest rate.
- [Making the code readable by a stranger](readable-code.md): the layout, four readings by newcomers, import cycles, and a target that we missed.
- [Splitting the store into six crates](splitting-the-store.md): what consensus may know, and why terms are still stored three ways.
- [What the fixes to a2adec98 cost in speed](cost-of-the-fixes.md): the feed benchmark and a standalone server's writes, before and after.
- [Three delays that break no promise](slow-but-within-the-promises.md): each was suspected of being a bug.
- [Earlier benchmark figures](earlier-figures.md): the results that later runs replaced, and those that have not been repeated.
- [Making the comparison with Redis and PostgreSQL fair](benchmark-baselines.md): how the baseline is configured, and what the load generator costs.
- [Running the tests in one pool](one-pool-of-tests.md): where CI's time went, and what failed in the crowd.

### Clients and operations

- [A new operator's trial of growth, upgrades and keys](operator-trial.md): one cluster taken through all of them from the documents, and nine things that misled. A second trial covers slow reads, moving in and the packages.
- [`liana bootstrap` and `liana recover`: what an operator sees of a lost shard](bootstrap-and-recover.md): why a command makes the decision, and why the copy with the highest version is not the best.
- [Packages, the compose file and the Helm chart](packaging.md): who may bootstrap, why an upgrade restarts nothing, and which names were taken.
- [The Python and TypeScript clients](app-clients.md): connections, retries, partitioned followers, and the cost of one call.
- [The chart at 1,000 nodes](chart-at-scale.md): Secrets for 500 nodes each, and stand-ins for dead leaders.
- [Plans in the clients](plans-in-clients.md): steps without numbers, and how a list that a plan hides is kept from going back.
- [Deadlines, runtimes and dead connections in the clients](deadlines-and-runtimes.md): gevent, several event loops, exceptions in threads, and a connection that died while idle.
- [The Rust client](rust-client.md): two connections to each follower, and how it reports an unknown outcome.
- [The HTTP interface is a client of the follower](http-as-a-client.md): a second interface with no rules of its own.
- [The cookbook, and the example's use of blocks, the feed and purges](cookbook.md): a home feed without a merge command, and two mistakes that running the recipes found.
- [Importing with ordinary writes](import.md): how many writes are in flight, and how no row is dropped silently.
- [Loading a graph as sorted tables](bulk-loads.md): why the rows go through the log after all, and why the cluster closes.
- [New ids after a restore](ids-after-a-restore.md): a faster clock, and why no scheme is free of a limit.
- [Fitting other people's clients, databases and files](clients-databases-and-files.md): tracking that never caches, timeouts on both sides of `liana follow`, and finding a CSV file's header.
- [UUIDs, text keys and snowflakes](hashed-keys.md): hashed ids, and the guards that keep two keys from sharing one, even through a purge.
- [Trying ordinary networks, clients, databases and files a second time](further-forms.md): what the first fixes had missed.
- [Following PostgreSQL](following-postgresql.md): resuming after a crash without going back, and ids that do not collide.
- [Four defects in ordinary use: `MULTI`, clashing ids, the file limit and Ctrl-C](four-small-defects.md): each fix, and why the tests had missed the defect.
- [Backing up and checking a cluster while writes go on](backup-and-check.md): reading every replica at the same position in the log.
- [Restoring any moment, with every block whole](continuous-backup.md): how little the feed must add to a write, which times are covered, and two writers without a lease.
- [Collecting metrics without slowing a hit](sampled-metrics.md): latencies and hot items, from samples.
- [Finding out why a read is slow](slow-commands.md): the slow log, late reads, what lag means, and a quarter of a hit's instructions that nobody had meant to spend.
- [The auditor: comparing a cache with its source, without a race](auditor.md): how a follower finds a wrong entry in its own cache.
- [One answer to what a backup can restore](what-a-place-covers.md)
- [A restore and an undo go by indexes, versions and ages](restores-without-clocks.md)
- [Two powers that a follower's key keeps](limits-of-a-followers-key.md)
- [Handovers that refuse no write](handovers.md)
- [Sending a connection's dependent writes at once](dependent-writes.md)
- [What the store assumes of the kernel, RocksDB and raft-rs](storage-assumptions.md)
- [The manual's caveats, held against the contract](caveats.md)

## Bugs

[The folder `bugs`](bugs) has a file for each loss or wrong answer, and for many older bugs of other kinds: how it showed, its cause, the fix, its test and its cost. Each is named after its symptom, and says whether it is fixed.
[The known issues](../docs/known-issues.md) list what is still open, [another page](open-suspicions.md) what is only suspected, and [the list of promises](../testing/promises/PROMISES.md) says which promises are still broken.
Each of these entries is about one bug: how it showed, its cause, the fix, its test and its cost. [The known issues](../docs/known-issues.md) list what is still open, [another page](open-suspicions.md) what is only suspected, and
[the list of promises](../testing/promises/PROMISES.md) says which promises are still broken.

### Found at 0404238f, or in the fixes since

Each entry says whether its bug is fixed.

- [A voter that had only been cut off counted as restarted](bugs/healed-voter-counts-as-restarted.md)
- [A continuous backup lacked the lists that a lost type had got back](bugs/backup-lacks-lists-of-renamed-type.md)
- [A continuous backup saved nothing for 20 s after its region was retired](bugs/backup-pauses-when-its-region-retires.md)
- [A backup whose port was in use left a new folder](bugs/backup-with-busy-port-leaves-folder.md)
- [A follower that took over a dead one's load shed renders while its thread slept](bugs/batching-sheds-with-idle-cpu.md)
- [Blocks of adds with `KEEP` stopped a leader's worker for a minute](bugs/blocks-of-caps-hang-worker.md)
- [One broken listing of a bucket failed a restore](bugs/broken-listing-fails-restore.md)
- [A counter that was cleared counted on](bugs/cleared-counter-counts-on.md)
- [A recovery did not list a block that had deleted a link](bugs/recovery-omits-block-with-deleted-link.md)
- [An object that was cached in format 11 could expire late after the finalising](bugs/cached-object-outlives-ttl-after-finalising.md)
- [A step of a follower's clock refuses a write that is waiting its turn](bugs/clock-step-expires-held-write.md)
- [A restart between very distant regions refuses dependent writes](bugs/distant-restart-refuses-dependent-writes.md)
- [More than eight exports failed each other](bugs/exports-fail-each-other.md)
- [After a fallback, the feed lacked a connection's own write](bugs/feed-lacks-own-write-after-fallback.md)
- [`liana follow` took changed columns during a copy that it had begun by itself](bugs/follow-copies-changed-columns.md)
- [`liana follow` took other subscribers' tables out of its publication](bugs/follow-recreates-shared-publication.md)
- [`liana follow --finish` dropped a publication for all tables](bugs/finish-drops-shared-publication.md)
- [`liana follow` stripped a publication's row filter and column list](bugs/follow-replaces-your-publication.md)
- [`liana follow` turned some arrays into strings](bugs/follow-flattens-arrays.md)
- [An export that passed through JavaScript wrote to the wrong ids, and cancelled TTLs](bugs/export-through-javascript.md)
- [An intruder on a follower learned an admin's password from any `liana` command](bugs/follower-learns-admins-password.md)
- [A leader that hung until its queue of connections was full counted as down](bugs/full-accept-queue-looks-like-dead-leader.md)
- [The getter's test failed on a busy disk](bugs/getter-test-depends-on-scheduling.md)
- [A test of the proxy took a token for an error](bugs/test-takes-token-for-error.md)
- [A seed checks a shard's members while the controller moves it](bugs/seed-checks-members-during-a-move.md)
- [Waiting HTTP consumers of the feed shed every other HTTP request](bugs/http-long-polls-shed-others.md)
- [`liana import` refused the header `id,id` with text keys](bugs/import-refuses-repeated-header.md)
- [`liana reconfigure` removed the last running follower of its own region](bugs/last-follower-check-counts-absent-ones.md)
- [A late read of the feed aborted its follower](bugs/late-feed-read-aborts-follower.md)
- [Without couriers, a new primary let a relayed write expire](bugs/local-successor-expires-relayed-write.md)
- [`--may-stop` counted an idle voter whose disk hung](bugs/may-stop-counts-hung-idle-voter.md)
- [Merges on two shards, with blocks between them, were shed](bugs/merges-on-two-shards-are-shed.md)
- [A table that was lost during its compaction cost every shard of its leader](bugs/missing-table-costs-every-shard.md)
- [The previous release refuses a continuous backup's last seconds before the finalising](bugs/old-release-refuses-last-seconds.md)
- [A client with an old `ca.crl` refused a new authority's certificates](bugs/old-revocation-list-refuses-new-authority.md)
- [A sole voter that was once paused restarts at its first move](bugs/paused-sole-voter-restarts-at-move.md)
- [A proxy checked pipelined guesses without their delay](bugs/proxy-checks-pipelined-guesses.md)
- [One cut-off follower failed reads of the feed through a proxy](bugs/proxy-gives-up-feed-read-early.md)
- [A proxy answered `UNKNOWN` to saved writes behind a slow reply](bugs/proxy-gives-up-saved-write.md)
- [A proxy's second attempt at a read from now could start too late](bugs/proxy-late-position-skips-change.md)
- [Idle listeners behind a proxy starved the feed's other consumers](bugs/proxy-listeners-starve-feed.md)
- [A burst of logins at a new proxy failed](bugs/proxy-login-burst-fails.md)
- [One cut-off follower failed deep pipelines of reads through a proxy](bugs/proxy-cut-follower-fails-pipeline.md)
- [One cut-off follower failed plans through a proxy](bugs/proxy-plan-waits-in-each-round.md)
- [An idle proxy shed the reads of some pipelines](bugs/proxy-sheds-reads-without-load.md)
- [A long pause beside a lost leader stops writes](bugs/pause-beside-lost-leader-stops-writes.md)
- [After a power cut, one dead follower keeps the cluster from serving](bugs/power-cut-waits-for-dead-follower.md)
- [After a bulk load, a leader never answered the misses of one list](bugs/abandoned-fill-is-awaited-for-ever.md)
- [A proxy's connection stayed slow after a bulk load that one follower had missed](bugs/proxy-stays-slow-after-load.md)
- [With gevent, eventlet or truststore, Python's check of revocations failed](bugs/python-revocations-under-gevent.md)
- [A courier that had just restarted let a relayed write expire](bugs/restarted-courier-expires-relayed-write.md)
- [After a recovery, a restore had later writes and an undo did nothing](bugs/restore-after-recovery-has-later-writes.md)
- [The last moment before a recovery had halves of later blocks](bugs/restore-before-recovery-has-later-parts.md)
- [The last moment before a recovery lacked the links of a lost type](bugs/restore-before-recovery-takes-later-catalog.md)
- [A restore from format 11 counted a partition against TTLs](bugs/restore-counts-partition.md)
- [A restore after faults seemed to lack an object](bugs/restore-seemed-to-lack-object.md)
- [A restored TTL gained the time before a stop of the cluster](bugs/restored-ttl-gains-downtime.md)
- [Blocks that were sent one by one are shed when they are retried together](bugs/retried-pipeline-of-blocks-is-shed.md)
- [The Rust client could take a new connection for an old one](bugs/rust-connection-numbers-wrap.md)
- [A short blocking read behind a slow write did not block](bugs/short-block-ends-before-it-begins.md)
- [Merges into small objects were shed behind large blocks](bugs/small-merges-behind-large-block.md)
- [A graceful stop lost the receipts that the leader was forwarding](bugs/stopping-forwarder-loses-receipts.md)
- [Stopping a very distant region's only copy refused a few blocks](bugs/stopping-only-copy-refuses-blocks.md)
- [An undo did not bring back a link that a late `KEEP` had deleted](bugs/undo-overlooks-late-part.md)
- [An unreadable file held up a backup and its restore](bugs/unreadable-file-holds-up-backup.md)
- [An undo overlooked what an earlier block did after the window](bugs/undo-overlooks-part-after-window.md)
- [An unreadable record of a chain's end failed every restore](bugs/unreadable-end-fails-every-restore.md)
- [A restore tore a block that a fast clock had dated](bugs/restore-tears-block-dated-ahead.md)
- [After a rollback, an intact backup counted as damaged](bugs/rollback-deletes-end.md)
- [`--verify` passes although a full backup has lost its checksums](bugs/verify-passes-without-checksums.md)
- [A copy that was killed while it waited for a transaction kept its slot](bugs/killed-copy-keeps-waiting-slot.md)
- [A server aborted under a limit on tasks](bugs/abort-under-task-limit.md)
- [A backup was ready before it had read the files that it builds on](bugs/backup-ready-on-damaged-file.md)
- [A burst on a slow disk expired late](bugs/burst-on-slow-disks-expires-late.md)
- [A client that had only `ca.pem` accepted a revoked follower](bugs/clients-with-only-the-authority.md)
- [`liana follow --compare` could wait for ever, or time out, with many differences](bugs/compare-deadlocks-behind-schema-change.md)
- [A region that was cut off refused an object that its reader had seen absent](bugs/cut-region-refuses-deleted-object.md)
- [A region that was cut off during a bulk load refused every read](bugs/cut-region-refuses-during-load.md)
- [A region that was cut off refused a proxy's clients what others had seen](bugs/cut-region-refuses-proxys-clients.md)
- [A drain gave its shards to a region whose disks were full](bugs/drain-chooses-full-region.md)
- [Excused disks voted again in a shard that had once been recovered](bugs/excused-disks-vote-after-recovery.md)
- [An export and a snapshot failed behind a slow reader](bugs/export-fails-behind-slow-reader.md)
- [An undo puts back a TTL over a link that a later `NX` has found](bugs/undo-expires-link-kept-by-nx.md)
- [An export had a part of a bulk load](bugs/export-has-part-of-load.md)
- [A new client's batch raised, and was emptied](bugs/first-batch-raises.md)
- [A publication's column list left PostgreSQL refusing updates](bugs/follow-column-list-leaves-updates-refused.md)
- [`liana follow` took Liana back with a restored PostgreSQL](bugs/follow-copies-restored-postgresql.md)
- [A table that had left the mapping stayed published](bugs/follow-leaves-unmapped-table-published.md)
- [A `liana follow` that returned after `--finish` overwrote the application's writes](bugs/follow-returns-after-finish.md)
- [A follower's key could pose as a leader over HTTP](bugs/followers-key-poses-as-leader.md)
- [A fork whose config had overtaken the cluster's served for ever](bugs/fork-overtakes-config.md)
- [Each handover made objects expire later](bugs/handovers-delay-expiry.md)
- [A leader that returned during a held change got no votes](bugs/held-change-withholds-votes.md)
- [A running drain hung once another command had used `--no-wait`](bugs/hold-stalls-running-change.md)
- [A leader whose disk hung was never repaired](bugs/hung-disk-is-never-repaired.md)
- [`liana import` dropped the first row of a CSV file with text keys](bugs/import-drops-first-row-with-text-keys.md)
- [A block on many large objects stalled its worker's other shards](bugs/large-block-stalls-worker.md)
- [In a large cluster, a late election holds its shard's reads for a moment](bugs/late-election-holds-reads.md)
- [A long pipeline of dependent writes was shed](bugs/long-pipeline-is-shed.md)
- [Reads were up to 50 s stale on lossy links](bugs/lossy-links-leave-stale-reads.md)
- [`--may-stop` refused every node once all disks were nearly full](bugs/may-stop-refuses-on-full-disks.md)
- [An undo deleted the links that a wider one had brought back](bugs/narrower-undo-deletes-restored-links.md)
- [A new controller started a dead leader's timer again](bugs/new-controller-restarts-timers.md)
- [`NX` and `LINK.RETYPE` misjudge a link that has one side](bugs/nx-misjudges-one-sided-link.md)
- [The previous release's backup saved nothing once format 12 was finalised](bugs/old-backup-saves-nothing-after-finalising.md)
- [A leader of format 10's release could lose writes during an upgrade](bugs/old-release-loses-writes-in-upgrade.md)
- [A follower that knew no present leader held up a cold start for ever](bugs/outdated-follower-holds-up-cold-start.md)
- [Bursts of small writes took a proxy over its bound on memory](bugs/proxy-bursts-exceed-memory.md)
- [A proxy made different clients' writes take turns](bugs/proxy-clients-take-turns.md)
- [Through a proxy, the feed could lack a connection's own write](bugs/proxy-feed-lacks-own-write.md)
- [Through a proxy, writes to a lost shard shed other clients' writes](bugs/proxy-lost-shard-stalls-others.md)
- [The proxy's pacing failed a deep pipeline of wide reads](bugs/proxy-paced-reads-time-out.md)
- [One write before a pipeline of wide reads made a proxy fail them](bugs/proxy-reads-behind-write-time-out.md)
- [The Python client waited twice for a seed that hung](bugs/python-asks-hung-seed-twice.md)
- [After an interrupt, the Python client's polls ignored their timeouts](bugs/python-poll-ignores-timeout.md)
- [An interrupted `poll` made the Python client skip changes](bugs/python-poll-skips-changes.md)
- [A hung follower stalled the Python call on which a rediscovery fell](bugs/python-rediscovery-stalls-call.md)
- [On Python 3.12, a write from an `atexit` handler failed](bugs/python-write-at-exit.md)
- [A recovered catalog used the epochs of lost configs again](bugs/recovered-catalog-reuses-epochs.md)
- [A catalog on old disks overlooks a config that only a follower has](bugs/old-catalog-overlooks-followers-config.md)
- [A command committed a follower's lost config that had skipped epochs](bugs/command-commits-lost-config.md)
- [The last release's `liana recover` recorded no loss in format 12](bugs/old-recover-records-no-loss.md)
- [After a restore into an emptied cluster, `NX` was refused for good](bugs/restore-leaves-links-unrepaired.md)
- [A move after a recovery left a leader unready](bugs/departed-replica-keeps-leader-unready.md)
- [A new follower is told that recovered shards are lost](bugs/new-follower-is-told-of-old-recovery.md)
- [A recovery forgot the config that only the followers had kept](bugs/recovery-loses-followers-config.md)
- [A restore counted a stop of the cluster against TTLs](bugs/restore-counts-downtime.md)
- [A restore after an empty recovery restored nothing](bugs/restore-takes-emptied-cluster.md)
- [A restored TTL of format 11 grew by the backup's pause](bugs/restored-ttl-grows-by-pause.md)
- [The Rust client could credit a new connection's answer to the old one](bugs/rust-answer-gets-old-connections-number.md)
- [With revocation lists, the Rust client left unsent writes to the kernel](bugs/rust-client-with-revocations-lingers.md)
- [A second run of an undo deleted a live link](bugs/second-undo-deletes-live-link.md)
- [Idle sockets kept clients out of a proxy](bugs/strangers-fill-proxy.md)
- [An undo gave a new object the links of an expired one](bugs/undo-gives-links-to-successor.md)
- [An undo put back a TTL, whose expiry deleted a later link](bugs/undo-puts-back-ttl-over-later-link.md)
- [An increment is refused if another write to its link follows it](bugs/increment-overtaken.md)
- [A follower answered a restarted voter's question that was meant for another](bugs/follower-answers-for-another.md)
- [During an upgrade, an abandoned bulk load leaves shards closed](bugs/abandoned-load-leaves-old-leader-closed.md)
- [A burst over many shards still expired late](bugs/burst-on-many-shards-expires-late.md)
- [A bulk load delayed every TTL by the length of its ingestion](bugs/load-delays-other-ttls.md)
- [A late purge took the links that a bulk load had given an expired id](bugs/load-on-overdue-object-loses-links.md)
- [A bulk load skips a follower at its former address](bugs/load-skips-former-address.md)
- [A restore briefly brings back expired objects](bugs/restore-revives-expired-objects.md)
- [A bulk load reported success and loaded nothing](bugs/second-run-succeeds-without-rows.md)
- [A backup covered the future after a server's clock had been ahead](bugs/backup-covers-the-future.md)
- [A wrong clock on a backup's machine deleted history, or lost the last writes](bugs/backup-goes-by-its-own-clock.md)
- [A backup said that it was ready although a file was lost](bugs/backup-ready-across-lost-file.md)
- [One broken link stopped the repair of a dead leader](bugs/broken-link-stops-repair.md)
- [Objects that were due together were read long after their TTL](bugs/burst-expires-late.md)
- [A client went back on a hot id, or on an item that its table had forgotten](bugs/client-goes-back-on-hot-or-forgotten-item.md)
- [A quiet Python client was stranded when its followers were replaced](bugs/clients-forget-their-seeds.md)
- [The Python and TypeScript clients read through an address that had moved to another region](bugs/clients-read-through-moved-address.md)
- [Two `liana reconfigure` commands undid each other](bugs/commands-at-once-undo-each-other.md)
- [Every user of the machine could read a continuous backup](bugs/continuous-backup-open-modes.md)
- [The cookbook's `set_names` emptied an existing person](bugs/cookbook-set-names-wipes-profile.md)
- [The drain of a dead region said "Done", and moved nothing](bugs/drain-of-dead-region-says-done.md)
- [An empty segment or a stray file blocked every restore](bugs/empty-segment-blocks-restores.md)
- [A shard could not be recovered once most of its voters had been excused](bugs/excused-majority-never-recovers.md)
- [`liana follow` lost rows of a table whose ids were not unique for a while](bugs/follow-ids-not-unique-for-a-while.md)
- [`liana follow` deadlocked PostgreSQL's synchronous commits](bugs/follow-deadlocks-synchronous-commit.md)
- [`liana follow --wait` hung beside a running command of an earlier release](bugs/follow-wait-hangs-beside-earlier-release.md)
- [`liana import` dropped the first row of a dump with text keys](bugs/import-drops-first-row-of-dump.md)
- [`liana follow` left PostgreSQL refusing updates during a copy](bugs/follow-leaves-updates-refused.md)
- [`liana follow` waited for ever for a frozen session of PostgreSQL](bugs/follow-query-has-no-deadline.md)
- [Adding a follower released a change that was held](bugs/follower-releases-held-change.md)
- [A follower that lost its folder was never told of the new leaders again](bugs/follower-stranded-at-second-start.md)
- [A link type that a forked catalog had defined was dropped silently](bugs/forked-catalog-drops-link-type.md)
- [Commands printed a password that was in `LIANA_CONNECT`](bugs/help-prints-password.md)
- [`liana verify` printed a URL's password](bugs/verify-prints-password.md)
- [Different `once` keys counted as one over HTTP](bugs/http-once-keys-collide.md)
- [`liana import` stored the escapes of a database's tab-separated dump](bugs/import-keeps-escapes.md)
- [A bulk load that was killed kept the cluster closed](bugs/killed-load-keeps-cluster-closed.md)
- [A bulk load did not ask vacant seats or removed nodes](bugs/load-skips-former-members.md)
- [A clock that nothing can outvote dates links](bugs/lone-clock-dates-links.md)
- [The loss of a stopped backup's newest files goes unnoticed](bugs/lost-end-of-backup-goes-unnoticed.md)
- [`--may-stop` counted a voter whose disk was nearly full](bugs/may-stop-counts-full-disks.md)
- [`--may-stop` passed for a follower whose process had the only voter](bugs/may-stop-ignores-shared-process.md)
- [A shard that was moving to a dead region was not repaired](bugs/move-to-dead-region-blocks-repair.md)
- [A change of a node's addresses forgot its host](bugs/new-address-forgets-host.md)
- [Voters on old disks served while the only witness was out of reach](bugs/old-majority-overlooks-absent-witness.md)
- [The release of format 10 restored a newer backup, and handed out ids again](bugs/old-release-restores-newer-backup.md)
- [Unfinished TLS handshakes took a proxy beyond its memory](bugs/proxy-does-not-count-tls.md)
- [A proxy never doubled the delay after a wrong password](bugs/proxy-does-not-double-login-delay.md)
- [A lost follower failed a proxied read of the feed that had a write behind it](bugs/proxy-fails-feed-read-before-write.md)
- [A raised role did not reach new logins through a proxy](bugs/proxy-keeps-old-role.md)
- [One client's large reads stalled a proxy's other clients](bugs/proxy-large-reads-stall-others.md)
- [A proxy opened a cluster without keys to the network](bugs/proxy-opens-keyless-cluster.md)
- [One oversized command failed the writes of a proxy's other clients](bugs/proxy-passes-on-oversized-command.md)
- [A wide read with a long token exhausted a proxy](bugs/proxy-repeats-long-tokens.md)
- [A proxy's connection hung after it had been full](bugs/proxy-stops-reading-after-full.md)
- [Cancelled waits for the feed delayed a Python client's writes](bugs/python-cancelled-feed-reads-pile-up.md)
- [A cancelled write overwrote its Python session's next write](bugs/python-cancelled-write-overtakes.md)
- [The Python client accepted a revoked follower although `ca.crl` lay beside its authority](bugs/python-ignores-revocations.md)
- [A signal handler that raised hung or crashed the blocking Python client](bugs/python-interrupt-breaks-client.md)
- [A Python session's token was unusable while its batch was merged](bugs/python-token-too-long-during-batch.md)
- [`liana check --repair` left a link between two busy lists](bugs/repair-skips-busy-lists.md)
- [A recovery that was repeated out of reach superseded a sibling with writes](bugs/repeated-recovery-supersedes-sibling.md)
- [A replica that had forgotten a bulk load's close answered from before the load](bugs/replica-forgets-close-of-load.md)
- [Skew between two leaders' clocks tore a restored block](bugs/restore-compares-two-shards-clocks.md)
- [A restore purged live objects after a server's clock had been ahead](bugs/restore-expires-by-wall-clock.md)
- [A restored item had a value that it never had in the cluster](bugs/restore-makes-late-write-that-found-nothing.md)
- [A restore preferred a single backup to later changes](bugs/restore-prefers-older-single-backup.md)
- [A restore took an old moment after the number of parts had changed back](bugs/restore-takes-old-moment.md)
- [A restore had half of a block that raced a clear](bugs/restore-tears-block-that-raced-a-purge.md)
- [A leader that was resumed from a snapshot voted, if no peer in reach had news of it](bugs/resumed-snapshot-votes-unnoticed.md)
- [Retention deleted the running backup's only full backup](bugs/retention-deletes-running-backup.md)
- [Retention deleted backups without reading the changes that stayed](bugs/retention-trusts-unread-changes.md)
- [`liana changes --from snapshot` never finished behind a slow reader](bugs/snapshot-restarts-behind-slow-reader.md)
- [A sole voter on a full disk answered from before its log](bugs/sole-voter-answers-from-before-its-log.md)
- [A stop as long as a clock was behind passed for its correction](bugs/stop-passes-for-correction.md)
- [A stopped backup claimed changes that could not be restored](bugs/stopped-backup-claims-too-much.md)
- [Another server at a removed node's address blocks every bulk load](bugs/stranger-at-removed-address-blocks-load.md)
- [The metrics of the proxy and the backup took no password](bugs/tool-metrics-without-password.md)
- [An undo left the links of a live object deleted](bugs/undo-erases-links-of-renewed-object.md)
- [An undo on a machine with a fast clock purged live objects](bugs/undo-expires-by-its-own-clock.md)
- [An undo overwrote a later write that a slow clock had dated earlier](bugs/undo-overwrites-misdated-write.md)
- [An undo reversed later writes that had found nothing](bugs/undo-reverses-writes-that-found-nothing.md)
- [An undo brought back a link to an id that had been purged since](bugs/undo-revives-link-to-purged-id.md)
- [A seat served stale data for 37 s after a heal](bugs/vacant-seat-stays-stale.md)
- [A backup that woke from a pause saved changes where no restore looked](bugs/woken-backup-saves-under-old-numbers.md)

### Open at d155d02d

They are grouped by why they were open then. The known issues say which still are. Where an entry's first bug is fixed, the group is that of the case which it leaves.

#### Shown to be impossible (8)

- [Disks from before a change of voters elected a second primary](bugs/former-voters-elect.md)
- [Two processes could be the same voter, and a voter that was resumed from a snapshot voted at once](bugs/two-processes-one-voter.md)
- [Limits that broke a promise and had no script](bugs/limits-without-a-script.md)
- [A loss passed for a fork if its witness had been down](bugs/loss-passes-for-fork.md)
- [A lost position in the feed passed if a new change got its version](bugs/lost-position-reused.md)
- [Three kinds of fork stopped the present voters](bugs/forks-stop-present-voters.md)
- [A replaced history stops a recovered shard whose voter has restarted](bugs/replaced-history-stops-restarted-shard.md)

#### Tried, and not fixed (7)

- [A late recovery order reaches a node that has not heard of the other recovery](bugs/late-order-reaches-uninformed-node.md)
- [A move between very distant regions still fails some blocks](bugs/move-fails-very-distant-blocks.md)
- [A stopping leader's handover fails blocks between distant regions](bugs/stopping-leader-fails-distant-blocks.md)
- [Blocks that wait for new ids make other clients' links end in `UNKNOWN`](bugs/paced-ids-stall-other-links.md)
- [A region that is cut off refuses HTTP a list of which it missed a change](bugs/cut-region-refuses-http-after-missed-change.md)
- [A bulk load waits in its socket for longer than five seconds](bugs/bulk-load-waits-in-socket.md)
- [On slow disks, changes reach a waiting consumer many seconds late](bugs/slow-streams-are-left-out.md)

#### No time to try (14)

- [A snapshot stalls for ten seconds if its receiver was briefly unheard](bugs/dropped-chunk-answers-stall-snapshot.md)
- [A late stream from the local leader makes a region that is cut off hold its reads](bugs/late-local-stream-holds-reads.md)
- [A follower that has just started held its reads again when its first stream opened](bugs/first-stream-leaves-reads-held.md)
- [One slow turn makes the follower shed writes that could have finished](bugs/slow-turn-sheds-writes-that-could-finish.md)
- [A fork that a learner has followed stops the present voters if that learner has restarted](bugs/fork-in-learner-stops-present-voters.md)
- [On slow disks, writes and elections waited for more syncs than they need](bugs/serial-syncs.md)
- [Two regions that were cut off together refused a shard, if one had a newer replica that had restarted](bugs/two-cut-regions-refuse.md). Its case without a working replica is impossible to fix.
- [A stalled disk makes one of two regions that are cut off together refuse a shard](bugs/stalled-disk-in-two-cut-regions.md)
- [Writes that take turns were shed although they could have finished](bugs/chain-shed-early.md)
- [Small writes are refused after a connection's large merges](bugs/throttle-outlasts-merges.md)
- [Writes that are pipelined between reads from `$`, or of many streams, are refused](bugs/wide-feed-reads-delay-writes.md)
- [A block behind the retry of a delegated block is refused between distant regions](bugs/block-behind-relayed-retry.md)
- [The retry of a block that its delegate has placed is refused between distant regions](bugs/retry-of-placed-delegated-block-is-refused.md)
- [An add for a region that is home to no shard is refused, with no fault](bugs/region-without-shards-refuses-adds.md)

#### Only before format 10 (10)

These have ended, since [no node serves in those formats](retired-formats.md).

- [Before format 10, a shard on an old disk overlooks a cursor if it restarts again](bugs/old-format-restart-forgets-numbers.md)
- [Before format 10, a witness that is older than 256 terms and the feed is ignored](bugs/old-format-forgets-terms.md)
- [A stale position kept a salvaged copy from being rebuilt from its complete log](bugs/stale-position-prevents-replay.md)
- [After an undecided block, a recovered shard's row passed for a duplicate](bugs/recovery-shifts-outbox-numbers.md)
- [A recovery that was run again did not know which rows were lost](bugs/interrupted-recovery-forgets-ranges.md)
- [A backup in format 9 overlooks a recovery between two jumps of the clocks](bugs/backup-overlooks-recovery-between-clock-jumps.md)
- [Before format 10, two regions of a large cluster that are cut off together refuse reads](bugs/old-format-holds-reads-for-scouts.md)
- [Before format 10, two regions that are cut off together refuse a shard, if one has a newer replica that has restarted](bugs/old-format-two-cut-regions-refuse.md)
- [Before format 10, a move between distant regions fails some blocks](bugs/old-format-move-fails-distant-blocks.md)
- [Before format 10, a copy without a position is replayed in one batch](bugs/old-format-replays-in-one-batch.md)

#### A false alarm of a checker (1)

- [The check of the promises credits a deletion to the wrong write](bugs/checker-credits-deletion-to-wrong-write.md)

#### Seen once, and not reproduced (1)

- [With slow disks, reads were shed for longer than promise 4 allows](bugs/long-shedding-on-slow-disks.md)

### Found later, and open

- [A write behind a block is refused if both of their shards hand over at once](bugs/relayed-write-expires-in-handover.md)
- [In format 10, the retry of a link ends in `UNKNOWN` if both of its shards hand over at once](bugs/handover-ends-before-trim.md)
- [A proxy's client that also reads the feed stays with a follower that is cut off](bugs/proxy-stays-with-cut-off-follower.md)
- [A deep pipeline that has been held gives up while its region's leader restarts](bugs/held-pipeline-gives-up-in-restart.md)
- [A replica that has committed by itself drops the new entries of a repeated append](bugs/overlapping-append-is-dropped.md)

### Ended or explained by [the rule for damaged copies](damaged-logs.md) (14)

- [The replay of a salvaged log applied a write that had never been committed](bugs/replay-applies-replaced-entry.md)
- [The replay discarded a recovered shard's rows if its log had lost its header](bugs/replay-trusts-log-without-header.md)
- [A recovery decides the end of its log by a stale row](bugs/recovery-trusts-uncovered-row.md)
- [A recovery makes a write that was refused for its cost](bugs/recovery-makes-costly-write.md)
- [A recovery loses a conditional write that followed a refused write to a lost item](bugs/recovery-loses-condition-behind-refused-write.md)
- [A copy that has lost rows of its outbox numbers the end of its log wrongly](bugs/lost-outbox-rows-shift-numbers.md)
- [A recovery that loses a key or a placement lets a retry be made again](bugs/recovery-loses-once-keys.md)
- [A recovery from an unverified copy makes a write that had been refused](bugs/unverified-copy-makes-refused-write.md)
- [A recovery leaves out acknowledged writes that it cannot decide](bugs/recovery-drops-undecided-writes.md)
- [A copy that has lost a cursor takes the next delivery for one behind a gap](bugs/lost-cursor-drops-next-delivery.md)
- [A recovery restores a deleted object from a stale feed](bugs/stale-feed-restores-deleted-object.md)
- [A stale cursor in an unverified copy makes a healthy shard repeat a row](bugs/stale-cursor-in-unverified-copy.md)
- [In an unverified copy, a delivery stops at a move out of a missing list](bugs/unverified-copy-stops-at-move.md)
- [A purge that a salvage brings back deletes a later link whose old row is back too](bugs/returned-purge-deletes-old-row.md)

### Fixed (315)

Many of these fixes are in force only once format 10 is finalised. A few of the bugs were in the tests, and many came with an earlier fix.

- [After a fallback, an object that a write had found absent was refused](bugs/absent-object-refused-after-fallback.md)
- [`liana reconfigure add-region` never returned for some round trips, and committed configs without end](bugs/add-region-never-returns.md)
- [An add through a region without shards was homed in another](bugs/add-through-region-without-shards.md)
- [A probe for which a write waited was sent ten times a second](bugs/awaited-probes-not-paced.md)
- [Every entry hashed all of its shard's backlogs](bugs/backlog-checksum-grows-with-shards.md)
- [Backlogs of the feed delayed a consumer that had caught up](bugs/backlogs-delay-waiting-consumer.md)
- [A backup left out the links whose inverse a recovery had lost](bugs/backup-drops-one-sided-links.md)
- [A backup dropped one-sided links that no recovery had caused](bugs/backup-drops-other-one-sided-links.md)
- [A backup made blocks fail](bugs/backup-fails-blocks.md)
- [In format 10, a backup still paused blocks as its last resort](bugs/backup-falls-back-to-pause.md)
- [A backup kept a link that had been purged](bugs/backup-keeps-purged-link.md)
- [A backup lacked a one-sided link that was repaired while it ran](bugs/backup-lacks-repaired-link.md)
- [A backup lacked a link that was retyped over a purged one](bugs/backup-lacks-retyped-link.md)
- [A backup of a restored cluster lacked a link type after a recovery](bugs/backup-lacks-type-after-recovery.md)
- [A backup in format 9 overlooked a recovery that began below the lost versions](bugs/backup-overlooks-recovery-below-lost-versions.md)
- [A backup of a restored cluster overlooked a recovery](bugs/backup-overlooks-second-recovery.md)
- [A replica that was damaged before its first entry obeyed a second request to bootstrap](bugs/bootstrap-after-damage.md)
- [`liana bootstrap` accepted the file of a reconfigured cluster, and wedged the cluster](bugs/bootstrap-from-saved-file.md)
- [Bulk writers got another client's writes refused](bugs/bulk-writers-refuse-others.md)
- [Readers of the feed on a saturated disk were told that the stream could not be reached](bugs/busy-feed-called-unavailable.md)
- [`liana changes` exited if Liana restarted during its snapshot](bugs/changes-exits-in-snapshot.md)
- [`liana changes` stayed in a region that was cut off, if that region's own shards were busy](bugs/changes-stalls-beside-busy-shards.md)
- [`liana changes` stalled silently in a region that was cut off](bugs/changes-stalls-in-cut-off-region.md)
- [The simulator took a replica that had been deleted for a survivor](bugs/checker-counts-deleted-replica.md)
- [The simulator counts a sole voter's term that never reached its disk](bugs/checker-counts-unsynced-primary.md)
- [The simulator blames a block that a fork has coordinated](bugs/checker-misses-forked-coordinator.md)
- [A client returns a deleted object that it had only ever seen absent](bugs/client-forgets-absence.md)
- [A client returned an older value after a `FRESH` read](bugs/client-goes-back-after-fresh-read.md)
- [A new connection makes a primary lose the election that begins its era](bugs/new-connection-delays-new-era.md)
- [A graceful stop left a few writes `UNKNOWN`](bugs/graceful-stop-leaves-writes-unknown.md)
- [The sessions of one client took turns on a hot object](bugs/sessions-take-turns.md)
- [A client could send a write again in another region, where it took effect twice](bugs/client-writes-twice-in-another-region.md)
- [Clients accepted a revoked certificate](bugs/clients-accept-revoked-certificates.md)
- [A reading of a leader's clock from before a stop set a follower's time back](bugs/clock-reply-from-before-stop.md)
- [A cluster client split a block by slot, and half of it was saved](bugs/cluster-client-splits-block.md)
- [The loss of a region, or a cold start, collapsed a large cluster](bugs/collapse-at-scale.md)
- [A restarted primary compared its proposals only once with each peer](bugs/compared-proposals-go-stale.md)
- [A block's condition did not see the block's own `OBJ.ADD`](bugs/condition-misses-added-object.md)
- [A conditional block of 49 KB needed over 1 GiB on every replica, and again at each restart](bugs/conditional-block-exhausts-leaders.md)
- [Readers of the feed behind a congested connection were told that the stream could not be reached](bugs/congested-feed-called-unavailable.md)
- [A former primary took the receipt of its successor's block](bugs/former-primary-takes-successors-receipt.md)
- [The cookbook's search index skipped changes after an error](bugs/cookbook-search-index-skips-changes.md)
- [A damaged copy was deleted with a write that followed a leap of the versions](bugs/copy-deleted-after-a-leap.md)
- [The last copy of a write was deleted, if its position was unreadable and the clocks were behind](bugs/copy-deleted-while-clocks-are-behind.md)
- [A damaged copy whose position was unreadable was deleted, although it could be the last](bugs/copy-without-position-deleted.md)
- [A fork served on until its first delivery](bugs/cursor-consulted-only-by-delivery.md)
- [A node that missed its removal, or the replacement of its leaders, served old data for ever](bugs/cut-off-node-never-told.md)
- [A region that was cut off refused items to a connection that had read 700,000 others](bugs/cut-region-refuses-after-many-reads.md)
- [A region that was cut off refused written objects that it had evicted](bugs/cut-region-refuses-evicted-objects.md)
- [A region that was cut off refused inverse lists and deep pages](bugs/cut-region-refuses-inverse-lists.md)
- [A region that was cut off refused the items of its clients' blocks](bugs/cut-region-refuses-items-of-blocks.md)
- [A connection was refused a list that it had never been shown](bugs/cut-region-refuses-list-never-shown.md)
- [A connection that had looked up many absent objects was refused whole shards](bugs/cut-region-refuses-whole-shards.md)
- [A region that was cut off refused unchanged lists, and refused HTTP all that its follower had written](bugs/cut-region-refuses-written-items.md)
- [The furthest copy was listed as the least advanced, if its position was unreadable](bugs/damaged-copy-listed-without-position.md)
- [A damaged copy showed no loss, and was deleted with a write that it had not applied](bugs/damaged-copy-shows-no-loss.md)
- [A learner's lost writes passed for a fork if its copy was damaged](bugs/damaged-learner-passes-for-fork.md)
- [Reads at deep offsets delayed the change feed by over ten seconds](bugs/deep-offsets-starve-the-feed.md)
- [A deep pipeline of `FRESH` reads in a cut-off region was answered after more than 5 s](bugs/deep-pipeline-fails-in-rounds.md)
- [A deep pipeline gave up on a hold that was about to end](bugs/deep-pipeline-gives-up-in-partition.md)
- [A deep pipeline of writes waited in its socket, where no deadline runs](bugs/deep-pipeline-of-writes-answered-late.md)
- [A deep pipeline of plain reads failed in rounds if no replica could answer](bugs/deep-pipeline-without-a-stream.md)
- [A delegated block that was retried kept key shards that had left](bugs/delegated-block-keeps-its-key-shards.md)
- [The delete of a one-sided link answered 0, although it changed a list](bugs/delete-of-one-sided-link-answers-0.md)
- [`LINK.DEL` left a link that a recovery had left on one side](bugs/delete-spares-one-sided-link.md)
- [A former voter that no longer held the shard hid a loss](bugs/departed-voter-hides-loss.md)
- [A departed voter's fork stopped the shard when the clocks went back later](bugs/departed-voter-shows-fork-for-ever.md)
- [A departed voter stopped showing its copy before anyone could judge it](bugs/departed-voter-stops-showing-too-soon.md)
- [A distant replica never caught up with a busy leader](bugs/distant-replica-never-catches-up.md)
- [The container recipe lets a web page read the graph](bugs/dns-rebinding-in-containers.md)
- [`XREAD ... $` skipped changes that were made after the command](bugs/dollar-skips-changes.md)
- [`XREAD ... $` skipped a change after its follower's clock had jumped ahead](bugs/dollar-trusts-jumped-clock.md)
- [`HOME` with a drained region is refused, with no fault](bugs/drained-home-is-refused.md)
- [`HOME` with a drained region was acknowledged, and homed in another](bugs/drained-home-was-acknowledged.md)
- [A drained region's new objects went to a key shard that it had given away](bugs/drained-region-adds-to-shard-given-away.md)
- [A drained region to which no shard would return took adds](bugs/drained-region-without-shards-takes-adds.md)
- [Two bad bytes in one table made a leader repair its store for ever](bugs/endless-repair.md)
- [The metric that proves that deleted bytes are gone moved with no compaction](bugs/erased-through-moves.md)
- [One failed sync of the MANIFEST deleted acknowledged data](bugs/failed-manifest-sync.md)
- [A faulty leader could crash a primary, or mislead a follower](bugs/faulty-leader-crashes-primary.md)
- [Consumers of the feed crossed into a restored cluster, with a gap and no `TRIMMED`](bugs/feed-crosses-into-restored-cluster.md)
- [Reads of the feed between writes made a small pipeline take 13 s](bugs/feed-reads-delay-writes.md)
- [Of five voters, the primary's successor did not take over its probes](bugs/fifth-voter-does-not-probe.md)
- [One `READ` of 30 KB made a leader build an answer of 240 MB](bugs/filtered-reads-have-no-budget.md)
- [A token's floor hides a lost write](bugs/floor-hides-lost-write.md)
- [`liana follow` kept another column's values after two columns had exchanged their names for a while](bugs/follow-columns-swapped-back.md)
- [The fence of `liana follow` fell behind after a clock had been fast](bugs/follow-fence-lags-fast-clock.md)
- [A year of five digits stopped `liana follow`](bugs/follow-five-digit-year.md)
- [`liana follow` lost the changes that were made while a table was out of the publication](bugs/follow-gap-in-publication.md)
- [`liana follow` ignored the rows of child tables](bugs/follow-inherited-rows.md)
- [A delayed write of `liana follow` overtook a new copy](bugs/follow-late-write.md)
- [`liana follow` exited if Liana restarted during its scan](bugs/follow-lost-read-view.md)
- [`liana follow` missed that PostgreSQL had gone back to before its last copy](bugs/follow-misses-restore-before-copy.md)
- [`liana follow` missed a partition's rows while its parent was published](bugs/follow-partition-sent-as-parent.md)
- [`liana follow` skipped new transactions after PostgreSQL went back to a snapshot](bugs/follow-postgresql-restored.md)
- [`liana follow` failed for a user who may read only the mapped columns](bugs/follow-refuses-column-privileges.md)
- [`liana follow` kept the values of a column that another had replaced](bugs/follow-replaced-column.md)
- [`liana follow` copied a table as empty if it was rewritten during the copy](bugs/follow-rewritten-table.md)
- [`liana follow` missed values that `ALTER COLUMN ... TYPE` or a renamed label had changed](bugs/follow-rewritten-values.md)
- [`liana follow` deleted another table's object in a shared id space](bugs/follow-shared-id-space.md)
- [`liana follow` missed rows of a table that was unlogged, or a partition, for a while](bugs/follow-table-leaves-without-trace.md)
- [A follower that lagged its own stream served stale hits](bugs/follower-lags-its-own-stream.md)
- [A follower's key makes a shard lost for good](bugs/follower-makes-shard-unrecoverable.md)
- [One message of a follower takes a leader to gigabytes](bugs/follower-message-exhausts-leader.md)
- [Leaders do not check the values in a follower's writes](bugs/follower-writes-unchecked.md)
- [A follower's key could install a cluster config](bugs/followers-config.md)
- [`liana follow --compare` reported a busy row as a difference](bugs/compare-blames-a-busy-row.md)
- [A cursor from a forgotten term blocked every link between two shards for good](bugs/forgotten-term-blocks-outbox.md)
- [A disk with lost writes hid them by forking](bugs/fork-hides-earlier-loss.md)
- [A former primary acknowledged a retype while its link lacked a side](bugs/former-primary-acknowledges-superseded-retype.md)
- [A follower that woke from a freeze closed its readers' connections too](bugs/freeze-closes-readers.md)
- [A follower that woke from a long freeze or a suspend made a `ONCE` write again](bugs/frozen-follower-repeats-once-write.md)
- [A disk that was full for a moment could stop a leader for good](bugs/full-disk-deadlocks-stalled-write.md)
- [A start on a full disk forgot a very large batch that it could not finish](bugs/full-disk-forgets-large-batch.md)
- [The tests of full disks passed without running](bugs/full-disk-tests-skipped.md)
- [Readers of the feed behind a leader's full queue were told that the stream could not be reached](bugs/full-feed-queue-called-unavailable.md)
- [A node took more than five seconds to exit after SIGTERM](bugs/grace-period-leaves-no-time-to-exit.md)
- [A grown server went on with a second graph if the certificates named no role](bugs/grown-server-ignores-older-certificates.md)
- [A server that had grown started a second graph on an empty disk](bugs/grown-server-second-graph.md)
- [A grown server that no peer reaches starts a second graph on an empty disk](bugs/grown-server-unreached.md)
- [Two handovers in a row failed a write during a move of voters](bugs/handovers-back-to-back.md)
- [Writes that waited behind a block were not counted, and took a follower to gigabytes](bugs/held-writes-exhaust-follower.md)
- [`HOME` for a region without shards was homed in another](bugs/home-without-shards.md)
- [An HTTP error quotes the whole request, outside any budget](bugs/http-error-echo.md)
- [The HTTP API refused some large whole numbers that had a decimal point](bugs/http-large-whole-number.md)
- [A position in the feed that was too long got the wrong HTTP status](bugs/http-long-position-gets-400.md)
- [A parsed HTTP body takes fifteen times what the budget counted](bugs/http-parsed-bodies.md)
- [HTTP requests failed at a follower's start, and at the end of a connection's lifetime](bugs/http-request-at-start-or-end.md)
- [A slow HTTP client keeps the memory for large requests for minutes](bugs/http-slow-bodies.md)
- [HTTP responses under 256 KiB are charged to no budget](bugs/http-small-responses.md)
- [An HTTP request passed the limit on strings with the value `data`](bugs/http-value-taken-for-field.md)
- [Every link waited for a courier whose reads hung](bugs/hung-courier-delays-links.md)
- [A leader whose disk hung kept its primaries, so their shards took no writes](bugs/hung-disk-keeps-primaries.md)
- [A slow disk stopped a node's HTTP port whenever the config changed](bugs/hung-disk-stops-http.md)
- [An idle node did not know that its reads hung, and slow disks moved idle primaries back and forth](bugs/hung-reads-fail-idle-node.md)
- [The first write to each idle shard failed if its primary's reads hung](bugs/hung-reads-fail-idle-shard.md)
- [A restored cluster's ids outran the clock, and the next restore handed them out again](bugs/ids-outrun-the-clock.md)
- [`liana import` dropped quotes from text, and swallowed rows of a file with tabs](bugs/import-drops-quotes.md)
- [`liana import` refused a row whose first column began with a byte order mark](bugs/import-refuses-byte-order-mark.md)
- [A moving shard stayed without a primary, if its new voter was rebuilding and had the longer log](bugs/incoming-voter-never-campaigns.md)
- [An inline command's quotes were saved as data](bugs/inline-commands-keep-quotes.md)
- [Former voters did not wait for a leader that was joining when they were copied](bugs/joining-leader-not-awaited.md)
- [A fork that had been judged stopped the shard when a replica reconnected after the clocks had gone back](bugs/judged-fork-is-shown-again.md)
- [`OBJ.ADD ... HOME a ONCE` was homed in another region after a home had moved](bugs/keyed-add-homed-elsewhere.md)
- [A large read failed at once, although its region's leader had just come back](bugs/large-read-gives-up-at-once.md)
- [A leader copied the 64 MiB of a block of retypes once for each follower](bugs/large-update-for-each-follower.md)
- [A power cut could lose the last second of writes without anyone noticing](bugs/last-second-lost-silently.md)
- [A former primary that applied a retype late acknowledged it while its link lacked a side](bugs/late-apply-acknowledges-superseded-retype.md)
- [A late recovery order superseded a history that was already taking writes](bugs/late-recovery-order.md)
- [A later write, a fast clock or 256 restarts let the token of a lost write pass](bugs/later-write-hides-lost-token.md)
- [The only process of a leader stopped for good, because a predecessor had had a fast clock](bugs/leader-falsely-replaced.md)
- [Two leaders that stopped together handed nothing over](bugs/leaders-stop-together.md)
- [The status counted a replica that was leaving in place of a missing one](bugs/leaving-replica-hides-missing-one.md)
- [A start loaded up to a gigabyte of MANIFEST into memory](bugs/long-manifest-memory.md)
- [A read error that passed after more than 30 seconds cost the rows](bugs/long-read-error.md)
- [A salvaged copy was not rebuilt from a complete log of over 4 MiB](bugs/long-salvaged-log-not-replayed.md)
- [A lost cursor of Liana's own clients passed if a new change got its id](bugs/lost-cursor-passes.md)
- [A lost cursor passes once 256 failovers have followed its version](bugs/lost-cursor-passes-after-many-failovers.md)
- [Misses whose source had just been cut off were told that it was too busy](bugs/lost-source-called-busy.md)
- [`MAXAGE` returned stale data after a busy follower was paused](bugs/maxage-after-pause.md)
- [`MAXAGE` returned stale data after a follower's machine was suspended](bugs/maxage-after-suspend.md)
- [Merges in blocks stalled every leader for up to half a minute](bugs/merges-in-blocks-stall-leaders.md)
- [A move out of a lost list cost a recovery the writes that were delivered behind it](bugs/move-from-lost-list-drops-later-rows.md)
- [A move between distant regions refused some blocks](bugs/move-refuses-distant-blocks.md)
- [A backup or an export whose folder was moved away wrote over its successor's files](bugs/moved-folder-gets-two-backups.md)
- [A returning leader deleted the last copy of a lost shard, because the shard had moved away](bugs/moved-replica-was-last-copy.md)
- [A moving shard with an intact voter was called lost](bugs/moving-shard-called-lost.md)
- [A moving shard stayed stopped, and was not called lost](bugs/earlier-history-counts-as-intact.md)
- [A recovery from a damaged copy restarted the shard's age](bugs/recovery-restarts-age.md)
- [A connection was shed for a backlog that had ended before the overload began](bugs/neighbour-shed-for-old-backlog.md)
- [A consumer that had seen no change crossed into a restored cluster](bugs/new-consumer-crosses-into-restored-cluster.md)
- [After a recovery of the catalog, a new link type listed a lost type's links](bugs/new-link-type-inherits-lost-links.md)
- [An intact store was taken for damaged after RocksDB had begun a new MANIFEST](bugs/new-manifest-looks-damaged.md)
- [After a restore, a client's new reader of the feed silently missed the additional shards](bugs/new-reader-has-old-shards.md)
- [A new server was stopped by a cluster that had retired its address, and called its shards lost](bugs/new-server-stopped-by-retired-address.md)
- [A node would refuse a cluster file that named a format which the cluster had left](bugs/old-cluster-file-format.md)
- [A damaged copy could show a false loss after 1,024 terms](bugs/old-damaged-copy-shows-false-loss.md)
- [With many shards, a disk that was rolled back by up to 100 seconds passed for intact](bugs/old-disk-passes-with-many-shards.md)
- [Before format 10, one block of merges still stalled its worker](bugs/old-format-merges-stall-worker.md)
- [A shard on old disks served until its probe had had its turn](bugs/old-disk-serves-until-probe.md)
- [An old answer to a probe counted for a later round](bugs/old-probe-answer-counts.md)
- [After 256 terms, the only witness of a loss was ignored and overwritten](bugs/old-witness-overwritten.md)
- [Two different commands could share a `ONCE` digest, and the second was dropped](bugs/once-digests-collide.md)
- [A purge that waited for an unreachable shard stopped all other purges of its own shard](bugs/one-stuck-purge-stops-the-others.md)
- [One single write made all of a connection's later blocks wait for each other](bugs/one-write-serializes-blocks.md)
- [Other users of the machine can read the data, and run programs through `liana dev`](bugs/open-file-modes.md)
- [Links that another shard ordered filled a nearly full disk](bugs/other-shards-fill-disk.md)
- [A shard used its outbox numbers again, and links were acknowledged with one side missing](bugs/outbox-numbers-used-again.md)
- [A leader with an outdated config refused the leaders that were added since](bugs/outdated-leader-refuses-peers.md)
- [A partition could hold a keyed write for longer than its key lasts](bugs/partition-delays-once-write.md)
- [A read error that passed was taken for permanent damage](bugs/passing-read-errors.md)
- [After a heal, a patched answer could lack its reader's own write](bugs/patched-answer-lacks-own-write.md)
- [Pipelined merges into a large object failed with no fault](bugs/pipelined-merges-refused.md)
- [A throttled connection's acknowledged writes took effect out of order](bugs/pipelined-writes-reordered.md)
- [The placement of a keyed add could expire before the key of the write that followed it](bugs/placement-expires-before-its-key.md)
- [Seven planted defects escaped the first seeds, and two stories had stopped testing their rules](bugs/planted-defects-not-caught.md)
- [The probes brought back the collapse of a cold start](bugs/probes-collapse-cold-start.md)
- [`liana recover` counted probes as changes when it ranked two branches](bugs/probes-count-as-changes.md)
- [A move ended a shard's probes](bugs/promoted-learner-does-not-probe.md)
- [A proxy held a write of Liana's own client past its key, and it was made twice](bugs/proxy-delays-clients-write.md)
- [Pipelined purges behind links took cubic time](bugs/purges-take-cubic-time.md)
- [A Python batch raised `InvalidCommand` after 1,000 of its writes had taken effect](bugs/python-batch-raises-after-writing.md)
- [After a fork, a Python child hung on a session that its parent had been using](bugs/python-child-inherits-session-lock.md)
- [The Python client crashed on a very long number, and garbled a strided `memoryview`](bugs/python-client-garbles-odd-values.md)
- [After a fork, the Python client gave one process another's reply](bugs/python-fork-shares-socket.md)
- [A fork while the asyncio client was connecting put the parent's replies out of step](bugs/python-fork-while-connecting.md)
- [Under uvloop, the asyncio client failed every TLS connection](bugs/python-tls-fails-under-uvloop.md)
- [A quiet server needed two more gigabytes after a week](bugs/quiet-server-memory.md)
- [Read errors gave a standalone server the id of a new cluster](bugs/read-errors-replace-identity.md)
- [A read-only leader forgot the evidence of a loss when it restarted](bugs/read-only-leader-forgets-evidence.md)
- [A reader's connections make a healthy node fail its liveness probe](bugs/readers-fail-liveness-probe.md)
- [A reader could get `/metrics` refused](bugs/readers-get-metrics-refused.md)
- [A reader's flood of requests delayed the liveness probe by five seconds](bugs/readers-requests-delay-probes.md)
- [`liana recover` did not say that it may lose writes to readable items](bugs/recover-does-not-list-undecided-writes.md)
- [After a rollback, `liana recover` could recommend the branch that had no writes](bugs/recover-recommends-empty-branch.md)
- [A recovery made a write that had been refused](bugs/recovered-log-makes-refused-write.md)
- [A recovery gave a new link type the number of a lost one](bugs/recovered-log-reuses-type-number.md)
- [A recovery left out writes that it could have decided](bugs/recovery-doubts-known-objects.md)
- [A recovery dropped the ONCE keys, purges and inverse writes of intact tables](bugs/recovery-drops-intact-bookkeeping.md)
- [A recovery deleted the rows of intact tables](bugs/recovery-drops-intact-rows.md)
- [A real recovery did not know which rows were lost](bugs/recovery-forgets-lost-ranges.md)
- [Keeping the rows of intact tables made a recovery ignore a complete log](bugs/recovery-ignores-complete-log.md)
- [A recovery made a merge that had been refused](bugs/recovery-makes-refused-merge.md)
- [A recovery of a salvaged copy needed twenty times the shard's size in memory](bugs/recovery-memory.md)
- [A recovery stopped all of a leader's workers for as long as it read its shard](bugs/recovery-pauses-workers.md)
- [A recovery's plan did not say that it may lose writes to intact items](bugs/recovery-plan-omits-logs-end.md)
- [A recovery gave the last writes of a log other versions, which changed the outcomes of `IFVERSION`](bugs/recovery-shifts-versions.md)
- [A recovery made a block on one shard without its new object](bugs/recovery-splits-local-block.md)
- [A recovery misreported what its log could restore, and trusted a log that was damaged meanwhile](bugs/recovery-trusts-damaged-log.md)
- [With a `rediss://` URL, the tools also send the password in the clear](bugs/rediss-password-in-clear.md)
- [A refused add that was retried followed its shard to another region](bugs/refused-add-keeps-its-placement.md)
- [A follower's key made a restarted replica apply an uncommitted entry](bugs/reminder-commits-entry.md)
- [A follower that knew of its removal answered with old data while it stopped](bugs/removed-follower-answers-while-stopping.md)
- [A removed leader's key could install a cluster config](bugs/removed-leader-posts-config.md)
- [A removed user can still write over HTTP](bugs/removed-password-writes-over-http.md)
- [`liana check --repair` could bring back a link that a client had deleted](bugs/repair-brings-back-deleted-link.md)
- [`liana check --repair` saved a link from a purge](bugs/repair-saves-purged-link.md)
- [A former primary showed its uncommitted writes before it found a loss](bugs/replaced-entries-shown-before-the-verdict.md)
- [A replaced history with a higher id stopped a recovered shard](bugs/replaced-history-stops-shard.md)
- [A shard that forked by one empty entry hung, and was not called lost](bugs/empty-entry-hides-a-loss.md)
- [A lost shard was no longer called lost once it was told to move](bugs/move-hides-lost-shard.md)
- [Chance differences in the misses moved shards back and forth](bugs/chance-swings-shards.md)
- [The simulator misjudged when the controller had come to rest](bugs/trial-misjudges-rest.md)
- [The simulator took a cursor from before a recovery for evidence of a later loss](bugs/model-compares-indexes-across-histories.md)
- [The simulator's model executed a block that a closed shard refuses](bugs/model-executes-block-on-closed-shard.md)
- [The replay of a salvaged copy's log discarded readable rows, and undid a deletion](bugs/replay-discards-salvaged-rows.md)
- [A copy that its log could restore was listed as empty](bugs/replayable-copy-listed-as-empty.md)
- [When many followers came back at once, their replays made the leader close connections](bugs/replays-overflow-connections.md)
- [A restarted voter that remembered a dead primary never dialled the other leaders](bugs/restarted-voter-seeks-no-outsider.md)
- [A restored cluster handed out the old cluster's ids](bugs/restore-reissues-ids.md)
- [A backup with 10,000 link types could not be restored](bugs/restore-with-many-link-types.md)
- [A resumed primary kept its own entry beside a voter that had the committed one](bugs/resumed-primary-passes-third-voter.md)
- [A primary that was resumed from a snapshot gave two entries one term and index](bugs/resumed-primary-reuses-log-position.md)
- [A retried part whose keys were lost shifted the outbox's numbers](bugs/retried-part-takes-no-number.md)
- [The retry of a large retype was acknowledged before its other side was saved](bugs/retried-retype-acknowledged-early.md)
- [The retry of a retype was acknowledged while its link lacked a side](bugs/retry-of-superseded-retype-acknowledged.md)
- [After a recovery, a finished purge could delete a later link](bugs/returned-purge-deletes-link.md)
- [After a recovery, a retype of a large link ended in `UNKNOWN`](bugs/retype-after-loss-ends-unknown.md)
- [A block of retypes took a leader past its margin of memory](bugs/retype-blocks-exceed-margin.md)
- [Four blocks of retypes took a leader to 1.5 GiB, and again at each start](bugs/retype-blocks-exhaust-leader.md)
- [Blocks of retypes whose inverses lie on other shards can pass a leader's margin of memory](bugs/retypes-across-shards-exceed-margin.md)
- [Blocks of large retypes held up other clients' links](bugs/retypes-block-the-outbox.md)
- [A crash and a salvage left half of a very large block](bugs/salvage-splits-large-batch.md)
- [Each failed attempt at a long replay left another scratch copy on the disk](bugs/scratch-copies-add-up.md)
- [A second backup into the folder of a running one ruined it, and the first exited with 0](bugs/second-backup-corrupts-first.md)
- [A link type's number was used again after a second recovery, or before format 10](bugs/second-loss-reuses-type-number.md)
- [A second reconfiguration deleted a region's only replica before the new one had any data](bugs/second-reconfigure-deletes-replica.md)
- [After a second recovery, rows that had never arrived passed for duplicates](bugs/second-recovery-skips-renumbered-rows.md)
- [The simulator emptied the disks of two of a moving shard's three outgoing voters](bugs/simulator-empties-outgoing-majority.md)
- [The simulator's leaders did not tell an unknown follower of a loss](bugs/simulator-omits-notice-of-loss.md)
- [After one skipped version, a recovery lost writes that followed an ordinary conflict](bugs/skipped-version-doubts-plain-conflicts.md)
- [A cut-off follower went back to its slow clock, and answered `MAXAGE` with stale data](bugs/slow-clock-defeats-maxage.md)
- [A follower with a slow clock missed the second stop of its machine](bugs/slow-clock-hides-second-stop.md)
- [A follower whose slow clock was outvoted missed that its machine had been stopped](bugs/slow-clock-hides-stop.md)
- [One slow `CONFLICT` shed the rest of a deep pipeline](bugs/slow-conflict-sheds-pipeline.md)
- [A leader with a slow disk shed reads that its disk could have served](bugs/slow-disk-sheds-reads-in-partition.md)
- [The test of a miss on a slow disk sometimes read from a cache](bugs/slow-disk-test-read-from-cache.md)
- [On a slow disk, no page of the feed reached its consumer](bugs/slow-feed-pages-never-arrive.md)
- [One slow host name blocks every lookup of a node](bugs/slow-name-blocks-lookups.md)
- [A leader with many shards took minutes to start on a slow disk](bugs/slow-opening.md)
- [`liana check` failed on a slow disk](bugs/slow-page-fails-scan.md)
- [A thread that ran once a second finished no handshake, and its follower served stale hits](bugs/slow-thread-finishes-no-handshake.md)
- [A follower of a large cluster served old values after a short partition](bugs/stale-after-short-partition.md)
- [A follower served stale data although a recovering replica had shown it a newer position](bugs/stale-beside-a-recovering-replica.md)
- [A recovery preferred a list's stale rows to its intact head, and a finished purge then deleted later links](bugs/stale-rows-outweigh-head.md)
- [In a large cluster, shards stayed stale until a scout came, if none had a primary](bugs/stale-until-a-scout-comes.md)
- [A follower stayed stale while a voter was opening its store](bugs/stale-while-a-voter-opens.md)
- [Sixteen stalled followers took a leader to a gigabyte](bugs/stalled-followers-exhaust-leader.md)
- [A region that stood in for a drained one lost its own new objects to that region](bugs/stand-in-adds-to-shards-that-leave.md)
- [A standalone server that waited for a mistyped leader refused the remedy](bugs/standalone-refuses-trust-disk.md)
- [Remote leaders that get no CPU look like a partition](bugs/starved-leaders-look-like-partition.md)
- [A follower's thread that got no CPU left its cache serving stale hits](bugs/starved-thread-leaves-stale-hits.md)
- [The status did not say which leader restarted voters were waiting for](bugs/status-hides-awaited-leader.md)
- [`liana status` passes although two leaders cannot connect to each other](bugs/status-misses-unconnected-leaders.md)
- [A follower whose clocks were stopped repeats a write whose shard had no stream](bugs/stopped-follower-without-stream-repeats-write.md)
- [A stranger's chain of certificates freezes a node, or takes it to gigabytes](bugs/stranger-certificate-chains.md)
- [Unfinished handshakes hold memory that no budget counts](bugs/stranger-partial-handshakes.md)
- [Strangers get logged-in clients disconnected](bugs/strangers-disconnect-clients.md)
- [A leader that was waiting for its disk did not stop on SIGTERM](bugs/stuck-leader-ignores-sigterm.md)
- [A write ended in `UNKNOWN` after a handover, with no fault](bugs/successor-takes-results.md)
- [A retype whose data was gone removed, for a moment, the link that it replaced](bugs/superseded-move-removes-replaced-link.md)
- [Many retypes whose data is gone from both shards hold up an outbox](bugs/superseded-moves-stall-the-outbox.md)
- [A former primary that was suspended with its follower acknowledged a retype whose link lacked a side](bugs/suspended-former-primary-acknowledges-retype.md)
- [The systemd unit gave up on a node after five seconds](bugs/systemd-gives-up.md)
- [A miss that had waited through a fault was told that its leader was too busy](bugs/timed-out-miss-says-overloaded.md)
- [A write that timed out made the follower shed later writes to healthy shards](bugs/timed-out-turn-sheds-later-writes.md)
- [The token of a write that was rolled back got the older value](bugs/token-of-lost-write.md)
- [`check --repair` and `import --keep-existing` could overwrite a client's write](bugs/tools-overwrite-a-clients-link.md)
- [`liana backup` and `liana reconfigure` believed a follower that was cut off](bugs/tools-trust-cut-off-follower.md)
- [A large batch ended the TypeScript application's process](bugs/typescript-large-batch-ends-process.md)
- [A stopping follower answered HTTP reads with UNKNOWN](bugs/unanswered-http-read-is-unknown.md)
- [A recovery refused conditions that an undecided block could not have affected](bugs/undecided-block-drops-too-much.md)
- [A block that a recovery could not decide changed the outcomes of later writes](bugs/undecided-block-misleads-recovery.md)
- [A recovery took the retry of an undecided block for a first attempt](bugs/undecided-blocks-retry-made-again.md)
- [One link of an undefined type stops a shard's feed and all backups](bugs/undefined-link-type-stops-feed.md)
- [A region refused adds as its drain ended](bugs/undrain-refuses-adds.md)
- [The first pages of large answers took a follower to 750 MiB](bugs/unfinished-pages-exceed-follower-memory.md)
- [A command that its caller had stopped polling held up the Rust client's other commands](bugs/unpolled-command-holds-up-others.md)
- [A file of evidence that could not be read counted as empty](bugs/unreadable-evidence-counts-as-none.md)
- [A block was refused with no fault, because of a write to another item](bugs/unrelated-write-overtakes-block.md)
- [A version counted as seen while its reply was still waiting](bugs/unsent-reply-counts-as-seen.md)
- [After a crash during a compaction, a recovery ignored a complete log](bugs/unverified-copy-ignores-complete-log.md)
- [A leader whose disk took no write at all forgot the evidence of a loss](bugs/unwritable-disk-forgets-evidence.md)
- [A block's update let its condition on a lost object pass](bugs/update-hides-lost-object.md)
- [A valid token was refused after a lagging replica had sent its terms](bugs/valid-token-refused-after-lagging-terms.md)
- [A removed follower's key fills a leader's memory](bugs/visitors-exhaust-leader.md)
- [A waiting `LINK.GET` was counted without its ids, and took a follower to gigabytes](bugs/waiting-link-gets-exhaust-follower.md)
- [Writes and blocks that followed a block failed in a healthy cluster](bugs/writes-behind-blocks-refused.md)
- [A node that was rolled back during the finalising was sent messages that it could not decode](bugs/new-messages-reach-rolled-back-node.md)
- [A proxy refused a part of a pipeline after a bulk load](bugs/proxy-refuses-pipeline-after-load.md)
- [A node whose clock is past the certificates' expiry can make no new connection](bugs/wrong-clock-stops-new-connections.md)
- [After a handover, each receipt of a block bounced between two leaders](bugs/receipts-bounce-after-a-handover.md)
- [An identity file that was cut short named format 1](bugs/cut-identity-names-format-1.md)
