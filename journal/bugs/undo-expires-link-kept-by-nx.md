# An undo puts back a TTL over a link that a later `NX` has found

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** The window cancels an object's TTL, and a later add with `NX` finds a link to it. The undo lists that link as left alone, but puts the TTL back, and the expiry deletes the link.

**Cause.** [The rule for later links](undo-puts-back-ttl-over-later-link.md) counts only changes. Such an add leaves `Mark::Unchanged`, which `Plan::note` keeps out of `linked_since`.

**Fix.** The plan follows the links of each object that had a deadline, from the full backup on, whatever `--type` says. A later mark on one that exists keeps the object as it is, and lists it.

**What was not chosen.** To count every mark: a delete that finds nothing leaves the same one, and would keep a purged object from coming back. A new mark for `NX`: it would need a new format, and leave the present one wrong.

**The last moment.** A link that came between the undo's last reading of the feeds and its write was missed, and nothing said so. Its fate is that of a link added just after the write, which no undo can protect.
So the command now lists the object. To end the object's watch at each write of a link would only move that moment, and would not see an `NX` that another shard decides.
[That was done later after all](undo-purges-link-added-while-it-runs.md).

**Tests.** `no_ttl_is_put_back_whose_purge_would_delete_a_link_that_a_later_nx_has_found`, `an_object_that_is_linked_just_before_its_ttl_is_put_back_is_left_alone`, and `undo_expires_link_kept_by_nx.py`.

**Cost.** If the window has changed an object with a TTL, the undo reads the full backup's rows once more, and holds those objects' links in memory.
