# A new connection makes a primary lose the election that begins its era

**Status: fixed.** The test is `handovers::a_learner_that_keeps_reconnecting_does_not_make_a_primary_lose_the_election_that_begins_its_era`.

**How it shows.** In seed 171020518, a leader was being replaced and nothing had failed. A shard had no primary for over 1.3 s, and a link's deletion got `UNAVAILABLE` at once, since the shard of an inverse may lack a route for only a second.
Nothing is lost.

**Cause.** A new connection makes a primary [doubt its own uncommitted proposals](../../core/consensus/src/recovery/own_proposals.rs), until a later entry is committed. To begin an era, it waits for its commands, but not for an empty entry.
If that is the first entry since the connection, it campaigns while in doubt, and drops each vote because that voter has not compared the entry. An ordinary election compares them during its pre-vote, but a handover has none.
The votes are not asked for again, so the shard waits for an election timeout.

**Fix.** The primary waits until its whole log is committed before it begins an era, so it has nothing to doubt. The log is closed meanwhile, so that takes a round trip at most.
In the story, the shard had no primary for 1.76 s without the fix, and for 0.3 s with it.
