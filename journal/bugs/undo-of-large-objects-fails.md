# An undo of large objects floods its follower, and stops

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** With no fault, an undo of 2,000 objects of 300 KB stopped half way.

**Cause.** It sent 4,096 writes at once, whatever their size, and a follower takes 8 MiB from a connection in each round trip.

**Fix.** At most 6 MiB are in flight. A group ends at 48 MiB, so that its watches outlast its writes.

**Tests.** `no_more_data_is_sent_at_once_than_a_follower_takes`, in which the old program sends 30 MB, and `undo_of_large_objects_fails.py`.

**Cost.** One more reading of the feeds for each 48 MiB.
