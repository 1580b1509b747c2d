# `LINK.DEL` left a link that a recovery had left on one side

**How it showed.** After a recovery, 207 of 800 links were still served after their deletes had been acknowledged, in blocks too. `liana check --repair` would then have restored their other sides.

**Cause.** The shard that orders a link sent no delete to the other shard if it did not have the link itself.

**Fix.** From format 10 on, a delete always goes to both sides. `LINK.RETYPE` still finds nothing, and changes nothing.

**Test.** `a_delete_removes_a_link_that_a_recovery_has_left_only_on_the_destination`, and `testing/defects/tools/delete_spares_one_sided_link.py`.

**Cost.** The delete of an absent link costs one more lookup on the other shard. Formats 8 and 9 keep the bug, since two releases must write the same outbox.

**Review.** An independent reviewer read the change and the simulator's model, which still predicts both sides exactly. A delete of a link that neither side has still changes no version, and adds nothing to the feed.

**Review.** Keyed deletes from either side were retried across the upgrade and failovers, and each got its first result and version. The one-sided case was only read.

**Found later.**

- [The delete of a one-sided link answered 0, although it changed a list](delete-of-one-sided-link-answers-0.md)
