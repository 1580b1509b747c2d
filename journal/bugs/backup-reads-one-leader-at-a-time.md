# A full backup reads from one leader at a time

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** Four leaders gave 1.1 times the `--rate` of one, so the manual's 2.5 hours for 8 TB would have been over 20.

**Cause.** A leader holds a run of consecutive shards, and the threads took the shards in order.

**Fix.** The shards of each leader are spread evenly over the order.

**Tests.** `the_shards_of_all_leaders_are_copied_in_turns`, which fails with the old program, and `backup_reads_one_leader_at_a_time.py`.

**Cost.** One more question to the follower for each shard.
