"""A large link that has lost a side is retyped, and its data is replaced. The primary hands over, and both its machine and the follower's
are then suspended three times for a second, with their steady clocks stopped."""

from ignored_story import *

judge(
    "blocks::a_former_primary_that_was_briefly_suspended_with_its_follower_acknowledges_no_one_sided_retype",
    "the retype is acknowledged while its link lacks a side",
)
