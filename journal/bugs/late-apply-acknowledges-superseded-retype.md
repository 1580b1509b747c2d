# A former primary that applied a retype late acknowledged it while its link lacked a side

**It is fixed**, unless [the former primary's steady clock stops too](suspended-former-primary-acknowledges-retype.md).

**How it showed.** As in [the first such bug](former-primary-acknowledges-superseded-retype.md), but a slow disk made the primary apply the retype a second after its successor's election.
The follower's machine was suspended three times for a second, so it still waited when the successor gave the move's data up. The retype was acknowledged, and a `FRESH` read of the new inverse list was empty.
A pause in which the follower's clock ran did not show it in 35 timings.

**Cause.** The successor waits 5 s from its election, but the former primary held a reply for 5 s from its own apply, which can be later.

**Fix.** A confirmation [acknowledges a move, or what may be its retry](../../core/leader/src/outbox/channel.rs), only within 5 s of the write's append to the log. That comes before every successor's election.

**Test.** The story `a_former_primary_that_applied_a_retype_late_does_not_acknowledge_it_to_a_suspended_follower`, which failed without the fix.

**Cost.** None, since a follower whose clock runs has answered `UNKNOWN` by then. No message changes.

**Review.** Nothing was found. A retype and a block with one were each sent five times with `ONCE`, in formats 8 to 10, with round trips up to 600 ms and syncs up to 1.4 s, across a handover, a failover, a partition and a pause.
The new rule applied 26 times, and all 1,800 replies had the same codes as without it. It adds one time to each batch and held reply, and no map. The story failed without the fix.
