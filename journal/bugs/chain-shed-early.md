# Writes that take turns were shed although they could have finished

**It is fixed**, up to a margin that no follower can do without. A chain that needs longer is still shed, which is a known issue.

**How it showed.** In `chain_that_fits_is_shed.py`, five blocks and five merges need 3.9 s. The last three got `OVERLOADED` after 2.8 s, with and without `ONCE`.

**Cause.** A write that had [waited for its turn](writes-behind-blocks-refused.md) was sent only with 1.4 s left of its 4.2, even if it needed a few milliseconds. That allowance was for load and slow disks, of which the follower knew nothing.

**Fix.** The earlier turns show what load and disks add. A write now [needs](../../core/follower/src/session/block_order/pace.rs) its round trips, one and a half times what the last two turns took beyond theirs, and 0.3 s.
It never needs more than before. It also [has 4.5 s](serial-syncs.md) unless a command waits for it.

**What remains.** A chain that would end between about 4.2 and 5 s is shed. Half a second is kept for noticing a timeout and answering on a busy machine, and 0.3 s for a commit that is slower than the last.
Some such margin is needed. Take two executions that are the same until a write is due to be sent, with just enough time left. In one its commit takes as long as the last, and in the other a little longer.
A follower that sends it answers `UNKNOWN` in the second, and one that does not sheds it needlessly in the first. We prefer the refusal, which says what has happened.

**Tests.** The story `writes_that_take_turns_are_shed_only_when_their_time_is_used_up_and_never_left_unknown` tries round trips from 2 to 280 ms and syncs from 2 to 200 ms, with and without keys. It failed without the fix.

**Cost.** A write that is sent late ends in `UNKNOWN` if its commit takes 0.3 s longer than expected. Each write's round trips are now estimated when it arrives.

## The checks that excuse a refusal

| Check | Verdict |
|---|---|
| The simulator excused `OVERLOADED` or `UNAVAILABLE` with 1.4 s left. | It is stricter now. Unless a fault has hit an earlier write, the code must be `OVERLOADED`, and the time left must be less than the write's round trips and the machine's delays explain. |
| It lets a write fail if a shard by way of which it may go cannot take writes. | That must stay. A write that does not wait for a block is in the log of that block's coordinator, and shares its fate. Waiting instead would not help, since the block then uses up the time. |
| `a_block_that_used_up_its_time_behind_others_does_not_call_its_shard_overloaded` accepts `OVERLOADED`. | That must stay, since its chain cannot finish. Its former workload is in `a_pipeline_of_blocks_that_meets_two_handovers_is_not_shed`, which accepts none. It now sends 30 blocks, because 20 no longer run out of time. |
| `a_write_that_used_up_its_time_behind_a_block_does_not_report_an_outage` expected a refusal in an ordinary failover. | The write now succeeds, which a new story demands. The old one has a slower failover. |

**Review.** The two executions do show that some margin is needed, though not how large it must be. The half second that is kept for a busy machine is a choice. The changed checks are as strict as before, and the simulator's is stricter.
