# With many shards, a disk that was rolled back by up to 100 seconds passed for intact

**How it showed.** With 1,024 shards, a leader restarted from an old disk in a region that was cut off, and 357 of 400 reads were answered from that disk. With 12 shards none was.

**The cause.** A restarted replica is held to the position that it last reported to a follower. A follower asked about only 40 shards a second among those without a stream, so that position could be 100 s old.

**The fix.** A follower asks about all of those shards once a second, in one message for each leader of its region. The window no longer grows with the shards.
It cannot close: what a replica has told nobody, nobody in a region that is cut off can hold it to.

**The test.** The story `a_disk_that_is_seconds_old_is_noticed_in_every_one_of_many_shards_that_have_no_stream`.

**The cost.** With over 256 shards, each follower handles one heartbeat entry a second for each replica in its region. The messages take the place of pings on connections that were open anyway.

**Review.** An independent reviewer tried 1,024 shards, a follower that had restarted, disks that were 1.2 s and 1.7 s old, and a second restart of the leader. No read was answered from the old disk.
