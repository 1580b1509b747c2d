# `FRESH` reads go through the log

## The problem

A read with `FRESH` must see every acknowledged write, so the follower needs to learn a version that covers all of them. Two other reads need the same: one
whose `MAXAGE` the follower's watermark does not meet, and one whose token has a floor that comes from a clock that runs ahead. (A token's *floor* is one version that
stands for older writes to all the shards of a home region.)

## The options

- **Leases.** They depend on clocks, and Liana promises that a wrong clock breaks nothing.
- **Raft's read-index.** It needs no fsync. But a duplicated, forwarded request had been shown to make a deposed raft-rs primary grant a stale index. It would
  also be a second path, beside the path of writes, that we would have to get right.
- **A barrier,** which is an empty command that is committed like any write. The follower then waits until its watermark reaches the barrier's version, exactly as it waits for a token.

## Why we chose the barrier

A barrier costs what a write costs. But all the reads of one event-loop iteration share one barrier, and the round trips between regions take far longer than the fsync. The
peer protocol has no read-index message at all, so the hazard in raft-rs cannot arise.

With a barrier, every answer to a read comes from the follower's one stream for the shard. So there is no second kind of answer that the follower must keep out of its cache.
