# TLS, passwords and limits on clients

## The problem

A cluster spans regions, and anyone who could reach one of its ports could read the graph, write to it, or vote in its elections. The path of a cache hit was already tuned, so whatever secured the ports had to stay off that path.

## TLS is inside the socket type

`Socket` delivers the same bytes with TLS as without. So neither the client sessions nor the code for connections between nodes knows about TLS, and the simulator is unchanged. The socket reads 96 KiB in one call, and feeds rustls from memory. Our first cryptography provider was ring. rustls
has deprecated it because it lacks post-quantum key exchange, so we use aws-lc-rs, which adds about a minute to the first build.

The relay that `liana dev` puts between regions routes each connection by the first line that the dialling node sends, so that line is not encrypted. Anyone on the path could change it. The node therefore sends the line again inside TLS, and the receiver believes only that second line.
The dialler's certificate must then match the node's name in that line. If we checked only the certificate authority, any follower's key could be used to vote as a leader.

With TLS, a connection between nodes takes one more round trip to open. On a secure cluster of three regions, 90 s of `liana verify` with seven faults passed all 23 checks. Writes paused for at most 3.1 s, and no follower was stale for more than 1.9 s after a fault healed.

Certificates never expire. Liana promises that a wrong clock breaks nothing, and with expiry, a wrong clock could split the cluster. The price is that a leaked key stays valid until all of the cluster's keys are replaced.

## Passwords are generated, and never chosen by people

A password that a person chose needs a slow hash. A slow hash in turn needs a thread pool, a queue and a rate limit, or else an unauthenticated client can stall the cache hits. So Liana generates every password, as 160 random bits, and the serving thread checks it with one SHA-256.

A command is reserved for admins unless `Request::access` lists it. The commands for backup and reconfiguration came later, and were restricted to admins without a line being written. A command from a client that has not logged in is refused before it is parsed. Otherwise the error for
an undefined link type would reveal which types exist, and would cost a round trip to the catalog.

HTTP accepts the same passwords. With HTTP Basic authentication the browser asks for the password, so the console needs no login page of its own.

## What TLS costs

`RATE=30000 make compare-tls` ran two five-region clusters side by side on ten cores, and offered each of them 30,000 renders/s at the same time. One of the clusters used TLS on every client connection and on every connection between nodes.

| Cores that the servers used | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without TLS | 2.90 | 2.92 | 2.82 |
| With TLS | 3.20 | 3.24 | 3.11 |

So TLS costs 10% to 11% more CPU for each render, and both clusters had every render on time. That is at a light load, where packets are small. We have not measured the cost at the peak rate.

Two earlier measurements were no good. One gave a figure of 6%, on a machine so overloaded that neither cluster was on time. And our first method was to alternate runs on one cluster. The runs without TLS alone then ranged from 0.85 to 2.70 cores, which hid the difference altogether.

## Limiting the memory that clients can take

Each client session already stopped at 32 MiB of unread replies, but with 20,000 sessions that is no useful bound. So each thread has one memory budget for all of its clients, and when the budget is spent, it closes the connection that holds the most. Refusing whichever client asked next would have punished
clients that had done nothing wrong. The budget bounded memory, but not time: see [clients that did not read](bugs-found.md#clients-that-did-not-read-delayed-those-that-did).

One `READ` may still ask for 96 MiB, and it occupies its thread while that much is copied. Lower `--max-replies` if you do not trust your clients that far.

## Checking the dependencies

`cargo deny` checks the licences and the sources of our dependencies. We could not fetch the database of security advisories, so that check has never run, and `make test` says so when it skips it. The two exceptions in `deny.toml` come from an earlier
reading of the advisories on the dependencies of raft-rs, and there may be other advisories.
