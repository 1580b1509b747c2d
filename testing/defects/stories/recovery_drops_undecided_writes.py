"""A recovery leaves out acknowledged writes that a lost row might have refused, and the new objects behind such a block."""

from ignored_story import *

judge(
    "state::tests::lost_rows::acknowledged_writes_are_kept_although_a_lost_range_might_have_refused_one",
    "a recovery loses acknowledged writes to items that the copy had not lost",
    binary="liana_store",
)
