"""A recovery has lost one side of many large links, which are then retyped twice in a row. The outbox stops once for each of them."""

from ignored_story import *

judge(
    "blocks::many_retypes_whose_data_is_gone_from_both_shards_hold_up_no_later_write",
    "a later link between the two shards ends in UNKNOWN",
)
