# One cut-off follower failed plans through a proxy

**Who found it.** The recorder's profile `proxy`, with seed 9108: one of 18,993 reads beside a lost follower.

**How it showed.** A plan of four rounds was sent behind a write, 0.24 s after one of three followers was cut off. Its last round got `UNAVAILABLE` after 4.8 s.

**The cause.** A follower that is cut off still gets reads, since it can answer its hits. A miss that is not hedged waits there for a second before another is asked, and each round paid that again.
The write had taken 1.9 s of the plan's time. Five such rounds need no write to fail.

**The fix.** Once a second follower has answered a part on which the first has sat for a second, the plan's later rounds avoid the first, as [a deep pipeline does](proxy-cut-follower-fails-pipeline.md).

**The test.** `a_plan_waits_only_once_for_a_follower_that_is_cut_off_from_the_leaders`.

**What is left.** The plan still loses one second, besides its wait for the writes before it. Liana's clients, which send a plan to one follower, were not tried in this way.
