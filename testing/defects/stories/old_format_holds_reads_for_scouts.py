"""Until format 10 is finalised, a follower of a large cluster cannot learn how far other regions are without asking each leader in turn.
If two regions are cut off together and cannot elect a primary, it refuses the shards that wait for a turn."""

from ignored_story import *

judge(
    "large_clusters::a_follower_of_an_older_format_holds_no_reads_while_its_many_shards_have_no_primary",
    "a follower that has missed nothing refuses reads with OVERLOADED",
)
