"""Until format 10 is finalised, a shard remembers only 256 terms. A learner that returns after more, with a write that the voter has lost,
must stop the shard all the same."""

from ignored_story import *

judge(
    "last_copies::a_learner_exposes_an_old_disk_after_more_terms_than_an_older_format_remembers",
    "the shard serves without a write that its learner had, and is not named as lost",
)
