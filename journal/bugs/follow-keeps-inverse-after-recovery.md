# After a recovery, `liana follow --copy-again` left the inverses of deleted rows

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors. A leader was lost with one side of some links, and their rows were deleted meanwhile. A new copy left the other sides, and `--compare` passed. `liana check --repair` then brought the links back for good (`testing/defects/tools/follow_keeps_inverse_of_deleted_row_after_recovery.py`).

**Cause.** Both commands scan only the mapped type, and rely on each link having both sides.

**Fix.** They refuse while a recovered shard awaits `liana check --repair`, if a mapped type has an inverse. After the repair every link has both sides, so the scan finds it.

**What else was tried.** Scanning the inverse type too would double every such scan, and each link's lookup in PostgreSQL. It was not built.

**Tests.** `after_a_recovery_nothing_is_copied_again_until_the_links_are_repaired`, which fails on 1d5d46e6. The script now does what the refusal says, and then demands the same result.

**Cost.** One query for each shard before a scan. After a recovery, the repair must come first.
