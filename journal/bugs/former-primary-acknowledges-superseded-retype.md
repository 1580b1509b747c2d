# A former primary acknowledged a retype while its link lacked a side

**It is fixed.** This rule failed if two steady clocks stopped briefly, so format 11 has [one without a clock](suspended-former-primary-acknowledges-retype.md).

**How it showed.** A recovery had lost one side of a large link. It was retyped, and a `LINK.ADD` replaced its data. The primary could not reach the other shard, and handed its own over.
When it reached that shard again, it acknowledged the retype, and a `FRESH` read of the new inverse list was empty.

**Cause.** The successor had sent [the move without the link](retype-after-loss-ends-unknown.md), and gave up only [the replies that it held itself](retry-of-superseded-retype-acknowledged.md). The former primary saw an ordinary confirmation.

**Fix.** A move's data [is given up](../../core/leader/src/outbox/channel.rs) only by a replica that has been the primary for 5 s. By then no follower waits for an earlier primary.
A deposed primary that does not know it may still do so, but every reply of its successor lies behind the row that sets the link right.

**Rejected.** To tell the former primary would not work in a partition. To let no former primary acknowledge a move would fail large retypes in every ordinary handover.

**Test.** The story `a_former_primary_does_not_acknowledge_a_retype_while_its_link_lacks_a_side`, which failed without the fix.

**Cost.** In the first 5 s of a primary, such a move holds up its outbox, so other links between those two shards can end in `UNKNOWN`. No message changes.
The rule counts on the follower's timeout of a write, or the former primary's of a reply.

**Review.** Two more stories pause both across those 5 s, with their steady clocks running or stopped. The retype ends in `UNKNOWN`, since both drop their connections when they resume.
Shorter suspensions of the follower alone [still showed it after a late apply](late-apply-acknowledges-superseded-retype.md), which is fixed.
