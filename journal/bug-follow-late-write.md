# A delayed write of `liana follow` overtakes a new copy

**How it shows.** In `follow_late_write_overtakes_new_copy.py`, a proxy keeps one write back until the next run has copied the tables again. Liana then has the old value for good. A follower that was paused for that long did not show it, on a2adec98 either.

**The cause.** A new copy has other values and another `ONCE` key than the run before it, so it can only wait for that run's writes, and it waits six seconds. The command now also copies again by itself after some changes of a schema, which makes the case a little more likely.

**It is open.** No fix has been coded. A longer wait would not be enough, because nothing bounds a delay in the network, and a write expires by its shard's age, which stands still during an outage. Each write needs a deadline of its own, as a version, which the shard checks. A new copy would then wait until every shard has passed the last run's deadline.
