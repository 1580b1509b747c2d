# One post that everyone reads and likes

**Problem.** Every follower holds a hot list, so every like went to every follower: at 50,000 a second, 50,000 patches
a second in each. And "did I like this?" differs for each viewer, so each one was a read of the store.

## Likes

**Options.** These were weighed, and only the last was built.

- *Invalidate, and let followers refill.* Then each interval costs every follower a miss.
- *Merge the changes into one patch.* The leader would have to know how much of the list each follower holds.
- *Send the list's first page as it now is.* The leader cache has it already, at the same watermark as the stream, and
  a follower takes it as it takes an object's new state.

While some item has over 64 changes in 100 ms, its shard's followers are told only every 20 ms, and a run of more than 64
changes becomes one page. A follower was sent 120 KB/s at 1,000 likes a second, 154 at 10,000 and 129 at 50,000.

The pause delays acknowledgments on that shard. A lone client writing one list in a loop would be held to a few hundred
writes a second by it, so with four followers or fewer, one with a client waiting is told at once.

## "Did I like this?"

A filter of the list's ids could live in each follower or in the leader. In followers it would make these reads hits, but
it is 4 MB for a million likes, for each of 200 followers, and each would need every new id: just what merging had saved.
So the leader keeps it. An answer may not be ahead of its follower's watermark, so answers wait for the next telling
instead of forcing one. That is why they take 16 ms where a hit takes 6.

Of the viewers who had not liked the post, 0.1% reach the store. But making the filter walks the whole list, and until that is
done they all do: 38,000 to 48,000 reads, at 50,000 questions a second. So a long list that is hot, and that some follower holds,
now gets its filter before any question comes. Then 0.3% reach the store from the first question on. A bulk load, which nobody
reads, causes no walk.

If the questions begin at the very moment that the post does, they reach the store until the walk is done, though all are on time. A
profile of the walk put over a quarter of it in page faults, as it filled RocksDB's block cache with rows that nobody would read again, and a fifth in
setting the filter's bits, one wait for memory after another. So a walk now seldom keeps its blocks, and collects ids to be set together. It also goes in order
of id, in 16 stretches, and the filter answers for the ids that it has passed.

| 100,000 questions in the first 2 s, at 10 followers on 8 cores | Reached the store, without the 1,000 who did like it |
|---|---|
| One walk | 21,800 and 26,500 |
| In stretches | 15,300 and 19,600 |
| The same, with the askers' ids among the likers' | 6,900, 6,400 and 6,600 |

The stretches gain nothing in our benchmark, whose askers all have higher ids than any liker. The last row comes from a copy of it that was changed
for that trial alone. The walk still takes 0.3 to 0.4 s. What would remove it was weighed, and not built:

- *Hold the questions for the walk.* That makes them late, to save reads that the store can bear: RocksDB's own filters deny most without the disk.
- *Keep the filter in the store.* Each like of each long list would rewrite one more row, and a list that doubled would need a walk in the commit path.
- *Keep the ids in the store too, packed 64 to a row.* The walk would be over in milliseconds. But a deleted id cannot be found there, so a list that churns
  would grow for ever, unless the commit path compacted it.

## Other shards

Their p99 had risen from 8.4 to 29.7 ms beside the post, and the server's share of that was not known. So reads and likes were
varied apart, on an idle machine, with 200 followers and 5,000 ordinary renders a second:

| The post's reads and likes, a second | Ordinary renders' p99, ms | Servers' cores |
|---|---|---|
| None | 15.1 | 4.2 |
| 3 million, and none | 15.8 | 7.0 |
| 300,000, and 10,000 | 17.7 | 10.0 |
| 900,000, and 10,000 | 17.4 | 9.8 |
| 3 million, and 10,000 | 17.5 | 10.4 |

So the reads cost others under 1 ms, and the likes about 2. Three things had changed since the old figure, and were not tried one
by one. Only answers about a changing item now wait for a hot shard's next telling, where all of the shard's did. The post's generator
has one thread for each region, not two. And clients gather their reads for 4 ms, which is why p99 starts at 15 and not 8: that
flatters the ratio, but the rise also fell from 21 ms to 2.

The rest was blamed on the machine. Confined to 18 cores of a busy one, p99 went from 14.5 ms to 44.8, 23.0 and 48.6. On 32 whose host was
short of CPU, it went from 16.9 to 22.9, 46.1 and 19.6.

That was only half true. The late renders were mostly in the first second, and in the first trial after a start. The generator was suspected, but its
threads were half idle. A profile of the whole machine, cut into fifths of a second, showed the followers clearing fresh memory: 3 s of CPU
among the 200, just as the post began. The allocator asks for huge pages, so the first reply buffer beyond the last one costs a whole 2 MiB. One follower on its own
machine would hardly notice, but here all stall together. So `liana dev` gives a large cluster's followers none, which also saves each 19 MiB.

| On 20 busy cores; 16 ms alone | Ordinary p99 in the first trial after a start | In the next two | The post's first second on time, in the first trial |
|---|---|---|---|
| Huge pages | 181, 114 ms | 20 to 47 | 21%, 28% |
| None | 28, 27, 37 | 20 to 27 | 100%, 99.9%, 97% |

Replies out of order had not helped: with them, and with huge pages, it was still 45.6 ms against 17.0.

## Likes with an inverse

At first, 26,000 a second were acknowledged with two leaders in a region. With six, 49,700 were, but 0.5% timed out. The guess was that
the hot shard's node was also busy with half of the inverses, and it was not the whole cause: the hot shard's lane had too small a part of
[its follower's window](commit-path.md). Now all 50,000 are taken.
