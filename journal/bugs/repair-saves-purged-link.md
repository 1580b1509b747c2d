# `liana check --repair` saved a link from a purge

**It is fixed** from format 10 on. With `--no-other-writers`, let the purges finish first.

**How it showed.** A list with a one-sided link was cleared, and the repair ran before the purge had reached that link. Both sides of the link then stayed for good.

**Cause.** A repair adds the link again, and a purge spares every link that has been added since it began. No [watch](tools-overwrite-a-clients-link.md) ends, since a purge writes nothing until it gets there.

**Fix.** In a repair, a side that exists keeps the version by which purges judge it. Skipping the doomed links in the tool would have missed a purge that begins after it has looked.

**Test.** `a_repair_does_not_save_a_link_from_a_purge_that_has_yet_to_delete_it` fails without the fix on either shard.

**Cost.** A kind of outbox row in format 10.

**Review.** The fix was read, and nothing was found. No new fault was staged.
