# Which changes a follower hears

**Problem.** Every follower had a stream for every shard, and heard every change. With the load on each follower held
still, its changes rose with the cluster: 58 a second with 10 followers in a region, and 446 with 80.

**Routing comes first**, since without it all followers hold the same items. Ids fall into 4,096 slots, and each slot goes to
a follower by rendezvous hashing. Routing by shard was rejected on paper: 20 shards do not divide evenly among 2 followers,
or at all among 80. Slots are cut from the same hash as shards, so a slot lies within one shard or two.

**Two designs were built.**

- *Slices* (`74315cb`). A follower opens a shard's stream when a command needs it, and hears all of that shard.
- *Filters.* The leader notes each fill in a Bloom filter for that follower, and sends only changes that pass it. Evictions
  are never noted, so none can race with a fill. A full filter passes everything, which is merely slices again. The follower
  keeps the same filter and hands it to a new source, so a failover keeps the cache.

An exact table of holders was not built: it takes a tenth of the followers' memory, and needs notices of eviction.

Changes a second at each follower, with routing clients (`ONE_REGION=1 scripts/measure/fan-out.sh`; `SHARDS=256` turns
slices off, and `SERVER` names a build of `74315cb`, which has no filters):

| | 10 followers | 80 followers | Growth |
|---|---|---|---|
| Neither | 57.5 | 446.2 | 7.8x |
| Slices | 10.3 | 36.4 | 3.5x |
| Filters | 18.1 | 31.3 | 1.7x |
| Both | 4.9 | 12.5 | 2.6x |

**Chosen: both.** The plan was to keep one. But slices need more shards than followers, and one hot item or one write with an
inverse opens a whole shard. Filters work with any number of shards, but leave three watermarks a second for every shard at
every follower: 12 million a second at 1,000 nodes, by arithmetic. Up to 256 shards all streams stay open, so that no read
waits for one.

Neither reaches the aim of 20%. The ids that clients spread are also much written, and the larger the cluster, the more ids
are hot enough to spread. That is the likely cause: with the first rule (an eighth of a follower's share) changes grew 8.4x,
from 23 to 196, and with the present one (a half) 2.6x, though those two runs also differed in load and cache size.

**Watermarks had to become lazy**, or each filtered change would still have cost a message. A follower gets its watermark with
a change that concerns it, before any fill, on the beat, or when it says that a client is waiting. The simulator catches a
fill that is sent ahead of it at seed 4.

**What failed at 1,000 nodes.** The first cluster was ready in 7 s, and then took no writes. On a busy machine it never became
ready. A follower without a stream probed all five replicas, and kept the links, so each of the catalog's replicas had a link
to every follower. That is about half of the 20,000 descriptors that `liana dev`'s relay had, before any real work; running
out is the likely cause, though it was not observed. Now a large cluster's follower tries one far replica at a time, and closes
idle far links. An idle follower went from 5 links to 1, and the cluster took its load.

**Still open.** A filter is cleared only when its stream closes or the cache is distrusted, so it fills up over a long life.
Leaders link to every leader that they must mirror to. And on a machine overloaded tenfold, two clusters of 420 nodes and
4,096 shards both had shards without a leader for 30 s; that was not looked into.
