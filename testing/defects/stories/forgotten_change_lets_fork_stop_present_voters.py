"""The voters change four more times before a fork is seen. The config must still have the change that the fork ignores, or the
present voters take it for a loss."""

from ignored_story import *

judge(
    "outdated_configs::a_fork_does_not_stop_the_present_voters_however_often_they_have_changed_since",
    "the present voters refuse",
)
