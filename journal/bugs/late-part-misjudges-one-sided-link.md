# A block that has waited for a recovered shard misjudges a one-sided link

**Status: open.** The expected failure is `a_part_that_arrives_after_a_recovery_does_not_replace_the_link_that_its_nx_names`.

**Who found it.** The runbook admitted it, and an independent reading of the documents counted it as a wrong answer.

**How it shows.** A plain block is committed while one of its shards is lost, so its client gets `UNKNOWN`. That shard's recovery accepts the loss of its side of a link, which it orders. The block's part then arrives.
Its `NX` finds no link, and replaces the time and data that the other side still had. Its retype finds none, and the repair restores the link with its old type.

**Cause.** Followers [refuse such writes](nx-misjudges-one-sided-link.md) until the repair, but this block was decided before the recovery, and must be made.

**What we considered.** None of these was built.

| Option | Why not |
|---|---|
| Park the write until the repair | `liana recover` and backups wait for parked parts, and the recovery comes before the repair. |
| Stop the delivery until the repair | The repair drains the same outbox. |
| Leave the write out, and list the block | A shard does not know when it has been repaired, and would tear blocks whose link was really absent. |
| Send the edit to the other side, to be judged there | It is the likeliest fix, and needs a new kind of row. But the sides then differ until the repair, and a repair that has already scanned past the new type would miss that. For `NX`, the ordering side would meanwhile show data that the block never stored. |
