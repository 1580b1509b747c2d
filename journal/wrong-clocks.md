# Outvoting a wrong clock

## The problem

A reviewer put one leader's clock a year ahead for three seconds. Nothing reported it. Its shards' versions stayed a year ahead for good, so ordinary tokens got floors that other shards never reached, and
their reads crossed regions. The links that were added in those seconds stayed on top of their lists.

We went through everything that uses the time.

| What | It depends on | One clock a year ahead |
|---|---|---|
| Versions, and so tokens' floors and the feed's ids | The primary's wall clock, and they never go back | **Lasting harm** |
| A link's default time | The primary's wall clock | **Lasting harm** |
| A recovery's first version, ids and history id | That node's wall clock | **Lasting harm**, like versions |
| `MAXAGE`, and the lag that is reported | The follower's and the primary's wall clocks | Slow or stale reads while it lasts |
| `ONCE` keys, the expiry of writes, the retention of the feed and the log | The shard's age, a sum of steady times | None |
| Timeouts, elections and read views | The steady clock | None |
| Tombstones and purges | No time at all, only the order of versions | None |
| The weekly full compaction | The wall clock | One pass comes early, and one more after the correction |
| Certificates | The machine's wall clock | New connections fail while it lasts |

## Options

| Option | Why not |
|---|---|
| Stop the node, as CockroachDB does | It turns a wrong clock into a lost node, and Liana does not need clocks to be safe. The check also comes after the first write. |
| Voters refuse an entry whose time is too far ahead | The primary is then stuck with an entry that it cannot commit, and its followers' writes end in `UNKNOWN`. |
| Let a version rise by no more than the steady time that has passed | The time of a failover or a restart is unknown, so versions would fall behind the clock for good, and the first entry is not covered. |
| Raise every shard to the highest version, as a hybrid logical clock does | All versions would be a year ahead, and would rise by one at a time, so no floor would ever be old. Links would still be wrong. |
| **Bound each node's time by the median of its peers' clocks** | **Chosen.** It covers every row above but the last two, in one place. |

The samples are kept as offsets from the node's own *steady* clock. So a jump is corrected in the very next reading, and not at the next exchange. Each reading costs two loads and a comparison more.

- **One-way timestamps on pings would not do.** A node that was paused reads old pings, finds that all of its peers are behind, and would serve `MAXAGE` reads by a time in the past.
  A request and a reply give an interval that a delay only widens.
- **Followers vote too, with less weight.** With three leaders of which one is down, the leaders alone would tie. With equal weights, one follower's slow clock would tie with a sole leader's.
- **Samples expire by rounds and not by time**, since a primary that wakes from a long pause needs them most.
- **A tie goes to the earlier clock**, because versions recover from that.

## The wrong guess

With all that in place, the reproduction still failed: 90 of 180 cached reads crossed regions. But so did 89 of 180 *before* the clock was touched. The second cause was not a clock.
A token has room for 24 shards, so a session that writes to more gets a floor that is only a moment old. Since [idle shards stopped committing](idle-shards.md) on every heartbeat, they pass such a floor only after up to 20 s.

An idle shard's confirmation has a time, and we considered letting that satisfy a floor. That is safe only if no later primary gives a lower version, which no vote guarantees, so it would have made
read-your-writes depend on clocks. Instead, the follower that signs a token with a recent floor sends a barrier to each shard that has not passed it 400 ms later. Both counts are now 0 of 180.

## What is left

A standalone server has one clock, and cannot tell a jump from a correction. Three stories made a lost write with one fast clock, or a recovery with one slow clock. They now shift every clock, since one would be outvoted.
