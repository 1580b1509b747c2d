# A repair deleted the last side of a link that an earlier repair had written

**Status: fixed.**

**Who found it.** An independent test of [the repair that does not guess](repair-guesses.md).

**How it showed.** A link is added, deleted and added again. Both shards are recovered, one with the first add. A repair gives that shard the last add, but fails over other links, and so is not recorded.
The other shard then goes back to a disk from after the delete. The next repair deleted the link's last side, and exited with 0.

**Cause.** A repair's add keeps the version of a side that exists, so that it saves no link from a purge. The next repair took that old version as proof that the side had not been written since its copy ended.

**Fix.** [The rule for a shard that was recovered later](repair-revives-link-deleted-between-recoveries.md). Against such a shard, a link's own version proves nothing. The list's version does, since a repair raises it.
If the list has been written, the repair looks for the link in the feed since the recovery, and keeps the side if it is there. Without that feed, the link stays undecided.

**Not chosen.** To give the repaired side a new version. That changes what replicas compute, and lets a repair save a link from a purge.

**Cost.** If the outdated shard has been recovered twice, or keeps no feed, a lost delete in a list that has been written since is now undecided. A repair that reads the feed holds about 30 bytes for each link that was set since the recovery, and no longer only for each delete.

**Tests.** `a_repair_does_not_delete_the_last_side_of_a_link_that_an_earlier_one_has_written` fails with the old program, as does `repair_deletes_link_that_it_had_repaired.py`. `so_it_does_if_the_links_list_has_been_written_since` has the cases that the feed decides, and one that it cannot.
