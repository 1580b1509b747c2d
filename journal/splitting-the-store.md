# Splitting the store into six crates

## The problem

At d155d02d, `Replica` had 42 fields, which 299 methods in 33 files could all change, and three assertions. The files were small, but an election's code could
reach the outbox, and a write's code could set Raft's commit index. We were about to change the log, the commit rule and restarts, and could not say what each
change might touch. 74872a3b is a late commit with the old layout.

## The layout

```text
  store ----> consensus ----> log ------> engine
    |                                       ^
    +-------> state --------> lineage ------+
```

We chose crates over modules because the old layering was a table in a comment, and it was wrong: `read` stood above `state` and `raft`, and imported both.

| Struct | Fields | Methods |
|---|---|---|
| `Replica`, before | 42 | 299 |
| `Replica`, after | 13 | 186 |
| `Consensus` | 21 | 193 |

The price is some 80 more methods, mostly accessors and the two halves of a step that was one. In return the store can read Raft's state and cannot change it,
and consensus cannot name the state machine. It still shares `liana-model` with everything else, so the compiler does not stop it from naming a link.

## How consensus learns what it needs

It needs the members, the applied index, and four facts from the saved inventory, such as whether the replica is rebuilding. We built only the last of these options.

| Option | Verdict |
|---|---|
| Pass a view of the replica into each call | Nothing is copied, but nearly every method asks for the members, so nearly all would gain a parameter. |
| Call back through a trait | A snapshot is installed in the middle of a flush, and that changes consensus, which would then be borrowed. |
| Keep copies, which the replica updates | A copy can go stale, so each flush asserts that it has not. The members are compared only in debug builds. |

Facts that only one step needs, such as whether commands are undecided during a handover, are arguments. Consensus reads an entry only as far as its
[header](../core/consensus/src/entry.rs), and a test keeps that a prefix of the payload.

The new assertions compare memory with memory: a primary's state with Raft's role and term, the synced term with the term, and the copies with their originals.
We left out the obvious `applied <= committed`. A snapshot's position is read from the disk once for Raft and once for the state machine, so a disk could break it.

## Terms have one owner, and are still stored three ways

We set out to replace the failover log, the rows of ended terms and the version gaps with one stored table. We had taken them for three copies. They are one
unbounded table and two bounded summaries, which have different readers and forget by different rules.

| Option | Finding |
|---|---|
| Store only a row for each term, and rebuild the summaries on opening | The rebuilding alone took 0.012 ms for 100 terms, 0.44 ms for 1,000 and 5.1 ms for 10,000 (the best of nine loops over `FailoverLog::end_term` and `VersionGaps::begin_term`). That is for each shard, before the scan, and grows with the cluster's age. A lost row would also make a valid position look diverged. |
| Merge the two summaries into one row in format 11 | It saves one write in each term. Both types must stay, since both are sent, and format 10 must still be written, so it adds a layout and a migration and deletes nothing. We did not build it. |
| One [`TermTable`](../core/lineage/src/terms.rs) that alone writes all three | We chose this. No stored byte changes, and a later layout changes one file. |

The merge is worth another look once no cluster can run in format 10.

## Circles of imports

Nearly every circle had one cause: a file defined a part's state and also added methods to the struct that held it. That state now has a file of its own, so its
fields are private to a folder, where many had been private to a file. Counting `use` lines, five circles of 16, 8, 7, 4 and 2 files became one of 7, around the state
machine's `lib.rs` and `applier.rs`. The golden test of stored types also makes `liana-state` depend on `liana-store`, in tests alone.

## Checks

- The move into crates kept the simulator's fingerprints for `--seeds 0..200` and `--damage --seeds 0..100`. The later steps kept them for 300 seeds of each kind.
- Each of the 141 planted defects that name a story was still caught by that story, and seeds caught the other 13.
- We ran `liana-sim --seeds 0..6` alternately, on a busy machine and without link-time optimization. It took 2.98 to 3.30 s of CPU before and 3.13 to 3.74 s after,
  with medians of 3.18 and 3.28 s in five runs. Three earlier pairs on ten seeds were 2%, 19% and 19% slower after. So there may be a cost of a few percent, which this
  cannot tell from noise. We did not time a server.
