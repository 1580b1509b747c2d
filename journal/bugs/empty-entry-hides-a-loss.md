# A shard that forked by one empty entry hung, and was not called lost

**Status: fixed.**

**How it showed.** Damage seed 430005184 at eb644e75. Two of three voters went back to disks that lacked exactly one entry. They began a new term, whose empty entry took that entry's index. The third voter and a learner had applied the lost entry,
and rejected every later one. So the shard committed nothing more, every replica stayed `Behind` or `Recovering`, and `liana status` did not name it as lost, although all four knew both positions.

**Cause.** A new term's empty entry has no nonce, so the forked replicas still had the old primary's. A later version with that same nonce counted as still to come. The next entry would have shown the divergence, but it could never be committed.

**Fix.** A replica that has applied an entry of a later term has diverged from any position of an earlier term that it has not reached. The shard now refuses until `liana recover`.

**Tests.** `the_empty_entry_of_a_new_term_finishes_the_term_before_it`, and that seed. It has not been reproduced on real processes.
