# A voter that comes back

**Problem.** A node cannot tell that its disk is old. raft-rs assumes that it never is: with one of three voters
rolled back and the leader down, a committed entry was seen to be overwritten.

**Options.**

- *Rejoin as a learner under a new id.* Clean, but every restart is then two changes of membership, and a whole
  cluster that restarts has no majority to make them.
- *Withhold votes until a heartbeat is heard.* Not enough. The heartbeat may be a deposed leader's, and the
  forgetful voter's acknowledgment would help it commit.
- *Filter the responses.* A starting voter is recovering, and says so in each message. Its votes and acknowledgments
  count only if every voter agrees. It has recovered when it applies an entry that carries its boot nonce.

**Chosen:** the filter. Unanimity is safe, because a majority of the voters forgot nothing, and every earlier
majority includes one of them. It also makes the first start and the power cut the same case as any other, with
no protocol for comparing logs.

raft-rs has no way to follow a peer without counting it. So the leader reports a recovering peer's acknowledgment only
up to the commit index, or the index that all voters have. That keeps entries flowing, and can commit nothing new.

**Found while reasoning it through.** raft-rs grants a pre-vote for its present term to the node that it voted for.
A leader that forgot that term could win it again, and write different entries at the same index and term. Such a
pre-vote is now refused.

**Cost.** If most of a shard's voters restart and another is gone for good, the shard waits. `--trust-disk`
overrides that.
