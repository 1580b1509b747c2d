"""A list is purged, and its links are added again. A salvage brings back the purge and one link's old row."""

from ignored_story import *

judge(
    "state::tests::purges::a_finished_purge_that_damage_has_brought_back_spares_a_later_link_whose_old_row_is_back",
    "the purge deletes a link that was added after it",
    binary="liana_store",
)
