# A retype whose data was gone removed, for a moment, the link that it replaced

**It is fixed.** Moves exist only from format 10 on.

**How it showed.** A recovery had lost one side of a large link. It was retyped onto a link that both shards had, and a `LINK.ADD` at once replaced its data.
Until that add reached the other shard, a `FRESH` read of the inverse list was empty, although an acknowledged write had made that link and nobody had deleted it.

**Cause.** [A move without its data](retype-after-loss-ends-unknown.md) was meant to remove only the old link. But it removed the link from the new list too.

**Fix.** Such a move [leaves the new list alone](../../core/state/src/moves.rs). The row that has replaced the data sets it right, as before.

**Test.** The story `a_retype_whose_data_is_gone_does_not_remove_the_link_that_it_replaces`, which failed without the fix.

**Cost.** None.

**Review.** The link that stays must still go if its data was deleted or retyped again, also after the source has restarted. `a_link_that_a_retype_without_its_data_has_replaced_does_not_stay` shows that it does.
