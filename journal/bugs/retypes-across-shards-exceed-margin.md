# Blocks of retypes whose inverses lie on other shards can pass a leader's margin of memory

It came with the first attempt at [another fix](retype-after-loss-ends-unknown.md), which put whole rows in the outbox.

**How it showed.** In `retypes_across_shards_exceed_leader_margin.py`, four workers each get a block that moves 64 MB. Four runs, with two or six rounds, peaked at 539, 539, 552 and 564 MiB, where 556 are allowed.
With only digests in the outbox, three runs peaked at 442, 479 and 514. All were on three or four cores of a busy machine. So the script shows the defect only in some runs.

**Cause.** A link's new row shares its data with the old one, but the outbox's row is an encoded copy, in the same batch.

**Fix.** The outbox holds only the digest again. If the destination asks for the data, the source reads it from its list. The script then peaked at 483 MiB.

**Test.** `a_retype_is_delivered_without_the_links_data` demands a stored row of under 100 bytes. It fails if the row has the data, or if the destination does not fill that in.

**Cost.** None beyond that fix's.
