# The retry of a retype was acknowledged while its link lacked a side

**It is fixed.**

**How it showed.** A recovery had lost one side of a large link. It was retyped, the retype was retried with its `ONCE` key, and a `LINK.ADD` then replaced the data. The retry was acknowledged, and a `FRESH` read of the new inverse list was empty.

**Cause.** [Such a move only removes the old link](retype-after-loss-ends-unknown.md), and its own reply becomes `UNKNOWN`. The retry's empty row lay between the move and the add, and was confirmed like any other.

**Fix.** The retries that wait behind such a move get `UNKNOWN` too. One that arrives later lies behind the row that sets the link right.

**Test.** The story `the_retry_of_a_retype_is_not_acknowledged_while_its_link_lacks_a_side`, which failed without the fix.

**Cost.** An empty row does not name its link, so other links' retries that wait at that moment get `UNKNOWN` as well.

**Review.** By reading, the retry of a block waits for the same kind of row and is covered, no retry can be confirmed before the move, and one that is applied later lies behind the row that replaced the data.
But only the sender's own replies were given up, so [a former primary acknowledged such a retype](former-primary-acknowledges-superseded-retype.md).

**Further review.** In 80 stories, the retry of a retype or of its block came at each place among the other writes, with gaps of 1 to 45 ms. Six retries were acknowledged, and each time the link had both sides.
