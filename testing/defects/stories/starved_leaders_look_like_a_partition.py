"""A region that has missed a write is connected again, while the other regions' leaders get no CPU."""

from ignored_story import *

judge(
    "stale_followers::a_follower_does_not_serve_its_stale_copy_after_a_heal_while_remote_leaders_get_no_cpu",
    "its follower serves the stale copy 6 s after the heal",
)
