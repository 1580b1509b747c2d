"""Until format 10 is finalised, only a node's own notes outlast 256 terms, and an earlier release keeps none. A learner that returns after more,
with a lost write from before the oldest change in the feed, keeps its copy, but the shard goes on serving."""

from ignored_story import *

judge(
    "last_copies::a_learner_exposes_an_old_disk_whose_terms_an_earlier_release_has_forgotten",
    "the shard serves without a write that its learner had, and is not named as lost",
)
