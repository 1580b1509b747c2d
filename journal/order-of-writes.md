# Keeping a pipeline's writes in order

**Problem.** A connection's writes to one item must take effect in the order sent, across a link of 150 ms, and
through changes of leader. Each must also be answered within 5 seconds.

**Options.**

- *Hold each write until the last one to its item is answered.* Simple, but 40 writes to one object take 6 seconds.
- *Number them, and let the state machine reject gaps.* It would also allow safe resends, but every shard would keep
  replicated state for every follower.
- *One route at a time.* A route is a relay and a leader's term. It can lose writes, but not reorder them.

**Chosen:** one route. Writes in flight at a failover end in `UNKNOWN`, which `ONCE` makes safe to retry.

## One route for what?

At first it was one route for a whole shard: the lane drained before it took another. So one slow write held up everybody's, and
had to be given up early. But how early? Each answer failed in the simulator, and each failure added a rule:

| Rule | What it broke |
|---|---|
| Wait 1.2 s on a route that was left | Seed 2674: a sound write needed several round trips of 270 ms. |
| But 2.4 s, if the route was working | Seed 397380: writes that waited for another shard's failover kept the lane shut. |
| But 1.2 s, if the mirror's shard has changed its leader | Seed 443260: that change was a harmless handover. |
| | Seed 439843: the route was left in a handover, while the mirror's shard stood still for a second. |

No wait is right, because a clock cannot tell a lost write from a slow one. Two changes removed all three rules:

- **Order is kept for each client and item** ([order.rs](../core/follower/src/writes/order.rs)), which is all that is promised. A write
  waits only for its own client's earlier writes to its own item. It costs one hash lookup.
- **A write is given up only when no outcome can come:** its time is up, or a link of its route has broken. The follower sees the first
  link. The relay tells it of the second.

Just waiting out each write's 4.2 s would have been simpler still. But replies come in order, so a write sent a second after a leader
was lost would hold up its connection until after the five seconds of promise 6.

Each of the two seeds has a story in `writes.rs`, which failed before the change.

## How soon writes resume

With round trips of 500 to 600 ms a failover took up to 5.6 s. The election looked like the cause, and shorter timeouts like the cure.
Timing each step in the simulator showed otherwise: the new leader then waited nearly four round trips for its first acknowledgment,
where a write needs two and a half. A follower sent nothing while its stream was stalled, and the stream moved only with the new leader's
first commit. Now the news of a later term is enough.

| Three regions, each round trip | Elected after | First acknowledgment, before | Now |
|---|---|---|---|
| 100 ms | 1.9 s | 2.55 s | 2.2 s |
| 300 ms | 2.45 s | 3.65 s | 3.25 s |
| 400 ms | 2.65 s | 4.35 s | 3.7 s |
| 500 ms | 2.95 s | 5.05 s | 4.25 s |
| 600 ms | 3.15 s | 5.5 s | 4.75 s |

Each is the worst of twelve losses of the home region, seen from the region that does not win. On real processes at 600 ms, with the
region cut off, killed and paused once each, the worst went from 5.3 s to 4.7 s. The timeouts are unchanged.

## A pipeline that waits in its socket

Past 32,768 unanswered commands a connection is not read, and those behind can wait longer than five seconds. That stays. The follower
cannot know when a command that it has not read was sent. To bound the wait it would have to read without limit, or date every such
command from when it stopped reading, and so fail a long pipeline on a healthy cluster. [The promise](../docs/promises.md) names the limit.

## Inverses and `ONCE`

**The inverse link** is ordered by one of its two shards, so the list that the client named is on the other half the
time, and its version is known only there. The far shard reports it with the inverse write, and remembers it under the `ONCE`
key. Storing every report until it was confirmed would have avoided an `UNKNOWN` when that answer is lost, at the
price of another row for each write.

**`ONCE` keys** expire by the shard's *age*: the sum of the steady time that its leaders saw pass between entries. It
can run slow but never fast, so no clock can shorten a key's life.

## Should the best log stand sooner?

In seed 583285, the voter with the best log waited 2.2 s for its rank's turn, though the one before it could not win. Simulated, with three
voters, from the leader's death to the next one's election:

| Round trip | The second voter wins | It is behind, so the third does |
|---|---|---|
| 60 ms | 1.68 s | 2.15 s |
| 200 ms | 2.07 s | 2.64 s |
| 600 ms | 3.12 s | 3.61 s |

So it costs half a second. Two ways to save that were weighed, and neither was built.

- *Stand on hearing a candidate with a shorter log.* That news takes half a round trip, so it saves least where failover is slowest. And among
  five voters that candidate may well win, so the vote could split.
- *Skip the lost leader's own rank.* It would take half a second off most failovers. But a leader that stalls would then be replaced
  after 1.2 s of silence, not 1.7, and overloaded machines do stall. The promise is kept without it.
