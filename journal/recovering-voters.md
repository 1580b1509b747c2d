# A restarted voter does not count until it has caught up

*The rule below is still in force. [A later entry](histories.md) added to it, because it treated an empty voter like a new one.*

## The problem

A node that starts cannot tell whether its disk is old, as it would be after a restore from a volume snapshot. raft-rs assumes that a disk never
is. With one voter of three rolled back and the primary down, we saw a committed entry be overwritten.

## The options

- **Rejoin as a learner under a new id.** This is clean, but every restart would then take two membership changes. And when a whole cluster
  restarts, no majority is left to make those changes.
- **Withhold the voter's votes until it has heard a heartbeat.** This is not enough. The heartbeat may come from a deposed primary, and an
  acknowledgment from the voter that has forgotten the later term would help that primary to commit.
- **Filter the voter's responses before Raft sees them.** A voter that starts is *recovering*, and says so in each message. Its votes and
  acknowledgments count only if every voter agrees. It draws a random *boot nonce* when it starts, and it has recovered when it applies an entry
  that carries that nonce, since such an entry was proposed after the start.

We chose the filter. A unanimous decision is safe, because a majority of the voters forgot nothing, and every earlier majority includes one of
those voters. The filter also makes a cluster's first start, and a power cut of all voters, the same case as any other restart. Neither needs a protocol
for comparing logs.

## Fitting the filter to raft-rs

raft-rs has no way to replicate to a peer without counting that peer towards commits. So the primary tells raft-rs of a recovering peer's acknowledgment only
up to the commit index, or up to the index that all voters have. That keeps entries flowing to the peer, and cannot commit anything new.

While reasoning this through, we found another hazard. raft-rs grants a pre-vote for its present term to the node that it voted for in that term. A
primary that had forgotten the term could therefore win it again, and write different entries at the same index and term. Such a pre-vote is now refused.

## The cost

If most of a shard's voters restart while another voter is gone for good, no decision can be unanimous, and the shard waits. An operator can
override that with `--trust-disk`.
