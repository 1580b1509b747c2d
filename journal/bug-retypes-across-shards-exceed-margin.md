# Blocks of retypes whose inverses lie on other shards can pass a leader's margin of memory

**It is open.** It came back when [the outbox took whole rows again](bug-retype-after-loss-ends-unknown.md).

**How it showed.** In `retypes_across_shards_exceed_leader_margin.py`, four workers each get a block that moves 64 MB. Four runs, with two or six rounds, peaked at 539, 539, 552 and 564 MiB, where 556 are allowed.
With only digests in the outbox, three runs peaked at 442, 479 and 514. All were on three or four cores of a busy machine. So the script shows the defect only in some runs.

**Cause.** A link's new row shares its data with the old one, but the outbox's row is an encoded copy, in the same batch.

**Still to try.** The moved data could have a row of its own beside the outbox's, and share its bytes as the link's row does. Trimming, salvage and the renumbering after a recovery would all have to follow that row.
