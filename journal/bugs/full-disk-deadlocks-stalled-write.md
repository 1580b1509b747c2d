# A disk that was full for a moment could stop a leader for good

- **How it showed.** Another program filled a standalone server's disk for three seconds, while a block of 44 MiB was applied. In four runs of a few such rounds, no shard served again, although the disk had room.
- **Cause.** A write was stalled behind full memtables when their flush ran out of space. RocksDB keeps such a write waiting while its own recovery is in progress, and that recovery's flush waits for the write. Any burst of writes could do this.
- **Fix.** The [listener](../../server/table-io/src/compaction_errors.cc) turns RocksDB's recovery off. The write fails, and the leader opens the store again, as after any failed write. Two runs of ten rounds then passed.
- **Test.** `after_a_flush_has_run_out_of_space_writes_fail_until_the_store_is_opened_again`.
- **Cost.** A flush that has run out of space now always costs a reopening. Only Linux has the listener.

**Review.** Another program filled a server's disk seven times under four writers. Each time writes resumed within a second of there being room, with no restart, and none was lost.
