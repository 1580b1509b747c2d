# A node that missed its removal, or the replacement of its leaders, served old data for ever

**How it showed.** A region was retired while it was cut off, and after the heal its follower went on answering (`removed_while_cut_off_serves_stale_for_ever`).
So did a follower whose only leader was replaced while it was paused (`follower_cut_off_during_replacement_stays_stale`).

**Cause.** Leaders refused a removed node without a word, and nobody can dial a follower. Both look like a network partition, in which a follower must answer.

**Fix.** A leader greets a removed node, and sends it the config that removed it. The node sees ordinary gossip, so this works in every format, and with a removed node of an older release.
For a node that knows no running leader, the catalog's primary checks every node's epoch over HTTP whenever the leaders' addresses change, until each has answered,
and posts the config to those that lack it. It never stops checking on removed nodes, because one may return from an old disk. A node takes that post only from a leader's certificate or an admin.

**Not chosen.** A follower could ask the other followers, but they may all be gone too, and their word is not trusted.

**Tests.** The story `a_region_that_was_retired_while_it_was_cut_off_learns_so_within_five_seconds_of_the_heal`, the planted defect `removed-node-not-told`, and two tests of processes in `outdated_configs.rs`. Each allows five seconds after the heal.
The simulator now demands after each reconfiguration that every removed follower knows of its removal. It does not model the posts.

**Cost.** One HTTP request to every node after each change of leaders, and up to two attempts a second to reach each removed node's address, for ever.
With keys, the post needs a leader's certificate that names its role, and the leaders must be able to reach the HTTP ports, as the console already does.

**Review.** An independent reviewer reran both scripts. In a cluster with keys from the last release, a follower of that release that was removed while it was paused stopped 0.4 s after it woke.
The post had [a bug of its own](removed-leader-posts-config.md).
