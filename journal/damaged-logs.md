# A damaged copy's log is never run

## The problem

A log holds commands and not their outcomes. `liana recover` used to apply the end of a copy's log even if the copy had lost rows, since that end can hold
acknowledged writes. But a lost row looks like one that never existed. So a refused `IFVERSION 0` could pass, a merge could cost less than it first had, and a delivery
could pass a lost cursor twice.

We answered each case with a rule in the state machine: unknown items, undecided blocks, skipped versions, blank rows in the outbox, and objects restored from the feed.
That came to 289 lines and about 30 hooks in the ordinary write path, and twelve known issues stayed open. Several of their tests had a twin with the same inputs
that demanded the opposite answer. The information was gone, and each rule only chose one of two errors.

The promises ask for no guess. They ask that a refused write never appears, and that no loss is silent.

## The options

| Option | Result |
|---|---|
| Run the log, and refuse what cannot be decided (d155d02d) | Twelve open ways to lose a write, make a refused one, or make one twice. |
| **Keep the readable rows, run nothing, and save the log in a file** (5f52511c, a530bc6a) | None of the twelve is left. The acknowledged writes in the end of the log are listed, and no longer made. |
| Put each write's outcome in the log | Not built. A primary proposes before it applies, so outcomes would arrive in later entries, and miss exactly the end of the log. |
| Let doubtful items refuse until they are written | Not built. In a salvaged copy every item is doubtful, and caches and backups would need a third state. |

The end of a log is short. A standalone server that was killed under four pipelining writers had 20, 18, 20, 0 and 19 unapplied entries over its 21 shards.
An intact copy still applies them, and a verified, complete log still rebuilds a damaged copy.

## Bookkeeping in doubt

A copy may have forgotten what it has done if it was salvaged, or a lost range touches its cursors, outbox or keys, or its log has writes that are not run. The last case is easy to miss.
A relayed write that the lost end of the log had refused may still be in its source's outbox, and would be decided a second time.

- **Keys are outlived.** The node declines the order until it has known the shard to be lost for six minutes. It counts on its monotonic clock, so a restart begins the wait again.
  The date of the copy's last entry would often allow a shorter wait, but that date may be as stale as the keys.
- **Cursors are skipped.** Each source's node saves the rows that it still holds for the shard, and the new history's cursors start behind them. Inverse writes could be repeated
  harmlessly, but not from a salvaged source, whose trimmed rows can come back. So all kinds are skipped.

Skipping needs every source's backlog to be final. A lost source that still has a log to run can produce rows that it had delivered, so the command recovers such shards first. An unreadable
range can hide intact rows of a damaged source, so that range is made readable before the backlog is read. A cursor above every possible number would need neither step,
but it would swallow all later rows if the source's disks came back.

## The file

The node writes it, since the node alone can make it durable before the promotion clears the log. It has the whole readable log, because an applied entry may be the last record of a lost row.
These are single runs of a standalone server that was killed and lost its MANIFEST, on four busy cores, with `--allow-duplicates`:

| Objects written | Lines saved | Size | `liana recover --all --accept-loss` |
|---|---|---|---|
| 2,000 | 2,020 | 0.3 MB | 1.0 s |
| 400,000 | 91,260 | 13 MB | 1.5 s |

## What went wrong

To make a source's outbox readable changed its list of damage, so its own order, which had been planned earlier, was declined. A real table's bad block showed that, and the simulator did not,
since it plans each order afresh. The digest of the damage now treats an unverified copy and lost bookkeeping alike.

## The inverse that stayed

After [one real recovery](bugs/recovery-forgets-lost-ranges.md), the inverse of a removed link stayed. The old rules give that result in four steps: add a link, deliver its inverse, make the outbox
unreadable, and end the log with the removal. The copy removed its own side. It could not number the inverse write, and so sent a blank row. We no longer have the first run's files, so this is a cause that fits, and not a trace of that run.

Now neither side is removed, and the removal is listed (`a_removal_behind_a_lost_outbox_does_not_leave_the_inverse_alone`). A link can still be left with one side if the other had already reached a healthy shard. That write is listed too.

## A purge's deletes

We thought that each skipped row was either applied before or never acknowledged. A purge is acknowledged before its deletes are sent. One on a healthy shard left 775 of 3,000 links' other sides, and `liana check --repair` then brought those links back.

| Option | Result |
|---|---|
| Skip no inverse write | A link that was added and deleted would be added again for a moment, and be in the feed twice. |
| Apply only the removals | One that an applied add had followed would delete an acknowledged link. |
| **Ask the source to send each removal again** | Chosen. The order names those links, and the new history begins with a purge's delete for each in its outbox. The source spares a link that it has, so the link keeps its one order. It needs no new row or message, and so works in format 10. |

## What is left

- Format 10 stores the outbox's padding and the checksum of its backlogs, although no recovery reads them any longer.
- A copy that is intact but behind also lacks the keys and cursors of the writes that it has lost. It skips nothing, but [waits too](lost-blocks.md).
- The file names a link type by its number, since the catalog may be lost too.
