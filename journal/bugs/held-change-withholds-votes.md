# A leader that returned during a held change got no votes

**How it showed.** It was a known issue. While a change that was recorded with `--no-wait` had not been resumed, a leader that came back stayed a learner.

**Cause.** A hold stopped every move but a repair. The planner could not tell the return of a vote from a step of the held change: the end of a drain looks just the same.

**Fix.** From format 12, the config lists the leaders that have returned during the hold. Each gets the votes and first ranks that it has in the final placement, among the replicas that the shard has now. Nothing else of that placement begins.

**Test.** The story `a_leader_that_returns_gets_its_votes_back_while_a_change_is_held`, which was an expected failure.

**Cost and limits.** If the held change itself promotes that leader, that part of it is made early. Balancing still waits, so a leader whose replicas were rebuilt elsewhere stays empty until the change is resumed.
