# Following PostgreSQL

## The problem

A team that tried Liana imported two `bigserial` tables, and the second overwrote the first. Every CSV value became a string, timestamps were refused, and a backfill replaced newer
data. An import also needs the writes to stop. `liana follow` replaces all of that with a copy and a stream. [The guide](../docs/use/migration.md) says how to use it, and
[the crate's introduction](../tools/postgres/src/lib.rs) how it works.

## The library

| Option | Finding |
|---|---|
| `pgwire-replication` 0.5 | It has only the transport, so it would need a decoder and a second library for SQL. |
| Supabase's `etl` | It is installed from Git, with forked dependencies, which `deny.toml` does not allow. |
| `pg_walstream` 0.10 | It needs a version of `webpki-roots` that is yanked. |
| **`pg_walstream` 0.9** | It has the connection, SCRAM, TLS through the `rustls` that we already use, SQL and the decoder. It needs no libpq. Its queries block, so the lag monitor has its own thread. |

We use its connection and its parser, but not its managed stream, since the position that is confirmed has to come from our checkpoint.

## Resuming without going back

The usual design applies each change, confirms a position now and then, and replays from there after a crash. Writes replace what is there, so the replay converges. But it has two faults:

1. A reader sees an item go back to older values during the replay.
2. A write of the killed process may wait in a slow follower, and then overwrite a newer value for good.

| Option | Finding |
|---|---|
| Store the log position in each item | It changes the users' data, costs a read for each write, and does not work for links, which have no conditional write. |
| One `MULTI` block for each transaction | A block holds 1,000 writes, and blocks are not ordered across shards. So they would have to go one at a time. |
| **Record each batch's end before writing it** | After a crash, the same batch is repeated. It holds only each item's last value, which fixes the first fault. It has the same `ONCE` key, which fixes the second. |

The price is lag. A change waits for the batch before it, then for the checkpoint, and then for the slowest write of its own batch. We accept that, since a migration's readers already
tolerate replication lag, while a lost write would outlive the migration.

The checkpoint is an object in Liana, and not the slot's position. PostgreSQL may forget a confirmation in a crash, and a checkpoint in Liana also reveals a cluster that was emptied or restored.

## Smaller decisions

- **Ids are `space × 10¹² + key`.** A hash could collide and cannot be reversed. A tag in the high bits is unreadable in decimal, and not exact in JavaScript. `id_space` has no
  default, because numbering the tables by their order in the file would change ids when the file is edited.
- **An unchanged large value is read from Liana.** A merge patch cannot express a null, and links have none. Reading from PostgreSQL would return a later value. Requiring
  `REPLICA IDENTITY FULL` would grow the log of every table. If the key changes too, the old item is deleted in the next batch, so that a repeated batch can still read it.
- **A changed schema stops the command.** A new column's default changes every row without a message in the stream, so carrying on would leave old rows wrong.
- **A link with no time column gets the time 0.** With the present time, a repeated copy would reorder lists, and the two sides could not be compared.

## What went wrong

- **We first limited the writes in flight with the client's adaptive window**, as `liana import` does. In five regions, a batch of 50,000 then took about 5 s, and the lag was 9 s and growing at 10,000 rows a
  second. We guessed that a new window for each batch was the cause, but keeping one window (commit b2c7c36) did not help. Timing each batch showed why: the window shrinks in the pause
  between batches, to as few as 1,600 writes, and grows slowly when a write takes a second. The limit is now fixed, and the lag is about 3 s when the machine has room. The machine's other load varied
  between all of these runs, so [the figures](../docs/benchmarks.md#following-postgresql) do not isolate the gain.
- **`--compare` read every page with `FRESH`**, which crosses the world. It had not finished a million rows after 8 minutes. It now reads locally, and uses `FRESH` only for suspects, which took about a minute at most.
- **`--compare` waited out the lag three times for every 1,000 suspects.** On two busy cores the lag was 15 s, and the fault test's comparison missed its minute. It now waits once for all
  suspects, and again only for those that still look wrong. The test is unchanged.

## Why five regions did not always keep up

It was partly the design. Between two batches, the cluster idles for the slowest write and for the checkpoint, which is about 1.4 s across the world. With batches of 50,000 items, 12,000 items a second then need a
cluster that can save 18,000. To see that without running out of CPU, we used three far regions (`DEV_FLAGS="--regions virginia,singapore,sao-paulo --followers 1 --threads 1"`), and timed a backlog of 400,000 rows.
The lag report showed exactly two batches every five seconds, however busy the machine was.

| Version | The backlog took, s | Rows a second | Memory, MiB |
|---|---|---|---|
| Batches of 50,000 | 25.4, 24.1 and 21.2 | 16,000 to 19,000 | 194 |
| Batches that double up to 200,000, with the links that have inverses first | 14.8 and 14.6 | 27,000 | 259 |

The machine was busier in the first two runs, and the third was next to the last run of the new version. To overlap two batches would remove the pause altogether. But after a crash, repeating the first would
take an item back to an older value once its `ONCE` key has expired, so we kept one batch at a time.

## Do the tests catch defects?

We planted four defects by hand, since the simulator does not run this client. All the tests are in [faults.rs](../cli/tests/processes/follow/faults.rs).

| Defect | Caught by |
|---|---|
| A position is confirmed when its batch begins | `a_position_is_confirmed_only_once_liana_has_saved_it` |
| The checkpoint calls a batch saved before it is written | `a_transaction_of_several_batches_resumes_in_its_middle_without_going_back` |
| The first batch after a crash may end early | The same test. The test with a dozen kills under random writes missed it, so we made this test watch for values that go back. |
| A repeated batch has a new `ONCE` key | `the_late_writes_of_a_killed_process_change_nothing` |
