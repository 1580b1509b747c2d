# One `READ` of many reverse offsets held a leader's slow thread for minutes

**Status: fixed.**

**Found by** an independent test of the core.

**How it showed.** A `READ` of 1,000 `REVRANGE` items on a list of a million links kept the leader's one thread for long reads for 131 s after the command had failed. Other clients' long reads were shed meanwhile. The leader failed its liveness probe, and after a pause it could not open its store again until the read had ended.

**Cause.** Each reverse offset took a walk of its own, where the forward ones shared one. And nothing ended a job that had begun.

**Fix.** [One walk finds all the offsets from either end](../../core/state/src/read/items.rs). A slow job looks at the time every 256 links, and is shed once it has run for a command's whole time.

**Test.** `many_offsets_from_a_lists_end_take_one_walk_and_a_walk_ends_with_its_commands_time`. `reads/read_of_reverse_offsets_blocks_long_reads.py`, `reads/one_read_fails_leaders_liveness_probe.py` and `reads/abandoned_read_keeps_paused_leader_closed.py`.

**Cost.** A reverse read with an offset seeks twice. One job can still keep the thread for 4.6 s, and for as long as one run of tombstones takes after that.
