# A token's floor hides a lost write

**Status: open.** A fix was built for one of its two cases, and is not merged. The scripts are `floor_hides_token_of_lost_write.py` and `floor_hides_lost_write_among_many_shards.py`, in `testing/defects/stories`.

**How it shows.** A session writes to one shard, and 100 s later to another. The server goes back to an old disk, and no node remembers either write. A read of the second item with the token gets `UNAVAILABLE`, but one of the first gets the older value.
The same happens if the session writes to 31 other shards at once.

**Cause.** A token is bounded, so its old entries, and those beyond 24, are folded into a floor. [A floor is no evidence](bug-later-write-hides-lost-token.md), since it names no shard.

**Attempt.** `Token::fold` no longer folded an entry for its age, but only for lack of room. The story of the write 100 s later then passed, and that of 32 shards still failed.
A long session's token then stays at 24 entries, which is about 590 characters, where it now shrinks to one entry and a floor for each region. Each of its writes also looks up 24 shards.
The change alters the fingerprint of seeds 0 to 300, and it came after the long run of seeds had begun, so it is not merged.

**Why no token can cover every session.** Nobody else has checked this argument. Each of *n* shards gets one write. A session then joins the tokens of some set of those writes, and gets one token back.
That has at most 1,024 characters of 65, so there are fewer than 2^6,200 tokens. With 8,192 shards, two sets must get the same token. Take a shard that is in the first set and not in the second.

1. The session has the first set. Every node goes back to a disk from before the writes, and the session reads that shard. It must be refused.
2. The session has the second set, and the same happens. It has lost nothing on that shard, so it must be answered.

Every node has the same disk, and gets the same read. With *k* writes to choose from on each shard, and a disk from between two of them, the same holds once *k*^*n* exceeds the number of tokens.
So a denser token could raise the limit of 24 shards, but cannot remove it. The argument does not cover a small cluster, and a denser token was not built.
