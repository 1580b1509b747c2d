# Four defects in ordinary use: `MULTI`, clashing ids, the file limit and Ctrl-C

A review found four ways in which ordinary use went wrong. Each fix involved a choice.

## `MULTI` applied the writes that it reported as failed

By default, redis-py's `pipeline()` sends `MULTI`, the commands and `EXEC` before it reads any reply. Liana did not know the commands `MULTI` and `EXEC`, so the caller got an exception, although every write between them had taken effect.

Liana had no transactions then; [blocks](../docs/reference/protocol.md#several-writes-at-once) have since replaced this fix. The follower now opened the transaction as Redis does, dropped each command without parsing it, and failed `EXEC` with `EXECABORT`. We considered answering each command with an error instead of `QUEUED`. But a client that sends one command at a time might then
give up without `DISCARD`, and return to its pool a connection on which every command is dropped. With redis-py 8.2.1, `pipeline().execute()` now raises `ExecAbortError`, and the object is absent.

## An import replaced the objects of another type

SQL tables each number their rows from 1, while all of Liana's objects share one space of ids. Importing posts after users turned the users into posts, and the command exited with 0.

| Option | Verdict |
|---|---|
| Read each id before writing it | Another writer can come between the read and the write. |
| Write with `IFVERSION 0`. On a conflict, read the type, and write again with that version | It is safe, but a second run of the same import needs three round trips for each row. |
| **A write option, `OBJ.PUT ... KEEPTYPE`** | Chosen. The shard already reads the old object to apply a put, so the check is one comparison, made in the order of that item's writes. |

We built only the last option. To measure its cost, we imported 500,000 objects twice into a standalone server, with `liana import --objects user users.csv`. We did that five times with each binary, alternating, on a shared machine. Before the change, the medians were 122,600 rows a second for the first import and 108,800 for the second.
After it they were 126,700 and 116,100. Single runs differ by more than that.

Our first comparison had shown a loss of 17%, which remained when `--replace-other-types` turned the check off. The cause was that the older binary had been built in a different way. With both binaries from `cargo build --release --workspace`, the difference was gone.

The import stops at the first row that would replace another type. If it listed every such row, as it does for malformed rows, it would print a line for each row of the table.

## Idle connections stopped all writes

`--max-clients` was 20,000 whatever the limit on open files, and the HTTP and peer ports accepted another 2,048 and 4,096 connections. With a limit of 1,024 files, idle sockets took every descriptor. RocksDB then could not open its next log file, and the node treated that as a failed disk.

Each use of descriptors now has a fixed share of the limit (`server/node/src/descriptors.rs`), and RocksDB's open tables are bounded within its share. One shared pool would waste fewer descriptors, but idle connections on one port could then block the other ports. A small share
makes the peer port easier to fill. So when that port is full, it now closes its oldest connection that has not completed the handshake, instead of the newest.

The cost is that a standalone server with a limit of 20,000 files accepts only 6,218 clients. It logs that number when it starts. The three accept loops already waited for a tick or for 50 ms after a failure, so none of them spins.

## Ctrl-C did not stop a node gracefully

SIGINT stopped a node at once. Only on SIGTERM did a node hand over its primaries and answer its clients first. `liana dev` relied on that difference to stop quickly. Now both signals start a graceful shutdown, and a second signal of either kind stops the node at once. `liana dev`
sends one of each, because the kernel may merge two signals of the same kind. A standalone server now takes about 0.85 s to stop after Ctrl-C, where it took 0.05 s.

## Why the tests missed them

The tests used Liana's own clients, and used stock clients only with plain pipelines. Every import in the tests had one type, or ids that did not overlap. The test of `--max-clients` set it to 2, and no test lowered the limit on open files. The test of a rolling restart sent only SIGTERM.
