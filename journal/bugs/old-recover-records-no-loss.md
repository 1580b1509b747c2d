# The last release's `liana recover` recorded no loss in format 12

**It is fixed.** A review suspected it, and the program of 0404238f showed it against a cluster of 1c1d8044.

**How it showed.** The old `liana recover` gave up a disk, and exited with 0. `NX` then added 207 of 800 links that `FRESH` had just shown.

**Cause.** It is the command that [records the loss](nx-misjudges-one-sided-link.md), and that asks for [the skip of epochs](recovered-catalog-reuses-epochs.md). A leader took an order without those remedies for one that needs none.

**Fix.** From format 12 on, a leader [declines such an order](../../server/node/src/leader/orders.rs). The old command fails, and says that the leader may run another version.

**Test.** `the_last_releases_order_to_recover_is_declined_once_format_12_is_finalised`, which fails with the program of 1c1d8044.

**Cost.** The old `liana recover --restored` still stops the shards first, and the new one must then recover them.

The old `liana check --repair` repairs the links, but does not clear the record. That is safe: the 207 adds stayed refused, with an error that asks for a repair.
