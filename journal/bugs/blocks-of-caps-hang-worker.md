# Blocks of adds with `KEEP` stopped a leader's worker for a minute

**Who found it.** It was a suspicion: large blocks of `KEEP` and `LINK.INCR` had once got `UNKNOWN` with no fault.

**How it showed.** A standalone server on three cores had a list of 640,000 links. 32 clients each sent two blocks of 1,000 adds with `KEEP 500`. Two of the 64 succeeded, and the others got `UNKNOWN` or `UNAVAILABLE`.
So did nearly all of the 320 blocks that followed, with or without `KEEP`, unless they were shed. Blocks of increments alone, or of `KEEP` on short lists, did no harm.

**Cause.** Each such add deletes 16 links, and every third searches for the list's end, so a block takes about a second. The follower's write window counts it as one write, and the shard by its 50 KB. So the shard logged far more than it could apply in time.

**Fix.** Once a shard has 2,000 undecided adds with `KEEP` in blocks, it looks at the lists that recur in a further block or part. It turns that away if one has over 1,000 links too many. The follower sends it again, or answers `OVERLOADED`.
In the same load, 53 of the 64 then got `OVERLOADED` and two `UNKNOWN`, and 62 of 64 later blocks of increments succeeded.

**Test.** `a_shard_with_thousands_of_undecided_caps_refuses_only_those_on_far_too_long_lists`.

**Cost.** At that limit, the worker reads a few lists' heads for each such block.

**What is left.** The load is ten times what the shard can carry, and each admitted block still stalls its worker. In a second such burst, 34 of 64 blocks got `UNKNOWN` where `OVERLOADED` would be right. Blocks that shorten hundreds of different long lists are not limited, and were not tried.

**Failed attempts.** The first fix refused all such blocks and parts at the limit. An independent test of the write path showed that 24 blocks a second on short lists then ended in `UNKNOWN`, with other clients' links behind them.
The second looked only at lists that the store had in memory, and the hang came back.

**Later.** A block of over 16 caps now has one of its lists looked at even if none recurs, and an isolated block's pieces count too. That is one more read for such a block, and only at the limit.
`a_shard_with_thousands_of_undecided_caps_refuses_a_block_that_shortens_many_different_lists` shows it. A block whose sampled lists are short and whose others are long still passes.
From format 14 on, the commits and the waiting blocks that one entry makes [are bounded](../bounded-blocks.md). One block's second stays: a block on one shard must take one step, and each of its 1,000 adds may delete 16 links. That is [a known issue](../../docs/known-issues.md).
Each search for the list's end looks at every key of the batch, so we tried to keep those in order (commit 86766e2c). On a list of 300,000 links, a block then took 0.17 to 0.25 s, against 0.19 to 0.35 s, in two runs each on shared cores. The rest is spread over the 16,000 deletes, so we left it out.
