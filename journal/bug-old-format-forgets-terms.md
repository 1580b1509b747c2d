# Before format 10, a witness that was older than 256 terms and the feed was ignored

Fixed on nodes of this release, except after a snapshot. The script is `stories/old_format_ignores_witness_older_than_feed.py`.

**How it showed.** A sole voter went back to an old disk, had 300 terms, and trimmed its feed. Its learner returned with a lost write and kept that copy, but the shard went on serving.

**Cause.** The state of these formats [remembers 256 terms](bug-old-witness-overwritten.md), and may store no more.

**Fix.** Each node [notes a term when its failover log forgets it](../core/store/src/state/ended_terms.rs), with its nonce and its range of versions, [beside its copy's log](bug-old-format-restart-forgets-numbers.md).
A note is true by itself, so a gap in the notes only leaves a position forgotten. They judge a follower's position too, and go on after format 10 is finalised, for the terms that ended before.

**Tests.** `a_learner_exposes_an_old_disk_that_an_older_format_and_its_feed_have_both_forgotten`, which failed without the fix, and `the_notes_of_forgotten_terms_show_no_loss_to_a_learner_that_has_only_missed_them`.
The older stories of forgotten terms now delete the notes, so that they still test the rows of format 10, the feed and the quarantine.

**Cost.** About 50 bytes on the disk for each election beyond those that are remembered, until the copy is replaced.

## What is left

Every replica may lack the note, because the previous release forgot the term, or because all were rebuilt from snapshots since (`stories/old_format_without_notes_ignores_old_witness.py`).
In one execution a healthy learner is away for 300 terms. In the other the voter first loses the learner's last write. In both, the item is then written again, and the feed is trimmed. The learner has a nonce that the voter does not know,
and a version below all that it remembers, and the voter's disk is the same. To refuse both would let one healthy replica stop its shard.
Where the item has not been written again, a comparison of the two copies could tell, and is not made. The copy is kept in either case.
