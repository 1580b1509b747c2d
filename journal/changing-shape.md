# Changing shape

**Problem.** Placement was a pure function of the cluster file, so a cluster could never gain or lose a node. And the
[rules for a voter that comes back](doubt.md) speak of "every voter", which means little to a node whose old disk
remembers other voters.

## Two truths

The *shape* says what is wanted: an epoch, a table of nodes that only grows, and each shard's target. The catalog's
shard orders shapes by compare-and-set, and they spread from peer to peer, so nothing waits for the catalog. A shape is
just a cluster file with one more section, which is why a node can start from any of them.

What a group *is* lives in its own log and snapshots. Its leader moves it towards the target an entry at a time.
`liana reshape` only writes shapes and asks shards whether they have arrived, so it has no state to lose.

## Choices

These were settled by argument, before any code.

| Question | Rejected | Chosen |
|---|---|---|
| How voters change | One at a time. Adding first gives one region two votes of four, so its loss stops the shard. Removing first passes through two voters, and then "every voter" can be one that forgot and one that missed a write. | Raft's joint change: a majority of the old and of the new. "Every voter" is both sets. |
| When a replica is deleted | When it sees itself removed. It may never be told, and its followers would lose their source at once. | When a shape no longer lists it. Until then it is a learner, and followers count it as a little farther than the new one. |
| What a deleted replica remembers | A tombstone on its disk, which can be lost with the disk. | The shape records where the log stood. No candidate or leader from before that is heard. |
| What an empty replica believes | A special state with no group. | It is a replica at the start of the log, with the first group, in doubt: just a very old disk. |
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
(`forgotten-arrival`). The other four each take out a guard against a race of milliseconds, and nothing caught them: the
inference above, which now has a unit test; not standing with a change unapplied; a leader with an old shape leaving the group
alone; and keeping a replica whose log is newer than the shape. They rest on argument.

## What it costs renders

`make measure-reshape` measures it. We have no quiet run yet: these are from a 32-core machine with a load of 100 to 400 from
other work. Five regions, one copy in each, 184 MiB, 5,000 renders/s (`RATE=7150 USERS=20000`). Each figure is the share on
time in the worst region. No answer was wrong.

| Change | Takes | First run | Second | By hand, with the script's steps |
|---|---|---|---|---|
| None | | 100% | 100% | 100% |
| Add a leader | 12 to 13 s | 97.9% | 93.5% | 100% |
| Remove one | 14 to 23 s | 99.0% | 32.6% | 92% |
| Drain a region | 9 to 13 s | 100% | 26.5% | 100% |
| Undrain it | 11 to 12 s | 71.3% | 94.1% | 100% |

So the aim of 99.9% was met in some runs and is not shown in general. Where we looked second by second, the late renders came in
all five regions at once, also in those where nothing moved, which points at the machine. That is not proof: the runs with no change
were never late. One more run of adding a leader was late everywhere for ten seconds.

After the first run we guessed that replaying a whole log held up the new leader's fills, and now an empty replica is sent a
snapshot instead. The noise hid whether that helped.

With one copy in a region, **nearly every render there is late while its leader is away**: about 4 s for a restart, and the whole of a
replacement. Its misses cross to another region, and the replies behind them on a connection wait. That is what `--copies 2` is for.

## Limits

- Doubt assumes that only a minority of a shard's voters has lost its disk. Former voters count too, until they have heard
  of the shape that let them go.
- Replicas are balanced by number, not by size or heat, and leadership only as it happens to fall.
- A new replica starts with a cold leader cache. Followers keep theirs.
