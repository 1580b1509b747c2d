"""Lost packets delay a follower's stream from its own region's leader by three seconds, and the region is cut off meanwhile.
A client then reads 40 objects that are not cached."""

from ignored_story import *

judge(
    "stale_followers::a_region_that_is_cut_off_answers_a_wide_read_once_its_own_late_stream_has_arrived",
    "items are refused two seconds after the stream has arrived",
)
