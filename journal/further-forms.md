# Trying ordinary networks, clients, databases and files a second time

The fixes for [names](names-and-addresses.md), [a stalled log](stalled-log.md) and [other people's clients, databases and files](clients-databases-and-files.md) were tested with the samples that had shown each fault.
So each kind was tried again, on real processes, in forms that no test had. Each form ran once.

| Kind | Held | Failed, and is fixed |
|---|---|---|
| Names | IPv6 literals, capitals and underscores with TLS; a name with a dead IPv4 address | A name whose IPv6 address drops packets: the commands timed out, as did the Rust client with a revocation list, and the TypeScript client failed with TLS. Python's asyncio client dialled in the same way. A name with a final dot did not match its own certificate. |
| A stalled log | A server whose output is a stopped terminal, a closed pipe, a full socket or a full non-blocking pipe, at the trace level | `liana proxy` hung or aborted at its `ready` line in all four. |
| Volumes and limits | A group's volume with an unreadable `lost+found`, also for both kinds of backup; a sticky folder, a symbolic link, a read-only working folder, 256 MiB of disk; 256 open files, 1 GiB of address space on 32 cores, small stacks, one CPU, 512 tasks | A bulk import straight after a new server's first write called every shard lost, in 4 of 15 starts. It now takes the second look that `liana status` takes, and 0 of 15 failed. |
| Clients and balancers | phpredis, redis-rb, coredis, GLIDE and redis-py with RESP3, directly and through the proxy; HAProxy's checks on all three ports; nginx, whose named upstream is told to use `--http-host` | HAProxy's bare `option httpchk` asks for `/`, and got 405. |
| `liana follow` on PostgreSQL 18 | 24 forms of TLS, hosts and bad options; LATIN1 and SQL_ASCII; a read-only default; a mute first host. A switchover and then a crash with failover, under load, each took 1.1 s and no copy. A frozen sender was noticed in 40 s, and a frozen command replaced in 41 s. | `quote_all_identifiers` broke the new check of key types. |
| Files | 39 of 99 forms gave the clean file's graph, and now 57 do. One differs, as below, and the others fail with a message. | Silently misread were `Time` and `Data` in JSON lines, a header such as `#time,id1,id2`, two time columns, aligned columns, and `01-02-03` as a date. Refused were CR CR LF, timestamps without seconds or with `UTC`, and many empty rows above the header. |

## An object's JSON

Reordered columns gave the same value in other bytes. The fields are now in order of name. No document of format 10 promised an order, and a JSON parser sees no change.

A header in capitals still gives fields in capitals. To lower them would break every program that reads `userName`, so a column is respelled only if `--types` names it.

## Left as it is

- With a limit of 100 tasks on 32 cores, a server aborts as it starts, because it wants 139 threads. With one thread for each tier it has 67. That was [fixed later](bugs/abort-under-task-limit.md).
- If only the backend that `liana follow` uses for its periodic checks is frozen, nothing notices in 55 s. Queries have no time limit.
- PgBouncer 1.18 refuses replication connections. The command says so, and leaves nothing behind.
- UTF-16, a footer, a title of several lines, and a delimiter that ends only the rows or only the header are refused. The last could hide an unquoted comma.
- A title with as many cells as the header, above id columns with other names than the usual ones, cannot be told from a header above an invalid row. The rows used to be loaded under the title's names. Now nothing is loaded until a flag names the ids.
