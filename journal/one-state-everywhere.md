# One encoding for the store, the wire and both caches

**Problem.** With caches of a quarter of the data, about one read in ten misses, so a render costs about one
fill. A fill must therefore be cheap, and nearly half of them are for empty lists.

**Options.** These were reasoned, from earlier measurements of RocksDB: 200,000 gets a second against 81,000
to 122,000 short scans.

- *A row for each link, and a row for the count.* Every fill of a list is a get and a scan. A scan cannot use
  the bloom filter that makes an absent key cheap.
- *Pages of links.* Deep offsets are quick, but each write needs a seek, and so would the batch's overlay.
- *A head that holds the count and the newest links, and rows only for lists that outgrow it.* Most lists have
  one link, so most fills and writes are one lookup.

**Chosen:** the head. It has the same bytes as a cache entry, so a fill is copied and never converted, and one
function patches a head, a leader's entry and a follower's. One property test covers all three.

**Cost.** `LINK.RANGE` at an offset of a million walks a million rows, on a thread kept for slow reads.
`LINK.PAGE` does not.

A deleted object leaves no tombstone. Versions rise across a whole shard, so nothing needs the last one.
