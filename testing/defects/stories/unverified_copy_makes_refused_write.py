"""The end of a log holds a put with IFVERSION 0, which was refused. A salvage has lost that object, and the feed."""

from ignored_story import *

judge(
    "store::recover::tests::a_refused_write_is_not_made_although_an_unverified_copy_lacks_its_object_and_its_feed",
    "a recovery makes a write that had been refused",
    binary="liana_store",
)
