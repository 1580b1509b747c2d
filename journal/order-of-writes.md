# Keeping a pipeline's writes in order

## The problem

A connection's writes to one item must take effect in the order in which they were sent. That must hold when the primary is 150 ms away, and through changes of primary.
Each write must also be answered within 5 seconds.

## The options

- **Hold each write until the previous write to its item has been answered.** This is simple, but 40 writes to one object would take 6 seconds.
- **Number the writes, and let the shard's state machine reject a write that follows a gap.** This would also make it safe to send a write again. But every shard would have to keep
  replicated state for every follower.
- **Send writes by one route at a time.** A *route* is the leader that forwards the follower's writes, together with the primary's term. A route can lose writes, but cannot reorder them.

We chose one route at a time. Writes that are in flight during a failover end in `UNKNOWN`, and `ONCE` makes it safe for the client to retry them.

## From one route for each shard to one for each item

At first, all of a shard's writes had to share one route. The follower's write queue for the shard waited for every write on the old route before it used a new one. So one slow
write held up every client's writes, and the follower had to give up on a slow write early. We could not find the right time to give up. Each rule failed in the simulator, and each
failure made us add another rule:

| Rule | How it failed |
|---|---|
| Wait 1.2 s for a write on a route that the follower has left | Seed 2674: a healthy write needed several round trips of 270 ms. |
| But wait 2.4 s, if the route was working when the follower left it | Seed 397380: writes that were waiting for another shard's failover kept the queue blocked. |
| But wait only 1.2 s, if the shard of the write's inverse has changed its primary | Seed 443260: that change of primary was a harmless handover. |
| The same rules | Seed 439843: the follower left the route during a handover, while the shard of the inverse committed nothing for a second. |

No timeout is right, because a clock cannot tell a lost write from a slow one. Two changes removed all three rules:

- **Order is kept for each client and item** ([order.rs](../core/follower/src/writes/order.rs)), which is all that Liana promises. A write waits only for its own client's earlier
  writes to the same item. This costs one hash lookup.
- **The follower gives up on a write only when no outcome can arrive,** which is when the write's time is up, or when a connection on its route has broken. The follower sees for itself
  when its connection to the forwarding leader breaks. That leader tells it when the connection to the primary breaks.

It would have been simpler still to wait out each write's whole 4.2 s. But replies come in order. A write that was sent a second after a primary was lost would then hold up its
connection until after the five seconds within which promise 6 says that writes resume.

Seeds 443260 and 439843 each have a story in `testing/sim/tests/stories/writes.rs`, which failed before the change.

## How soon writes resume

With round trips of 500 to 600 ms between regions, a failover took up to 5.6 s. We guessed that the election was the cause, and that shorter timeouts were the cure. Timing each step in the
simulator showed otherwise. After the election, nearly four round trips passed before the first write was acknowledged, although a write needs only two and a half. The reason was that a follower sent
no writes while its stream was stalled, and the stream advanced only with the new primary's first commit. Now a follower sends its writes as soon as it hears of a later term.

| Round trip between each two of three regions | Time to elect a primary | Time to the first acknowledged write: before | After |
|---|---|---|---|
| 100 ms | 1.9 s | 2.55 s | 2.2 s |
| 300 ms | 2.45 s | 3.65 s | 3.25 s |
| 400 ms | 2.65 s | 4.35 s | 3.7 s |
| 500 ms | 2.95 s | 5.05 s | 4.25 s |
| 600 ms | 3.15 s | 5.5 s | 4.75 s |

Each figure is the worst of twelve losses of the home region, as seen from the region that does not win the election. On real processes with round trips of 600 ms, we partitioned, killed and
paused the home region once each. The worst of those went from 5.3 s to 4.7 s. The timeouts are unchanged.

## Commands that wait in the socket have no deadline

A follower stops reading a connection that has 32,768 unanswered commands, and the commands behind those can wait for longer than five seconds. We left that as it is. The follower
cannot know when a command that it has not read was sent. To bound the wait, it would have to read without limit, or else date every such command from the moment at which it stopped reading.
The second would fail a long pipeline on a healthy cluster. [The promise](../docs/reference/promises.md) states the limit.

## Versions of inverse links, and the lifetime of `ONCE` keys

**A link and its inverse** are ordered by one of their two shards. So half of the time, the list that the client named is on the other shard, and only that shard knows the list's new version.
That shard reports the version when it applies the inverse write, and remembers it under the write's `ONCE` key. If that answer is lost, the write ends in `UNKNOWN`. We could have avoided this by storing
every reported version until its receipt was confirmed, but that would have cost another row for each write.

**`ONCE` keys** expire by the shard's *age*, which is the sum of the time that its primaries saw pass between entries, on their monotonic clocks. The age can run slow but never fast, so no wrong
clock can shorten a key's life.

## Should the voter with the best log campaign sooner?

Each voter has a rank, which sets its election timeout. In seed 583285, the voter with the best log waited 2.2 s for its timeout, although the voter that was ranked before it could not win. We
simulated three voters, and measured the time from the primary's death to the election of the next one:

| Round trip | The second-ranked voter wins | That voter is behind, so the third wins |
|---|---|---|
| 60 ms | 1.68 s | 2.15 s |
| 200 ms | 2.07 s | 2.64 s |
| 600 ms | 3.12 s | 3.61 s |

So the wait costs half a second. We weighed two ways to save it, and built neither.

- **Campaign on hearing from a candidate with a shorter log.** That candidate's request takes half a round trip to arrive, so this saves least where failover is slowest. And among five voters, that candidate
  may well win, so the vote could split.
- **Skip the rank of the primary that was lost.** This would take half a second off most failovers. But a primary that merely stalls would then be replaced after 1.2 s of silence instead of 1.7 s, and
  overloaded machines do stall. Promise 6 is kept without it.
