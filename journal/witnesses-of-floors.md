# A token's floor is judged by its exact entries

## The problem

A token keeps 24 exact entries, and folds the rest into floors. If every voter goes back to an old disk, an exact entry shows that its write is lost. A floor names no shard, so
[a session that had written to 32 shards read an older value](bugs/floor-hides-lost-write.md) in the simulator. No token of 1,024 characters can name every shard.

## Options

| Option | Result |
|---|---|
| A denser token. | It only raises the limit. |
| Refuse a floor that lies in a restart's gap. | A floor comes from another shard's version, so it often lies in an idle shard's gap after a power cut that lost nothing. Those sessions would be refused for ever. Not built. |
| Refuse every floor of a token that has an entry which the follower knows to be lost. | It passes that story. But above 256 shards a follower streams only the shards that it is asked for, so it may know nothing of the entries, and answers. The planted defect `floor-awaits-no-witness` is this design. |
| The same, and always wait until every entry can be judged. | Each such read would open 24 streams, and depend on 24 shards. Not built. |
| The same, but wait only if the floor's shard has restarted since an unjudged entry was written. | Chosen. Only a restart of most voters can lose a write, so only the sessions that span one ever wait. |

The floor is judged even on a shard for which the token has an exact entry, since a write after the loss would otherwise hide the folded one.

## Cost

A hit judges the entries once for each command, from the views that it has already locked. These are the follower's CPU nanoseconds for a `READ` of four cached objects, with 64 shards and pipelines of 500,
in four alternating runs on a busy machine:

| Token | Commit d155d02d | With the check |
|---|---|---|
| One entry | 1,000, 892, 930, 1,031 | 1,010, 1,038, 963, 1,023 |
| 24 entries and a floor | 2,486, 2,262, 2,449, 2,535 | 2,518, 2,546, 2,624, 2,561 |

The medians rose by 5% and 3%, which is less than the runs differ. A session from before such a restart is refused on its floor's shards while a shard of one of its entries has yet to reach the follower.
A token with one lost entry is also refused on shards that have lost nothing.

## What it cannot show

If only folded shards went back, or the lost entries were folded by a follower that did not know of the loss, nothing in the token shows the loss.

Since [restarted voters hear every node](bugs/old-majority-overlooks-absent-witness.md), this takes a loss with no other witness. No token can then be one: 1,024 characters cannot hold a version for each of thousands of shards, so two sessions that differ in one write to a shard
can have the same token. To refuse both would refuse sessions after every power cut that has lost nothing.
