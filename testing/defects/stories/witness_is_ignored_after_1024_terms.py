"""A sole voter goes back to an old disk while its learner is down, and then has 1,100 terms. The learner returns with a write that the voter
has lost. Its copy is kept, but its term is forgotten, so nothing is compared, and the shard goes on serving."""

from ignored_story import *

judge(
    "last_copies::a_learner_exposes_an_old_disk_after_more_terms_than_are_remembered",
    "the shard serves without a write that its learner had, and is not named as lost",
)
