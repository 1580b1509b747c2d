# Closed by default

The problem: a cluster spans regions, and anyone who could reach a port could read the graph, write it, or vote.
The hit path was already tuned, so whatever closed the ports had to stay out of it.

## TLS lives in the socket

`Socket` gives the same bytes with TLS as without, so neither the sessions nor the links know of it, and the
simulator is unchanged. It reads 96 KiB in one call and feeds rustls from memory. The first provider was ring; rustls
has deprecated it for lack of post-quantum key exchange, so it is aws-lc-rs, at about a minute more of first build.

The relay of `liana dev` routes by a dialler's first line, so that line stays in the clear. Anyone on the path could
change it, so it is said again inside TLS, and only that one is believed. The certificate must then prove the name in
it: with a check of the authority alone, any follower's key could vote as a leader. A link takes one round trip more
to open. On a secure cluster of three regions, 90 s of `liana verify` with seven faults kept all 23 checks; writes paused
for at most 3.1 s, and no follower was stale for more than 1.9 s after a heal.

Certificates never expire. Liana promises that a wrong clock breaks nothing, and expiry would let one split the
cluster. The price is that a leaked key is good until the cluster's keys are all replaced.

## Passwords are drawn, not chosen

A chosen password needs a slow hash, and a slow hash needs a thread pool, a queue and a rate limit, or a stranger can
stall the hits. So nobody chooses: a password is 160 random bits, and one SHA-256 checks it on the serving thread.

A command is for admins unless `Request::access` lists it. The commands for backup and reshaping came later, and
were closed without a line being written. A stranger's command is refused before it is parsed, because the error for
an undefined link type would tell which types exist, and would cost a trip to the catalog.

HTTP takes the same passwords. Basic credentials let the browser do the asking, so the console has no login of its own.

## What it costs

`RATE=30000 make compare-tls`, on ten cores: two five-region clusters, each offered 30,000 renders/s at the same
time, with TLS on every client connection and every link of one of them.

| Server cores | 1 | 2 | 3 |
|---|---|---|---|
| plain | 2.90 | 2.92 | 2.82 |
| secure | 3.20 | 3.24 | 3.11 |

So 10% to 11% more CPU for each render, and both had every render on time. That is at a light load, where packets are small; the cost
at the peak rate is not measured. An earlier figure of 6% was from a machine so overloaded that neither cluster was on time.
The first method was to alternate
runs on one cluster. Plain runs alone then ranged from 0.85 to 2.70 cores, which hid the difference altogether.

## Limits

Each session already stopped at 32 MiB of unread replies, which is no bound with 20,000 sessions. So each thread has
a budget for all of its clients, and closes the largest when it is spent. Refusing whoever asks next would have punished
the innocent. That bounded memory but not time: see [clients that did not read](bugs-found.md#clients-that-did-not-read-delayed-those-that-did).

One `READ` may still ask for 96 MiB, and holds its thread while that is copied. Lower `--max-replies` if clients are
not trusted that far.

## Dependencies

`cargo deny` checks licences and sources. The advisory database could not be fetched where this was written, so that
check has never run, and `make test` says so when it skips it. The two exceptions in `deny.toml` come from an earlier
reading of the advisories on raft's dependencies; there may be others.
