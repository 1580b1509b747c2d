# An intact store was taken for damaged after RocksDB had begun a new MANIFEST

- **How it showed.** With RocksDB's limit on the MANIFEST lowered, a leader that was killed after a snapshot dropped the end of its log (`new_manifest_makes_intact_store_damaged.py`).
- **Cause.** An ingestion leaves a gap in the log, which only its own edit explains. A new MANIFEST lists all tables at once, and so forgets that.
- **Considered.** A batch in the log could explain each gap. But the inspection also trusts the minimum log number only if it is above the MANIFEST's own, which is wrong for a MANIFEST that
  begins in mid-run. And the previous release would still misjudge such a store after a rollback.
- **Fix.** RocksDB never begins a MANIFEST by itself. When one has grown by 64 MiB, the engine replaces its instance, as a repair does, so every MANIFEST begins with empty logs.
- **Test.** `only_the_engine_begins_a_new_manifest_and_no_ingestion_then_looks_like_damage`.
- **Cost.** After about each terabyte of writes, the node's writes pause for as long as a repair takes, and its running compactions start again.

**Review.** An independent reviewer found that the script no longer reached its trigger, and made it do so: the MANIFEST now seems to grow fast, so the engine renews it after the ingestions. The script holds, and still shows the defect in the release before. A busy server was also killed 15 times during a renewal, and lost none of 33,976 writes (`kill_while_manifest_is_renewed.py`).
