"""A key shard has placed an add with ONCE on another shard, and is then recovered from a copy that lacks its keys."""

from ignored_story import *

judge(
    "state::tests::once::a_retry_follows_its_first_attempt_after_a_recovery_that_has_lost_the_placement",
    "the retry is placed on another shard than its first attempt, so both can be made",
    binary="liana_store",
)
