# A backup makes blocks fail

**How it shows.** In `backup_makes_blocks_fail.py`, 36 of 409 blocks failed during four backups.

**The cause.** A backup pauses the blocks that span shards until it has its read views, and a block's five seconds run meanwhile. A command that is killed can leave the pause in force for 30 s.

**It is open.** No fix has been tried.
