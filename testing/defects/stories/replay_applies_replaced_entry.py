"""A salvage loses a copy's failover log and the only entry of a term, and brings back the write that this entry had replaced."""

from ignored_story import *

judge(
    "store::recover::tests::a_replaced_entry_is_not_replayed_although_the_failover_log_is_lost",
    "a recovery applies a write that was never committed",
    binary="liana_store",
)
