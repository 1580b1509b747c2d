# Two different commands could share a `ONCE` digest, and the second was dropped

**How it showed.** Two `OBJ.PUT`s with one key and crafted data were both acknowledged, and only the first was made (`testing/defects/writes/once_digests_collide.py`).

**Cause.** The digest is an unkeyed XXH3, which is easy to collide.

**Fix.** From format 10, a shard files a key under the SHA-256 of that digest and the whole operation, cut to 128 bits. It looks under the plain digest first, where only an attempt from before the upgrade can be.
Changing the follower's hash would have been simpler. But that hash also picks the key shard, so a retry across the upgrade would have made a second object.

**What is left.** The key itself reaches the shard only through XXH3. A client that crafts two colliding keys for exactly the same command has the second taken for a retry. Formats 8 and 9 keep the bug.

**Tests.** `state::tests::once`, for a collision and for a retry across the upgrade.

**Cost.** Format 10. Every replica hashes each keyed write twice, once to prefetch and once to apply, and looks up two more absent rows.

**Review.** An independent reviewer made nine kinds of keyed write and block on the previous release, and retried them through two followers during a rolling upgrade, the finalisation of format 10, moves of homes and failovers.
All 6,727 acknowledgments of about 1,800 writes agreed with each write's first. Two crafted keys do still collide: `testing/defects/known/crafted_once_keys_collide.py`.
