# An undo puts back a TTL over a link that a later `NX` has found

**It is open.** No fix has been tried.

**Found by** an independent test of the operator's tools.

**How it shows.** The window cancels an object's TTL, and a later add with `NX` finds a link to it. The undo lists that link as left alone, but puts the TTL back, and the expiry deletes the link.

**Cause.** [The rule for later links](undo-puts-back-ttl-over-later-link.md) counts only changes. Such an add leaves `Mark::Unchanged`, which `Plan::note` keeps out of `linked_since`.

**A possible fix.** A delete that finds nothing leaves the same mark, and must not keep a purged object from coming back. So the plan must work out whether the link existed at the mark, also for the links that `--type` leaves out.

**Test.** `undo_expires_link_kept_by_nx.py` is an expected failure.
