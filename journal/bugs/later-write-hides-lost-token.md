# A later write, a fast clock or 256 restarts let the token of a lost write pass

It was found after [an earlier fix](token-of-lost-write.md).

**How they showed.** The review found two: `later_write_hides_token_of_lost_write.py` and `token_of_lost_write_passes_ahead_of_the_clock.py`, in `testing/defects/known`. A story confirmed the third: after 256 restarts, the token passed.

**Causes.**

1. A token kept only the highest version of each shard. So a write with it, a join with a later token, or `SESSION.MERGE` erased the lost version.
2. Versions that are ahead of the clock leave no gap, and are used again. If only the lost write was ahead, its version was above the watermark, and a barrier met it.
3. A shard remembered 256 gaps.

**Fix.** A shard records each primary's nonce with its gap, and a follower *stamps* each exact entry with that nonce and the history's id. A stamped entry is lost if the same history gave its version to another primary, or to none,
or if a barrier has not reached it. An entry of another history is never lost, so a recovery locks nobody out, even if a later failover skips the versions of a fast clock.

1. An entry replaces another only if both have the same stamp, or if the signing follower has seen that the shard has the earlier one. An entry that is known to be lost is never folded.
2. The stamp does not depend on any clock.
3. Only a term in which most voters had restarted can have lost a write. A shard keeps 65,536 of those, beside the last 256 ordinary terms.

**What is left.** [A floor is no evidence](floor-hides-lost-write.md) by itself. An entry becomes one only if the token has 24 newer entries, and the follower that folds it does not know of the loss.
A token from before format 10 has no stamp, and only a gap exposes it.

**What was considered.** To refuse the write instead would not have covered joined tokens. No rule for a new primary's first version can put it above the lost ones, since nothing on the old disk says how fast the lost clock was.

**Tests.** The stories in `lost_writes.rs`, and the unit tests of `gaps.rs` and `token.rs`.

**Cost.** Format 10. A token has 11 more characters for each exact entry, and still at most 1,024. Signing takes an uncontended lock for each shard in the token, and so does each advance of a stream.
Every node keeps 32 bytes for each remembered term of a shard: 8 KiB, and 2 MiB at the very most. A session with a lost write stays refused on that shard, however often it writes.

**Review.** Clients wrote through the last release, a rolling upgrade, the finalisation, killed and paused leaders, moves of homes and a restart of every node. None of 38,000 reads with single and joined tokens was refused as lost, and none of 11,000 positions got `TRIMMED`.
Replacing two leaders refused none either. A token that was refused after old disks, and those derived from it, were answered again once a later loss had been recovered, and after a further restart.
But while no node knows of a loss, `liana recover` has nothing to do, so only the application can end the refusal, with a new session.
