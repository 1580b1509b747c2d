# The copies of shards filled their receivers' disks

**Status: fixed,** apart from [a copy that waits where it is](#what-is-left). An independent test of the operator's tools found it.

**How it showed.** `liana reconfigure copies 2`, on disks that were 52% full, filled each to the last byte. No delete, backup or `copies 1` worked afterwards (`testing/defects/operate/more_copies_fill_every_disk.py`).

**Cause.** An operator's change goes ahead whatever room there is, and a snapshot's receiver never looked at its disk.

**Fix.** [The receiver](../../core/store/src/replica/snapshot/room.rs) checks each chunk, whoever has caused the copy.

- A replica that a move adds stops before the disk is nearly full, so writes go on.
- A replica that the leader already had may go on until the reserve would be released. With the first limit, a nearly full voter that had fallen behind could never get the deletes that would free its disk.
- A snapshot that does not fit is deleted. The next is taken after two to eight times as long as the attempt took, and within ten minutes, or at once if the room has doubled. We did not pause the transfer, because its rows would keep the room from others, and the sender's view would pin deleted rows.
- After three refusals, a primary offers a snapshot only every 5 s, since the first chunks of each offer use up the sender's rate.
- The status says "some replicas wait for room". The controller marks the leader as full, and its copies then take no repair's turn.

**Cost.** A copy that would just have fitted into the headroom now waits, even if it is a repair. Failed attempts take some of the sender's rate. No format has changed.

**Tests.** `a_snapshot_that_does_not_fit_is_deleted_and_seldom_tried_until_it_does`, `copies_that_do_not_fit_wait_until_there_is_room_or_the_change_is_taken_back`, `copies_that_do_not_fit_hold_up_no_repair`, and the script.

## What is left

A copy that has begun stays with its receiver, although another leader may have room: `a_copy_that_turns_out_not_to_fit_goes_to_a_leader_with_room`.
The planner cannot simply redirect the copies of every full leader. That mark also means that a leader has room for its present copies and no more, and it would be lifted as soon as they were taken away.

The command does not refuse in advance a change that cannot fit, because it does not know the shards' sizes.

## A snapshot that barely fits

**This is open,** and a regression. An independent test of the fix let a voter fall behind on a shard of 102 MiB, with 144 MiB free on a disk of 400. The earlier build caught up. This one gives the snapshot up each time, since it keeps a sixteenth of the disk, up to 128 MiB, and 17 MiB for chunks on their way, and never uses the reserve.

The fix stays, since the old bug was worse: a snapshot that was a little larger filled the disk, and stopped the leader's other shards. `lagging_voter_never_catches_up.py` is an expected failure.

That test's reader also found that the story which takes a change back had been given less room after it failed. The first form is an expected failure again, as `copies_that_do_not_fit_are_taken_back_although_some_leaders_seem_to_have_room`.
No test pins the receiver's back-off, or its count of unwritten chunks. Once in seven runs, a removal waited for room that a full compaction would have freed, which was not traced.
