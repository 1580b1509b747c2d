"""The former voters are restored with the clocks that they had when they were copied. Their fork's versions are below the one at the
move, so the present voters take it for a loss."""

from ignored_story import *

judge(
    "outdated_configs::a_fork_whose_clocks_are_from_before_the_move_does_not_stop_the_present_voters",
    "the present voters refuse",
)
