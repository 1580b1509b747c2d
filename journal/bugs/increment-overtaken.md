# An increment was refused if another write to its link followed it

**It is fixed.** An independent test of writes found it.

**How it showed.** On an idle server, one pipeline incremented and then retyped each of 60 links with 20 KB of data. About 190 of 300 increments got `OVERLOADED` (`writes/increment_before_another_write_is_refused.py`).

**Cause.** A log entry that has cost too much turns an increment away, to be sent again. Other edits of a link named no [run](../../core/model/src/replication/pipeline.rs), so they overtook it, and the follower then had to fail it.

**Fix.** Once a write that may be turned away is in flight, [every later write to its item names the run](../../core/follower/src/writes/order.rs), whatever its kind.

**Test.** The process test `an_increment_of_a_large_link_is_not_overtaken_by_another_write_to_it`, which failed without the fix.

**Cost.** Such a later write takes about 11 more bytes in the log, and looks up one key.
