# A long backup never ends while a leader is down

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** With 255 shards and one remote leader down, a backup of over about 100 s started again and again, and then failed.

**Cause.** The command keeps its views open by asking every replica through the follower. Each request for the dead one held one of the follower's 64 places until its deadline, so those for the others were shed, and their views expired.

**Fix.** Each node has a turn of its own, which begins with a single request, and ends when the node does not answer. At most 28 requests are in flight for each set of views, and the command waits for each as long as the follower holds it. `liana export` and `liana changes` share that code.

**Not chosen.** To ask the leaders directly, which a backup cannot always reach.

**Tests.** `a_dead_leader_is_asked_once_in_each_turn_in_which_the_others_keep_their_views`, in which the old program asks it 91 times, and `dead_leader_fails_long_backup.py`.

**Cost.** A turn takes one more round trip, and 4.5 s more while a leader is down.
