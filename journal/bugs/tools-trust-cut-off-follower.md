# `liana backup` and `liana reconfigure` believed a follower that was cut off

**How it showed.** With one of a region's followers cut off, a backup exited with 0 and lacked a new link type, so it could not be restored. `liana reconfigure resume` printed "Done" although no shard had moved.

**Cause.** The tools sent a write to prove that their follower was current, and then read its catalog or config. The write failed over to a healthy follower, and the read went back to the first.

**Fix.** `Client::call` stays with the follower that last answered, and `call_after` accepts a read only from the follower that has just answered the write. `liana reconfigure` then accepts no config of an earlier epoch. Learning the catalog's epoch from the refusal of a `CONFIG.SET` did not work, since the follower refuses it by itself. A `FRESH` option for the two reads would have been plainer, but the tools must also work with nodes of the previous release. `reconfigure file` changes nothing and is needed while the catalog is down, so after 15 s it prints a follower's copy, and says so.

**Test.** `tools_decide_nothing_from_a_follower_that_is_cut_off` in `cli/tests/processes/tools_under_faults.rs`.

**Cost.** `liana reconfigure file` makes one write.

**Review.** A reviewer took 24 backups, two at a time, while clients kept defining link types and using them in blocks, and while leaders were killed and the tool's follower was cut off. Each could be restored, and had every block that was acknowledged before it began.

**Review.** A second reviewer cut only the leaders' traffic to two of three followers, and gave those two to `reconfigure file`, `remove` and `resume`. The file had the latest change, and every object was there once the removed leader was off.
