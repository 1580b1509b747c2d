# One post that everyone reads and likes

## The problem

Every follower holds a hot list, so every like was sent to every follower. At 50,000 likes a second, each follower applied 50,000 changes a second. And the query "did I like this?" differs for each viewer, so each such query was a read of the store.

## Sending fewer changes

We weighed three options, and built only the last.

- *Invalidate the list, and let followers fetch it again.* Each interval then costs every follower a miss.
- *Merge the changes into one patch.* The leader would have to know how much of the list each follower holds.
- *Send the list's current first page.* The leader's cache already has that page, at the same watermark as the stream, and a follower takes it in the same way as an object's new state.

While some item has over 64 changes in 100 ms, the leader throttles that shard's streams. It updates the followers only every 20 ms, and it replaces a run of more than 64 changes with one page. A follower was sent 120 KB/s at 1,000 likes a second, 154 at 10,000 and 129 at 50,000.

Throttling delays the acknowledgment of writes on that shard. It would limit a single client that writes one list in a loop to a few hundred writes a second. So if there are four followers or fewer, a follower whose client is waiting is updated at once.

## Answering "did I like this?"

A Bloom filter of the list's ids could be kept in each follower or in the leader. In the followers it would turn these reads into hits. But it takes 4 MB for a million likes, in each of 200 followers, and each follower would need every new id, which is the very traffic that we had just removed.
So the leader keeps the filter. An answer may not be ahead of its follower's watermark, so answers wait for the next throttled update instead of forcing one. That is why they take 16 ms, where a hit takes 6.

Of the viewers who had not liked the post, 0.1% reach the store. But to build the filter, the leader scans the whole list, and until that scan ends every query reaches the store. That was 38,000 to 48,000 reads, at 50,000 queries a second. So now, a long list that is hot and that some follower holds
gets its filter before any query comes. Then only 0.3% reach the store, from the first query on. A bulk load causes no scan, since nobody reads its lists.

If the queries begin at the same moment as the post's other traffic, they still reach the store until the scan ends, though all are on time. A profile of the scan showed over a quarter of its time in page faults, as it filled RocksDB's block cache with rows that nobody would read again. Another fifth went to
setting the filter's bits, with one wait for memory after another. So a scan now seldom caches its blocks, and it sets the bits for many ids together. It also goes in order of id, in 16 ranges, and the filter answers for the ranges that are finished.

| 100,000 queries in the first 2 s, at 10 followers on 8 cores | Reached the store, without the 1,000 who did like it |
|---|---|
| One scan | 21,800 and 26,500 |
| In ranges | 15,300 and 19,600 |
| The same, with the viewers' ids among the likers' | 6,900, 6,400 and 6,600 |

In our benchmark the ranges themselves gain nothing, because every viewer who asks has a higher id than any liker. The last row comes from a copy of the benchmark that we changed for that trial alone. The scan still takes 0.3 to 0.4 s. We weighed three ways to avoid these reads, and built none:

- *Hold the queries until the scan ends.* That makes them late, in order to save reads that the store can bear. RocksDB's own filters answer most of them without the disk.
- *Keep the filter in the store.* Each like of each long list would rewrite one more row, and a list that doubled in length would need a scan in the commit path.
- *Also keep the ids in the store, packed 64 to a row.* The scan would then take milliseconds. But a deleted id cannot be found in those rows, so a list with many additions and deletions would grow for ever, unless the commit path compacted it.

## The effect on other shards

While the post was hot, the p99 of ordinary renders had risen from 8.4 to 29.7 ms, and we did not know how much of that was due to the server. So we varied the reads and the likes separately, on an idle machine, with 200 followers and 5,000 ordinary renders a second:

| The post's reads and likes, a second | Ordinary renders' p99, ms | Servers' cores |
|---|---|---|
| None | 15.1 | 4.2 |
| 3 million, and none | 15.8 | 7.0 |
| 300,000, and 10,000 | 17.7 | 10.0 |
| 900,000, and 10,000 | 17.4 | 9.8 |
| 3 million, and 10,000 | 17.5 | 10.4 |

So the post's reads cost other renders under 1 ms, and its likes cost about 2. Three things had changed since the old figure, and we did not try them one by one:

- Only answers about a changing item now wait for a hot shard's next update. Before, all of the shard's answers did.
- The post's load generator has one thread for each region, and not two.
- Clients batch their reads for 4 ms, which is why p99 starts at 15 and not 8. That makes the ratio look better, but the absolute rise also fell from 21 ms to 2.

We blamed the rest on the machine. Confined to 18 cores of a busy machine, p99 went from 14.5 ms to 44.8, 23.0 and 48.6. On 32 cores whose host was short of CPU, it went from 16.9 to 22.9, 46.1 and 19.6.

That explanation was only half true. The late renders were mostly in the first second, and in the first trial after a start. We suspected the load generator, but its threads were half idle. A profile of the whole machine, cut into fifths of a second, showed the followers zeroing fresh memory. That took 3 s of CPU
among the 200 followers, just as the post began. The allocator of that time asked for huge pages, so the first reply buffer that did not fit in the last page cost a whole 2 MiB. One follower on its own
machine would hardly notice, but here they all stalled together. So `liana dev` gives a large cluster's followers no huge pages, which also saves each of them 19 MiB.

| On 20 busy cores; p99 is 16 ms without the post | Ordinary p99 in the first trial after a start | In the next two | The post's first second on time, in the first trial |
|---|---|---|---|
| Huge pages | 181, 114 ms | 20 to 47 | 21%, 28% |
| None | 28, 27, 37 | 20 to 27 | 100%, 99.9%, 97% |

Tickets had not helped. With tickets and huge pages, p99 was still 45.6 ms against 17.0.

## Likes with an inverse

At first, only 26,000 likes a second were acknowledged with two leaders in a region. With six leaders, 49,700 were, but 0.5% timed out. We guessed that the hot shard's node was also busy with half of the inverse writes. That was not the whole cause: the hot shard's queue had too small a part of
[its follower's window](commit-path.md). Now all 50,000 are accepted.
