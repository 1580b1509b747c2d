# A failed ingestion made the next start report a rollback

**It is fixed.** An independent test of the core inferred it from RocksDB's code, and a unit test reproduced it.

**Cause.** RocksDB advances its sequence number for an ingested table even if the MANIFEST refuses the edit, as on a full disk. A sync on another thread then recorded that number as synced. No file has it, so the next start found a write missing, and every replica of the leader was suspect.

**Fix.** During an ingestion, and for good after one that has failed so, a sync [claims only the writes before it](../../server/node/src/disk/rocks/database/instance.rs). Such a failure also refuses every later write until the store is opened again, since that write would leave a gap in the log.

**Test.** `a_sync_after_an_ingestion_that_the_manifest_has_refused_claims_no_write_that_is_missing`. Its first form passed without the fix, because it failed the MANIFEST too early: an ingestion first writes an edit that reserves its file's number.

**Cost.** One atomic load for each sync.
