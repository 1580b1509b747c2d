# A lost shard was no longer called lost once it was told to move

**Status: fixed.**

**How it showed.** In damage seed 440008281 at d3a02707, the removal of a leader never ended. A shard had moved while one voter was cut off, and its two other voters then lost their copies. An operator gave the shard another target, and the first voter returned.
The shard had no primary, and none of its replicas answered. But `liana status` did not name it as lost, so nobody recovered it.

**Cause.** Three rules could have named the loss, and each left it to another.

- The stale voter judged by the members in its own log. One of those had since deleted its replica, so it reported no damage, and counted as intact.
- The empty replicas of a moving shard leave the verdict to any intact holder, which was the stale voter.
- The rule that some voter must have the last arrival was off during a move, because the config does not then say who votes.

**Fix.** That last rule now holds during a move too, if none of the shard's holders has the arrival. As before, it needs word from each of them, so a holder that is down delays the verdict.

**Tests.** `a_lost_shard_is_still_called_lost_once_it_is_told_to_move` also recovers the shard and finishes the move. It catches *move-hides-lost-arrival*. The bug has not been reproduced on real processes.
