"""Two operators recover one shard. The slower one's order reaches a leader that is cut off, and has not heard of the other recovery."""

from ignored_story import *

judge(
    "recovery::a_late_order_does_not_supersede_a_recovery_that_has_acknowledged_writes",
    "a write that the first recovery had acknowledged is gone",
)
