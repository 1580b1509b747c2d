# Batches and the change feed in the clients

All figures here come from the Python client and `liana dev`, on a busy machine that they shared with other work. They show sizes, and are not benchmarks.

## Twenty writes in one round trip

A session sent its writes one at a time, because each write's token has to cover the writes before it. Writes that are sent together each return a token that
lacks the others, and the session needs one token that fits in a cookie.

| Option | Result |
|---|---|
| Join the tokens with dots | It is correct, but a few dozen writes outgrow a cookie, and every later read parses them all. It remains only as the fallback. |
| Send every batch as a block | One refused write would fail the others, and conditions would have to lie on one shard. |
| Merge the tokens in the client | Three clients would have to know the token's format, its folding rule and its salt. |
| End the batch with a write that changes nothing | That write needs a majority, and so a second round trip between regions. |
| A follower merges the tokens (`SESSION.MERGE`) | **Kept.** It adds one round trip within the region, and needs no other node. |

These are three runs each, in five regions, with random ids, so that the writes' homes are all over the world:

| Twenty writes | One at a time | As a batch | As a block |
|---|---|---|---|
| Objects | 4.9 to 5.0 s | 0.39 to 0.40 s | Not measured |
| Links with inverses | 10.9 to 11.7 s | 0.81 to 0.90 s | 1.0 to 1.4 s |

A block goes into the shared connection as one piece. Sending its commands as separate requests would have needed less code, but a connection that was replaced
after `MULTI` would then have carried the rest as ordinary writes.

## One iterator over all shards

The iterator names every shard in one `XREAD`. Reading groups of shards in turn would make a change wait for its group's turn, and reading the groups concurrently
would need several requests in flight for each iterator. The price is that each request costs as much as there are shards. A page is handed out oldest first, and not
shard by shard, so a consumer that takes a few changes and restarts does not always serve the same shards.

With 4,096 shards in one region, finding "now" took 1.6 s, and 30,000 changes were read in 1.3 s. A single change arrived a median of 22 ms after its acknowledgment.
A quiet shard's change came after 1,000 changes of a shard with a backlog of 50,000. A paused follower cost the iterator its socket timeout of six seconds.

We wanted a cursor of constant length, and did not get one. Versions are close to the time, so one number could stand for all the shards, but only if the client knew
that a quiet shard has no older change still to come. `XREAD` does not say that, since it leaves out quiet shards and unreachable shards alike. So the cursor lists every
shard: 223 characters for 20 shards, and 45 KB for 4,096. We estimated that a binary form with differences would save only a fifth.

## What reads pay

A small read gained only a comparison or two. We ran the old and the new client in one process, in alternating slices, reading four cached objects at a time.
In three runs the new client took 1.01, 1.02 and 1.01 times the CPU in Python, and 0.99, 1.04 and 1.00 times in TypeScript. The Rust client was not measured.
