# `liana recover` listed whole blocks as left in part

**Status: fixed.**

**Who found it.** An independent test of the operator's tools.

**How it showed.** In [the reproduction](../../testing/defects/blocks/recover_lists_whole_blocks_as_torn.py), clients rewrite links during a recovery that loses nothing. Between 52 and 129 of 300 whole blocks were listed.

**Cause.** The command [compared each link with its inverse](recovery-omits-block-with-deleted-link.md) by two reads of the present state, and blamed every block of a link whose sides differed.

**Fix.** That comparison is gone. It was there because the repair undid a delete that one side had lost, and the repair now [completes it](repair-revives-link-whose-delete-survives.md). The list comes from the feeds and the cursors alone, which later writes do not change.
If another shard still awaits an earlier repair, the command says that it cannot tell.

**Not chosen.** To skip the links that were written since the recovery would have kept a race with the writes in flight.

**Tests.** `a_block_that_has_changed_a_link_on_a_recovered_shard_is_completed_by_the_repair` demands that no block is listed for its inverse alone. The script covers the race.

**Cost.** None. The command saves a pass over the feeds, and two reads for each link.
