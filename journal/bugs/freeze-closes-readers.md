# A follower that woke from a freeze closed its readers' connections too

It was found after [an earlier fix](frozen-follower-repeats-once-write.md). That fix closes connections after a freeze.

It closed every connection, also those that only read. `a_paused_follower_costs_its_leader_bounded_memory_and_catches_up_when_it_resumes` then failed whenever a busy machine
stretched its pause beyond 30 s. A late read is harmless, so only a write now closes the connection.

**Cost.** None.
