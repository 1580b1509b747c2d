# Sending a connection's dependent writes at once

## The problem

A connection's writes to one item keep their order, and each must be answered within five seconds. A follower kept that order in two ways. Writes that enter one log form a *chain*, and are sent at once. Any other write waited for the
answer to the one before it. Each such *turn* takes several round trips, so a few dozen of them used up the time of the writes behind, which got `OVERLOADED` from an idle cluster. Seven known issues came from that.

## The options

| Option | Verdict |
|---|---|
| Number the writes, send each to its own shard, and let the shard hold it until its predecessors have arrived | Not built. A block's part would have to wait in an outbox for a write that may never come, and every other client's rows would wait behind it. |
| Put all of a connection's writes in one chain | Not built. Independent writes would take a detour, and would wait for each other in a failover. |
| Choose the chains so that a pipeline waits once | **Chosen.** It needs no new format. |

## The design

[One rule](../core/follower/src/session/block_order/mod.rs) keeps the order: a write is held until each of its predecessors has been answered, or has started in the write's own chain.
[The choice of chains](../core/follower/src/session/block_order/plan.rs) is apart from that rule, so a bad choice costs time, and nothing else.

- **Any write can lead.** A merge, a block with conditions or a purge begins a chain on its own shard, and the writes behind it follow it there.
- **Waiting writes share a chain.** A write that must wait anyway takes the chain of those that are waiting already. So a later write that depends on several of them can follow them all.
- **A chain can be dissolved.** A retried block may learn that another shard decides it. The log has then turned the rest of its run away, so the queue returns the chain's writes to their session, which chooses again.
- **A purge depends only on the lists that it clears.**
- **A merge waits only once.** From format 12 on, one that follows a held write is [relayed in that write's chain](bugs/merges-on-two-shards-are-shed.md), if the connection's own writes show the object to be under 15 KiB.

A write that has waited is refused only if its round trips no longer fit, or if [earlier turns have repeatedly been slower than that](bugs/slow-turn-sheds-writes-that-could-finish.md).

## What still takes turns

- **Conditions on two shards in turn.** Each such block must see the writes of the one before it, which another shard decides. That takes a commit and a message for each block under any protocol that does not speculate, so a long enough pipeline of them is more than the cluster can carry.
- **Merges into larger objects on two shards in turn, with blocks between them.** A shard must be free to turn those away for their cost, together with the rest of their run, so they go through no outbox. Before format 12, no merge does.
- **Retries of blocks that different shards must decide.** Each must return to the shard that has its key. Those that have been made [need no turn](bugs/retried-pipeline-of-blocks-is-shed.md).
- **A purge behind a link that reaches its list as an inverse write.** It waits for that link's answer, so to clear and refill one such list takes a turn each time.
  The link comes by way of a third shard, so no one path keeps it ahead of the purge. To let the purge go first and delete the link on arrival was not built: its count would be wrong, and backups, undo and retries would all need the new rule.

## What it costs

- Writes that wait at the same time share a coordinator even if they share no item. If that shard fails, they fail together until the follower has noticed the outage.
- More single writes are relayed, and more blocks with keys first ask for their delegate. Each takes one more commit.
- Each unanswered link has an entry for each of its lists, as well as its own. Connections that have sent `CLIENT UNORDERED` have none. We did not measure that.
