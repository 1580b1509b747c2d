# Failures that were seen once, and not traced

None of these has a reproduction, and none is known to be fixed.

- A handover of a primary to a region that is about 270 ms from the other voters may hide a committed write there for over the one second that the simulator allows. `liana-sim --seeds 440023778` shows 1.3 s at commit 1092c11a, whose further messages only change the timing. It was not reproduced without them.
- `liana follow` once exited with "Connection reset" while it and Liana were killed at random. It was not traced.
- After a recovery, `liana status` once listed an unfinished purge with 400 links left. Nobody checked whether it went on.
- `liana-sim --isolation` had an atomic read refused with no fault in seed 8134 at bda735c4, and in seeds 234 and 274 at about facef575. The last two reads were sent after the faults had ended, so the check is right to count them. In 274 the shard that the error names was current all the while. That fits the reads that did not converge before 4d23e2e6. All three seeds pass since, but its change of timing could explain that too.
- A bootstrap that came 0.1 s after a follower's start once overlooked the history in its saved cache. That did not recur in 90 bootstraps at 59f742d9, which came within 0.2 s of the start of a follower with one shard, most on busy cores.
- In the check's run of an hour, 16 writes failed 5 to 6 s after a cut of 330 s had healed. It was not traced.
- While 15 nodes were rolled and their regions' copies changed, about 1% of renders and 0.4% of writes failed. It was not traced. In a repetition with a light load, no read of 15,825 failed, and 2 of 13,554 writes ended in `UNKNOWN` during a leader's restart. `no_write_fails_while_leaders_restart_and_the_copies_change` showed none, with 180 timings.
- A paused `liana backup` in `tools_under_faults` once died with no output. It did not recur in 16 runs.
- Seed 1539 once failed with an `OVERLOADED` behind its connection's earlier writes, on a draft of b40dc7a9. It was not traced.
- In one run of `throttle_outlasts_large_merges.py`, 33 merges got `UNAVAILABLE` instead of `OVERLOADED`. That did not recur in 24 rounds.
- `no_primary_moves_between_bursts_of_writes_however_slow_all_disks_are` once saw an idle primary move, with reads of up to 20 s on every disk, when further messages had shifted the story's random numbers. It was not traced.
- Reads were once [shed for 39 s](bugs/long-shedding-on-slow-disks.md) on a shared, slow disk. Three attempts did not reproduce that.
- In one of five runs of `conditional_block_kills_every_leader.py`, on busy cores, a leader's process had ended by the time that the objects were written, before the block. Its log was not kept. The kernel's log shows no kill for memory and no crash then. It did not recur in 19 more runs of that set-up, some with random pauses of the leaders or a full disk. Nor did it in twelve runs at a11d24e7 and later, of which seven kept filling the disk and four kept pausing leaders. Nor did it in twelve more, or under [random errors of the file system's calls](storage-assumptions.md#two-experiments). The script now prints the logs if it does.
- An independent check had 11 of 1,634 reads through a proxy refused in a region that was cut off after a detour. They were not traced to [the known issues](../docs/known-issues.md).
- Seeds 174047616, 174050253 and 174067904 [each had a refusal](seeds-after-the-fixes.md) at c1588989, and can no longer be replayed.
  In the first, the follower had dropped a subscription while a write was in flight. A [detour](bugs/cut-region-refuses-http-after-missed-change.md) now brings that change unless the whole slot is dropped.
  In the second, a write got `OVERLOADED` after 3.4 s, which resembles [the shedding after a slow turn](bugs/slow-turn-sheds-writes-that-could-finish.md). In the third, no fresh copy of the catalog could be reached after the heal.

## The controller

- On real hosts, [few of the machines that lose a third of their CPU count as slow](where-the-time-goes.md#what-stands-in-the-way).
- On real machines, followers [shed renders while shards were copied off starved leaders](where-the-time-goes.md#the-answer-to-the-first-question), in two trials of four. d8c3579b shed none, and nor did one trial with balancing paused. [Starved leaders no longer send those copies](bugs/slow-machines-swing.md#the-copies), but that has not been timed.
- `liana-sim --controller --seeds 331` once got an unexpected `TRIMMED`. The model then lacked the feed's marks, which 1029436b corrected, and that may be why. It was not reproduced: at 5aa9ec09 the seed fails for endless moves, and with the trial of ebaa326e it passes, with or without that correction.
- A `liana dev` of 140 nodes once did not become ready in 150 s, at a load average of about 200. Leaders accepted 1,600 connections a second, whose diallers had already hung up. The relay's backlog may have been longer than the handshake's timeout.
