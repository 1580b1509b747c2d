# A moving shard stayed stopped, and was not called lost

**How it showed.** A moving shard was recovered while one of its learners was down. The recovered copy was lost just after its peers had joined the new history, while they were still empty. The shard then refused for ever,
but the status did not call it lost, and so advised no recovery.

**Cause.** An empty replica [calls a moving shard lost only if no holder may be intact](moving-shard-called-lost.md). It ignored the learner's status, which named the earlier history, and took that silence for a sign of an intact copy.
The learner in turn ignored the empty replicas, since only a peer that has some of a history can show that it is no fork. Each waited for the other.

**Fix.** A peer whose status names an earlier history is not intact in this one. To make the learner follow empty replicas instead would let a recovery among former voters quarantine the present voters' copies.

**Test.** `a_moving_shard_is_called_lost_if_its_only_intact_holder_is_in_an_earlier_history`, which goes on to recover from the learner. It fails with the planted defect `earlier-history-counts-as-intact`.

**Cost.** None. No format changes.
