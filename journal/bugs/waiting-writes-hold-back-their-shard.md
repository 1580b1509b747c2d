# Writes that waited for a lock held back their shard's other writes

**It is mostly fixed**, and [the rest](#what-is-left) is a known issue. An independent test of [an earlier fix](links-between-flooded-shards-time-out.md), 7bd0893f, found it.

**How it showed.** While 100 clients put an object that an undecided block held, 7 to 13 of 37 puts of other objects on that idle shard took 0.5 to 2.4 s, and a few got `OVERLOADED`. The longest now takes 6 ms.

**Cause.** A shard's window took a slow write for a queue unless a later one was answered. It then let only four writes a second pass, and those nearly always waited for the same lock.

**Fix.** A sample that is 0.4 s old is followed by a barrier, which waits for the shard's queue and for nothing else. The writes that need the same second shard also have [a window of their own](../../core/follower/src/writes/pair_windows.rs), since no barrier sees the wait of an inverse.
Held writes now return in the order of their arrival. In that of their connections' ids, the same ones would have got all the room.

**What failed.** With the barriers alone, 5,921 of 20,000 links between two flooded shards ended in `UNKNOWN`.

**Tests.** `writes_that_wait_for_a_lock_do_not_hold_back_their_shards_others`, which fails without the barriers, and `waiting_writes_hold_back_their_shard.py`. `no_link_between_two_shards_that_cannot_keep_up_times_out` fails without the second windows.

**Cost.** A follower with 16 slow writes in flight to a shard sends it up to 2.5 barriers a second. A write to two shards has a second window to update, which we did not time.
In one run each of that flood of links, before the change to the order of held writes, 12,659 and 9,816 were saved, against 14,181 and 10,352 without barriers and second windows.

## What is left

Links that wait for a lock still look like a queue to the other links between the same two shards. Only the primary knows why a write waits, so it would have to say so.
The expected failure is `nor_do_such_links_hold_back_others_between_the_same_shards`.
