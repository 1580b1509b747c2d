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

Of the viewers who had not liked the post, 0.1% reach the store. Making the filter walks the whole list, and until that is
done they all do: 38,013 reads, or three quarters of a second's worth, at 50,000 questions a second.

## What is still short

- **50,000 likes a second with an inverse.** With two leaders in a region, 26,000 were acknowledged. The guess was that the
  hot shard's node was also busy with half of the inverses. With six, 49,700 were, but 0.5% timed out, and a run at 30,000
  just before it did worse (8%). So it is at the edge, and the guess is not the whole cause. A profile without the inverse
  showed RocksDB's memtable inserts on top; all of a node's shards are applied on one thread.
- **Other shards' p99** rose from 8.4 to 29.7 ms beside the post. Likes share that one thread with other shards' fills, and
  the post's million renders a second share the followers and the machine. The two were not told apart.
