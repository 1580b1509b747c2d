# One encoding for the store, the network and both caches

## The problem

With caches that hold a quarter of the data, about one read in ten misses, so a render costs about one fill. A fill must therefore be cheap.
Nearly half of all fills are for empty lists.

## The options for storing a list

We did not build all of these. We reasoned from earlier measurements of RocksDB, which gave 200,000 gets a second against 81,000 to 122,000 short scans.

- *A row for each link, and a row for the count.* Every fill of a list then needs a get and a scan. A scan cannot use the Bloom filter that makes an absent key cheap.
- *Pages of links.* Reads at deep offsets are quick, but each write needs a seek. The in-memory overlay of an unfinished write batch would have to support seeks too.
- *One row, called the head, with the list's count and its newest links. Only a list that outgrows its head gets more rows.* Most lists have one link, so most fills and writes need one lookup.

We chose the head. It has the same bytes as a cache entry, so a fill is copied and never converted. One function applies a change to a stored head, to a leader's cache entry and to a follower's cache entry,
and one property test covers all three.

## The cost

`LINK.RANGE` at an offset of a million walks a million rows, on a thread that is kept for slow reads. `LINK.PAGE` does not have that cost.

A deleted object leaves no tombstone of Liana's own. Versions rise across a whole shard, so no later write needs to know the object's last version.
