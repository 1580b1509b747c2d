# Bugs that were found, with their causes and fixes

The bugs are grouped by how we found them:

- [by the simulator's first runs](#bugs-that-the-simulators-first-runs-found);
- [by reviewing the code](#bugs-that-code-reviews-found);
- [by bad input, bad disks and bad clients](#bugs-that-bad-input-bad-disks-and-bad-clients-found);
- [by the audit](#bugs-that-the-audit-found);
- [by following the runbook](#bugs-that-following-the-runbook-found);
- [on real machines](#bugs-that-real-machines-found);
- and [later, by any of these means](#bugs-that-were-found-later).

A seed gives a different run whenever the server or the simulator changes, so each seed here is only a record, and will not reproduce its bug today. A *damage seed* is a seed of `liana-sim --damage`.

Each fix is described as it was made. Many concern how a follower chose its source, which has since been [replaced by a single rule](source-selection-rule.md). In [the design of that time](choosing-a-source.md), a follower *probed* replicas to ask how far they had come.
A *near* replica is in the follower's own region, and a *far* replica is in another. In a cluster with many shards, a follower opens a shard's stream only *on demand*, when a command needs it. Each voter has a *rank*, which sets its election timeout.

# Bugs that the simulator's first runs found

None of these lost a write. One left two replicas that differed (seed 350125), one was a panic (seed 127312), and the rest were about time limits. Stories in `testing/sim/tests/stories` keep the first three fixed, and we saw each of those stories fail with its fix taken out.

## A command could wait longer than five seconds

- **Seeds.** 60, and 7 more of the first 500.
- **Symptom.** A follower restarted and could not reach the catalog. Commands that were pipelined on one connection were answered late.
- **Cause.** A session that met an unknown link type stopped reading its socket while it checked the catalog, for up to 4.6 s. The commands behind that one started their own deadline of 4.6 s only when they were read.
- **Fix.** While a session waits for the catalog, it reads up to 1 MiB ahead ([later 8 MiB](#commands-waited-with-no-deadline-at-a-follower-that-had-just-started)), and remembers when those bytes arrived.

## A primary that could not receive delayed its own replacement

- **Seeds.** 3665. When only failover scenarios were run, 7 of 6,000 seeds failed; after the fix, none of 6,000 did.
- **Symptom.** The home region could send messages but could not receive them. Writes did not resume within 5 s.
- **Cause.** raft-rs checks only once in each lease period that its primary still hears from a majority. So the primary may go on sending for two such periods, and each of its messages restarts the other voters' election timers. Those two seconds, a voter's election timeout of 2.2 s, and four
  round trips of 250 ms add up to too much.
- **Fix.** A primary that has heard from no majority for 0.7 s sends nothing until it does. Stepping down that early would have been simpler, but it would turn every short stall of the disks into an election.

## Recovering voters split the vote again and again

- **Seeds.** 4546 and 5164.
- **Symptom.** After most voters restarted, a shard had no primary 5 s later, and followers served what an old disk held.
- **Cause.** With recovering voters, a winner needs every vote, so two simultaneous candidates both lose. Election timeouts are fixed by rank, and a lost round took exactly the half second that separates two ranks. So the same two candidates collided every time.
- **Fix.** While any voter is recovering, a candidate yields for half a second to a candidate with a longer log or a better rank. A voter whose log is longer than a candidate's campaigns soon, and does not wait for its own timeout.

The fix took three attempts. In the first, a candidate yielded only within one round of votes. A story that tries a range of starting times for the voters found the gap at once: a voter that first grants its vote, and campaigns a moment later. The second attempt caused the next bug.

## That fix could leave a shard without a primary

- **Seeds.** 398, once the simulator had learned to resume deposed primaries among voters with old disks. With restarts and network partitions as the only faults, 4 of 5,000 seeds failed; after the fix, none of 5,000 did.
- **Symptom.** A shard had no primary 20 s after the last fault, and had reached term 17.
- **Cause.** Two of five voters had old disks. Their requests for votes made the intact voters campaign at the same time, and those voters yielded only in an election that needed all five votes. But this election needed just the three intact voters, and they split the vote each time.
- **Fix.** Candidates yield whenever they have seen any recovering voter since they last had a primary.

## A stream that opened on demand waited for a replica that was known to be down

- **Seed.** 21242, the only such failure in 25,000.
- **Symptom.** With streams opened on demand, a follower sent its first write to a shard 3 s after it had lost its region's leader. The write was not acknowledged by 5 s after the loss.
- **Cause.** A follower that needs a stream asked only near replicas for the first half second, even if its connections to them had broken long before.
- **Fix.** The follower remembers the connections that broke while they carried a stream, and gives those replicas no head start.

## Moving to a nearer replica gave up on a healthy write

- **Seed.** 2674, the only such failure in 10,000.
- **Symptom.** While a node was being added to a healthy cluster, a write with an inverse ended in `UNKNOWN`.
- **Cause.** After a follower changed the route of a shard's writes, it waited only 1.2 s for a write on the old route, so that a failover would not block the shard's write queue. This route was healthy, and the write just needed several round trips of 270 ms.
- **Fix.** The follower waited 2.4 s if the route had been working when it was left. Later, [all such timeouts were removed](order-of-writes.md#from-one-route-for-each-shard-to-one-for-each-item).

## The end of the first 100,000 seeds

Two seeds failed, at a71dec3.

- **Seed 84531: writes did not resume in time.** A follower that opens streams on demand first needed a shard 3 s after its region's leader had died. It dialled a far replica, and then waited for its next round of probes, so its write was not done by 5 s. We made it probe as soon as that connection came up.
- **Seed 82961: `MAXAGE` seemed to be violated.** The follower's clock jumped back 18 s while a read was on its way. The promise allows for clock skew, but the simulator took the skew at the moment of sending. That was the test's error. The simulator now allows for the skew up to the reply, and is otherwise the same.

## The second 100,000 seeds

- **Seed 127312: a panic.** With `survive = "nothing"`, a replica that had just become its shard's sole voter campaigned while some of its entries were not yet synced. It won at once, and raft-rs asserts that a new primary's log is on disk. The replica now waits for the sync.
- **Seed 168290: a needless `UNKNOWN`.** During a handover, the answer to a later inverse write overtook the answer to an earlier one, which another leader was forwarding. The primary gave up on the earlier write 2 ms before the answer with its version arrived. It now waits for that answer.

## The third 100,000 seeds

- **Seed 210397: writes did not resume in time.** As in seed 84531, a region had lost its leader, and a follower sent its first write to a shard whose stream was closed. That needed three round trips to another region, and missed the 5 s by about 20 ms. We cut the near replica's head start from 500 ms to 350 ms.
- **Seed 225007: a needless `UNAVAILABLE`.** A restarted follower opened the catalog's stream, and lost that leader before the next tick, on which it would have asked for the catalog. It now asks as soon as the stream opens.

## The fourth 100,000 seeds

- **Seed 350125: two replicas differed.** This was the only wrong state that the simulator had found. With `survive = "nothing"`, a sole voter becomes primary as soon as it starts, and raft-rs sends a primary's entries without waiting for its disk. The voter sent entries of term 2 to a learner,
  lost power before it had synced that term, and then became primary in term 2 again, with other entries. It now sends nothing until its term is on disk. With more voters, the request for votes had always waited for that sync.
- **Seed 397380: writes did not resume in time.** A follower changed the route of a shard's writes, and waited 2.4 s for writes on the old route. Those writes were stuck, because the shard of their inverses had lost its primary. We gave such writes only 1.2 s, until the next two seeds made us remove all such timeouts.

## The fifth 100,000 seeds, and after

- **Seeds 439843 and 443260: a needless `UNKNOWN`.** A follower gave up on a healthy write 1.2 s after sending it, because it had left the write's route. It now
  [waits for a write as long as the outcome can still arrive](order-of-writes.md#from-one-route-for-each-shard-to-one-for-each-item).
- **Seed 439843 again: a handover stalled writes for a second.** The primary's request to campaign reached its successor together with a membership change that the successor had yet to apply, so raft-rs ignored the request. The primary now repeats it on each tick.
- **Seed 583285: a stale read 5 s after a fault healed.** A deposed primary resumed from a pause and reported itself current, although it was behind its region's follower and could not catch up. The follower asked it for a stream three times, and waited 1.5 s each time, while a far replica offered a stream that was level with the follower. Since the follower had no stream,
  it then let the stale replica answer a miss, as it would in a partitioned region. We changed the follower so that, after one stream had failed to open, it asked only replicas that had caught up with it. The test was in `source/offers.rs`.
- **Seed 503009: an `UNAVAILABLE`.** With `survive = "nothing"`, the catalog's only copy was lost 0.2 s after a follower had started, so that follower knew no link types. No node could have answered, so this was the test's error. The simulator now excuses a follower that has no catalog, but only
  while every copy of the catalog is lost.

## Four failures that we blamed on the simulator

Four times we judged a failure to be the test's fault, and changed the test. Each change was then checked by someone who had written neither the simulator nor the server. Two changes were upheld. The other two had hidden real bugs, and we undid them.

| Seed | The failure, and our change to the test | The reviewer's verdict |
|---|---|---|
| 5821 | Two voters of different ranks campaigned together, because one simulated node ticked twice as fast. It had crashed while a tick was due, and had come back with two timers. Now it comes back with one. | The test was wrong. No timer outlives a real process, and the change touched no check. |
| 2457, 8203 | A leader resumed from a pause, and its region was partitioned 0.3 s later. Its follower was ahead of it, and could not answer misses. The simulator had injected the second fault once the replica said that it was current. We made the simulator also compare the replica with the true history first. | The server was wrong. At first the reviewer agreed that promise 8 requires that refusal. Then [the audit](#bugs-that-the-audit-found) met it on real processes, and showed that the promise requires it only for items of which a client has seen a newer version. The second fault again comes as soon as the replicas say that they are current. The simulator consults the true history only where that is stricter, which is in deciding that a cluster has recovered. |
| 17849 | A handshake that was lost again and again arrived 5.6 s after the packet loss had ended, and displaced a working connection. We capped the delay from packet loss at 3 s. | The server was wrong, as [explained below](#a-late-handshake-displaced-a-working-connection). The cap is gone. |
| 82961 | We made the check of `MAXAGE` allow for the clock skew up to the reply, and not only up to the sending. | The test was wrong. The promise allows for skew, and the follower reads its clock after the client has sent the read. The age is still counted from the sending. |

The same reviewer went through every other change to the simulator, to `liana verify` and to the process tests. No limit, timing, workload or seed had been loosened. A scenario of random faults has at most 14 faults, where it once had 16. But that change came together with harder faults,
and no failure is on record as its motive.

With both wrong changes undone, and with every scenario made a failover of that kind, 24,999 of 25,000 seeds passed. In the remaining seed, a region was lost 0.7 s after a fault had healed, and a read in another region was refused. The read's own connection had written that list, and its region's replica
lacked the write, so promise 2 requires the refusal. The simulator allowed no such refusal, so here it was stricter than the promises. We left it so, knowing that a long run might fail in this way.

# Bugs that code reviews found

Someone who had not written it reviewed the code for recovering voters, membership changes, streams, Bloom filters, fills, sources and write queues. That review found the second bug below. The third came from a later review, of the commit path, write queues, subscriptions and shedding.
The rest came from a review of the whole repository. Each of those has a test that failed before its fix, except for the command-line flags that are now refused.

## A late handshake displaced a working connection

- **Seed.** 17849, which failed again once the cap on delays was removed, and passed with the fix.
- **Symptom.** Seconds after the network had healed, a connection between nodes broke, and a write ended in `UNKNOWN`.
- **Cause.** A node that gives up on dialling a peer closes the socket, but TCP goes on trying to deliver the handshake line. The other end waits 4.8 s for a handshake, and it took any handshake as proof that the peer had dialled again. So the simulator's delay of 5.6 s was more than a real node can meet,
  but our cap of 3 s was less.
- **Fix.** A handshake cannot displace a connection that was opened after the handshake's own connection. `cli/tests/processes/peer_connections.rs` shows that on real sockets.

## A stream that opened on demand could serve stale data long after a fault healed

- **Found** by review, and then shown by a story in `logs.rs`. No seed had met it, because it takes a shard that nobody reads while the shard's near replica spends more than 5 s catching up.
- **Symptom.** In a cluster that was large enough to open streams on demand, a read 6 s after a network partition healed returned the data from before the partition. That broke promise 4.
- **Cause.** A follower with no stream accepted any replica that had reached the follower's own watermark. That is a fair test for a follower that has just lost its stream. It means nothing for a follower whose stream has been closed for a long time.
- **Fix.** A follower that opened a stream on demand accepted only a current replica, and asked a far one as soon as the near one said that it was not current. After 2.5 s it accepted any replica. So a partitioned region still answered, although its first read of such a shard was slow.
- **That fix broke promise 7** in 5 of 10,000 seeds that ran only failover scenarios, after 12,000 ordinary seeds had passed. A read had waited 4 s behind its connection's write before it asked for its shard's stream, so it did not have 2.5 s left. We made the 2.5 s count from the read's arrival.

## One long pipeline caused other connections' reads to be shed

Every read that named a priority was shed because of another connection's backlog, although that backlog did not delay the read. See [the entry on overload](overload.md).

## A merge parsed its object again at every level

- **Symptom.** One `OBJ.MERGE` of 400 bytes, into an object of a megabyte that was nested 62 deep, took 0.66 s. At the top level, it took 0.02 s. Seventeen such merges occupied the leader for about 9 s, and its follower dropped the connection. Every replica would have done the same work.
- **Cause.** Each level was parsed from its text and written back to text, while the limit on a write's work counts the object's size only once.
- **Fix.** The patch and the object are each parsed once, and the result is written once (`core/model/src/graph/json.rs`). That merge now takes 0.014 s, and the seventeen take 0.18 s. The worst case that we found is an object of 100,000 members, for which seventeen merges take 0.5 s at any depth.

## Two small wrong answers, and tests that could pass without testing

- **`LINK.TYPES` was empty** at a follower that had started and had not yet received the catalog. A follower with an empty catalog now reads the catalog afresh, as it does for an unknown type.
- **Commands after `QUIT` were carried out** if the client hung up while the follower had paused its connection. One flag meant both "no more input will come" and "process no more input".
- **`liana-sim` passed with no seeds** (`--seeds 5..3`, or `--failures 0`), and the fuzzer passed with no threads. These flags are now refused.

## Adding or removing one follower moved up to 26 followers' shares of the slots

Its test had only a single shard, and so could not show this. See [the entry on fan-out](fan-out.md#moving-only-one-followers-slots).

# Bugs that bad input, bad disks and bad clients found

`make fuzz` sends mutated commands to a real session, follower and leader. It also sends mutated copies of a cluster's own messages to three leaders and a follower while they work. It fails on a panic, a hang, a malformed or missing reply, or an input that makes a node
allocate over 32 MiB. It is not guided by coverage. Its last run at the time gave these figures:

| Target | Inputs | Inputs that got past the parser | Most memory allocated for one input |
|---|---|---|---|
| commands | 10,000,000 | 4,991,724 | 3,217 KiB |
| peer messages | 10,000,000 | 6,033,085 | 7,616 KiB |
| tokens | 10,000,000 | 3,693,019 | 9 KiB |

Each target takes a minute or two. The fuzzers of commands and tokens found nothing. The fuzzer of peer messages needed millions of inputs for some of its bugs, so more seeds may well find more.

The tests in `cli/tests/processes` break disks and clocks from outside the server, with a preloaded library and a small tmpfs.

## Every snapshot crashed its receiver

- **Found** by the first rounds of the fuzzer of peer messages. The snapshot had not even been mutated. Each round wipes a leader's disk, in order to collect sample messages of a rebuild.
- **Cause.** Our store applies a snapshot before it is synced, and raft-rs panics when it is told of that. So no replica that had fallen behind the start of the log could ever have been rebuilt.
- **Fix.** The store sets the applied index in raft-rs directly, until the sync has caught up with that index.

## Five bugs that needed a false message from a peer

- An `OBJ.ADD` that was sent to the catalog's shard searched that shard for a free id for ever, on every replica. Since it was in the log, it would have done so again after every restart. It is now refused as having been sent to the wrong shard.
- A snapshot that claimed term 0 matched an entry that the log lacked, and raft-rs panicked. Such a snapshot is now dropped.
- So is a snapshot with the index 2^64-1, which took 4.6 million inputs to find.
- A snapshot of the catalog named a later epoch than the cluster config inside it had. The node then adopted and announced that config in every event-loop iteration, for ever. Such a snapshot now counts as damage. This took 8.1 million inputs to find.
- A snapshot whose outbox had more inverse writes confirmed than issued caused a panic in a call of `clamp`.

## Small commands that rewrite a megabyte exhausted a node

- **Found** by review, and then shown with 3,000 pipelined merges into one object of 1 MB, or with 8,000 retypes of a link of 64 KiB.
- **Symptom.** One message outgrew the peer protocol's limit, and broke the connection between two nodes. Every write ended in `UNKNOWN`, including another client's, and the process reached 1.5 GB.
- **Cause.** Every queue counted a command by its own size, and a merge is only 70 bytes.
- **Fix.** The state machine counts the stored bytes that each log entry's writes process, and past 16 MiB it refuses that entry's remaining writes. This depends on the log alone, so all replicas agree. A replica also applies only about that much in one event-loop iteration. The other client's write
  now takes 0.06 to 0.22 s. Such a pipeline gets some `OVERLOADED` replies, and `UNAVAILABLE` for a write that a later write has overtaken.

## One `READ` could occupy a thread for seconds

- **Found** by review.
- **Cause.** When a `READ` names a list twice, and the cached entry proves too short for the second item, the follower begins the reply again. With 300 such lists behind 90 large objects, that took 2.2 to 3.6 s. In that time the follower answered nobody, and lost its connection to the leader.
- **Fix.** The second attempt defers every list that is named twice, so there is no third attempt. The `READ` now takes 0.3 s.

## A new disk that was full was reported as damaged, again and again

- **Symptom.** A store could not be created, because its disk was full. It then looked damaged when it was opened read-only, so the node quarantined it and tried again. In the moment that the test lasted, that gave 487 log lines about damage, and a new folder each time.
- **Fix.** The node waits until the disk accepts writes.

We fixed two more bugs by review, before their tests first ran. A log line that could not be written, as on a full disk, would have caused a panic. And we made a standalone server read its tables for a second before it started, so that it refused to start on a
small damaged store. In a large store, and in a cluster, damage in a table was at that time noticed only when the block was read or compacted.

## Clients that did not read delayed those that did

- **Found** when the test of clients that do not read their replies failed on a very busy machine. The follower's thread served nobody else for 4.4 s, in which it made 48 MiB of replies for a client that never read. We blamed the disk first, but the leader's log showed that it
  was the follower that had fallen silent.
- **Cause.** A session made up to 32 MiB of replies ahead of what its client had read, so that a client which sends a whole pipeline before it reads does not get stuck. Even 11 KB of commands got that much.
- **Fix.** If under 64 KiB of commands are waiting, the client cannot be stuck in sending, so the session makes only 1 MiB of replies ahead. Large items are also no longer batched. Behind each of 50 such clients, another client's `PING` took a median of 24 to 30 ms, and 403 ms at worst. It now takes 0.9 ms,
  and 15 ms at worst. Peak memory fell from 750 MB to 130 MB.

# Bugs that the audit found

These came from [attacks on real processes](audit.md). None of them gave a wrong answer.

## A region that lost the WAN in two steps stopped answering misses

- **Symptom.** We partitioned Singapore from Virginia, and 3 to 6 s later from all other regions. Until the partition healed, a fifth to a quarter of the reads of uncached objects failed in Singapore, even on new connections and for objects that had not changed. All such reads failed if the region was
  partitioned within 0.3 s of its leader's return from a crash or a pause. That broke promise 7.
- **Cause.** While its own region's replica was stalled, the follower had streamed from another region, and so had got ahead of that replica. A follower's watermark could never fall, so the follower would take nothing from its near replica. `liana verify` and the simulator had missed this, because they checked promise 7
  only for a single fault after a period without faults.
- **Options.** Letting the watermark fall would break promise 8 for every open connection. Staying with a stalled replica would break promise 4.
- **Fix.** While the follower streamed from a far replica, it recorded in a Bloom filter the ids that it showed or wrote at newer versions. If it then had no stream for 1.1 s, it asked its near replica about any other id, and did not cache the answer.
  No such read failed after that. The first reads waited up to 2.6 s, until the follower gave up on its connection to the far replica.
- **What was left.** An id that was in the filter and not in the cache got `UNAVAILABLE`, even on a connection that had never read it.

## One read could occupy a leader for over a minute

- **Symptom.** A `READ` of 1,000 offsets in a list of a million links failed. For the next minute, `liana check` could read no page from that leader. Ordinary misses, which have their own threads, were not affected.
- **Cause.** The leader counted its way to each offset from the top of the list, and it went on with that work after the follower had given up.
- **Fix.** One walk through the list finds all of a read's offsets, and that `READ` now takes 0.2 s. A leader also begins only four slow reads at a time, and drops a slow read that has waited 4.6 s.

## An idle cluster refused a pipeline of large writes

- **Symptom.** Of 2,000 links of 64 KiB that were pipelined from Singapore to one list, 1,680 got `OVERLOADED`. So did 20 of 200 objects of 1 MiB.
- **Cause.** The follower limited a connection by the number of its unanswered commands, and not by their size. So the writes ran out of time in the shard's write queue, which sends 2 MiB in each round trip.
- **Fix.** The follower stops reading a connection that has 8 MiB of unanswered writes. All of the writes are now acknowledged, but the 200 objects take 7.8 s, where 180 of them had taken 4.3 s.

## An idle follower went on shedding long after a stall

- **Symptom.** We paused a leader for 4 s, while 500 misses waited for it. Its follower had only 100 reads a second, two of which were misses, and yet it then refused 15% of the reads for 35 s. Promise 4 allows 30 s. The bug first showed as 12 s of refusals after a fault healed, in a cluster of 54 nodes.
- **Cause.** The follower sheds reads by a moving average of how long its leaders take to answer. After 100 ms with no answer, it ignored that average, but kept its value. Each new miss made the old value count again, and took only a 32nd off it. On a busy follower the average falls in a moment, which is why no test under load saw the bug.
- **Fix.** An average that has expired starts again from nothing. No read is refused now. To check that shedding still works, we offered one core 90,000 renders a second. It had 51% and 58% on time, against 49% and 40% before, so shedding is no worse.

# Bugs that following the runbook found

- **`liana export` failed, and `liana check` gave up, when a replica moved or restarted while they were reading it.** See [the entry on backups and checks](backup-and-check.md).
- **`liana reconfigure` and its runbook had four traps.** See [the entry on reconfiguration](reconfiguration.md#what-someone-else-found-by-following-the-runbook).

# Bugs that real machines found

[The entry on real machines](real-machines.md) describes each of these.

- **Followers served stale data for 5.7 s after a power cut on slow disks,** which broke promise 4. The causes were a needless wait, and a log that was sent twice.
- **One region's fast clock made renders late everywhere.** Tokens merged recent writes into the floors that are meant for old ones, and a read can meet such a floor only by a round trip to the shard's home.
- **The number of packets that a leader sent grew with the size of its region,** so that 100 nodes carried less load than 25.

# Bugs that were found later

## A read's deadline counted from the arrival of the commands ahead of it

- **Symptom.** In seed 1194275, a read was refused although promise 7 required an answer. A follower restarted, and its region's leader was partitioned just as that leader came back. The read arrived at 28.58 s, and was refused at 32.11 s, a tenth of a second after a stream had opened.
- **Cause.** The read's connection was waiting for the catalog. Everything that such a paused session read ahead was given the arrival time of its first byte.
- **Fix.** The session keeps what it reads ahead in pieces of 20 ms, each with its own arrival time (`session/ahead.rs`). One check of the catalog still serves every piece that had arrived when the check began. Otherwise a long pipeline would fall ever further behind.
- **A second bug,** which we saw only by reading the code. If the catalog itself arrived before the answer to a check, that answer could be taken for the answer to a later check, and a new link type would then be reported as undefined. Such an answer is now dropped.

## Two suspicions that proved right

- **A flood of reads delayed changes** by up to 2.2 s, which broke promise 4. [The misses starved the leader's work on its log](changes-under-a-flood.md).
- **A replica that was 20 s behind answered a miss** while a far stream was opening, when round trips took 450 ms.
  [We made the follower wait for the far stream](choosing-a-source.md#stale-answers-while-a-follower-moved-between-far-replicas).

## A partitioned region refused a miss that its replica could answer

- **Symptom.** Seed 1659415 broke promise 7. A follower used a far stream for a tenth of a second, and then the WAN failed. Its own region's replica was 0.3 s behind, and was not allowed to answer for a list that had not changed in nine seconds.
- **Cause.** The follower forbade the near replica to answer for any id that it had recorded during the far stream, however far that replica had come since.
- **Two wrong guesses.** Keeping the newest version for each group of ids did not fix the seed, and nor did recording items in place of ids. We kept both changes, since they forbid less. In fact the id had been recorded as the destination of a link with no inverse, where a write changes nothing.
- **Fix.** The follower recorded a write only on the shards that the write's token covers, and at the token's version.

## Two handovers in a row outlasted a write

- **Symptom.** In seed 1689798, a write was refused after 2.8 s, with no fault.
- **Cause.** While a shard moved, its primary handed over to a voter in the home region. Only 0.15 s later, the home region's first-ranked voter requested a handover to itself. Each handover pauses writes for over a second when regions are 250 ms apart, and a follower in another region never saw the gap between the two.
- **Fix.** A new primary ignores requests for a handover for 1.5 s.

## The wait for a near replica started again after an election

- **Symptom.** Seed 1794327 broke promise 4: a follower served stale data just over 5 s after heavy packet loss had ended.
- **Cause.** Its region's replica was stuck behind retransmissions, and the shard took 3 s to elect a primary. The follower then gave the near replica the long time to catch up that is meant for the first seconds after a fault heals. It counted that time from when the far replicas became current, and by then those first seconds had passed.
- **Fix.** The follower counted from when it first heard the far replica again, whether or not that replica was current.

## A write was refused while the shard of its inverse changed its source

- **Symptom.** In seed 1924598, a link with an inverse was refused while a region's only leader was being removed, with no fault.
- **Cause.** A write waited at most a second for the follower to have a route to the shard of its inverse. In a large cluster with regions 200 ms apart, finding a far stream took 1.2 s.
- **Fix.** The write goes on waiting for as long as the next stream can still be expected.

## A follower delayed asking a replica to which it was already connected

- **Symptom.** Seed 2010531 broke promise 4: one write was still missing 5.04 s after the last fault had healed. The failure appeared with the fix above.
- **Cause.** One voter had been deposed without knowing it, and another came back with an old disk, so the election took 4.6 s. The third voter had the write all along. But a follower of a large cluster asked one far replica at a time, and reached that voter last.
- **Fix.** Asking one replica at a time only served to avoid dialling many. So we made the follower ask at once any replica to which it was already connected. [Later it stopped asking one at a time altogether](real-machines.md#a-follower-and-its-leader-came-back-together).

## Two regions that restarted together were stale for 9 s

An independent check found this breach of promise 4, in clusters of over 50 nodes. [The entry on real machines](real-machines.md#a-follower-and-its-leader-came-back-together) describes it, and the earlier fix that had made it worse.
Some 300,000 seeds had not found it, because the replicas of a simulated cluster have little to catch up with.

## Commands waited with no deadline at a follower that had just started

- **Symptom.** In the same independent check, 1,109 commands took up to 6.2 s.
- **Cause.** While a connection waited for the catalog, the follower read only 1 MiB more from its socket, although the documents allow 8 MiB of writes. No deadline runs for a command that is still in the socket.
- **Fix.** The follower reads as much as the documents allow.

## `liana verify --tickets` blamed a command that it had never sent

The checker's own handshake had timed out on a paused follower, and it recorded the next command as unanswered. Our first fix treated a handshake with no reply as a failure to connect. That would have hidden a follower that hung only in the handshake. The handshake is now recorded as an operation of its own, and is checked like any other.

## A replica that returned stalled the healthy leaders

[The primaries sent it the whole log at once](catching-up.md), again and again. [The entry on stale data](serving-stale-data.md) has three more breaches of promises 4 and 7.

## Unfinished HTTP requests took memory without a limit

- **Symptom.** A review found this. With `--client-memory 48MiB`, 200 request bodies that stalled took a node from 54 MiB to 1,416 MiB.
- **Cause.** Only responses counted against the memory budget, and the idle timeout covered only a request's headers.
- **Fix.** A body reserves memory as its handler reads it, and the server gives up on a body that stalls. Our first fix counted memory in units of 256 KiB, rounded down, so 2,000 bodies just under that size still took 800 MiB. The unit is now 16 KiB.

## Reopening a stalled stream restarted the wait before asking far replicas

- **Symptom.** Seed 2975227 broke promise 4: a read was stale 5.0 s after heavy packet loss had ended, and 23 ms before its follower had a current stream. Older commits fail that seed too.
- **Cause.** The near replica was stuck behind retransmissions. The follower's connection to it broke and came back, which restarted the 2.3 s that a follower of a large cluster waited before it asked far replicas.
- **Fix.** The follower asked far replicas as soon as the stream had stalled and a near replica said that it was behind. In that seed, it then moved 0.6 s sooner.

## A region that was partitioned just after a fault refused reads

This had five causes, which have [an entry of their own](partition-after-a-fault.md).

## The recorder made answers seem late

- **Symptom.** With 55 nodes, `liana verify` found five commands that took up to 5.7 s.
- **Cause.** The checker itself sent and received nothing, in any region, for 1.1 s. It kept its three million operations in one vector behind one lock, and the vector had just doubled its capacity. Smaller gaps coincided with each earlier doubling.
- **Fix.** The operations are kept in a list until the recording ends. We changed no limit.

## A recovery declined a copy that the node had listed

Damage seed 21431 moved a shard away from a node, and the node kept its damaged copy because that might be the last one. The node listed that copy, but when it was asked to recover the shard from it, it answered "no such copy". It now carries out the recovery, and leaves the group once the other voters have been rebuilt.

## Prefetching was too slow when its memory was used up

A replica [prefetches](applying-writes.md) the rows that a log entry needs before it applies the entry. Three damage seeds that failed combined no memory for prefetching with disk reads of up to 60 ms. None of them gave a wrong answer.

- In seeds 24189 and 23644, the damage was a coincidence. The rows for a large entry were read one batch at a time, although no prefetched values were taking memory, and so its replicas fell behind.
- In seed 23248, a rebuilding replica applied one entry for each disk read, which is about 40 a second. It was still 187 entries behind at the deadline.

Reads are now throttled only while prefetched values are held, and each replica may always prefetch for 4 KiB of entries. These fixes change the seeds' schedules, so the fact that the seeds now pass is weak evidence.

## The simulator mistook a handover for a shard without a primary

Damage seed 24308 read the cluster's status while a moving shard's next primary was collecting its votes. The check now gives such a handover 700 ms, which is less than an election after a failure takes, and then makes the same demand as before.

## A snapshot waited for ever for an acknowledgment

- **Symptom.** In seed 3016599, a shard's move never finished.
- **Cause.** A restarted receiver dropped the snapshot's last chunk. The primary then sent the sender a new request for the snapshot, which cleared the sender's timeout but did not make it send the chunk again.
- **Fix.** On a new request, the sender sends every unacknowledged chunk again, which starts the timeout again.

## A handover to a voter that could not receive held up writes

- **Symptom.** In seed 3089337, writes had not resumed 5 s after a voter in the shard's home region stopped receiving messages.
- **Cause.** That voter could still send, and 1.6 s later it asked to become the primary. The primary refused writes for 2.5 s while it waited for that voter, and then began a second handover.
- **Fix.** A handover begins, and continues, only while the chosen voter has everything that was committed a second ago.

## A replica stayed on a node after its shard had moved away

- **Symptom.** Damage seeds 23252, 25434, 26295 and 26844 left such a replica behind. No answer was wrong.
- **Cause.** A node decided whether to delete a replica only when a cluster config arrived. But the reason for keeping a replica, such as a damaged copy, could end later. In seed 23252, the rule that keeps the only voter of a recovery also kept a learner.
- **Fix.** For replicas that do not vote, the node decides again on each heartbeat tick. The rule for a recovery now covers only its voter.

## One large entry held up the other shards' prefetches

- **Symptom.** Damage seeds 24368 and 24978 broke promise 4: with no fault, a read was over a second old.
- **Cause.** With no memory for prefetching, reads go one batch at a time, and they went in the order of their arrival. One entry needed 1,300 lookups, at up to 60 ms for each batch. It kept the worker's other shards from applying anything for over a second.
- **Fix.** The queue of prefetches serves the shards round-robin.

## The simulator mistook a fork for the true history

Damage seed 26005 reported a silent loss after a recovery, and the check was wrong. Voters with old disks had elected a primary for the same term again, and the empty entry that opens that term had the same index and term as the last true entry. The simulator's checker of replicas now also compares the nonce that the next
entry will name as the nonce of its predecessor.

## A token from a lost history was ahead of the recovered shard

- **Symptom.** In damage seeds 27159, 51951, 111536, 121479 and 122663, a read with a session token got `UNAVAILABLE` from a healthy shard.
- **Cause.** The token covered a write that was lost, and that no surviving node had seen. A wrong clock then made the new history start below that write's version. So the read waited for a version that was minutes away.
- **Fix.** [A barrier](fresh-reads.md) covers every acknowledged write that the shard has, so it satisfies any token. A read whose version has not arrived within half a second now asks for a barrier.
- **Options that we rejected.** We had thought that the token would have to name the history. That would have made every token longer, and each of a token's floors stands for many shards, each with its own history. Asking for a barrier at once would have needed no timeout, but it would add a commit to most reads with a token in another region.

## The simulator required an answer that promise 8 forbids

In seed 4021819, a region was partitioned a second after it had restarted, while a follower was still streaming from another region. The simulator required an answer for an item that the connection had already read at a newer version than the region's replica held. The follower was right to refuse.
So after a second fault, the simulator now accepts `UNAVAILABLE` in the partitioned region, but only for an item that the connection wrote or read at a version that no replica in that region has reached.

## Half of a snapshot came back as a copy

- **Symptom.** In damage seeds 53311 and 127657, long after a recovery, a node had a superseded copy that had never been quarantined. No answer was wrong.
- **Cause.** A snapshot that was never installed left its rows under the spare key prefix, and a recovery did not clear them. The node later lost its inventory, the row that lists its copies of the shard, and so took every key prefix with any row for a copy. A copy from an earlier history is kept until an operator deletes it.
- **Fix.** A replica clears its spare key prefix whenever it starts again empty, or is promoted by a recovery.

## The simulator damaged a majority by mistake

In damage seed 55399, the catalog's shard was lost in a scenario that is meant to spare a majority of the voters. The server was right. One voter had a bad block in an old log entry, and the scenario counted that voter as intact once its log had been truncated. But that deletion was not synced yet, so a power cut brought the bad block back, and the scenario then
damaged a second voter. A bad block now counts until its deletion is synced, which also makes the check of repairs stricter.

## A repair could hide a report of a rollback

- **Symptom.** We never saw one. [A reviewer](audit.md#the-changes-for-speed-and-the-last-fixes) traced the bug in the code, and a test on real RocksDB then reproduced it.
- **Cause.** A leader's workers open the store one after another, and each reads the engine's report of a rollback. A repair in between could mark a range of keys as unreadable that covered the report's key. The later workers then concluded that there was no report, and their replicas voted as if they had lost nothing.
- **Fix.** A repair writes each pending report again, and leaves the report's key out of the unreadable ranges. We did not treat every unreadable report as if a report were there, because one bad block could then cost a healthy node all of its shards.

## `liana recover` waited for a follower that was cut off

The command considered a shard recovered only when a write through the operator's follower succeeded. Now the leaders' status decides. The follower gets ten more seconds, and if it still cannot write, the command ends with a warning that names it.

## The simulator reported an election that it had already excused

Voters with old disks may elect a primary for the same term again, and the simulator's checker of replicas allows that while a shard is allowed to fork. But the checker remembered only the first winner. So when a story ended that allowance, the checker reported the second
winner, which was still the primary. The story had passed only as long as its timing let the same node win both times. The checker now records the second winner, and requires that no other node wins that term.

## A split vote after a fault kept a follower on a replica that was behind

- **Symptom.** Seeds 5063238 and 5072135 broke promise 4: five seconds after a fault healed, a read missed an acknowledged write. The follower's data was late, but did not stay stale.
- **Cause.** Two of five voters had restarted, and two of the others campaigned at once and split the vote, so the election took nearly five seconds. No replica was current in that time. So the follower stayed on its own region's replica, although it heard from other replicas that had the write.
- **Fix.** Once the region's replica has had its two seconds to become current, and as long as every replica answers promptly, the follower takes the replica that has come furthest. The split vote [was fixed later](slow-syncs.md#split-votes).

## A read went back to before an object's creation

- **Symptom.** In seeds 7071366 and 7096353, a connection saw an object, and its follower then fell back to a replica from before the object's creation. The next read gave nil. The 250,000 earlier seeds had not shown this.
- **Cause.** A connection that has found an object absent is allowed to find it absent again, and the connection's record kept only the newest observation of each item. In both traces, an answer of "absent" arrived just before the message that created the object and advanced the watermark. The absence was recorded with the later
  watermark, and so it hid the observation of the object.
- **First fix.** The record now counts an object as absent only if every observation found it absent. A late answer of "absent" is also refused if the connection has seen the object. The price is that after a fallback, a connection is refused an object that it saw and then saw deleted.
- **Second fix.** The first fix made the record safe, but left the root cause. A follower answers the reads that an event-loop iteration's fills complete only after it has handled all of that iteration's messages, and it took the watermark at that later moment. A special case answered fills at once after a fallback, which had treated one symptom of the same mistake. Now every state
  is passed along with the version at which it is true. The special case is gone, and a unit test sends a fill and a new watermark in one iteration.

## A replica reported a snapshot before it was synced

- **Symptom.** Seed 7006419 broke promise 7: a partitioned region refused reads, although its follower had known the replica before the replica restarted.
- **Cause.** The replica installed a snapshot, reported its new position, and lost power 6 ms later, before the sync. It came back five entries behind its own report. That is just what an old disk looks like, so the follower was right to refuse it.
- **Fix.** We fixed the whole class of bug, which is any report of more than the disk would keep. A replica now may not answer while it has applied more than it has synced, for whatever reason. A leader also checks its waiting subscribers on each tick, since a sync can now make a replica ready to serve them.

## A diverted miss was never sent to its source

- **Symptom.** In seed 9236320, with the first version of [hedging to a second copy](second-copy.md), a read got `OVERLOADED` after 4.6 s, with no fault.
- **Cause.** The follower diverted the miss from its source to the region's second replica. That replica was moving away, and was deleted before it answered. The search for overdue diverted misses ran only while the region had a second copy, and the cluster config that deleted the replica had also ended that.
- **Fix.** On every tick, the follower sends the overdue diverted misses to their source, whatever the cluster config says. The lesson is that a read's progress must not depend on a condition that exists only to save work.

## A replica that had diverged still delivered inverse writes

- **Symptom.** A damage seed broke the promise that links and their inverses agree. A shard was sent an inverse write that the sending shard's true history never had.
- **Cause.** A primary on an old disk applied an entry of a fork, and noticed the divergence in the same event-loop iteration. It answered the client with `UNKNOWN`, but it still delivered its outbox.
- **Fix.** A replica that has diverged delivers nothing.

## A repaired replica of an idle shard never learned of the last commit

- **Symptom.** At 439e131, damage seed 178300 left one replica not current 15 s after the last fault. No answer was wrong.
- **Cause.** The replica had the last entry. But the message that carried the commit index for that entry was a repeated append, which Raft acknowledges without reading its commit index. Raft's next heartbeat would have repeated the commit index, but an idle shard sent no heartbeats to a member that had acknowledged the whole log.
- **Fix.** The heartbeats continue until the member has also reported that commit index.

## After a large reply, a pipeline waited twice as long for its errors

- **Symptom.** In a partitioned region, 20,000 pipelined `FRESH` reads took 9.3 s to fail, if the connection's last reply had been large. Otherwise they took 4.7 s.
- **Cause.** Since 26f9c48, a connection with large replies may have only a few reads in progress at once. The rest of its pipeline stayed in the socket, where no deadline runs.
- **Fix.** While only that limit holds a connection back, the follower goes on reading its commands, up to 2 MiB, and each command keeps its arrival time.
- **The same limit broke tickets.** After a reply of 1 MB, 33 reads that were waiting during a network partition held up every hit on the connection for 4.6 s. A connection with tickets is now exempt from the limit.

## An idle worker did not sync the deletion of a bad block

- **Symptom.** Damage seed 306706 ended with damage in a copy that was in use.
- **Cause.** The bad block lay in a log entry that was then truncated. A truncation needs no sync, and since idle shards had stopped committing frequent empty entries, no sync came for 20 s. A power cut in that time would have brought the bad block back.
- **Fix.** An idle worker syncs one in eight of the writes with which it probes its disk, which is about every 2.4 s. That also finds a disk whose syncs fail, before a client's write does.

## A snapshot of a fork overwrote the last copy

- **Symptom.** Damage seeds 415411 and 415933, of 20,000, failed with "the best copy is gone". The shard was rightly reported as lost, but no copy with the lost writes was left.
- **Cause.** All voters came back on old disks and elected a primary, which at once sent a snapshot to a learner. That snapshot ended with the new term's empty first entry, which carries no nonce and no version. So the snapshot looked merely behind the learner, and not forked, and Raft installed it because its index was not lower than the learner's.
- **Fix.** If a snapshot has passed a replica's index in the log without reaching the replica's version, that now proves a divergence, as the same condition already did for a committed entry.

Seeds 402359 and 416739 gave the same message, but in them the check was wrong. The copy had moved on into a later term before its damage was found. The bad block covered its failover log, which the check used in order to compare the copy with the best known position. In that one case, the check now consults the true history.

## A node deleted its replica while a recovery still needed its vote

- **Symptom.** In damage seed 600917, one of 10,000, a recovered shard never elected a primary again. No data was lost, and no answer was wrong.
- **Cause.** The operator recovered the shard on a node that the recovered catalog no longer named for it. That node was protected while it was the only voter, but not in the next step, the joint configuration with the proper voters. A new cluster config arrived during that step, and the node deleted its replica. The others could not leave the joint configuration without it.
- **Fix.** A replica is kept while it is a voter and its log is later than the shard's last move. This replaced an exception for voters that only one of the two paths to a deletion had.
- **A side effect.** The new rule also protects most of the replicas that the planted defect `replica-deleted-by-old-config` deletes, so that defect was no longer caught. It now turns off both rules.

## Four damage seeds in which the simulator was wrong

These were the only failures in the 40,000 damage seeds from 610000. In each, the cluster had behaved as promised.

| Seed | What happened | The correction |
|---|---|---|
| 611162 | All voters came back on old disks and forked. The primary truncated the entry at the fork in the iteration that applied it, so the simulator could not see the fork, and took the fork's entries for the true log. | When that entry is gone, a replica also counts as forked if its version is below the entry's, or if it has itself reported the divergence. |
| 616526 | Every node lost the last of three cluster configs. The simulator still waited for that config to take effect. | After a recovery of the catalog, if every node is running, the simulator goes by the newest config that survives. |
| 619968 | The chosen copy had lost an outbox cursor, so it skipped an inverse write at the end of its log. `liana recover` had reported that damage, and the operator had accepted it. The check allowed the write to have a different effect, but not to have none. | With that kind of damage reported, a list whose next write was an inverse write may also be exactly as the copy had applied it. We considered guessing the cursor from the log. A wrong guess would drop an earlier inverse write that is still on its way, so we did not. |
| 623971 | The simulator itself panicked, when it wrote a report of damage to a full disk. | It writes that report whether or not the disk is full. |

## A twice-recovered shard's inverse writes were taken for duplicates

- **Symptom.** In damage seed 703180, a write was acknowledged although its inverse link was never saved.
- **Cause.** A new history numbers its outbox from its first version. A clock that had been 248 s ahead had pushed the shard's versions ahead, so the first recovery chose numbers from the future. The shard was then lost again with no survivor, and the second recovery numbered from the true time. Another shard's cursor still held the higher numbers, so that shard took every later inverse write for a duplicate.
- **Fix.** Each replica now records the highest of its cursors, and `liana recover` starts the outbox above the highest in the cluster. One number for the whole cluster is enough, because a sequence number that is too high does no harm.
- **Not chosen.** Each delivery could carry its history id, and a higher id could reset the cursor. That needs no report from other nodes. But history ids follow the clock too, so the same fault could then have blocked deliveries for good.
- **Left.** If no reachable replica holds the high cursor at the time of the recovery, the fault can still happen.

## Leaders that lost their disks never learned the cluster config again

- **Symptom.** 96 of about 19,000 damage seeds failed, in several ways. In 21017206 and 21004228, a follower went on answering reads of a lost shard. In 21014631, a recovered shard took no writes. In most, a change of the cluster config never ended.
- **Cause.** Every leader of the first config had lost its disk, and gone back to its cluster file. Such leaders refuse the nodes that were added since. They used to learn the present config from the older followers, but [we had just stopped that](followers-and-strangers.md), in case a follower's key is stolen. So the cluster stayed split in two. The new nodes took themselves to be cut off, and a recovery on one side never reached the other.
- **Fix.** A leader takes a follower's config if its own copy of the catalog has been rebuilding since the process started, and too few other voters are intact. "The catalog is lost" would not have done as a condition: a follower's false report can make the catalog count as diverged, and the recovery that follows empties the other voters.
- **Not chosen.** Leaders could sign each config with their certificates, which would need no exception. But a config can be older than any valid certificate, and the formats would change. To admit new leaders as strangers does not help if only followers have the config. To ask the operator for new cluster files leaves a new follower serving a lost shard until then.
- **Left.** Leaders that all return on old but undamaged disks from before a config, or whose catalog is recovered before any follower reaches them, still need [a fresh cluster file](../docs/operate/runbook.md).

## A recovered shard answered `TRIMMED` to a true position

- **Symptom.** In damage seed 21006495, a consumer was told to start again from an export, although its position was that of the shard's newest change. Another failure had been hiding this one, by ending the seed earlier.
- **Cause.** A recovered shard took a position for a lost one if it lay ten seconds above the watermark of a current replica. The shard had just had no primary for ten seconds, so its next version leapt by as much. A replica that lacked only the last 300 ms was current, and ten seconds of versions behind.
- **Fix.** The follower now commits a barrier, and believes such a report only from a replica that has reached the barrier. No other read of the feed waits for one.
- **Not chosen.** The replica could compare the position with its own clock. That covers an outage, but not a primary whose clock jumps.

## A primary announced entries after it had met damage

- **Symptom.** In damage seed 21012557, a block got a `CONFLICT` that the model could not account for. The answer was true.
- **Cause.** Raft had met a bad block in the log, while it served a slow peer. The flush looked at that error only at its end, when it had applied the next entry and announced the results. The quarantine then discarded that entry's rows, so for a moment no replica held a state that a client had been told of.
- **Fix.** The flush looks at the error before it applies anything.
- **Found nearby.** If the second entry of a flush met damage, the first entry's commands got no outcome at all, and their clients waited for the timeout. They now get `UNKNOWN` at once.

## Writes that had waited for a block

A write waits for its connection's earlier blocks to the same items, and its five seconds run meanwhile. With round trips of 250 ms, one block takes up to 1.7 s. Eight of 100,000 seeds, all with such round trips, and three damage seeds failed for that reason.

| Seeds | What happened | The correction |
|---|---|---|
| 20021407, 20082409 | A block was released with 1.5 to 1.7 s left, and was sent, because any write was taken to need 1.4 s. Its links went by way of three shards, so it ended in `UNKNOWN`. | A block of several shards that is released with under 1.8 s left is refused, which tells the client that nothing was written. The simulator accepts that refusal from 2.4 s on. |
| 20013802 and five others | A write was released late, and then met a handover, which pauses writes for up to 2 s at these round trips. The refusal said that no primary could be reached. | If a write has waited so long that it could not outlast a handover, the refusal names that wait. **The write is still refused.** |
| 21014664, 21006249, 21001674 | The simulator was wrong. It demanded that a write to a healthy shard succeed, although the write had to follow a block that included the damaged shard. | It accepts the same refusal, after the same wait, behind a single write if a fault allows that write to fail. |

**Left.** To make such cases common, we temporarily ran only the reconfiguration without faults, in three regions with round trips of 200 to 280 ms. Of seeds 0 to 1,799, 45 failed before these corrections, and 11 after. Seven of the 11 were refused behind a single earlier write, which the simulator does not excuse, and three of those are blocks that the new limit refuses. Four ended in `UNKNOWN`. So about 2 in 100,000 ordinary seeds should still fail (a projection).

**Not done.** A handover also waits for the trimming of the outbox, and for other shards' inverse writes, though it needs neither. In one trace that was about 0.4 s of the pause. Saving it would make these refusals rarer, and would not end them.

## A long list was read in small pages with no time left

- **Symptom.** In seed 11725, a region that was cut off answered a read of a long list with `OVERLOADED`.
- **Cause.** The read had waited 4.1 s for its connection's write, which could not be committed. Its pages then doubled only for each 400 ms that the slow leader spent on them, as if the read still had all of its time.
- **Fix.** That period is now in proportion to the time that the read has. We did not count the wait itself as the leader's time, because every read that had queued under overload would then ask for its whole answer in one piece.

## The model expected inverse writes from a retry whose first attempt was lost

In damage seed 21002736, the retry of a block reached a shard that had been recovered without the block's first attempt. The shard had no reply to repeat, so it did nothing, which is right.
The model remembered the first attempt, and numbered five empty inverse writes, so it rejected the next real one. The model now takes a recovered shard's `ONCE` keys from the recovered copy.
Its check of a shard that was never recovered is unchanged.

## A restarted primary answered before it had applied its log

- **Symptom.** In damage seed 22202275, restarted followers lacked the last link type, and refused commands that named it once the catalog was lost.
- **Wrong guess.** We took the type for lost in a fork, and meant to widen the check's excuse. The trace showed that every old disk had it in its log.
- **Cause.** A commit index is not synced, so after a power cut the last writes may be in every log and applied nowhere. A restarted replica counted as caught up as soon as it had won
  an election. It then answered from its old state until its first commit, which takes a round trip or more. No damage is needed: after a power cut of the whole cluster, a story
  reads a value that an acknowledged write had replaced. That breaks promise 7's rule for restarted replicas. Watermarks were true, so tokens, `FRESH` and `MAXAGE` held.
- **Why the seeds missed it.** Their check of that rule looks only at replicas that call themselves recovering, and this one no longer did.
- **Fix.** Such a replica reports that it is recovering until it has applied an entry of the term that it won. Its vote counts at once, as before, because the first commit needs it.

## A read-only leader ignored the evidence of a loss

- **Symptom.** In damage seed 42300568, one of 16,000, a shard went on serving from an old disk, although two followers had seen the writes that it had lost.
- **Wrong guess.** We suspected the latest change, which deactivates unused shards while they are unhealthy. But the trace shows both followers sending `FurthestSeen` with the lost position.
- **Cause.** The sole voter came back with an old disk, and committed the first entry of a new term, whose version was above the lost ones. Its disk filled up 20 ms later, before it had saved any
  verdict. It restarted read-only, and a read-only store dropped `FurthestSeen`, because it could not save the result. It still opened streams, so each follower advanced along the fork,
  and replaced its furthest position. When the disk had room again, no evidence was left. That breaks promise 9.
- **Fix.** A read-only store judges the report in memory, and refuses to serve. The followers therefore keep their positions, and report them again once the leader can save the verdict.
  A story stages the case, and fails without the fix. Damage seed 42001720 had the same sequence of faults and the same violation, and passes too.
- **What remains.** If those followers restart before the leader can write again, and no other node has the evidence, the loss is forgotten at the leader's restart.

## Two damage seeds that still fail

Both break `WritesResume`, and neither reported a wrong answer or a lost write. They were not fixed then. [The first has been since](bugs/incoming-voter-never-campaigns.md).
Replay one with `liana-sim --damage --trace --seeds SEED`. The causes below are read from the traces, and no story confirms them yet.

**Seed 40703266: neither voter of a joint consensus can be elected.** Shard 2 was moving its only vote from node 1 to node 0, when node 0's store was rolled back, so that it was rebuilding.
Node 1 won term 2, and sent node 0 entries that it had not yet synced itself. After a power cut, node 1's log ended at entry 24, while node 0 had acknowledged entry 25. Node 1 needs node 0's vote,
which node 0 refuses because its own log is longer. We saw no campaign by node 0, which was still rebuilding. The outgoing voter is intact, so the replicas report that they are recovering, and
not that the shard is lost. Nothing had changed when the run ended 33 s later. A fix would change the election rules, so it needs the model check as well as a story.

**Seed 40403740: a recovered shard's voter cannot reach peers that do not know it.** Node 8 had just been added, when the three other leaders of its region got other disks, and the region was cut off.
The operator recovered shard 1 on node 8, which takes no writes until a majority of the shard's voters have joined it. But those leaders never connected to node 8 again, apparently because their cluster
configs predate it. The follower told them of the later epoch, but a leader takes a config from a follower only if it knows that it may have lost its own. It dials the leaders that it knows instead, and
those with the later config were across the partition. We expect writes to resume when the partition heals, but the run ends before that. The client's error, `OVERLOADED`, also names the wrong cause.

## The simulator did not check the iteration in which an outdated leader stopped

- **Symptom.** Seeds 31106887 and 30510654, two of 410,000, reported that a leader was past an entry "which nobody applied".
- **Cause.** The error was the simulator's. A leader with the old release applied the config that finalises the upgrade, and stopped, as it must. The simulator ended the process at once,
  and so skipped the checks of that iteration, and the model never saw the entries that it had applied. Usually another replica applies them too, or they are still in the log after the restart.
  But this leader was the shard's only member, and its first iteration with the new release truncated them. The disk had their effects all along.
- **Fix.** That iteration is now checked like any other, and the process ends afterwards. No check has changed. Both seeds run as before up to the point where they failed, and then pass.

## The model expected inverse writes from a retry whose keys had expired

- **Symptom.** Three of 410,000 plain seeds reported an acknowledged block with an uncommitted write (30814479), or an inverse write that was never committed (30812794 and 31408010).
- **Cause.** The simulator was wrong. After a long pause, the retry of a block reached its coordinator, which still had the block's `ONCE` key. The retried part then reached another shard
  9 to 26 minutes of that shard's age after the first attempt, when its keys had expired. That shard had no reply to repeat, so it did nothing and reported `UNKNOWN`, which is right:
  no write was lost or made twice. The model never forgot a key, so it numbered an empty inverse write that the store did not, and matched every later row with the wrong write.
- **Fix.** The model expires the keys of a delivered part by the store's documented rule, with its own copy of the period. A store that forgets a key sooner still disagrees with it.
  The model still never forgets the key of a single write, or a block's key on its coordinator.
