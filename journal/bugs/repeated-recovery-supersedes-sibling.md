# A recovery that was repeated out of reach superseded a sibling with writes

**Status: fixed.** [A rarer form](#a-branch-that-is-recovered-twice) lasted until format 13.

**Found by** an audit of the journal, which had [admitted it](../two-branches.md#siblings), while the fault model said that the operator chooses. It was then shown in the simulator, and not on real processes.

**How it showed.** One operator recovered a lost shard, which then took a write. Another, in a region that was cut off, recovered it too. No voter could join that history, so after a restart of its leader the command had to be run again.
At the heal, the second history superseded the first. The write was left in a quarantined copy, and nothing refused.

**Cause.** A history's id counts its recoveries, and one that counts more is taken to have known of the other. Each repetition counted.

**Fix.** [A recovery from a history that no voter has joined does not count](../../core/store/src/replica/recovery/siblings.rs), unless its operator was shown a sibling. Such a history has made no change, so its successor can have its lane.

**Tests.** `a_recovery_that_is_repeated_out_of_reach_does_not_supersede_a_sibling_with_writes`, which failed before, and the planted defect `repeated-recovery-counts`. `an_operator_who_sees_both_siblings_may_choose_the_one_that_no_voter_has_joined` covers the exception.

**Cost.** None, and no format changes.

## A branch that is recovered twice

Both siblings get a majority, which takes a voter that is wiped in between. One of them is then lost and recovered again, while every copy of the other stays out of reach. It counts more, and supersedes the other, whose copies are quarantined.
Its operator has by then twice accepted the loss of whatever only the absent leaders have. But neither of them was shown the other branch.

**Fix.** Each history [lists those that its operator saw](../config-lineage.md#siblings), and supersedes no other, except the shard's first. `liana recover` compares the copies by the same lists.

**Tests.** `a_branch_that_is_recovered_twice_does_not_supersede_a_sibling_that_no_operator_has_seen`, as a story and on real processes, and the planted defect `unseen-history-superseded`. [The model](../../testing/model-check/src/siblings.rs) finds the loss with counts, and none with lists.

**Cost.** A replica of a recovered history that no later operator has seen stops its shard when it returns, even if that history has no write.
