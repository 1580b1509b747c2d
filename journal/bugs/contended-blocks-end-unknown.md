# Contended isolated blocks ended in `UNKNOWN` with no fault

**Status: fixed,** from format 14 on.

**Who found it.** Two independent tests, of the promises and of the limits. A test of transactions had the lead on slow disks.

**How it showed.** In [one reproduction](../../testing/defects/limits/contended_blocks_end_unknown.py), 15 clients in five regions pipeline two blocks each. In [the other](../../testing/defects/limits/contended_limit_ends_in_unknown.py), 500 clients join one list with `LIMIT`.
With syncs of 200 ms, a hot counter made 1 block of 250.

**Cause.** A shard let each write wait for 2.5 s, however little time its follower had left, and every further shard of a block did so again.
And a holder was cancelled 3 s after it had *come*. Under contention a block gets its turn at the last moment, so it had half a second to commit. With slow disks, each was cancelled in turn.

**Fix.** One rule: a write has one time to wait for locks, and nothing else is limited by its deadline.

- The follower [works that time out](../../core/follower/src/writes/block_times.rs) from what is left of the deadline. If it is under 2.5 s, it sends `Command::Hurried`.
- Each piece brings the time that its block has used up, so it gives up wherever it waits.
- A holder's 3 s count from its grant. They now end only the locks whose messages are lost or held up.
- The cluster config knows nothing of slow disks. So the follower also remembers by how much a shard's blocks have overrun the wait that they were allowed.

| One run each, on four shared cores | Made | `UNAVAILABLE` | `OVERLOADED` | `UNKNOWN` |
|---|---|---|---|---|
| Pipelines of two, before | 172 | 58 | 23 | 101 |
| After | 228 | 209 | 17 | 0 |
| `LIMIT`, before | 2,578 | 560 | 1,427 | 964 |
| After | 4,269 | 678 | 2,172 | 0 |

| Other options | Why not |
|---|---|
| Send the deadline as a time of day, or as the shard's age | A wrong clock would refuse writes, and an idle shard's age is stale at its followers. |
| Shorten only the opener's wait, and cancel the block after it | It needs no new step, but would cancel blocks between distant regions that wait for nothing. Not built. |

**A failed attempt.** The overrun at first only faded with time. An outage looks like a slow commit, so after one, blocks were refused at the first lock that they met. Seed 351 of `liana-sim --isolation` showed it.
A block that is made now corrects the overrun, and it takes at most half of the wait.

**Test.** The stories in `isolated_contention.rs`, and the unit tests in `tests/isolation/deadlines.rs`.

**Cost.** A new command and a new step in format 14. A single write that has not waited pays one comparison. A block's round trips are worked out once more at its follower.
A write that has waited at its follower, or that spans distant regions, may be refused sooner than after 2.5 s.
If a shard other than the decider fails under a block that had waited, the abort comes later by that wait, so its client may get `UNKNOWN` in place of `UNAVAILABLE`.

## What is left

On disks so slow that the config's round trips are far off, the first seconds of a contention can still end in `UNKNOWN`, until the overrun has been measured.
A relayed write has the whole 2.5 s at its own shard.
