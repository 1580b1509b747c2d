"""Until format 10 is finalised, a shard remembers only 256 terms. A learner that returns after more, with a lost write from before the oldest
change in the feed, keeps its copy, but the shard goes on serving."""

from ignored_story import *

judge(
    "last_copies::a_learner_exposes_an_old_disk_that_an_older_format_and_its_feed_have_both_forgotten",
    "the shard serves without a write that its learner had, and is not named as lost",
)
