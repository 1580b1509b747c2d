# `liana reconfigure` removed the last running follower of its own region

**Found by** reading the code.

**How it showed.** A region had one running follower, and a vacant seat or a follower that had been added and never started. `reconfigure remove` of the running one was accepted through that very follower.

**Cause.** The check counted the followers in the cluster config.

**Fix.** It counts only those that are known to run: the one that answers the command, and if that is to go, those whose reports say that they serve.

**Test.** `neither_a_vacant_seat_nor_a_follower_that_never_started_stands_in_for_the_last_one`, which fails without the fix.

**Cost.** `add --replace` of a region's only follower is refused through that follower. Add the new one, start it and remove the old one, or connect through another region.
