# `XREAD ... $` skipped a change after its follower's clock had jumped ahead

**It is fixed**, in every format.

**How it showed.** A follower's clock jumped a minute ahead. A blocked `XREAD` from `$` then missed a change that was made after its command, and before its first page.

**Cause.** [A change counts as older than the command](dollar-skips-changes.md) if its version is over 2 s older, by the follower's clock. But a follower believes a clock that has jumped ahead, since `MAXAGE` needs that,
and asks its leaders again only in its next round, up to 5 s later. [A corrected clock that passes for a stop](slow-clock-hides-second-stop.md) does the same.

**Fix.** [That test](../../core/follower/src/feed/stream.rs) uses the earlier of the follower's time and the latest time that the shard is known to have reached.

**Test.** The story `dollar_divides_the_changes_at_its_command_although_the_followers_clock_has_just_jumped_ahead`, which failed without the fix.

**Cost.** If the shard's replica is behind or cut off, a consumer may be given changes from the last seconds that the replica has, if its follower had not heard of them when the command came.

**Review.** In 256 stories, the follower's clock jumped by -60 s to 60 s, before the command, before the change or after it, or jumped and was put right. They covered formats 9 and 10, idle shards, and several partitions.
The blocked read always got one change, and a read from `$` without `BLOCK` just before it got none.
