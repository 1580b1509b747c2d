# Writes that waited for a lock held back their shard's other writes

**It is fixed.** An independent test of [an earlier fix](links-between-flooded-shards-time-out.md), 7bd0893f, found it.

**How it showed.** While 100 clients put an object that an undecided block held, 7 to 13 of 37 puts of other objects on that idle shard took 0.5 to 2.4 s, and a few got `OVERLOADED`. The longest now takes 6 ms.

**Cause.** A shard's window took a slow write for a queue unless a later one was answered. It then let only four writes a second pass, and those nearly always waited for the same lock.

**Fix.** A sample that is 0.4 s old is followed by a barrier, which waits for the shard's queue and for nothing else. The writes that need the same second shard also have [a window of their own](../../core/follower/src/writes/pair_windows.rs), since no barrier sees the wait of an inverse.
Held writes now return in the order of their arrival. In that of their connections' ids, the same ones would have got all the room.

**What failed.** With the barriers alone, 5,921 of 20,000 links between two flooded shards ended in `UNKNOWN`.

**Tests.** `writes_that_wait_for_a_lock_do_not_hold_back_their_shards_others`, which fails without the barriers, and `waiting_writes_hold_back_their_shard.py`. `no_link_between_two_shards_that_cannot_keep_up_times_out` fails without the second windows.

**Cost.** A follower with 16 slow writes in flight to a shard sends it up to 2.5 barriers a second. A write to two shards has a second window to update, which we did not time.
In one run each of that flood of links, before the change to the order of held writes, 12,659 and 9,816 were saved, against 14,181 and 10,352 without barriers and second windows.

## Contended writes between two shards

A pair's window has no barrier, so it still took a wait for a lock for a queue. An independent test found that while 250 clients contended for one object, up to 10 of 54 unrelated isolated blocks between the same two shards got `OVERLOADED`. Links that waited for a lock did the same to other links.

Only the primary knows why a write waits. But writes can only fill a window with waits for a lock if many name the same item, and the follower sees that. So a write whose object or link already has four in flight joins a separate window of its pair.
A window for each such item was rejected, since uneven traffic would then escape all of them.

`nor_do_such_links_hold_back_others_between_the_same_shards` and `hot_blocks_hold_back_other_blocks.py` fail without it. It costs three lookups in a hash table for each item of a write to two shards, which we did not time.

Two contended items of one pair still share a window. So do the first four writes of each of many locked items, as if they were a queue.
