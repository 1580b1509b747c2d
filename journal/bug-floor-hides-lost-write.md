# A token's floor hides a lost write

**Status: open.** The script is `stories/floor_hides_token_of_lost_write.py`.

**How it shows.** A session writes to one shard, and 100 s later to another. The server goes back to an old disk, and no node remembers either write. A read of the second item with the token gets `UNAVAILABLE`, but one of the first gets the older value.

**Cause.** A token is bounded, so its old entries, and those beyond 24, are folded into a floor. [A floor is no evidence](bug-later-write-hides-lost-token.md), since it names no shard.

**Not tried.** A token could keep its old entries for as long as it has room. That would leave only the sessions that have written to many shards.
