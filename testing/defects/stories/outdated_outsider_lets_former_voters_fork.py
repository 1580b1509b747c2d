"""Two regions are restored together as whole machines from before a change of voters, and are cut off from the third. Each takes
the other's word that nothing has moved, so the former voters elect a primary and acknowledge a write that the cluster never gets."""

from ignored_story import *

judge(
    "outdated_configs::two_regions_that_are_restored_together_take_no_writes_while_they_are_cut_off",
    "the former voters acknowledged a write",
)
