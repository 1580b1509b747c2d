# A follower that knew of its removal answered with old data while it stopped

**How it showed.** A follower was removed while it was paused. When it woke it learned so, but gave old values over HTTP until 5.7 s after the heal (`removed_follower_answers_while_it_stops`).

**Cause.** A graceful stop takes up to five seconds if writes are waiting, and new HTTP connections are served meanwhile. No leader streams to a removed follower, so its cache could never become current.

**Fix.** Once its config has removed it, a follower answers only from a shard whose watermark is at most 1.5 s old. Any other read gets `UNAVAILABLE` at once. The rule is in the session, so it holds for RESP and HTTP.

**Not chosen.** Refusing every read would fail those that an ordinary removal lets finish from a current cache.

**Test.** The story `a_follower_that_has_learned_of_its_removal_refuses_reads_that_its_cache_could_answer`.

**Cost.** A removed follower that takes more than 1.5 s to stop refuses reads for the rest of that time. No format changes.

**Review.** An independent reviewer read the change and found no fault. The script held again, with the last old value 0.07 s after the heal.
