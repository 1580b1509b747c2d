# Before format 10, two regions that are cut off together refuse a shard, if one has a newer replica that has restarted

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test.

**How it showed.** At d587dc31, seed 140007315 broke promise 7 with `OVERLOADED this follower is catching up`. Its cluster had format 9. Two of four regions were cut off together, and the leaders of both had just restarted.
The follower's own replicas could answer, but those in the other region were a few entries ahead, and could not.

**Cause.** It is [the bug that format 10 fixes](two-cut-regions-refuse.md). Only the newer data satisfies both promise 4 and promise 7, and the older formats have no message that fetches it from such a replica.

**Attempt.** The messages of that fix, and [the report of positions](old-format-holds-reads-for-scouts.md), were sent in format 9 too. Borrowing stayed in format 10, since it is saved.
The simulator was changed to run only the trial of a partition after faults, always in format 9, with two regions cut off and within a second of the heal.

| Sent in format 9 | Seeds of 2,500 that broke promise 7 |
|---|---|
| None of them | 14 |
| The subscription that vouches for a replica, and the report | 5 |
| Those, and the catch-up from a peer | 0 |

The attempt was dropped, because it changes what the frozen formats send, for a bug that costs only refusals during a partition. By reading, a2adec98 leaves such a subscription pending, drops the report, and declines the catch-up. That was not run.
The simulator's ordinary seeds begin in format 9 one time in four, so a few in 100,000 can be expected to fail like this.

**Test.** The ignored story `of_two_regions_of_an_older_format_that_are_cut_off_together_the_one_that_is_behind_answers`, which `old_format_two_cut_regions_refuse_reads.py` runs.
