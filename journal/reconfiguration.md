# Changing shape

**Problem.** Placement was a pure function of the cluster file, so a cluster could never gain or lose a node. And the
[rules for a voter that comes back](recovering-voters.md) speak of "every voter", which means little to a node whose old disk
remembers other voters.

## Two truths

The *shape* says what is wanted: an epoch, a table of nodes that only grows, and each shard's target. The catalog's
shard orders shapes by compare-and-set, and they spread from peer to peer, so nothing waits for the catalog. A shape is
just a cluster file with one more section, which is why a node can start from any of them.

What a group *is* lives in its own log and snapshots. Its leader moves it towards the target an entry at a time.
`liana reconfigure` only writes shapes and asks shards whether they have arrived, so it has no state to lose.

## Choices

These were settled by argument, before any code.

| Question | Rejected | Chosen |
|---|---|---|
| How voters change | One at a time. Adding first gives one region two votes of four, so its loss stops the shard. Removing first passes through two voters, and then "every voter" can be one that forgot and one that missed a write. | Raft's joint change: a majority of the old and of the new. "Every voter" is both sets. |
| When a replica is deleted | When it sees itself removed. It may never be told, and its followers would lose their source at once. | When a shape no longer lists it. Until then it is a learner, and followers count it as a little farther than the new one. |
| What a deleted replica remembers | A tombstone on its disk, which can be lost with the disk. | The shape records where the log stood. No candidate or leader from before that is heard. |
| What an empty replica believes | A special state with no group. | It is a replica at the start of the log, with the first group, recovering: just a very old disk. |
| Tokens and `ONCE` when a home moves | Ask the old shard first for five minutes. It needs a fence there, and a follower with an old shape breaks it. | Both are keyed by a shard's first home. The price: after a move, `OBJ.ADD ... ONCE` makes its object in the new home. |

A change takes effect when it is applied, and this store does not save its commit index. So a replica that starts with
two changes in its log infers that the first is committed.

## What the simulator found

A quarter of the seeds end by reshaping: in a calm, when no command may fail; in a storm, with edits made on top of
unfinished ones; or to replace a leader that is gone. The first 20,000 seeds went through 39,210 shapes, with no wrong answer
and no lost write. Two that had reshaped were late, both through older rules for truncating the log.

- **Seed 4176: a move never ended.** The log was kept for a snapshot's receiver only up to eight times its usual length.
  A slower snapshot arrived to find its log gone, and began again, for ever. A large, busy shard would have met this. Now
  the log may grow by as many bytes as the snapshot has.
- **Seed 9877: a handover left two voters 2 s behind.** The new leader truncated what they lacked before their first
  answers came. Now it keeps what a linked peer lacks, within a bound.

Chance is a weak test of these rules. Of six planted defects, seeds caught one (`early-arrival`) and a story another
(`forgotten-arrival`). The other four each take out a guard against a race of milliseconds, so
[stories](../testing/sim/tests/stories/membership_changes.rs) now stretch those moments. None of the four was harmless.

| Defect | What the story does | Without the guard |
|---|---|---|
| `forgotten-commit` | A voter logs a whole move, and restarts before it applies any of it. | The old group elects it, and overwrites a committed entry. |
| `hasty-candidate` | The same voter does not restart, but is slow to apply a long log. | The same. |
| `backward-move` | A leader has the log of a move, and not its shape. | It leads the group back to voters that are then deleted, and the shard never recovers. |
| `late-deletion` | Two voters get the shape that let them go after a later one has taken them back. | Both delete their replicas, and one lost disk stops the shard. |

The last two need a fault that real links hardly have: shapes held back while logs flow. The first story for `backward-move` passed with
the defect in, since its leader still had the first shape of all, with which no leader touches its group.

## What it costs renders

Early runs had 99.6% to 99.99% on time during a move. We suspected cold caches, followers that distrust their entries, a gap
between two streams, and handovers. **It was none of them.** A [story](../testing/sim/tests/stories/moves.rs) has every follower miss on
every shard every 20 ms while leaders come and go and regions are drained, and no miss waits. And at half the load, real processes
had 100% too.

At 75,000 renders/s, the late ones came in the seconds in which a leader took in snapshots for some shards, while it already served
others. It wrote every chunk that had arrived, 256 KiB from each sender, before it answered a miss. Now chunks are 64 KiB and wait in a
queue, and a turn writes one. A sender's window is for each peer and not for each shard, which bounds that queue and lets the
receiver set the pace.

| Replacing a running leader with 918 MiB, one run each | Takes | Its region on time | p99.9 |
|---|---|---|---|
| Before | 15.6 s | 99.43% | 226 ms |
| After, with [shorter turns](on-time-through-faults.md) too | 15.1 s | 100% | 29 ms |

One run with the change alone was 100% for all four kinds of move. Another had 94%, but with all five regions late at once, also
where nothing moved; we take that for the shared machine, which did as much to a run in which nothing changed (98.7%).

With one copy in a region, **nearly every render there is late while its leader is away**. Its misses cross to another region, and the
replies behind them on a connection wait. So all that can be done is to shorten the time:

| Seconds of late renders | A restart | A dead leader replaced |
|---|---|---|
| Before | 3.6 | 21.6 |
| It serves until it exits, and only holds its followers' writes at the end | 2.0 | |
| It also flushes its memtables meanwhile, so the store opens in 0.3 s and not 0.7 | 1.4 to 1.6 | |
| 32 shards move at once, not four | | 6.1 to 6.4 |

A move is mostly waiting for beats and round trips, so four at a time spared nobody; bytes are what is throttled. Of a restart,
a second remains in which the replica catches up and finishes recovering. None of this can reach 99.9%. Two copies do: all six changes were 100% on time in the published run, and 99.8% to 100% in an earlier one.

Holding writes as soon as the lead had been passed on made some wait twice, 3.3 s in all, and four of 12,000 failed in each of two runs.
Now the writes that waited for the handover get half a second to go out first. The slowest took 2.7 s, and none failed.

## The runbook, followed by someone else

On a secure cluster made by `liana init`, under `liana verify`, with commands and nodes killed midway. Nothing was lost. These were wrong:

- A node whose address was changed, and that was restarted at once, had not yet heard of it. It came back on the old address and said
  nothing. It now warns, and the runbook says to restart it with the new file.
- `add NAME --replace NAME`, which is how one would first try to replace a dead machine, was taken for a plain removal. It is refused.
- Removing a follower said only "0 shards are to move". And it could be the last one that the command itself talked through.
- `--trust-disk` works, but is needed on each voter that restarted. The runbook spoke of one.

`liana verify` cannot finish its reading back if a follower that it watches is removed. That is left as it is.

## Limits

- A write can still fail while homes move: 2 of 14,700 did in one undraining. The benchmark does not retry, as the clients do.
- The rule for recovering voters assumes that only a minority of a shard's voters has lost its disk. Former voters count too, until they have heard
  of the shape that let them go.
- Replicas are balanced by number, not by size or heat, and leadership only as it happens to fall.
- A new replica starts with a cold leader cache. Followers keep theirs.
