# A link type that a forked catalog had defined was dropped silently

**Status: fixed for link types. A fork's change of the cluster config still counts as idle.**

**Found by** following up an audit's remark on [a fork's change of the config](../two-branches.md#what-is-left). It was shown in the simulator, and not on real processes.

**How it showed.** A grown cluster's first nodes were restored and cut off, and acknowledged a `LINK.DEFINE`. They restarted, and the partition healed. The catalog's copy was quarantined, and the catalog served on without the type, whose number it could give out again.

**Cause.** A forked copy's last write was read from its feed and its purges. The catalog's changes are in neither.

**Fix.** [The version of the link types' row](../../core/state/src/lib.rs) counts as a write too. The catalog then stops until an operator chooses a branch.

**Test.** `a_forked_catalog_alone_shows_that_a_link_type_was_defined`, which failed before.

**Cost.** One more read for each quarantined copy, and no format changes.

**Left.** A change of the config takes no version, so a copy cannot show whether it came before the fork or on it. That would take a new row. The controller makes such changes by itself, so the row would also stop the catalog for forks on which nobody has written.
A fork whose epoch overtakes the present one [has its own entry](fork-overtakes-config.md).
