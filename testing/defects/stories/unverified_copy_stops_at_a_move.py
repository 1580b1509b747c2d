"""An unverified copy lacks a list, and its log ends with a delivery of moves out of that list and a block's part."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::moves_out_of_a_list_that_an_unverified_copy_lacks_do_not_cost_the_rows_behind_them",
    "the block's object is lost",
    binary="liana_store",
)
