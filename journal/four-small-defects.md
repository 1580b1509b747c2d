# Four defects at the edges

A review found four ways in which ordinary use went wrong. Each fix involved a choice.

## `MULTI` applied the writes that it reported as failed

The default `pipeline()` of redis-py sends `MULTI`, the commands and `EXEC` before it reads any reply. `MULTI` and `EXEC` were
unknown commands, so the caller got an exception, and every write between them took effect.

Until blocks are built, the follower opens the block as Redis does, drops each command unparsed, and fails `EXEC` with
`EXECABORT`. We considered an error for each command instead of `QUEUED`. A client that sends one command at a time might then
give up without `DISCARD`, and return a connection to its pool on which everything is dropped. With redis-py 8.2.1,
`pipeline().execute()` now raises `ExecAbortError`, and the object is absent.

## An import replaced the objects of another type

SQL tables each number their rows from 1, and Liana's objects share one set of ids. Importing posts after users turned the users
into posts, and exited with 0.

| Option | Why not, or why |
|---|---|
| Read each id before writing it | Another writer can come between the read and the write. |
| Write with `IFVERSION 0`; on a conflict, read the type and write again with that version | It is safe, but a second run of the same import needs three round trips for each row. |
| **A write option, `OBJ.PUT ... KEEPTYPE`** | The shard already reads the old object to apply a put, so the check is one comparison in the item's write order. |

Only the last was built. We imported 500,000 objects twice into a lone server, with `liana import --objects user users.csv`, five
times with each binary in turn, on a shared machine. The medians, in rows a second, were 122,600 and then 108,800 before the
change, and 126,700 and then 116,100 after it. Single runs differ by more than that.

Our first comparison showed a loss of 17%, which stayed when `--replace-other-types` turned the check off. The older binary had
come from another build. With both binaries from `cargo build --release --workspace`, the difference was gone.

The import stops at the first such row. Listing every row, as it does for malformed ones, would print a line for each row of the table.

## Idle connections stopped all writes

`--max-clients` was 20,000 whatever the file limit, and the HTTP and peer ports took 2,048 and 4,096 connections more. With a limit
of 1,024, idle sockets took every descriptor, RocksDB could not start its next log, and the node took that for a failed disk.

Each use now has a fixed share of the limit (`server/node/src/descriptors.rs`), and RocksDB's open tables are bounded within its
share. One shared pool would waste fewer descriptors, but idle connections on one port could then shut the others. A small share
makes the peer port easier to fill, so a full port now closes its oldest connection that has not greeted, instead of the newest.

The cost is that a lone server with a limit of 20,000 takes 6,218 clients. It logs that number when it starts. The three accept
loops already waited for a tick or for 50 ms after a failure, so none of them spins.

## Ctrl-C did not hand over

SIGINT stopped a node at once, and only SIGTERM handed over its shards and answered its clients. `liana dev` relied on that
difference to stop quickly. Now both signals hand over, and a second signal of either kind stops the node at once. `liana dev`
sends one of each, because the kernel may merge two of a kind. A lone server takes about 0.85 s to stop after Ctrl-C, where it took 0.05 s.

## Why the tests missed them

The tests used Liana's own clients, and stock clients only with plain pipelines. Every import in them had one type, or ids that
did not overlap. The test of `--max-clients` set it to 2, and no test lowered the file limit. The test of a rolling restart sent
only SIGTERM.
