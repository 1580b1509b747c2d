# A recovery from an unverified copy makes a write that had been refused

**Status: open.** The script is `stories/unverified_copy_makes_refused_write.py`.

**How it shows.** The end of a log holds a put with `IFVERSION 0`, which was refused. A salvage has lost the table with that object, and the recovery makes the put.

**Cause.** Such a copy has no unreadable range, so [the rule for lost rows](bug-recovered-log-makes-refused-write.md) takes the object for one that never existed. The operator is told that any row may be stale or missing.

**Not tried.** The rows and the log cannot tell, but the change feed may still name the object. The recovery could also leave out every condition on an absent object, and lose those that had held.
