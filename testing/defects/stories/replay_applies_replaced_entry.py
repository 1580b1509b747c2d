"""A salvage loses the only entry of a term and every record of that term, and brings back the write that this entry had replaced."""

from ignored_story import *

judge(
    "store::recover::tests::a_replaced_entry_is_not_replayed_although_every_record_of_its_term_is_lost",
    "a recovery applies a write that was never committed",
    binary="liana_store",
)
