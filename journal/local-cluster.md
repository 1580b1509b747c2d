# A cluster on one machine

`liana dev` must put five regions, the delay between them and their faults on a laptop, while each node stays the
same program that runs in production. Failover tests and the benchmark both stand on it, so a network that is
kinder than a real one would flatter them both.

## Where delay and cuts come from

| Option | Verdict |
|---|---|
| Hooks inside the node | Not tried. The tested program would differ from the shipped one. |
| Network namespaces with `netem` | Not tried. It is the real thing, but needs root and Linux, and the kernel that we develop on has no `netem`. |
| A TCP relay inside `dev` | Chosen. No privileges, and a node needs only a way to listen on one address and be reached at another. |

One relay address serves all pairs of nodes, because a dialler names both ends in its first line. A port for each
pair would run out at about 32 nodes. Traffic inside a region takes the relay too, or one node could not be
isolated. The price is that a local miss pays for the relay, which it would not in production.

A relay sees streams, not packets, so it has to take care to lie as TCP does:

- **A cut holds bytes; it never drops them.** A stream with a hole is something that no node will ever meet. The
  relay holds up to 16 MiB for each direction (256 KiB inside a region), and then the sender stalls.
- **A hang-up is held like any byte**, and both sockets stay open until both directions are over. Otherwise a node
  that died behind a cut would announce it with a reset, and failover would look faster than it is.
- **A dial during a cut, of either direction, is never answered**, even after the heal. The node has to give up
  and dial again, which is the slower of the cases that a real network allows.
- **A lost packet is a delay** of a round trip plus 200 ms, doubled if it is lost again, and all that follows waits.

It is still kinder than a network in three ways: a handshake costs no round trip, there is no slow start, and after
a one-way cut the other direction keeps flowing, where TCP would soon stall for lack of acknowledgments.

## What the relay costs

Measured once, with a throwaway echo server in place of the leaders, on a shared virtual machine of 32 cores. Ten
connections inside one region, each waiting for its echo:

| Relay threads | 4 KiB, one at a time | Median round trip | 64 KiB, two at a time |
|---|---|---|---|
| 1 | 27,000 a second | 0.38 ms | 1.0 GB/s each way |
| 2 | 44,000 | 0.22 ms | 2.2 GB/s |
| 4 | 51,000 | 0.19 ms | 3.3 GB/s |
| 8 | 56,000 | 0.17 ms | 4.0 GB/s |

So one thread already moves more bytes than misses need, and the cost is in the number of messages. The relay takes
a thread for every four cores, up to eight. That left no reason to try `splice`.

A link set to 65 ms took 67.9 ms at the median and 68.5 ms at p99: about 1.4 ms late each way, since timers round up
to the millisecond. Waking a millisecond early would centre the error, but some messages would then beat the
distance. We kept the error that counts against us.

## No node outlives `dev`

Signal handlers cannot cover SIGKILL. `PR_SET_PDEATHSIG` can, but only on Linux and with `unsafe`; having the node
watch its parent fails when the node is paused. So the nodes join the process group of a one-line shell that waits
on a pipe from `dev`, and kills its group when the pipe closes. The kernel closes it however `dev` ends.

The nodes also inherit the lock on the folder. A new `dev` that follows a killed one therefore waits for the old
nodes to be gone, instead of finding their ports in use.

`liana fault` reaches `dev` over loopback TCP. A Unix socket in the folder would be neater, but its path may hold
only about 100 bytes.

## Testing with real processes

`cli/tests/processes` drives the program with a stock Redis client. A test claims a block of ports by
listening on the one before it, which also keeps off the tests of another checkout, and one cluster runs for every
four cores. The first 25 tests took about 15 s on 32 cores, and 77 s on two.

The tests were written before the server. On first meeting it 22 passed, and the other three were our wrong guesses:
one about an error's words, and two that took `/metrics` for exact at the moment of a reply. A follower counts at the
end of its turn and a leader at its next tick, and the catalog's fills count too. Those tests now let a counter stand
still, and then demand an exact difference.

`make test` builds, lints and tests in the release profile, so RocksDB is compiled once. We checked: after all three,
`target/` holds one `librocksdb.a`.
