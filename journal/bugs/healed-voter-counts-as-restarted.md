# A voter that had only been cut off counted as restarted

**Status: fixed.**

**How it showed.** A region was cut off for 45 s, another region's leader died, and the partition healed. Two voters of three ran, and neither had restarted. Yet 23 of 60 writes were still refused 30 s later, and the status asked for an excuse. That broke promise 6.

**Cause.** Every voter starts out recovering, and one of them stops by winning the first election. If those were [the former voters](former-voters-elect.md#the-second-fix), its disk is old after all. So it went back to recovering
when a config showed a move that its log lacked, provided that it had applied nothing of a later term. But a shard's first primary leads for months in that term. Once it is cut off, the controller changes the ranks, which is a move.

**Fix.** [The doubt ends](../../core/consensus/src/recovery/restart.rs) when the winner applies its first entry with a version, which is when the other voters stop recovering too. From then on a fork shows in the versions, and is quarantined.
The old rule had gone by the term because Raft's own first entry has no version.

We first thought of doubting only where the voters had changed, and not their ranks. That still stops a voter which is cut off while another one is replaced.

**What it gives up.** Nothing that we could find. A fork whose clocks are from before the move does not show in its versions, so its primary now takes itself for caught up, as its secondaries always did. The present voters take such a branch for a loss, and refuse.

**Tests.** The stories `a_voter_that_was_only_cut_off_while_its_shard_moved_counts_as_soon_as_it_is_back` and `a_voter_that_was_only_cut_off_while_another_was_replaced_counts_as_soon_as_it_is_back`, the planted defect `lagging-winner-distrusted`,
and a test of processes in `controller.rs`. `the_primary_of_a_fork_with_old_clocks_does_not_help_a_lagging_voter_to_lose_a_write` covers the old clocks.
[The model](../../testing/model-check/src/moves.rs) could not have found this, since its nodes knew whether they had been restored. It now has the code's rule.
