# Reading the end of a list made its leader compact every two seconds

**Status: fixed.**

**Found by** an independent test of the core.

**How it showed.** The 200 oldest links of a list, with 4 KB each, were read twice a second from a cold store. The leader flushed and compacted every two seconds, although nothing had been deleted.

**Cause.** A scan from the end reported its range for compaction whenever it was slow. A forward scan first demanded a run of skipped keys.

**Fix.** [Both directions are one function](../../server/node/src/disk/rocks/database/view.rs).

**Test.** `a_slow_scan_from_the_end_asks_for_a_compaction_only_if_it_has_met_deleted_rows`, and `reads/reverse_reads_rewrite_the_store.py`.

**Cost.** A reverse scan that meets over 32 deleted rows in a row makes a second iterator. One that does not no longer reads the thread's clock.
