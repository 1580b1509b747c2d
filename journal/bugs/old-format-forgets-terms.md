# Before format 10, a witness that is older than 256 terms and the feed is ignored

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test. The test is `last_copies::a_learner_exposes_an_old_disk_that_an_older_format_and_its_feed_have_both_forgotten`.

**How it shows.** A sole voter goes back to an old disk, has 300 terms, and trims its feed. Its learner returns with a lost write and keeps that copy, but the shard goes on serving.

**Cause.** The state of these formats [remembers 256 terms](old-witness-overwritten.md).

**An attempt that was undone.** In 4b91a799, each node noted a term beside its copy's log when its failover log forgot it. The script then passed, at about 50 bytes for each election.
It could not judge a term that a2adec98 had forgotten, or one from before a snapshot, since the notes were in none. It was undone because it changed what formats 8 and 9 store, and every such change belongs in format 10.

Format 10 has a replicated row for each term, so no part of the notes was kept. They would add only the terms from before it was finalised, which needs every node to answer, for a witness that then stays away for 1,024 terms.
