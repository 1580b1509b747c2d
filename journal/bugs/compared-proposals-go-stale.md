# A restarted primary compared its proposals only once with each peer

Fixed in format 10.

**How it showed.** In a story, [a resumed primary](resumed-primary-reuses-log-position.md) restarted, and met a voter that lacked the committed entry. That voter then caught up from the third, became the primary, and appended after the wrong entry. The copies differed from then on.

**Cause.** The answer "no difference" was taken to hold for good, although it only meant that the peer had nothing there yet.

**Fix.** [The answer names the index](../../core/consensus/src/recovery/own_proposals.rs) up to which the logs agree. An append, a commit index or a snapshot that matches a later proposal makes the replica ask again, and so does each pre-vote that it is granted.

**Test.** The story `a_resumed_primary_compares_its_entries_again_with_a_peer_that_has_caught_up_since`, which failed before.

**Cost.** A few more small messages while the proposals are in doubt.
