# A former primary that applied a retype late acknowledged it while its link lacked a side

**It is fixed**, unless [the former primary's steady clock stops too](bug-suspended-former-primary-acknowledges-retype.md).

**How it showed.** As in [the first such bug](bug-former-primary-acknowledges-superseded-retype.md), but a slow disk made the primary apply the retype a second after its successor's election.
The follower's machine was suspended three times for a second, so it still waited when the successor gave the move's data up. The retype was acknowledged, and a `FRESH` read of the new inverse list was empty.
A pause in which the follower's clock ran did not show it in 35 timings.

**Cause.** The successor waits 5 s from its election, but the former primary held a reply for 5 s from its own apply, which can be later.

**Fix.** A confirmation [acknowledges a move, or what may be its retry](../core/leader/src/outbox/channel.rs), only within 5 s of the write's append to the log. That comes before every successor's election.

**Test.** The story `a_former_primary_that_applied_a_retype_late_does_not_acknowledge_it_to_a_suspended_follower`, which failed without the fix.

**Cost.** None, since a follower whose clock runs has answered `UNKNOWN` by then. No message changes.
