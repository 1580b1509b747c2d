# Running a cluster on one machine: `liana dev`

`liana dev` must run five regions on a laptop, with the delays between them and their faults, while each node stays the same program that runs in production. The failover tests and the benchmark both depend on it, so a simulated network that is
more forgiving than a real one would make both look better than they are.

## How delays and network partitions are injected

| Option | Verdict |
|---|---|
| Hooks inside the node | Not tried. The tested program would differ from the shipped one. |
| Network namespaces with `netem` | Not tried. It is the most realistic, but it needs root and Linux, and the kernel that we develop on has no `netem`. |
| A TCP relay inside `dev` | Chosen. It needs no privileges, and a node needs only a way to listen on one address and be reached at another. |

One relay address serves all pairs of nodes, because a node that connects names both ends in its first line. With a port for each pair, the ports would run out at about 32 nodes. Traffic inside a region goes through the relay too, since otherwise a single node could not be
isolated. The cost is that a miss within a region pays for the relay, which it would not do in production.

A relay sees byte streams and not packets, so it must take care to fail in the ways that TCP does:

- **A partition holds bytes back, and never drops them.** No real node will ever see a stream with a gap in it. The relay holds up to 16 MiB for each direction (256 KiB inside a region), and then the sender stalls.
- **The closing of a connection is held back like any byte**, and both sockets stay open until both directions have ended. Otherwise a node that died behind a partition would announce its death with a reset, and failover would look faster than it is.
- **A connection attempt during a partition, even a one-way partition in either direction, is never answered**, not even after the partition heals. The node has to time out and connect again, which is the slower of the cases that a real network allows.
- **A lost packet becomes a delay** of a round trip plus 200 ms, which is doubled if the packet is lost again. All later bytes wait behind it.

The relay is still more forgiving than a network in three ways. A handshake costs no round trip, and there is no slow start. And in a one-way partition the other direction keeps flowing, where TCP would soon stall for lack of acknowledgments.

## What the relay costs

We measured this once, with a throwaway echo server in place of the leaders, on a shared virtual machine of 32 cores. There were ten connections inside one region, and each waited for its echo.

| Relay threads | 4 KiB, one at a time | Median round trip | 64 KiB, two at a time |
|---|---|---|---|
| 1 | 27,000 a second | 0.38 ms | 1.0 GB/s each way |
| 2 | 44,000 | 0.22 ms | 2.2 GB/s |
| 4 | 51,000 | 0.19 ms | 3.3 GB/s |
| 8 | 56,000 | 0.17 ms | 4.0 GB/s |

So one thread already moves more bytes than misses need, and the cost depends on the number of messages. The relay takes a thread for every four cores, up to eight. That left no reason to try `splice`.

A round trip that was set to 65 ms took 67.9 ms at the median and 68.5 ms at p99. That is about 1.4 ms late in each direction, since timers round up to the millisecond. Waking a millisecond early would centre the error, but some messages would then arrive sooner than the
distance allows. We kept the error that counts against us.

## No node outlives `dev`

A signal handler cannot clean up after SIGKILL. `PR_SET_PDEATHSIG` can, but only on Linux and with `unsafe`. A node could watch its parent, but that fails when the node is paused. So the nodes join the process group of a one-line shell script, which waits
on a pipe from `dev` and kills its group when the pipe closes. The kernel closes that pipe however `dev` ends.

The nodes also inherit the lock on the data folder. So if `dev` is killed and started again, the new one waits until the old nodes are gone, instead of finding their ports in use.

`liana fault` reaches `dev` over loopback TCP. A Unix socket in the folder would be neater, but a socket's path is limited to about 100 bytes.

## Testing with real processes

`cli/tests/processes` drives the program with a stock Redis client. A test claims a block of ports by listening on the port just before the block, which also keeps out the tests of another checkout. One cluster runs for every
four cores. The first 25 tests took about 15 s on 32 cores, and 77 s on two.

We wrote those tests before the server. On their first run against it, 22 passed, and the other three failed because of our own wrong guesses. One expected other words in an error, and two assumed that `/metrics` is exact at the moment of a reply. In fact a follower updates its counters at the
end of its iteration and a leader at its next tick, and the catalog's fills are counted too. Those tests now wait until a counter stops changing, and then require an exact difference.

`make test` builds, lints and tests in the release profile, so that RocksDB is compiled only once. We checked that after all three steps, `target/` holds one `librocksdb.a`.
