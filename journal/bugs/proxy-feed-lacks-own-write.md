# Through a proxy, the feed could lack a connection's own write

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** A connection wrote two objects through two followers, and `XRANGE` then lacked the first. The second follower read that shard from a replica that was behind. The guide admitted this only after a follower's failure.

**The cause.** Reads of the graph demand the connection's versions with `UPTO`. Reads of the feed have no such option, and went to the follower of the last write.

**The fix.** Before a private link's first read of the feed, the proxy reads one object with `UPTO` on each shard that the connection has written in the last five seconds, and holds the link until those are answered. Later writes use that link.

**The test.** `the_feed_shows_a_connection_the_write_that_another_follower_took`.

**The cost.** One round trip for each new private link. If one of those shards has failed meanwhile, the link's commands wait for that read's error, once.

**What stays different from a follower's port.** A block's command with a bad token or region, or too low a role, gets `QUEUED`. Only a follower can judge those, so an error at once would add a round trip to most blocks. [An undefined type](proxy-queues-undefined-type.md) gets its error at once.
The block fails at `EXEC` with `EXECABORT` and the reason, and nothing changes, which is what the contract says of a bad command.
