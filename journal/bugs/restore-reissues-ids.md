# A restored cluster handed out the old cluster's ids

**How it showed.** 84 of a restored cluster's first 200 ids had belonged to other objects, so a cookie could come to name another person's account.

**Cause.** The restore reserved only the ids that had been handed out by the time of the backup.

**Fix.** It uses the rule of `liana recover`: the ids continue from the clock in microseconds. It takes the latest of the command's clock, the cluster's and the backup's.

**Test.** `a_restored_cluster_neither_hands_out_the_old_ids_nor_accepts_the_old_feed_positions`.

**Cost.** New ids start near 1.8 × 10¹⁵, which JavaScript still holds exactly.

**Review.** A reviewer restored one backup twice, with a flood of new ids in between, and found that [ids could outrun the clock](ids-outrun-the-clock.md).
