# The status counted a replica that was leaving in place of a missing one

- **How it showed.** In damage seed 101005300 at 640513e4, the status gave a moving shard six current replicas of five. The simulator then took an ordinary handover for a shard without a primary.
  With five of five, the same count would call a shard healthy although one of the replicas that it should have is behind.
- **Cause.** The status counted every current replica, also one that is kept only until the move ends.
- **Fix.** A replica reports that it is leaving, and is then not counted.
- **Test.** `a_replica_that_is_leaving_does_not_stand_in_for_one_that_is_missing`, which failed without the fix. The seed passes with it.
- **Cost.** One more field in a node's report. A node of the last release does not send it, and its replicas are counted as before.

**Review.** An independent reviewer read the count with a primary that is leaving, a recovered voter that the config does not name, and the last release's reports, and found no fault. A leader that has yet to adopt the config is counted as before until it does.

**Review.** That test sets the flag by hand, and the leader's unit tests passed with a leader that never sets it. The story `the_status_counts_no_replica_that_is_leaving_in_place_of_one_that_is_down` fails then.
