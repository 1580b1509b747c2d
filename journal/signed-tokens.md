# Signing session tokens

## The problem

A token's checksum was xxh3, seeded with the cluster's id, and every node's certificate shows that id. A reviewer forged a token with a version that would never come.
It held a read for 4.6 s, and with it every reply behind it on a shared connection. Tokens are meant for cookies, so any user of the application could do that.

## Where the key lives

The signature was easy. The difficulty was a key that every follower has, that no client can read, and that outlives everything which tokens must outlive.

| Option | Why not |
|---|---|
| In the key folder, or derived from the CA | `liana serve`, `liana dev` and `--insecure` have no key folder, and a new CA would end every session. |
| In the cluster file | `CONFIG.GET` returns the config, and without passwords every client may call it. If the key were left out of that reply, the files that `liana reconfigure` writes would lack it. Cluster files also end up in version control. |
| In the catalog | A follower could then acknowledge no write while the catalog is down or lost, and `liana recover --empty` would lose the key. |
| **In each leader's data folder, and sent to every peer** | **Chosen.** |

A leader sends the keys first on each connection. So a node that has been sent any data has the key too, and a follower that restarts in a region that is cut off gets it from the
leader that answers its misses. Until then a command with a token waits, as a miss would, and ends in `UNAVAILABLE` and never in `ERR`. A follower cannot give a leader a key.

The catalog's primary creates the key if it knows none, because it has heard from a majority. That one rule covers a bootstrap and a recovery from nothing. It can make a second key, if the
creator of the first crashed before it told anyone. Our first thought was that the older key should win. But then the crashed node would come back days later, and end every session. So the keys are a set that
only grows: any of them verifies, and the newest signs.

## What it costs

`cargo run --release --example token_cost`, on a Xeon that other work was also using, in nanoseconds. A write adds one entry to a token, or two if it has an inverse.

| Entries | The whole parse | SipHash-2-4, chosen | SipHash-1-3 | xxh3, as before |
|---|---|---|---|---|
| 1 | 50 | 16 | 11 | 5 |
| 2 | 58 | 20 | 13 | 6 |
| 6 | 112 | 39 | 23 | 7 |
| 24 | 274 | 131 | 73 | 29 |

A render checks its token once for each command, and took 24 µs of CPU at the best published rate. With three commands and two entries, the signatures are a projected 0.25% of that. With ten commands they are 0.8%.
A session that has just written to 24 shards pays 1.6% for three commands.

We also profiled a standalone server with `perf record`, under `liana bench run --users 20000 --rate 20000 --route`. Making and checking signatures took 0.16% of 47,000 samples.
That server used 59 µs for a render, far from its peak, so at 24 µs the share would be about 0.4%.

SipHash-1-3 would save a third, but it is meant for hash tables, whose outputs an attacker does not see. We did not try HMAC-SHA-256, or a cache of checked tokens, since there was so little to gain.
The signature has 64 bits. A forger must ask a follower about each guess, and gains only a slow read.

## Hash flooding

The caches' indexes already had random seeds. The other tables that are keyed by ids had a fixed one, so that the simulator replays exactly: pending misses, seen versions, write batches and prefetched rows.
Now a server draws the seeds once when it starts, and the simulator does not. The hash function is the same, so a lookup costs the same.

foldhash has two seeds. With only the first one random, which is what its `FixedState::with_seed` gives, some long keys can be made to collide whatever that seed is, so we draw both.
The order of a table now differs between replicas, and the simulator cannot show that, so we read each table of the state machine: none is iterated in a way that reaches a row or a reply.
