# A block that had waited for a recovered shard misjudged a one-sided link

**Status: fixed in format 14.**

**Who found it.** The runbook admitted it, and an independent reading of the documents counted it as a wrong answer.

**How it showed.** A plain block is committed while one of its shards is lost, so its client gets `UNKNOWN`. That shard's recovery accepts the loss of its side of a link, which it orders. The block's part then arrives.
Its `NX` found no link, and replaced the time and data that the other side still had. Its retype found none, and the repair restored the link with its old type.
If the shard had lost a delete or a later add instead, `NX` left a link out, and a retype copied the outdated side over the right one.

**Cause.** Followers [refuse such writes](nx-misjudges-one-sided-link.md) until the repair, but this block was decided before the recovery, and must be made.

**Fix.** [Each side judges for itself](../../core/state/src/unjudged.rs). The recovered shard edits its own side, and sends the edit instead of its result. That row has its place among the link's other inverse writes, so the named list goes on exactly as if nothing had been lost.
The repair then chooses that side, as it would have without the block.

The shard does not know when it has been repaired, and need not. Where the sides agree, both ways give the same result. So it uses the new row for any block that was decided before its history began, or up to 10 s later, since clocks differ.

A retype could hide a one-sided link from a repair that had already seen it under its old type. So after a recovery, `liana check --repair` first drains every outbox twice.

| Option, none of them built | Why not |
|---|---|
| Park the write until the repair | `liana recover` and backups wait for parked parts, and the recovery comes before the repair. |
| Stop the delivery until the repair | The repair drains the same outbox. |
| Leave the write out, and list the block | A shard does not know when it has been repaired, and would tear blocks whose link was really absent. |
| Write nothing on the recovered side | Most links were absent on both sides, and would have one side until the repair. |
| Use the new row on every shard that was ever recovered, with no clock | If the other shard were recovered later, it would misjudge acknowledged writes. |

**Tests.** `a_part_that_arrives_after_a_recovery_does_not_replace_the_link_that_its_nx_names` was the expected failure. `each_side_of_a_link_judges_a_part_that_arrives_after_a_recovery` tries six pairs of sides with four blocks, and both fail in format 13.
An isolated block does not have the bug, since it is cancelled while it waits, and a third test shows that. The drain has no test of its race.

**Cost.** A new kind of row in the outbox. Until the repair, the recovered side shows what its own history leads to, such as the data of an `NX` that the named list has declined.

**What is left.** A coordinator whose clock was ahead by more than the wait before the recovery dates its block too late, and that is judged as before.
