# The delete of a one-sided link answered 0, although it changed a list

It was found after [an earlier fix](delete-spares-one-sided-link.md).

The reply was still that of the ordering side, so the delete of such a link answered 0, although it changed a list. Now the other shard says whether it removed a link, in the top bit of the version
that it returns, and remembers that under the write's `ONCE` key. The result is 1 if either side was found, as it is when both lie on one shard. The test is `a_delete_that_finds_its_link_only_on_the_destination_answers_1_and_so_does_its_retry`,
and the simulator's model predicts the same. A delete that finds nothing now costs the other shard a key's row, and ends in `UNKNOWN` if that shard's answer is lost.
