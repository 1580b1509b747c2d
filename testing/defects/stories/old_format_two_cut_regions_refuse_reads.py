"""Until format 10 is finalised, a restarted replica that may not answer gives its newer writes to nobody.
If its region is cut off together with one that has missed them, that one's follower refuses the shard until the heal."""

from ignored_story import *

judge(
    "stale_followers::of_two_regions_of_an_older_format_that_are_cut_off_together_the_one_that_is_behind_answers",
    "the region that is behind refuses reads with OVERLOADED",
)
