# A restore tears a large isolated block, or keeps its purged link

**It is fixed**, for existing backups too.

**Found by** a reading of the code, and shown on real processes by an independent test.

**How it showed.** With no fault, a restore exited with 0, and had a block's three objects without its link. In the other order it kept a like of a purged post for good. A block of 40 KiB was enough behind other writes.

**Cause.** `Mark::Isolated` speaks of all of a block's changes on one shard, which can fill several rows. A page of the feed can end with any row, and each page became a run that was decoded by itself. The rest of the block then counted as a plain one, whose ordering side always comes first.

**Fix.** A `Decoder` lives as long as a shard's runs go on: through a history, and on into the live feeds that an undo reads. The block's origin is all that it keeps. Everything else is reset at each row, and no longer at each run, so the end of a run has no effect at all.

**Not chosen.** To repeat the mark in each row, or to end no page within an entry. Both need a new format, and would leave every existing backup wrong.

**Tests.** `the_events_are_the_same_wherever_the_runs_end` tries all 64 ways to divide seven rows. Two tests of real processes in `backup_isolated.rs`, whose names end in `a_page_of_the_feed_ends_within_the_block`, fail with the old program.
The scripts are `restore_tears_large_isolated_block.py` and `restore_keeps_purged_link_of_large_block.py`.

**Cost.** None for a backup or a restore. An undo decodes the history once more, beside at least six other passes.
