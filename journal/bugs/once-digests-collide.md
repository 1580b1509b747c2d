# Two different commands could share a `ONCE` digest, and the second was dropped

**How it showed.** Two `OBJ.PUT`s with one key and crafted data were both acknowledged, and only the first was made (`testing/defects/writes/once_digests_collide.py`).

**Cause.** The digest is an unkeyed XXH3, which is easy to collide.

**Fix.** From format 10, a shard files a key under the SHA-256 of that digest and the whole operation, cut to 128 bits. It looks under the plain digest first, where only an attempt from before the upgrade can be.
Changing the follower's hash would have been simpler. But that hash also picks the key shard, so a retry across the upgrade would have made a second object.

That left the key itself to XXH3, so two crafted keys collided for the same command (`testing/defects/known/crafted_once_keys_collide.py`). The follower now also sends a SHA-256 of the key and of `HOME` or `NEAR`, which goes into the shard's hash.
A shard of format 10 turns away a keyed write that lacks it, because it could not find an attempt that had it. The follower sends that write again once it has heard of the format.

**What is left.** Formats 8 and 9 keep the bug.

**Tests.** `state::tests::once`, for colliding commands, for colliding keys, and for a retry across the upgrade.

**Cost.** Format 10. Every replica hashes each keyed write twice, once to prefetch and once to apply, and looks up two more absent rows. The follower hashes the key, and the log has 15 more bytes.
While the upgrade is finalised, keyed writes wait for a moment, and one that a later write of its connection overtakes gets `UNAVAILABLE`.

**Review.** An independent reviewer made nine kinds of keyed write and block on the previous release, and retried them through two followers during a rolling upgrade, the finalisation of format 10, moves of homes and failovers.
All 6,727 acknowledgments of about 1,800 writes agreed with each write's first.

**Review.** With the key hashes, eight kinds of keyed write and block were retried through two followers during a rolling upgrade, the finalisation and failovers. All 2,019 acknowledgments of 978 writes agreed with each write's first.

**Further review.** The edits to the older unit tests only give their keys a hash. No assertion changed, and the golden rows of formats 8 and 9 still have none.
