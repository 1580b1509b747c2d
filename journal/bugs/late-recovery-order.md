# A late recovery order superseded a history that was already taking writes

**How it showed.** By reading. If two operators chose different copies, a node that was still being rebuilt accepted the slower one's order.

**Cause.** An order was not tied to the history for which it was planned.

**Fix.** A node declines an order whose `above_history` is below its replica's history. A node that has not yet heard of the other recovery [still obeys](late-order-reaches-uninformed-node.md).

**Test.** `an_order_is_declined_if_the_node_has_heard_of_a_later_history_since_the_copy_was_listed`.

**Cost.** None.

**Review.** An independent reviewer checked that the rule cannot block a recovery for good. An empty replica that has only heard of the later history reports it, and accepts an order from a new listing. The test now checks that too.
