# A forgotten leader that returns cannot help its shard to a majority

**This is open.** Found by a review of the limits in the manual.

**How it shows.** With `--forget-after`, one of three leaders is cut off and forgotten. Another then dies, and the first returns. Two of three leaders run on intact disks, and writes are still refused after a minute.

**Cause.** [Its vote has lapsed](../forgetting.md), which leaves two voters. To give the vote back is a change of members, which needs both.

**No fix has been tried.** A change of members without a majority could give the shard two primaries. The setting is off by default.

**Expected failure.** `a_forgotten_leader_that_returns_makes_a_majority_with_one_of_the_two_voters`.
