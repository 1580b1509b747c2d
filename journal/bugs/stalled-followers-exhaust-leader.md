# Sixteen stalled followers took a leader to a gigabyte

- **How it showed.** Sixteen followers were paused for two seconds, while a client rewrote objects of 1 MiB that they all cached. A leader with `--memory 256MiB` went to 969 MiB, against a documented 556 (`stalled_followers_exhaust_leader.py`).
- **Cause.** Each connection had bounds of its own: 16 MiB before it was congested, and 128 MiB before it was closed. A stream ignored the first, although the documents said that it paused.
- **Fix.** [The connections share their bounds](../../core/protocol/src/peer/connections.rs). Beyond 32 MiB in all, one that has more than an equal share is congested. An update or a replay carries only the data for which there is room, and
  invalidates the other items, now including objects. Changes of up to 256 bytes are always sent, so at 128 MiB in all the connection with the most bytes is closed. The same run peaks at 419 MiB, and no follower is left with an old object.
- **Tests.** `a_congested_follower_is_sent_small_changes_and_drops_a_large_object_that_has_changed`, and the unit tests of `connections.rs`.
- **Cost.** The next read of an invalidated item is a miss, which is shed while the connection is congested. While others are stalled, a healthy connection is congested sooner. No format changes: a cache of any release drops an object on such a change.
- **Not chosen.** Closing connections alone. One large write to an object that a hundred healthy followers cache would disconnect some of them.

**Review.** Followers of this release and of the last were paused again and again, while large objects were written and deleted. In 71,000 reads, with and without tokens, none went back or missed its own write, and none stayed stale.
The script also held with eight workers, and the first test failed without the fix. But [many replays at once made the leader close connections](replays-overflow-connections.md).
