# The token of a write that was rolled back got the older value

**How it showed.** A server restarted on an earlier copy of its data. A read with the token of a lost write got the older value, and the lost write's position in the feed was accepted (`testing/defects/known/token_of_lost_write_gets_older_answer.py`).

**Cause.** Versions follow the clock, so the watermark soon passed the token's version. Nothing recorded that the history had never had it.

**Fix.** A shard records the gap in its versions before each new primary's first entry, and its streams tell the followers. A read whose token has an exact entry in a gap gets `UNAVAILABLE`, and such a position gets `TRIMMED`.
A floor is never evidence. No valid token lies in a gap, so a failover refuses nobody. A recovery forgets the gaps, and records none before its own first entry. The shard is not marked as lost, since any user can hold such a token.

**Test.** The story `a_token_and_a_position_of_a_write_that_only_they_remember_are_refused_and_earlier_ones_are_not`, with the planted defect `skipped-versions-forgotten`.

**Cost.** Format 10: a row and a stream event. A user with such a token cannot read that shard until the token is dropped.

**Review.** After a rolling upgrade, five moves of homes and five failovers, an independent reviewer tried 1,134 reads with earlier tokens and 896 earlier positions, and none was refused.

**Found later.**

- [A valid token was refused after a lagging replica had sent its terms](valid-token-refused-after-lagging-terms.md)
- [A later write, a fast clock or 256 restarts let the token of a lost write pass](later-write-hides-lost-token.md)
