# A recovery did not list a block that had deleted or changed a link

**Status: fixed.**

**How it showed.** In an independent test, 20 blocks each put an object and deleted a link whose other side was on a leader that then lost them. `liana recover` listed 11. After `liana check --repair`, all 20 had their object and their link.

**Cause.** The search followed a block's parts. An inverse write is none: the shard that orders the link sends it afterwards, with no origin. A repair completes a link that has one side, which mends a lost add, but undoes a delete.

**Fix.** The command reads both sides of each link that a block has written, if its inverse is on a recovered shard, and lists the block if that inverse exists and differs. That takes one more pass over the feeds, and a read for each such link. If several blocks have written the same link, all are listed.
Our first fix (08c3f8aa) looked only at deletes. A second test then found 6 of 20 blocks unlisted that had given a link new data at its old time.

**Since.** That comparison [listed whole blocks](recovery-lists-whole-blocks.md), and is gone. The repair now [completes such a block](repair-revives-link-whose-delete-survives.md).

**Test.** `a_block_that_has_deleted_a_link_on_a_recovered_shard_is_completed_by_the_repair`, and `…_changed_a_link_…`.
