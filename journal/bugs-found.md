# Bugs that the simulator found

A seed stands for a different run whenever the server or the simulator changes, so each seed here is only a record. The
stories in `testing/sim/tests/stories` keep the first three fixed; each was seen to fail with its fix taken out.

None of them lost a write. One left two replicas that differed (350125), one was a panic (127312), and the rest were about time. Those
found by [reading](#bugs-that-a-second-reading-found), by [bad input](#bugs-that-bad-input-bad-disks-and-bad-clients-found), by
[the audit](#bugs-that-the-audit-found), by [following the runbook](#bugs-that-following-the-runbook-found) and on
[real machines](#bugs-that-real-machines-found) come after, and then [the latest](#bugs-that-were-found-later).

## A command could wait longer than five seconds

- **Seed** 60, and 7 more of the first 500.
- **Symptom.** A follower restarts and cannot reach the catalog. Commands pipelined on one connection are answered late.
- **Cause.** A session that met an unknown link type stopped reading its socket while it checked the catalog, for up to
  4.6 s. The commands behind it started their own 4.6 s only when they were read.
- **Fix.** While it waits for the catalog, a session reads up to 1 MiB ahead ([now 8](#a-pipeline-waited-uncounted-at-a-follower-that-had-just-started)), and remembers when that came.

## A deaf leader put off its own replacement

- **Seed** 3665. With single losses only, 7 of 6,000 seeds; after the fix, none of 6,000.
- **Symptom.** The home region can send but not hear. Writes do not resume within 5 s.
- **Cause.** raft-rs checks for a majority once a lease, so it may go on sending for two, and each message restarts the
  voters' timers. Two seconds, a rank's 2.2 s and four round trips of 250 ms are too many.
- **Fix.** A leader that has heard no majority for 0.7 s says nothing until it does. Stepping down that early would have
  been simpler, but would turn every short stall of the disks into an election.

## Recovering voters split the vote again and again

- **Seeds** 4546 and 5164.
- **Symptom.** After most voters restart, a shard has no leader 5 s later, and followers serve what an old disk holds.
- **Cause.** With recovering voters a winner needs every vote, so two candidates at once both lose. Timeouts are fixed by
  rank, and a lost round took just the half second between two ranks, so the same two met every time.
- **Fix.** While any voter is recovering, a candidate gives way for half a second to one with a longer log or a better
  rank. A voter with a longer log than a candidate's stands soon, and does not wait for its rank's turn.

The fix took three tries. The first gave way only within one round, and the story that sweeps the voters' starting times
found the gap at once: a voter that grants first, and stands a moment later. The second is the next bug.

## That fix could keep a shard leaderless

- **Seed** 398, once the simulator had learnt to wake deposed leaders among forgetful voters. With restarts and
  partitions only, 4 of 5,000 seeds; after the fix, none of 5,000.
- **Symptom.** No leader 20 s after the last fault, at term 17.
- **Cause.** Two of five voters had old disks. Their requests made the sound voters stand together, and those gave way
  only in a vote that needed all five. But this one needed just the three of them, and they split it each time.
- **Fix.** Candidates give way whenever they have seen any recovering voter since they last had a leader.

## A sleeping shard waited for a replica that was known to be lost

- **Seed** 21242, the only such in 25,000.
- **Symptom.** With streams opened on demand, a follower's first write to a shard, 3 s after it lost its region's leader,
  is not acknowledged by 5 s.
- **Cause.** A shard that wakes asks only near replicas for half a second, even if their links broke long before.
- **Fix.** The follower remembers the links that broke under a stream, and such replicas get no head start.

## Moving to a nearer replica gave up on a healthy write

- **Seed** 2674, the only such in 10,000.
- **Symptom.** While a node is added to a healthy cluster, a write with an inverse ends in `UNKNOWN`.
- **Cause.** A write on a route that the follower has left is waited for 1.2 s, to free the lane in a failover. This
  route was sound, and the write just needed several round trips of 270 ms.
- **Fix.** A route that was working when it was left got 2.4 s, until [all such waits went](order-of-writes.md#from-one-route-for-each-shard-to-one-for-each-item).

## The end of the first 100,000 seeds

Two failed, at a71dec3.

- **84531, writes resume.** A follower that opens streams on demand first wanted a shard 3 s after its region's leader died. It dialled a
  far replica, and then waited for the next round of probes; its write was not done by 5 s. It now probes when that link comes up.
- **82961, `MAXAGE`.** The follower's clock jumped back 18 s while a read was on its way. The contract allows for skew, but the simulator
  took the skew from the moment of sending. That was the test's error. It now takes the skew up to the reply, and is otherwise the same.

## The second 100,000 seeds

- **127312, a panic.** With `survive = "nothing"`, a replica that had just become its shard's sole voter stood for election with entries
  not yet synced. It won at once, and raft-rs asserts that a new leader's log is on disk. It now waits for the sync.
- **168290, a needless `UNKNOWN`.** During a handover, a later inverse write's answer overtook an earlier one's, which went by a relay. The earlier
  writer was given up 2 ms before its report came. It now waits for it.

## The third 100,000 seeds

- **210397, writes resume.** As in 84531, a sleeping shard's first write after its region lost its leader needed three far round trips, and
  missed 5 s by about 20 ms. The near replica's head start is now 350 ms, not 500.
- **225007, a needless `UNAVAILABLE`.** A restarted follower opened the catalog's stream, and lost that leader before its next tick asked
  for the catalog. It now asks as the stream opens.

## The fourth 100,000 seeds

- **350125, two replicas that differed.** This is the only wrong state that the simulator has found. With `survive = "nothing"`, a sole voter
  leads as soon as it starts, and raft-rs sends a leader's entries without waiting for its disk. It sent entries of term 2 to a learner,
  lost power before that term was synced, and led term 2 again with other entries. It now sends nothing until its term is on disk. With
  more voters, the request for votes has always waited for that.
- **397380, writes resume.** A lane changed its route, and waited 2.4 s for writes on the old one whose mirror's shard had lost its leader.
  Such writes were then given 1.2 s, until the next two seeds did away with all such waits.

## The fifth 100,000 seeds, and after

- **439843 and 443260, a needless `UNKNOWN`.** A lane gave up a sound write 1.2 s after sending it, because its route had been left. A write is now
  [waited for as long as its outcome can come](order-of-writes.md#from-one-route-for-each-shard-to-one-for-each-item).
- **439843, a handover that stalled writes for a second.** The order to stand reached the heir together with a change of the group that it
  had yet to apply, so raft-rs ignored it. It is now sent again on each tick.
- **583285, a stale read 5 s after a heal.** A deposed leader woke, and called itself current, though it was behind its region's follower and
  could not catch up. The follower asked it for a stream three times, for 1.5 s each, while a far replica offered a level one. Having no stream,
  it then let the stale replica answer a miss, as in a region that is cut off. After one stream that never opened, it now asks only
  replicas that have caught up with it. The test is in `source/offers.rs`.
- **503009, an `UNAVAILABLE`.** With `survive = "nothing"`, the catalog's only copy was lost 0.2 s after a follower had started, so that follower
  knew no link types. Nothing could have answered, so that was the test's error. It now excuses a follower that has no catalog, and only
  while every copy of the catalog is lost.

## Four that were blamed on the simulator

Four times a failure was judged to be the test's fault, and the test was changed. Each change was then checked by someone
who had written neither the simulator nor the server. Two stood. The other two had hidden bugs, and are undone.

| Seed | Failure, and the change | Verdict |
|---|---|---|
| 5821 | Two ranks stood together because one node ticked twice as fast. It had crashed with a tick due, and came back with two timers. Now it comes back with one. | The test was wrong. No timer outlives a real process, and no check was touched. |
| 2457, 8203 | A leader woke from a pause, and its region was cut off 0.3 s later. Its follower was ahead of it, and could not answer misses. The simulator had taken the replica's word that it was current; it was made to ask the true history too. | The server was wrong. The check first agreed that promise 8 demands that refusal, until [the audit](#bugs-that-the-audit-found) met it on real processes: it does so only for items that a client has seen newer. The second loss again comes as soon as the replicas say that they are current. The true history is asked only where that is stricter, in judging that a cluster has recovered. |
| 17849 | A greeting that was lost again and again arrived 5.6 s after the loss had ended, and displaced a good link. The delay from loss was capped at 3 s. | The server was wrong; see below. The cap is gone. |
| 82961 | `MAXAGE` allows for the skew up to the reply, and not only up to the sending. | The test was wrong. The contract allows for skew, and the follower reads its clock after the read is sent. The age is still counted from the sending. |

The same check went through every other change to the simulator, to `liana verify` and to the process tests. No limit, timing,
workload or seed had been loosened. A storm has at most 14 faults where it once had 16, but that came with harder faults,
and no failure is on record behind it.

With both changes undone, and every trial made a loss of that kind, 24,999 of 25,000 seeds passed. In the other, a region was
lost 0.7 s after a heal, and a read in another was refused: its own connection had written that list, and its region's replica
lacked the write. Promise 2 demands that. The simulator allows no such refusal, so here it is stricter than the contract; it was
left so, and a long run may fail in this way.

# Bugs that a second reading found

The code for recovering voters, changes of membership, streams, Bloom filters, fills, sources and lanes was read again by someone who had not
written it. That turned up the second of these. The third came from a later reading, of the commit path, lanes, subscriptions and shedding.
The rest came from a reading of the whole repository; each has a test that failed before its fix, but for the refused flags.

## A late greeting displaced a good link

- **Seed** 17849, which fails again with the cap taken off, and passes with the fix.
- **Symptom.** Seconds after the network has healed, a link breaks, and a write ends in `UNKNOWN`.
- **Cause.** A node that gives up a dial closes the socket, but TCP goes on trying to deliver its greeting. The other end
  waits 4.8 s for one, and took any as proof that the peer had dialled again. So 5.6 s was more than a real node can meet,
  but 3 s was less.
- **Fix.** A greeting cannot displace a link that was opened after its own connection. `processes/links.rs` shows that on
  real sockets.

## A shard that woke could serve a stale copy long after a heal

- **Found** by reading, and then shown by a story in `logs.rs`. No seed had met it: it takes a shard that nobody reads
  while its near replica spends more than 5 s catching up.
- **Symptom.** In a cluster large enough to open streams on demand, a read 6 s after a heal returns what was there before
  the cut. That breaks promise 4.
- **Cause.** A follower with no stream takes any replica that has reached its own watermark. That is a fair measure for a
  follower that has just lost a stream, and none for one that has slept.
- **Fix.** A shard that wakes takes only a current replica, and asks a far one as soon as the near one says that it is not.
  After 2.5 s it takes what there is, so a region that is cut off still answers, though its first read of such a shard is slow.
- **That fix broke promise 7** in 5 of 10,000 seeds of single losses, after 12,000 ordinary seeds had passed. A read that had
  waited 4 s behind its connection's write woke its shard, and had no 2.5 s left. They now count from the read's arrival.

## One long pipeline had its neighbours' pages refused

Every read that named a priority was shed for another connection's backlog, which did not hold it up. See [when to shed](overload.md).

## A merge read its object again at every level

- **Symptom.** One `OBJ.MERGE` of 400 bytes, into a megabyte nested 62 deep, took 0.66 s, against 0.02 s at the top. Seventeen
  held the leader for about 9 s, and its follower dropped the link. Every replica would have done the same work.
- **Cause.** Each level was parsed from its text and written back to text, and a write's effort counts the object's size only once.
- **Fix.** Patch and object are each taken apart once, and written once (`graph/src/json.rs`). That merge now takes 0.014 s,
  and the seventeen 0.18 s. The worst that was found is an object of 100,000 members: 0.5 s for seventeen, at any depth.

## Two small wrong answers, and checks that checked nothing

- **`LINK.TYPES` was empty** at a follower that had started and not yet had the catalog. An empty catalog is now read
  afresh, as it is for an unknown type.
- **Commands after `QUIT` were carried out** if the client hung up while its connection was paused. One flag meant both "no more
  will come" and "look at no more".
- **`liana-sim` passed with no seeds** (`--seeds 5..3`, or `--failures 0`), and the fuzzer with no threads. These are refused.

## One follower's coming or going moved up to 26 shares of the slots

Its test had a single shard, and so could not tell. See [fan-out](fan-out.md#moving-only-one-followers-share).

# Bugs that bad input, bad disks and bad clients found

`make fuzz` hands mutated commands to a real session, follower and leader, and mutated copies of a cluster's own messages
to three leaders and a follower at work. It fails on a panic, a hang, a malformed or missing reply, or an input that
allocates over 32 MiB. It is not guided by coverage. Its last run:

| Target | Inputs | Past the parser | Most allocated for one |
|---|---|---|---|
| commands | 10,000,000 | 4,991,724 | 3,217 KiB |
| peer messages | 10,000,000 | 6,033,085 | 7,616 KiB |
| tokens | 10,000,000 | 3,693,019 | 9 KiB |

Each takes a minute or two. Some of the peer fuzzer's finds took millions of inputs, so more seeds may well find more.

The command and token fuzzers found nothing. The tests in `cli/tests/processes` break disks and clocks from
outside, with a preloaded library and a small tmpfs.

## Every snapshot killed its receiver

- **Found** by the peer fuzzer's first rounds. The snapshot was an honest one: each round wipes a leader, to get samples.
- **Cause.** A snapshot is applied before it is synced, and raft-rs panics when told of that. No replica that had
  fallen behind the log could ever have been rebuilt.
- **Fix.** The applied index is set directly until the sync has caught up with it.

## Five that took a peer's false message

- An `OBJ.ADD` sent to the catalog's shard looked for an id there for ever, on every replica, and being in the log would
  have done so after every restart. It is now refused as sent to the wrong shard.
- A snapshot that claimed term 0 matched an entry that the log lacked, and raft-rs panicked. It is dropped.
- So is one with the index 2^64-1, which took 4.6 million inputs to find.
- A snapshot of the catalog that named a later epoch than its shape's had that shape adopted, and announced, on every turn
  for ever. It now counts as damage. That took 8.1 million.
- A snapshot with more inverse writes settled than issued panicked a `clamp`.

## Small commands that rewrite a megabyte

- **Found** by reading, and then shown: 3,000 pipelined merges into one 1 MB object, or 8,000 retypes of a 64 KiB link.
- **Symptom.** One message outgrew the wire's limit and broke the link. Every write was `UNKNOWN`, another client's too,
  and the process reached 1.5 GB.
- **Cause.** Every queue counted a command by its own size, and a merge is 70 bytes.
- **Fix.** The state machine counts the stored bytes that an entry goes through, and refuses its other writes past 16 MiB;
  that depends on the log alone, so replicas agree. A replica applies about that much in a turn. The other client's write
  now takes 0.06 to 0.22 s. Such a pipeline sees some `OVERLOADED`, and `UNAVAILABLE` where a later write went ahead.

## One `READ` could hold a thread for seconds

- **Found** by reading. When an entry proves too short for a second item, the reply is begun again. With 300 such lists
  behind 90 large objects that took 2.2 to 3.6 s, in which the follower answered nobody and lost its link.
- **Fix.** The second attempt defers every list that is named twice, so there is no third. It takes 0.3 s.

## A new disk that was full was "damaged", again and again

- **Symptom.** A store that could not be created looked damaged when opened read-only, was set aside, and was tried anew:
  487 lines about damage, and a new folder each time, within the moment that the test lasted.
- **Fix.** The node waits until the disk takes writes.

Two more were fixed from reading, before their tests first ran: a log line that could not be written, as on a full disk,
would have panicked; and a lone server now reads its tables for a second before it starts, so that it refuses to start on a
small damaged store. In a large one, and in a cluster, damage in a table is noticed only when that block is read or compacted.

## Clients that did not read delayed those that did

- **Found** when the test of such clients failed on a very busy machine: the follower's thread stood still for 4.4 s, in
  which it made 48 MiB of replies for a client that never read. The disk was blamed first, but the leader's log showed that it
  was the follower that had fallen silent.
- **Cause.** A session made 32 MiB of replies ahead, so that a client which sends a whole pipeline before it reads is not
  left stuck. Even 11 KB of commands got that much.
- **Fix.** With under 64 KiB of commands waiting, the client is not stuck sending, so only 1 MiB is made ahead; and large
  items are not batched. Behind each of 50 such clients, another's `PING` took a median of 24 to 30 ms (worst 403); now 0.9
  (worst 15). Peak memory fell from 750 MB to 130.

# Bugs that the audit found

These came from attacks on real processes. None gave a wrong answer.

## A region that lost the WAN in two steps stopped answering misses

- **Symptom.** Cut Singapore from Virginia, and 3 to 6 s later from everyone. Until the heal, a fifth to a quarter of
  cold reads there failed, on new connections, of objects that had not changed. All of them failed if the region was
  cut off within 0.3 s of its leader's return from a crash or a pause. That breaks promise 7.
- **Cause.** While its own replica was stalled, the follower had streamed from another region, and so got ahead. A
  watermark never falls, so it would take nothing from its replica. `liana verify` and the simulator judge promise 7
  only for a single loss after a calm.
- **Options.** Letting the watermark fall breaks promise 8 for every open connection. Staying with a stalled replica
  breaks promise 4.
- **Fix.** While it streams from afar, the follower notes in a Bloom filter the ids that it shows or writes at newer
  versions. If it then has no stream for 1.1 s, it asks its own replica about any other id, and does not cache the answer.
  No such read fails now. The first ones wait up to 2.6 s, until the far link is given up.
- **Left.** An id in the filter that is not cached is `UNAVAILABLE`, even to a connection that never read it.

## One read could occupy a leader for over a minute

- **Symptom.** A `READ` of 1,000 offsets in a list of a million links failed. For the next minute `liana check` could
  read no page from that leader. Ordinary misses, which have their own threads, were not touched.
- **Cause.** Each offset was counted from the top of the list, and the work went on after the follower had given up.
- **Fix.** One walk finds all of a read's offsets, and that `READ` takes 0.2 s. Slow reads begin four at a time, and
  one that has waited 4.6 s is dropped.

## A pipeline of large writes was refused by an idle cluster

- **Symptom.** Of 2,000 links of 64 KiB, pipelined from Singapore to one list, 1,680 got `OVERLOADED`. So did 20 of 200
  objects of 1 MiB.
- **Cause.** A connection was held back by the count of its unanswered commands, and not by their size. They expired in
  the shard's lane, which carries 2 MiB a round trip.
- **Fix.** A connection with 8 MiB of unanswered writes is not read. All are acknowledged now, but the 200 objects take
  7.8 s, against 4.3 s for 180.

## An idle follower went on shedding long after a stall

- **Symptom.** Pause a leader for 4 s, while 500 misses wait for it. A follower with 100 reads a second, two of them misses, then
  refused 15% of them, for 35 s. Promise 4 allows 30. It first showed as 12 s of refusals after a heal, among 54 nodes.
- **Cause.** The mean wait for leaders was ignored after 100 ms with no answer, but kept. Each new miss brought it back, and took only
  a 32nd off it. A busy follower wears it down in a moment, which is why no test under load saw it.
- **Fix.** A mean that has lapsed starts from nothing. No read is refused now. Offered 90,000 renders a second, one core had 51% and 58%
  on time, against 49% and 40% before, so shedding is no worse.

# Bugs that following the runbook found

- **Export failed, and check gave up, when a replica moved or restarted under them.** See [the trial](backup-and-check.md).
- **Four traps in `liana reconfigure` and its runbook.** See [changing shape](reconfiguration.md).

# Bugs that real machines found

[Their own entry](real-machines.md) tells of each.

- **Stale copies for 5.7 s after a power cut on slow disks**, against promise 4. A needless wait, and a log that was sent twice.
- **One region's fast clock made renders late everywhere.** Tokens folded fresh writes.
- **A leader's packets grew with its region**, so that 100 nodes carried less than 25.

# Bugs that were found later

## A read lost its time to the commands ahead of it

- **Symptom.** Seed 1194275: a read was refused that promise 7 should have answered. A follower restarted, and its region's leader was
  cut off just as that came back. The read arrived at 28.58 s, and was refused at 32.11, a tenth of a second after a stream had opened.
- **Cause.** Its connection was waiting for the catalog, and all that a paused session read ahead shared the first byte's time of arrival.
- **Fix.** It is kept in pieces of 20 ms, each with its own time (`session/ahead.rs`). One check of the catalog still serves every piece
  that had come when it began, or a long pipeline would fall ever further behind.
- **Seen on the way,** by reading only: a check that was overtaken by the catalog itself could have its answer taken for a later check's,
  and so call a new type undefined. Such an answer is now dropped.

## Two suspicions that proved right

- **A flood of reads delayed changes** by up to 2.2 s, against promise 4. [Misses starved the leader's log](changes-under-a-flood.md).
- **A replica that was 20 s behind answered a miss** while a far stream was opening, with round trips of 450 ms.
  [It now waits](choosing-a-source.md#stale-answers-while-a-follower-moved-between-far-replicas).

## A cut-off region refused a miss that its replica could answer

- **Symptom.** Seed 1659415, against promise 7. A follower took a far stream for a tenth of a second, and then the WAN failed. Its own region's
  replica was 0.3 s behind, and was not allowed to answer for a list that had not changed in nine seconds.
- **Cause.** A detour forbade every id that it had noted, however far the replica had come since.
- **Wrong guesses,** two. Keeping the newest version for each group of ids did not fix the seed, and nor did noting items in place of ids. Both
  are kept, since they forbid less. The id had been noted as the far end of a link with no inverse, where a write changes nothing.
- **Fix.** A write is noted only on the shards that its token covers, and at that version.

## Two handovers in a row outlasted a write

- **Symptom.** Seed 1689798: with no fault, a write was refused after 2.8 s.
- **Cause.** As a shard moved, its lead went home to one voter, and 0.15 s later the first voter at home claimed it. Each handover pauses writes
  for over a second when regions are 250 ms apart, and a far follower never saw the gap between them.
- **Fix.** A new leader hears no claim for 1.5 s.

## Patience after a cut began again after an election

- **Symptom.** Seed 1794327, against promise 4: a follower served an old copy just over 5 s after heavy packet loss had ended.
- **Cause.** Its region's replica was stuck behind retransmissions, and the shard took 3 s to elect a leader. The follower then gave the near replica
  the long patience that is meant for the first seconds after a heal, counted from when the far replicas became current. Those seconds were gone.
- **Fix.** It counts from when the far replica was first heard again, in whatever health.

## A write did not outlast its mirror's change of source

- **Symptom.** Seed 1924598: with no fault, a link with an inverse was refused while a region's only leader was being removed.
- **Cause.** A write waits at most a second for the shard of its mirror to have a route. In a large cluster, with regions 200 ms apart, finding a far stream takes 1.2 s.
- **Fix.** It goes on waiting while the next stream can still be expected.

## A follower waited for its turn to ask a replica that it was linked to

- **Symptom.** Seed 2010531, against promise 4: one write was still missing 5.04 s after the last heal. It showed up with the change above.
- **Cause.** One voter had been deposed without knowing it, and another came back with an old disk, so the election took 4.6 s. The third had the write all along. But a follower of a large
  cluster asked one far replica at a time, and reached that one last.
- **Fix.** Turns exist to spare dials, so a replica that is already linked is asked at once. [The turns later went too](real-machines.md#a-follower-and-its-leader-came-back-together).

## Two regions that restarted together were stale for 9 s

An independent check found this, against promise 4, in clusters of over 50 nodes. [Real machines](real-machines.md#a-follower-and-its-leader-came-back-together) tells of it, and of the fix that made it worse.
Some 300,000 seeds had not: the simulator's clusters have little to catch up with.

## A pipeline waited uncounted at a follower that had just started

- **Symptom.** In the same check, 1,109 commands took up to 6.2 s.
- **Cause.** While a connection waited for the catalog, only 1 MiB more was taken from its socket, though the documents allow 8 MiB of writes.
- **Fix.** It takes as much as that.

## `liana verify --tickets` blamed a command that it had never sent

Its own handshake had timed out on a paused follower, and the next command was recorded as unanswered. The first fix took a handshake with no reply
for a failure to connect, which would have hidden a follower that hung only there. It is now recorded as a call of its own, and judged like any other.

## A replica that returned stalled the healthy leaders

[It was sent the whole log at once](catching-up.md), again and again. [Old copies](serving-stale-data.md) has three more lapses against promises 4 and 7.

## Unfinished HTTP requests took memory without a limit

- **Symptom.** Found by reading. With `--client-memory 48MiB`, 200 bodies that stalled took a node from 54 MiB to 1,416 MiB.
- **Cause.** Only answers were rationed, and the idle timeout covered only a request's head.
- **Fix.** A body takes room as its route reads it, and is given up when it stalls. The first fix counted in units of 256 KiB, and 2,000 bodies just under that still took 800 MiB; now it is 16 KiB.

## A stream that opened again seemed younger than it was

- **Symptom.** Seed 2975227, against promise 4: a read was stale 5.0 s after heavy packet loss had ended, and 23 ms before its follower had a current stream. Older commits fail it too.
- **Cause.** The near replica was stuck behind retransmissions. The follower's link to it broke and came back, which restarted the 2.3 s that a follower of a large cluster waits before it asks far replicas.
- **Fix.** It asks them as soon as the stream has stalled and a near replica says that it is behind, and in that seed moves 0.6 s sooner.

## A region that was cut off just after a fault refused reads

Five causes, in [an entry of their own](partition-after-a-fault.md).

## The recorder made answers seem late

- **Symptom.** `liana verify` at 55 nodes found five commands that took up to 5.7 s.
- **Cause.** It sent and heard nothing, in any region, for 1.1 s. Its three million calls were in one vector, behind one lock, and the vector had doubled. Smaller gaps fell at each earlier doubling.
- **Fix.** They are in a list until the recording ends. No limit changed.

## A recovery declined a copy that the node had listed

Damage seed 21431 moved a shard away from a node, which kept its damaged copy because it might be the last one. The node listed that copy,
but answered an order to recover from it with "no such copy". It now obeys, and leaves the group once the other voters are rebuilt.

## Prefetching was too slow when its memory was used up

Three damage seeds combine no prefetch memory with disk reads of up to 60 ms, and none gave a wrong answer. In 24189 and 23644 the damage was
a coincidence: a large entry was read one batch at a time although no values were held, and its replicas fell behind. In 23248 a rebuilding
replica applied one entry for each read, about 40 a second, and was still 187 behind at the deadline. Reads are now throttled only while values
are held, and each replica may always prepare 4 KiB of entries. These fixes change the seeds' schedules, so their passing is weak evidence.

## The simulator took a handover for a shard without a primary

Damage seed 24308 read the status while a moving shard's successor was collecting its votes. The check now gives such a handover 700 ms,
which is less than an election after a failure takes, and then makes the same demand.

## A snapshot waited for ever for an acknowledgment

- **Symptom.** Seed 3016599: a shard's move never finished.
- **Cause.** A restarted receiver dropped the last chunk. The primary then gave the source a new order, which cleared the source's timeout but did not send the chunk again.
- **Fix.** A new order sends every unacknowledged chunk again, which starts the timeout again.

## A handover to a voter that could not hear held up writes

- **Symptom.** Seed 3089337: writes had not resumed 5 s after a voter in the shard's home region stopped receiving messages.
- **Cause.** The voter still asked to become the primary 1.6 s later. The primary refused writes for 2.5 s while it waited for that voter, and then began a second handover.
- **Fix.** A handover begins, and goes on, only while the chosen voter has what was committed a second ago.

## A replica stayed on a node after its shard had moved away

- **Symptom.** Damage seeds 23252, 25434, 26295 and 26844. No answer was wrong.
- **Cause.** A node decided whether to delete a replica only when a shape arrived, and the reason for keeping one, such as a damaged copy, could end later. In seed 23252 the rule that keeps the only voter of a recovery also kept a learner.
- **Fix.** The node decides again on each beat for replicas that do not vote, and the rule for a recovery covers only its voter.

## One large entry held up the other shards' prefetches

- **Symptom.** Damage seeds 24368 and 24978, against promise 4: with no fault, a read was over a second old.
- **Cause.** With no memory for prefetches, reads go one batch at a time, and they went in order of arrival. One entry with 1,300 lookups, at up to 60 ms a batch, kept the worker's other shards from applying anything for over a second.
- **Fix.** The queue serves the shards round-robin.

## The simulator took a fork for the true history

Damage seed 26005 reported a silent loss after a recovery, and the check was wrong. Voters with old disks had elected the same term again, and the
empty entry that opens it had the index and term of the last true entry. The witness now compares the nonce that the next entry follows.

## A token from a lost history was ahead of the recovered shard

- **Symptom.** Damage seeds 27159, 51951, 111536, 121479 and 122663: a read with a session token got `UNAVAILABLE` from a healthy shard.
- **Cause.** The token covered a write that was lost, and that no survivor had seen. A wrong clock then made the new history start below that write's version, so the
  read waited for a version that was minutes away.
- **Fix.** A barrier covers every acknowledged write that the shard has, so it meets any token. A read whose version has not come in half a second asks for one.
  We had thought that the token would have to name the history. That would have made every token longer, and a token's floors stand for many shards, each with its own history.
  Asking for a barrier at once would have needed no timeout, but would add a commit to most token reads in another region.

## The simulator demanded an answer that promise 8 forbids

In seed 4021819 a region was cut off a second after it restarted, while a follower still streamed from another region, and the simulator demanded an item that the connection had already read at a newer version than the region's replica held. The follower was right to refuse, so after a second loss the simulator now accepts `UNAVAILABLE` in the lost region, only for an item that the connection wrote or read at a version that no replica there has reached.

## Half a snapshot came back as a copy

- **Symptom.** Damage seeds 53311 and 127657: long after a recovery, a node had a superseded copy that nobody had set aside. No answer was wrong.
- **Cause.** A snapshot that was never installed left its rows in the spare area, and a recovery did not clear it. When the node later lost its inventory, it took
  every area with a row for a copy. One of an earlier history is kept until an operator deletes it.
- **Fix.** A replica clears its spare area whenever it starts again empty, or is promoted.

## The simulator damaged a majority by mistake

In damage seed 55399 the catalog's shard was lost in a scenario that promises to spare a majority. The server was right. One voter had a bad block in an old log entry,
and the scenario took it for intact once the log had been cut. That deletion was not synced yet, so a power cut brought the block back, and the scenario then
damaged a second voter. A bad block now counts until its deletion is synced, which also makes the check for repairs stricter.

## A repair could hide a report of a rollback

- **Symptom.** None was seen. [A reviewer](audit.md#the-changes-for-speed-and-the-last-fixes) traced it in the code, and a test on real RocksDB then reproduced it.
- **Cause.** A leader's workers open one after another, and each reads the engine's report. A repair in between could list a range that covered the report's key,
  and the later workers took the report for absent. Their replicas then voted as if they had lost nothing.
- **Fix.** A repair writes each pending report again, and leaves its key out of the unreadable ranges. Taking every unreadable report for a present one would have let
  one bad block cost a healthy node all of its shards.

## `liana recover` waited for a follower that was cut off

The command took a shard for recovered when a write through the operator's follower succeeded. Now the leaders' status decides, the follower gets ten more seconds, and the
command ends with a warning that names it.

## The simulator judged an excused election twice

Voters with old disks may elect a term again, and the witness allows that while a shard may fork. But it kept the first winner. So when a story ended the allowance, the second
winner, which was still the primary, was reported. The story had passed only as long as its timing let the same node win both times.
The witness now records the second winner, and holds the term to it.

## A split vote after a heal kept a follower on a replica that was behind

- **Symptom.** Seeds 5063238 and 5072135, against promise 4: five seconds after a heal, a read missed an acknowledged write. The copy was late, not stale for good.
- **Cause.** Two of five voters had restarted, and two of the others stood at once and split the vote, so the election took nearly five seconds. No replica was current, so the follower stayed on its own region's, though it heard from others that had the write.
- **Fix.** Once the region's replica has had its two seconds, and while every replica answers promptly, the follower takes the furthest. The split vote [was fixed later](slow-syncs.md#split-votes).

## A read went back to before an object's creation

In seeds 7071366 and 7096353 a connection saw an object, its follower fell back to a replica from before the object's creation, and the next read gave nil.
A connection that has found an object absent may find it absent again, and its record kept only the newest sighting. In both traces an absent answer arrived just
before the advance that created the object, and it was recorded with the later watermark, which hid the sighting of the object.
The record now counts an object as absent only if every sighting was. A late absent answer is also refused if the connection has seen the object.
The price is that after a fallback, a connection is refused an object that it saw and then saw deleted. The 250,000 earlier seeds had not shown this.

That made the record safe, and left the cause. A follower answers a turn's fills after it has handled all of the turn's messages, and it took the
watermark at that later moment. A special case answered fills at once after a fallback, which treated one symptom of the same mistake. Now every state
travels with the version at which it is true, the special case is gone, and a unit test sends a fill and an advance in one turn.

## A replica reported a snapshot before it was synced

- **Symptom.** Seed 7006419, against promise 7: a region that was cut off refused reads, although its follower had known the replica before it restarted.
- **Cause.** The replica installed a snapshot, reported the new position, and lost power 6 ms later, before the sync. It came back five entries behind its own report, which is just what an old disk looks like, so the follower was right to refuse it.
- **Fix.** The class of the bug is any report of more than the disk would keep. A replica now may not answer while it has applied more than it has synced, for whatever reason. A leader also looks at its waiting subscribers on each tick, since a sync can now make a replica ready.

## A diverted miss was never sent to its source

- **Symptom.** Seed 9236320 at the first version of [the second copy](second-copy.md): a read got `OVERLOADED` after 4.6 s, with no fault.
- **Cause.** The miss was diverted to a replica that was moving away, and was deleted before it answered. The search that gives up on a diversion ran only while the region had a second copy, and the same shape had ended that.
- **Fix.** Every tick ends the overdue diversions, whatever the shape. A read's progress must not depend on a condition that exists only to save work.

## A replica that had diverged still delivered inverse writes

- **Symptom.** A damage seed, against the promise of inverses: a shard was sent an inverse write that its source's true history never had.
- **Cause.** A primary on an old disk applied a forked entry and noticed the divergence in the same turn. It answered the client `UNKNOWN`, but its outbox was still delivered.
- **Fix.** A replica that has diverged delivers nothing.

## A repaired replica of an idle shard never heard of the last commit

- **Symptom.** At 439e131, damage seed 178300 left one replica not current 15 s after the last fault. No answer was wrong.
- **Cause.** The replica had the last entry, but the message that carried its commit index was a repeat, which Raft answers without reading.
  Raft's next heartbeat would have repeated the index. But an idle shard dropped its heartbeats to any member that had acknowledged the whole log.
- **Fix.** The heartbeats go on until the member has also reported that commit index.

## After a large reply, a pipeline waited twice for its errors

- **Symptom.** In a region that was cut off, 20,000 pipelined `FRESH` reads took 9.3 s to fail, if the connection's last reply had been large. Otherwise they took 4.7 s.
- **Cause.** Since 26f9c48, a connection with large replies has only a few reads open at once. The rest of its pipeline stayed in the socket, where no deadline runs.
- **Fix.** While only that limit holds a connection back, the follower goes on reading its commands, up to 2 MiB, and each keeps its time of arrival.
- **The same limit broke tickets.** After a reply of 1 MB, 33 reads that waited in a cut held up every hit on the connection for 4.6 s. A connection with tickets is now exempt from it.

## An idle worker left a deleted bad block unsynced

- **Symptom.** Damage seed 306706 ended with damage in a live copy.
- **Cause.** The bad block lay in a log entry that was then truncated. A truncation needs no sync, and since idle shards stopped committing empty entries, none came for 20 s. A power cut would have brought the block back.
- **Fix.** An idle worker syncs one in eight of its probes of the disk, about every 2.4 s. That also finds a disk whose syncs fail before a client's write does.

## A snapshot of a fork overwrote the last copy

- **Symptom.** Damage seeds 415411 and 415933, of 20,000: "the best copy is gone". The shard was rightly reported lost, but no copy was left with the lost writes.
- **Cause.** All voters came back on old disks and elected a primary, which at once sent a learner a snapshot. That snapshot ended with the new term's empty first entry, which
  carries no nonce and no version. So it looked merely behind the learner, and Raft installed it because its index was not lower.
- **Fix.** A snapshot that has passed a replica's place in the log without reaching its version proves a divergence, as a committed entry already did.

Seeds 402359 and 416739 gave the same message, and there the check was wrong. The copy had moved on into a later term before its damage was found, and the bad block covered its
failover log, by which the check related it to the best position. The check now asks the true history in that one case.
