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
- [Two losses that follow from an operator's choice](losses-by-choice.md): a destroyed home region, and a node that was wrongly called stopped.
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
- [Shedding for each bottleneck, and only while it is full](bottlenecks.md): why stolen time, a slow disk and one slow leader no longer shed everybody.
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
- [Retiring format 12](retiring-format-12.md): two wrong answers that needed it, and the record that its recoveries leave.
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
- [Probation for new entries](probation.md): up to a fifth fewer misses in the same memory.
- [Tickets: hits that do not wait behind misses](tickets.md): replies out of order, and two client features that we removed.
- [Making a read of the store cheaper](store-reads.md): over half of a RocksDB get went to finding its index.
- [Reading a graph that is far larger than memory](disk-reads.md): batches of direct reads beneath RocksDB.
- [Answering gets from summaries of RocksDB's tables](table-summaries.md): a reader of our own, compared with a hash index over rows.
- [A miss on the leader](misses-on-the-worker.md): the worker reads the page cache itself, and the disk job turned out to be bound by its reads.
- [A cold miss on a deep store](cold-misses.md): a scan of our own, why io_uring started hundreds of threads, and a missed target.
- [One budget for the log's entries](log-memory.md): what does not fit is read again, and uncommitted entries get only half.
- [One memory budget for each node](memory-budget.md): most of the excess was freed memory that the allocator kept.
- [A graph ten times as large as the memory](big-graph.md): 30 GB for half an hour, indexes that outgrew their memory, and a missed target.
- [One post that everyone reads and likes](celebrity-posts.md): merging its changes, and a Bloom filter of who liked it.
- [Skipping long runs of tombstones and of taken ids](tombstones-and-taken-ids.md): reading a list after a mass deletion, and `OBJ.ADD` after an import.

### Writes

- [What a write costs](commit-path.md): we blamed RocksDB, but writes were waiting in flow-control windows, on one thread and on one disk.
- [Every replica counts the majority](local-commits.md): announcements, couriers and watches, which take a third off a write between regions.
- [What limits a bulk load](loading.md): replies in order, Bloom filters at level 0, and a window that filled with writes for the slowest shard.
- [Write amplification: how often a byte is written to disk](write-volume.md): what saved a sixth, and why saving half needs another design.
- [Writes that failed in a flood](flooded-shards.md): prefetches that follow the backlog, and a window for a shard that is behind.
- [Copies for each region, and a log that crosses once](relayed-log.md): why only the entries' bytes go by way of the relay.
- [Sizing the store](sizing-the-store.md): write buffers that grow with the data, and why tiered compaction lost.
- [The feed in segments](feed-segments.md): tables that are merged once, and a retention that follows the disks.
- [Measuring a deep store](deep-stores.md): a scale model of a large leader, and how far it can be trusted.
- [Applying writes without waiting for the disk](applying-writes.md): prefetching rows, compared with replicating each write's effects.
- [One copy reads an entry's rows for its region](passed-rows.md): a smaller gain than we had estimated, for a second copy's independence. Left out.
- [Where a deep leader's time for a write goes](deep-write-profile.md): a flat profile, four trials that lost, and what the scale model overstates.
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
- [Atomic reads](atomic-reads.md): a ledger of recent blocks in place of numbers in each item, and what it costs.
- [Atomic reads that converge](atomic-reads-that-converge.md): keeping the answers that do not lag, old states on demand, and two lists that are never whole.
- [Scans of a type](scans.md): a cursor that keeps nothing open.
- [Replacing a list](replaced-lists.md): one version, and a file in any order.
- [Building isolated blocks](isolated-blocks.md): replies, parked writes, expiry, and what the tests found.

### Threads and batching

- [Sleeping between iterations to form larger batches](pacing.md): our first way to save CPU on threads that are not saturated. Superseded.
- [Pacing a follower's packets by its leader's replies](packet-pacing.md): why a small leader was just as busy under less load. Superseded.
- [Batching by load, and not by sleeping](batching-by-load.md): what replaced the two entries above, and the two delays that are still worth their cost.
- [Serving a busy proxy's clients in batches](proxy-sweep.md): what it saves, and why reading them late was taken out.
- [Sharing a follower's wake-ups among a fleet](beats.md): delaying only the connections that can wait, the proxy's tick, and where the memory goes.
- [A leader's threads](leader-rounds.md): few threads awake, reads that workers share, a beat for followers, and why the one for other leaders lost.
- [What waking threads costs the feed benchmark](waking-threads.md): the pool of readers, huge pages, and a wrong guess about level 0.
- [The cost of a render far below the peak](low-rates.md): batching a load once it has proved to be an open loop, and why we removed that.
- [Scaling a follower across cores](follower-partitions.md): cache partitions whose readers never wait, and a missed target.
- [What stops a large node from using its cores](threads-of-a-large-node.md): threads against processes, the network threads, and five trials that showed no gain.
- [Scaling a leader across cores](leader-workers.md): workers that share only the storage engine, and what happens when it stalls.

### Large clusters

- [Sending each follower only the changes that it needs](fan-out.md): three designs, how slots are assigned to followers, and why many followers cost many packets.
- [Idle shards share their heartbeats](idle-shards.md): staying current without log entries, and how many shards a new cluster gets.
- [Speaking the Redis Cluster protocol](redis-cluster.md): computing slots cheaply, knowing which followers work, and what five stock clients needed.
- [A proxy that makes many followers look like one connection](proxy.md): a floor for each slot, retries that keep their order, and what it costs.
- [One budget for the proxy](proxy-budget.md): rounds that wait for room, and answers that are asked for again. [Another page](collections-of-the-proxy.md) lists all that can grow there.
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
- [Caches that outlive processes](saved-caches.md): hidden entries, the proof of a failover, and why a tmpfs.
- [Rolling restarts](rolling-restarts.md): why a command and not the controller, and what it waits for.
- [Using a region's second copy when a leader is slow](second-copy.md): hedging and diverting misses, and what the copy costs.
- [Keeping renders on time through faults](on-time-through-faults.md): renders were late when a node returned, and not when it failed. Also the soak test.

### Testing and measuring

- [The deterministic simulator](simulator.md): running the real logic in virtual time, planting defects in it, and the results of the long runs.
- [Seeds that shrink the limits](shrunk-limits.md): reaching the code beyond a limit, at no cost to the server.
- [Simulating disk damage and data loss](simulated-damage.md): how to check a cluster that has lost data, and the bugs that this found.
- [The seeds that were run after the fixes](seeds-after-the-fixes.md): their ranges and commits, and the cause of each failure.
- [The long checks of format 11](seeds-of-format-11.md): new seeds, the model checker, the disk trials and the reproductions.
- [Upgrades, old data, installs and two cores](release-checks.md): what a release of format 11 was tried with, and the runs that failed.
- [Trials of file damage and power cuts on real processes](damage-trials.md): a checker that knows no file format, what it found, and why the earlier tests missed so much.
- [Model checking our changes to Raft](model-checking.md): a model of one shard, the bugs that it found, and what fails without each rule.
- [`liana verify`: checking the promises from the clients' side](history-checker.md): how it checks every read, and the planted defects that it caught and missed.
- [Bounding what blocks take](bounded-blocks.md): an entry of any size in fixed memory, a fixed amount of work in each, and one budget for locks.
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
- [On real machines, with nodes of one core](small-nodes-at-scale.md): the figures of those runs.
- [Where the time goes](where-the-time-goes.md): one region and five on real machines, beside the hardware's limit.
- [On real machines, with noisy hosts](noisy-hosts-at-scale.md): the figures of those two runs.
- [Large leaders on real machines](large-leaders.md): why they are dear, whether the highest rate fell, and what gives way in five regions.
- [Cells](cells.md): how a follower of a large region gets by with ten connections, and stays a witness of every shard that it has read.
- [Recorded slots, and seats for autoscaling](slots-and-seats.md): why a change moves few slots, and how followers come and go with no operator.
- [Connections between leaders](connections-between-leaders.md): why inverses take a hop through another leader, and why most followers have no stream of the catalog.
- [A thousand nodes](a-thousand-nodes.md): why packets limit a large region, and how losing a region brought the largest cluster down.
- [The feed benchmark's graph and traffic](benchmark-workload.md): what a render is, and how every answer is checked.
- [A benchmark in a real fleet's shape](fleet-benchmark.md): independent clients, five regions' writes, and proxies that see 28 followers.
- [The whole main job in one benchmark](the-whole-job.md): where a render's CPU goes with real clients, deep stores and two copies together.
- [Reading long lists](long-lists.md): from the end, since a time, and repeated lookups by id.
- [A page in one request](plans.md): how a follower suspends a plan, what a plan costs, and where it should run.
- [A cheaper load generator](cheaper-generator.md): why it, and no server, limited the highest rate.
- [Making the code readable by a stranger](readable-code.md): the layout, four readings by newcomers, import cycles, and a target that we missed.
- [Splitting the store into six crates](splitting-the-store.md): what consensus may know, and why terms are still stored three ways.
- [What the fixes to a2adec98 cost in speed](cost-of-the-fixes.md): the feed benchmark and a standalone server's writes, before and after.
- [The long checks of 59f742d9](final-check.md): what ran and at what load, each failure and its cause, and what did not run.
- [Three delays that break no promise](slow-but-within-the-promises.md): each was suspected of being a bug.
- [What the fixes after 257af1e3 cost in speed](cost-of-the-later-fixes.md): a stale profile, and nothing else that we could measure.
- [Benchmark runs, by commit](runs-by-commit.md): the build and the runs behind each published figure.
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
- [Full backups from the leaders](full-backups.md): why the files stayed as they were, how one reading finds one-sided links, and what a resumed backup may keep.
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
- [Failures that were seen once, and not traced](untraced-failures.md)
- [What failed on starved hosts in five regions](starved-hosts.md)
- [Scripts that fail on contended cores](contended-cores.md)
- [Gaps in the tests](gaps-in-the-tests.md)

## Bugs

[The folder `bugs`](bugs) has a file for each loss or wrong answer, and for many older bugs of other kinds: how it showed, its cause, the fix, its test and its cost. Each is named after its symptom, and says whether it is fixed.
[The known issues](../docs/known-issues.md) list what is still open, [another page](open-suspicions.md) what is only suspected, and [the list of promises](../testing/promises/PROMISES.md) says which promises are still broken.
