# A region that was cut off refused an object that its reader had seen absent

**Found by** a review of the fallback, as an expected failure.

**How it showed.** A connection wrote and deleted an object, and later found it absent through another region. After a fallback it was refused the object, although the local replica had the deletion. So was any reader that had seen another client's deletion which the replica lacked.

**Cause.** An absence has no version, so the connection recorded the shard's watermark, which the replica had not reached. Only the connection's own deletion counted as a known state.

**Fix.** An absence that came from the stream [was true at exactly that watermark](../../core/follower/src/fallback/seen_versions.rs), so the follower gives the same answer again. A hedge's absence does not count, since its version is only an upper bound.

**Tests.** `after_a_fallback_an_object_that_its_reader_had_deleted_before_the_fault_is_answered`. Three tests that expected the refusal now expect nil.

**Cost.** None.
