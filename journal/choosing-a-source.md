# Which replica a follower listens to

*This mechanism was later [replaced by one rule](source-selection-rule.md).*

**Problem.** A follower must be current within 5 seconds of a heal, even if its region's replica needs minutes. But a
region that is cut off must go on serving what it has.

**Options.**

- *Compare the entries' wall times with the follower's clock.* A wrong clock then moves every miss to another region.
- *Let each replica judge itself.* It is current if it has applied a commit index that was news in the last 1.5 s (now 1.9) of
  its own steady clock. A follower whose source is not current, or falls quiet, probes the others.

**Chosen:** the second. A healthy follower sends no probes.

**That was wrong in one case.** A replica being rebuilt under load read its leader's messages seconds late, and took each
commit index for news. It called itself current while 6 s behind. Followers left a good stream for it, and had none until it
caught up; `liana verify` saw 137 reads fail. Now a commit index is dated by the replica's own clock, echoed by the leader, and a
follower leaves a flowing stream only for a replica that is within one probe of it.

After a gap that is too long to replay, the plan was to revalidate entries by version. That saves only bytes: the leader
must read the head to learn the version, and the head is the fill. So the shard's entries are simply distrusted, by
raising one counter, and the leader's bound on unfinished reads paces the refill.

A snapshot is received into a second area of the store, and switched in with one write. Wiping first would have been
simpler, but a cut half-way would then leave the region with no copy at all.

## Between two far streams

A follower with no stream lets its region's replica answer misses, however far behind that is, so that a region that is cut off goes on
serving (`detours.rs`). Could that happen while far replicas are reachable, and break a promise?

- **2, 3 and 8: no.** The replica's answer is a committed state, and is used only if it reaches the read's token, and if no client
  has seen or written the item newer. None of that depends on why the stream was lost.
- **4: not by its letter,** since the stream was lost to a fault less than 5 s before. But a story showed the harm. With the near replica
  20 s behind, a follower's connections were broken. With round trips of 100 and 300 ms, its miss waited for the next far stream. With
  450 ms, it got the 20 s old state, because "no stream for 1.1 s" was taken to mean "cut off".

Now that wait grows with the time to dial and probe the nearest far replica, and nothing stands in while a far stream is opening.
The story passes up to 600 ms. With the default round trips the wait is still 1.1 s.
[Later](real-machines.md#a-follower-and-its-leader-came-back-together), a near replica was allowed to stand in only when no far one is linked.
