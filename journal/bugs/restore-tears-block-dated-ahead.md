# A restore tore a block that a fast clock had dated

**It is fixed.** No release had it.

**Found by** a review of 4de4cb4b, and then shown on real processes.

**How it showed.** The backup was stopped and the clocks were an hour ahead. A shard that only checked a link decided a block for two others, and a partition held up the parts until the clocks were right again.
A restore of a moment between the parts' arrivals had only the first.

**Cause.** A restore [doubts an origin](restore-before-recovery-has-later-parts.md) that is later than the last sign of its shard, unless the change was made by the moment. The deciding shard had left no row, so the backup saw no gap, and the two parts were judged differently.

**Fix.** A change that was made by the moment counts as a sign of its origin's shard, at the origin's time. That changes nothing unless a clock was wrong by over ten seconds, since no change is otherwise earlier than its origin.

**Test.** `a_block_that_was_decided_while_the_clocks_were_ahead_is_restored_whole`. It restarts the nodes at each step. Running nodes kept the wrong time until a part had arrived, and the backup then rightly had a gap.

**Cost.** None.
