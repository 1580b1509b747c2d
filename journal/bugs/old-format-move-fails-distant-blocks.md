# Before format 10, a move between distant regions fails some blocks

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test. The test is `handovers::no_block_fails_while_shards_of_an_older_format_move_between_distant_regions`.

**How it shows.** The story of [the shorter handover](move-refuses-distant-blocks.md) fails in format 9, with round trips of 350 ms.

**Cause.** The successor may be of a release that passes no results back, so the primary still waits for its outbox, for up to a second. No fix has been tried.
