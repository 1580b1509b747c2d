# The first design for choosing a follower's source

*This design no longer exists. It was [replaced by a single rule](source-selection-rule.md).*

A follower's *source* for a shard is the replica that sends it the shard's stream. Below, a *near* replica is in the follower's own region, and a *far* replica is in another region.

## The problem

A follower must be up to date within 5 seconds after a fault heals, even if its region's replica needs minutes to catch up. So it must be able to move to a far replica. But in a region that a
network partition has cut off, the follower must go on serving what it has.

## The options

- **Compare the wall-clock times in the log entries with the follower's clock.** With this, one wrong clock would send every miss to another region.
- **Let each replica judge itself.** A replica is *current* if it has applied a commit index that it newly learned within the last 1.5 s (later raised to 1.9 s) of its own monotonic clock. A
  follower whose source is not current, or has fallen silent, *probes* the other replicas: it asks each how far it has come, and whether it is current.

We chose the second. A follower with a healthy source sends no probes.

## A case that we got wrong

A replica that was being rebuilt under load read its primary's messages seconds late, and treated the commit index in each as new. So it reported itself current while it was 6 s behind. Followers
left a good stream for that replica, and then had no stream until it caught up. `liana verify` saw 137 reads fail.

We made two changes. A replica now dates a commit index by a reading of its own clock that it sent to the primary and that the primary echoed, so a delayed message counts as old. And a follower
left a working stream only for a replica that was no more than one round of probes behind the follower.

## Two smaller decisions

**After a gap in the stream that is too long to replay,** our plan was to revalidate each cached entry by its version. That would save only bytes: the leader must read the head of the item to learn its
version, and that head is all that a fill contains. So the follower simply invalidates all of the shard's entries, by raising one counter. The leader's bound on unfinished reads paces the refill.

**A replica receives a snapshot under a second key prefix** in the store, and switches to it with one write. Deleting the old copy first would have been simpler. But a network partition half-way through
the transfer would then leave the region with no copy at all.

## Stale answers while a follower moved between far replicas

A follower with no stream let its region's replica answer misses, however far behind that replica was, so that a partitioned region went on serving (the code was `detours.rs`). We asked whether this
could happen while far replicas were reachable, and whether it would then break a promise.

- **It could not break promises 2, 3 or 8** (your own writes, one order, and no going back). The replica's answer was a committed state. The follower used it only if it reached the read's token, and only if no client
  had seen or written a newer version of the item. None of that depended on why the stream had been lost.
- **It did not break the letter of promise 4** (convergence), since the stream had been lost to a fault less than 5 s before. But a story showed the harm. With the near replica 20 s behind, the story broke a follower's
  connections. With round trips of 100 and 300 ms, the follower's miss waited for the next far stream. With round trips of 450 ms, the miss got the state of 20 s ago, because the follower concluded that it
  was partitioned once it had had no stream for 1.1 s.

We made that wait grow with the time that it takes to dial and probe the nearest far replica, and we stopped the near replica from answering while a far stream was opening. The story then passed
with round trips of up to 600 ms. With the default round trips, the wait was still 1.1 s.
[Later](real-machines.md#a-follower-and-its-leader-came-back-together), a near replica was allowed to answer in this way only when the follower had no connection to any far replica.
