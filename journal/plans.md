# A page in one request

A render is ten reads in three rounds. For [a fleet of independent clients](fleet-benchmark.md) that took 18 packets, and cost the servers 248 µs, against 17 for clients that batch. `PLAN` puts the three rounds in one request.
[One interpreter](../core/plan/src/lib.rs) runs in the follower and in the proxy.

## One version of an item in a round

A `READ` answers its items in order. If a list's count hits and its range then misses, it takes its reply back, and defers every item that it names twice. The interpreter first had the same means, `restart_round`.
But a round may have 20,000 reads, which no thread should make in one piece, and the cache changes between the pieces. A round that starts again might never end.

So a round's reads are sorted by item, and those of one item share one lookup. They all hit or all miss, and a plan can stop between any two items. The sort is skipped unless two steps of the round have the same link type.

## A pending plan

A plan that misses has one pending reply, and its jobs' ids name it. We considered a pending reply for each miss, as in a `READ`. But the shape of a plan's reply is not known until its last round.

A plan's cost is not known when it is taken either. Charging each plan the most that it could read would have let two wide plans, stuck on one shard, stop a connection that has tickets.
Instead, a connection with too many jobs or unsent bytes continues only its oldest plan.

A later round's jobs have the plan's deadline, but their own time of arrival. Otherwise a third round would be hedged at once, and its wait would look like an overload.
If one read waits until the deadline, the other steps' later rounds get 150 ms more, so that an item still fails alone.

## What the simulator found

The simulator takes a plan's reply apart into one `READ` for each round. A `QUIET` step or a `MERGE` is sent with a twin that shows its reads.

- **A late hedge answered the wrong round**, in 7 of the first 400 seeds, after all tests of real processes had passed. A job's id held the read's index in its round, and a partition finds a hedged read by its key and its id.
  So when two rounds read one list, the first round's answer could be given to the second. The id now counts through the whole plan.
- While reading for that, we saw that a leader closed the connection of a follower that asked one list for over 1,000 ids, which two steps of a round can do. The limit is now 32,000, from format 13 on.
