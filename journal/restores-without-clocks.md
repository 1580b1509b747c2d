# A restore and an undo go by indexes, versions and ages

## The problem

The cluster expires objects by a shard's age, and purges links by their versions. A restore and an undo had neither, and used wall times in their place.
Independent tests showed [purged objects](bugs/restore-expires-by-wall-clock.md) and [torn blocks](bugs/restore-tears-block-that-raced-a-purge.md).

## The rule

A time chooses one log index in each shard, and decides nothing else. A block belongs to the moment if its origin's index does. If one shard's share has the effect of a write that
another shard's clock dates later, that shard's index moves up to include the write. Format 12 adds to the feed's rows what this needs.

| Mark | What it tells |
|---|---|
| `Age`, in each row | An object's deadline |
| `Settled` | An idle shard's age at the moment, and that the shard is in format 12 |
| `Inverse`, once in a delivery and before each spared link | Which links were still on their way to a purge's shard |
| `Unchanged`, `Emptied` | The writes that found nothing |
| `Undoing` | Which links an earlier run of an undo has brought back |

## Options that lost

They were judged on paper.

| Option | Why not |
|---|---|
| An origin on each inverse write | It adds bytes to every link, in the outbox, the log and the feed. |
| Only honour the `Spared` marks from after the moment | A mark does not say which of two writes it belongs to, and there is none once the purge has ended. Format 11 has to make do with it. |
| Take no time at all off a TTL of format 11 | An object could live a day too long. The backup's rounds are two seconds apart by a monotonic clock, so the steps of that length are counted. |
| Let an undo of a window in format 11 warn, and go on | It would exit with 0 after it had let a blocked user follow again. |
| End a link's watch at a purge | The purge may run on the shard of the link's other id. |

## Costs

- An undo refuses a window that ended before the upgrade to format 12 was finalised.
- While a continuous backup runs, each shard adds a row to its feed every two seconds, and the backup saves it. A write that finds nothing adds a mark. All count towards `--feed-size`.
- The previous release cannot read these rows, so the backup's program must be upgraded before the upgrade is finalised.
- A restore reads the changes three or four times more, and an undo settles every shard twice for each group of items.

None of these was measured.
