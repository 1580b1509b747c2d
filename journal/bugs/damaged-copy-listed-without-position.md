# The furthest copy was listed as the least advanced, if its position was unreadable

**Status: fixed**, from format 10 on, which keeps a second copy of the position.

**How it showed.** Damage seeds 141000657 and 141003649 ended with "the best copy is gone". The copy was still on its disk, but `liana recover` listed it at position 0, and so would have recommended an older one.

**Cause.** The listing read the second position only if [the whole log](recovery-trusts-damaged-log.md) could be replayed. That was so just after the damage, and then ceased.
In the first seed the replica trimmed its log in the tick before it was quarantined. In the second, the log's own damage was found later.

**Fix.** [The listing](../../core/store/src/copies/report.rs) always falls back on the second position. So the copy ranks by what it has applied, other copies are shown to lack its writes, and the new history starts above it.
A copy with no readable row ranks only as far as its log takes it, and is [shown to lack](../../tools/admin/src/recover/ranking.rs) the rest.

**Tests.** The stories `a_copy_that_cannot_be_replayed_is_listed_with_its_second_position` and `a_copy_without_a_readable_row_ends_where_its_log_can_take_it`, the tool's
`a_copy_whose_log_cannot_take_it_back_to_its_position_lacks_the_writes_up_to_there`, and both seeds failed without the fix.

**Cost.** None.

**What remains.** A replica goes on trimming its log until the tick after its damage is found, as it does for all the time before. The end of the log is not applied from the second position, which is only a lower bound.

**Review.** The change was read, and found sound. A copy with a position and few readable rows now ranks as one with a readable position always has: behind an intact copy that is less than a minute older, and with its unreadable ranges listed.
