# Stopping a very distant region's only copy refused a few blocks

**Who found it.** The simulator, in the trials of [the handovers](../handovers.md).

**How it showed.** With 520 ms between regions, a few blocks with links got `UNAVAILABLE` while their region's only leader stopped gracefully.

**Cause.** A healthy follower asks only its own region for heartbeats. Once its stream had been closed, it needed one round trip for a remote heartbeat and another to subscribe. Such a block may wait for only one and a half.

**Fix.** A leader that begins to stop tells its followers that their streams are ending. They ask the next replicas for heartbeats at once, and so can subscribe as soon as the stream closes.
The rule that chooses a source is unchanged. The event goes only to followers that know format 12, and needs no finalising.

**Test.** The story `no_block_fails_while_the_only_copies_of_a_very_distant_region_stop`, which was an expected failure.

**Cost.** A few more heartbeats.
