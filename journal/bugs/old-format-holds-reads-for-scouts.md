# Before format 10, two regions of a large cluster that are cut off together refuse reads

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test.

**How it showed.** At 640513e4, seed 100003786 broke promise 7 with `OVERLOADED this follower is catching up`. Its cluster had format 9, and its followers took turns among the remote leaders, as those of a large cluster do.
Seed 130001794 at a9dea504 is the same case, with only one leader left waiting for its turn.

**Cause.** [A shard that waits for a scout's turn holds its reads](stale-until-a-scout-comes.md) while another region answers and no replica is current, since a leader that has not been asked may have newer writes.
From format 10, the local replica's report of the others' positions ends that doubt. The older formats have no such report, so the hold lasts until every remote leader has had a turn of 2 s or more, eight at a time.

**Why it was not fixed.** The first of these ways was [tried and dropped](old-format-two-cut-regions-refuse.md), and the others were only considered.

| Option | Why not |
|---|---|
| Sending the report in the older formats | It changes what the frozen formats send, and a follower of the last release does not know what it means. |
| Taking a region for cut off once its first scouts have been silent | Two leaders that are slow to start would make the follower serve what a third has overwritten. |
| Asking every leader once reads are held | That is the traffic which [kept large clusters from electing](collapse-at-scale.md). More scouts would only move the limit. |

**Test.** The ignored story `a_follower_of_an_older_format_holds_no_reads_while_its_many_shards_have_no_primary`, which `old_format_holds_reads_for_scouts.py` runs.
