# A token's floor hides a lost write

**How it shows.** A session writes to one shard, and 100 s later to another. The server goes back to an old disk, and no node remembers either write. A read of the second item with the token gets `UNAVAILABLE`, but one of the first gets the older value.
The same happens if the session writes to 31 other shards at once.

**Cause.** A token is bounded, so its entries beyond 24 are folded into a floor. So was any that was a minute older than the newest. [A floor is no evidence](later-write-hides-lost-token.md), since it names no shard.

**Fix.** `Token::fold` folds an entry only for lack of room. That leaves the case of many shards.

**Test.** `the_token_of_a_lost_write_is_refused_although_the_session_wrote_elsewhere_much_later`, which `floor_hides_token_of_lost_write.py` runs. It fails without the fix.

**Cost.** A long session's token stays at 24 entries, which is about 590 characters, where it used to shrink to one entry and a floor for each region. Each read verifies that much, and each write looks up 24 shards.
Only about 27 such tokens can be joined in 16 KiB, and 6 in a cookie. No format changes.

**An argument that no token can cover every session.** The review below refutes it in part. Each of *n* shards gets one write. A session then joins the tokens of some set of those writes, and gets one token back.
That has at most 1,024 characters of 65, so there are fewer than 2^6,200 tokens. With 8,192 shards, two sets must get the same token. Take a shard that is in the first set and not in the second.

1. The session has the first set. Every node goes back to a disk from before the writes, and the session reads that shard. It must be refused.
2. The session has the second set, and the same happens. It has lost nothing on that shard, so it must be answered.

Every node has the same disk, and gets the same read. With *k* writes to choose from on each shard, and a disk from between two of them, the same holds once *k*^*n* exceeds the number of tokens.
So a denser token could raise the limit of 24 shards, but cannot remove it. The argument does not cover a small cluster, and a denser token was not built.

**Review.** The story `an_old_entry_refuses_no_read_after_failovers_in_a_cut_off_region_or_after_a_recovery` keeps an entry through 270 restarts of leaders, a partition and a recovery, and no read is refused.
The bound of 24 entries is unchanged, so a token stays within 1,024 characters. By reading, a2adec98 accepts as many, and merely folds them earlier. The clients merge a batch's tokens as separate arguments, and join them only if that fails.

The count is right, since 65^1,024 is about 2^6,167. So no token can say *exactly* which shards a session has written. But that does not show that no fix is possible.
In the second execution that shard has lost a write too, although another session's, and nothing promises an answer there. A token that refuses more than it must, once it has found any loss, is not ruled out.

**Second fix.** [A lost entry taints the token's floors](../witnesses-of-floors.md). The test is `the_token_of_a_lost_write_is_refused_although_the_session_has_written_to_many_shards`.
