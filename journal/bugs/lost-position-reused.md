# A lost position in the feed passed if a new change got its version

**Status: fixed** in format 13, by [a stamp in every id](../stamped-feed-ids.md). The rest of this file is about the earlier ids, whose rules still apply to them.

**How it showed.** A clock that was not outvoted ran ahead, a recovery lost the changes that it dated, and no survivor had seen them. If a change of the new history got the same version as a consumer's position, or the next,
that consumer went on from there, and was never told `TRIMMED`. On real processes, 23 of 300 lost positions were accepted (`testing/defects/known/lost_position_passes_after_recovery.py`).

Old disks did the same without a recovery. Versions that were ahead of the clock were all used again, and a position that only the lost changes had taken ahead was never checked.

**Cause.** A position is only a version and a count, so it does not say which history gave it out.

**Fix.**

- Each history gives its changes only the versions of its *lane*, which is a few remainders modulo 16. A cluster's first history has one lane, and a restored cluster another. Recovered histories alternate between two more,
  by the lowest bit of their id, which differs from that of the newest history that any survivor knows.
- Old disks keep their history and its lane. So a shard whose voters have restarted together checks the later positions as a recovered shard does. And if its versions are over a second ahead of the clock, each new primary leaps by a random distance of up to 67 s.

**What is left.** The lost versions must have been ahead of the clock, through a clock that nobody outvoted or a burst of changes, and the two histories must have the same lane. That takes old disks, a second restore, a recovered history of which no node knows, or a history from before format 10.
A position then passes if a new change has its version by chance (`lost_position_passes_by_chance_on_old_disks.py`). No rule can remove that chance while versions follow the clock, as these two executions show.

1. A shard's disks are in the state S. It continues from S under a fast clock, and gives a consumer the position P. All that followed S is lost. It continues from S again, and gives a change the id P. The consumer asks from P, and must get `TRIMMED`.
2. The shard's disks are in the state S, and it continues from S only once, exactly as in the second half above. Another consumer has read that change, asks from P, and must be answered.

Every node has the same state and gets the same command. Nor can the second run avoid P, since it knows nothing of the first, which may have made the same choices at the same readings of the clock. Only chance separates them.

**Tests.** The stories in `lost_writes.rs`, and the unit test of `lanes.rs`.

**Cost.** Format 10. Versions run ahead of the clock once a shard makes 312,000 changes a second, or 187,000 after a restore, or 125,000 after a recovery. It was a million.
After all voters have restarted, a consumer that is behind costs one more row read for each page, and a later position that no change has had gets `TRIMMED`. Each failover adds up to 67 s to a lead that a wrong clock has caused.

## A lost position above the newest change

**How it showed.** On a busy machine, `lost_position_passes_after_recovery.py` once had 2 of 300 positions accepted. When we ended its new writes halfway through the lost versions, the 149 positions above the newest change all got an empty reply, as they did in d155d02d.
Such a consumer kept what was lost, and lacked the new changes, until a write passed its position. Only then did it get `TRIMMED`.

**Cause.** A position above the watermark counted as lost only if it was also 10 s ahead of the clock, since a nearer one might be from a replica that is ahead. But an idle shard's watermark stands still.

**Fix.** The margin is gone. A current replica reports any such position, and the follower's barrier decides, as it already did beyond the margin. So a consumer that is ahead of its new source can cost one barrier, on a shard that checks positions.

## A position that no change has had

After an ordinary restart of most voters, such a position gets `TRIMMED`, although nothing is missing (`testing/defects/promises/position_between_changes_is_trimmed_after_restart.py`). No node can tell these two executions apart.

1. A server's disk is copied. Its clock jumps ahead, and it gives a consumer the position P. It restarts on the copy, with the right time, and its versions later pass P. The consumer asks from P, and would skip every new change before it.
2. The server is stopped at the moment of that copy, and restarts at the same time as above. A consumer makes up the position P.

The same holds after a change of voters, since P may come from [their fork](former-voters-elect.md#the-second-review). A refusal is the lesser harm. The ids of entries, the version just before one, and the positions of `XINFO STREAM` are always accepted.

**Review.** Both arguments hold for a consumer that sends only a position, as a stock client does. The first does not hold for Liana's own clients, whose cursor could also hold the nonce of the position's primary, or a hash of its change.
On a busy shard, 61 of 300 of the Python client's lost cursors passed (`testing/defects/tools/lost_cursor_passes_by_chance_on_old_disks.py`). That is [now fixed](lost-cursor-passes.md).

Versions ran ahead of the clock on four busy cores, by 0.26 s after 2.6 million changes of one shard in 8 s. Such a lead makes floors wait for a barrier, makes a failover leap, and beyond a minute keeps a write from raising a fence fully.
Keys, the feed's retention and `MAXAGE` go by the shard's age or time, and not by its versions.

**A bug of this fix.** To judge a damaged copy, a replica bounds the version before the copy's last write by allowing each earlier entry one version for each byte. Lanes and leaps take more. So a history that ended just before that write
could seem to have it, and the only copy of the write would be deleted. That bound is now used only for older formats. The test is in `copies/traces.rs`.

## An attempt to make the chance negligible

A plain position is a version and a count, and the contract fixes the count. So only the version can tell two branches apart, and neither branch knows of the other. If a branch makes N changes within a range of R versions, a lost position in that range is at one of them with a chance of about N/R.
No choice of lanes changes that, however sparse or random. While versions follow the clock, R grows by a million a second, so at 1,000 changes a second the chance is one in a thousand. Only a far larger range can lower it.

We tried that: every new primary leapt by a random distance of up to 2^50, which would give a few in a million after a billion changes. Ten of the 28 stories that we ran then failed. Three of them only expect versions to follow the clock, but the others showed harm:

- After a recovery, versions began below those that the lost history had given out, since no survivor had seen its last leap. Today the clock prevents that.
- Former voters' forks were no longer told apart by their versions, so one without a write stopped the present voters, and one with a write left a replica behind.

And versions must stay below 2^61, which about 4,000 such leaps would use up. So the attempt would trade a fault that needs both a wrong clock and old disks for worse ones that need no wrong clock, and we dropped it. A stamp in the entry's id would work, but would change the contract.

Since [restarted voters hear every node](old-majority-overlooks-absent-witness.md), old disks get this far only if no witness survives anywhere.

## A position without a stamp

An independent test of the suspected cases showed what the stamp leaves: after old disks and a fast clock, 108 of 300 lost ids of format 12 passed, and so did every position that was made from a lost write's version. The consumer then skips the new changes before it.

No node gives out ids without stamps any more, since [format 12 is retired](../retiring-format-12.md). For one that a consumer still has, and for a position that it makes up, no fix is possible. The two executions at the top of this file apply as they are: the nodes have the same state and get the same command, and one must be answered.
To refuse every position without a stamp would end seeks by time, and the consumers that saved their positions before an upgrade. Both cases need old disks with no witness, so they belong to that entry of the known issues.

**Test.** The story `a_position_that_is_made_from_a_lost_writes_version_is_trimmed` is expected to fail.
