# One failed sync of the MANIFEST deleted acknowledged data

- **How it showed.** A standalone server was stopped after a burst of writes, and one `fsync` of the MANIFEST failed. At the next start every shard was lost (`failed_manifest_sync_deletes_data.py`).
- **Cause.** The edit had reached the file, so RocksDB set the new table aside from deletion. Changing an option counts as a successful commit there, which ended that, and the table was deleted.
  The MANIFEST then said that the write-ahead log had been flushed to a missing table. By RocksDB's source, an ingestion whose commit fails deletes its table too, with no change of an option.
- **Fix.** Each database has a file system that creates and deletes nothing once a write or a sync of its MANIFEST, or the switch of `CURRENT`, has failed (`commit_guard.h`). The store then reopens, as after
  any failure of the disk. A listener for background errors would have missed the ingestion. A repair that loses rows now also keeps any flushed log that is still in the folder.
- **Test.** `failed_commits.rs` in `server/table-io`.
- **Cost.** After a full disk has refused an edit, the store always reopens, where RocksDB could sometimes resume by itself.

**Review.** An independent reviewer injected errors into writes, syncs, reads, opens, renames, links, deletions, truncations and `statx` of a busy standalone server, at its start, while it renewed its MANIFEST, and at its stop. Of 156 rounds, 122 met their error, and each ended with a kill. No start found damage, and no acknowledged write was lost. A failed commit of an ingestion was not tried.
