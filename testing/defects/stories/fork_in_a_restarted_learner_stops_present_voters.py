"""Former voters have forked, and their learner restarts before the heal. Its copy could as well hold lost writes."""

from ignored_story import *

judge(
    "outdated_configs::a_learner_that_has_followed_a_fork_and_restarted_does_not_stop_the_present_voters",
    "the present voters refuse, although they have lost nothing",
)
