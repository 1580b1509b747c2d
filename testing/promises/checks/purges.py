"""`OBJ.PURGE` and `LINK.CLEAR`. Each person is purged once, by the only client that writes to them."""

from collections import defaultdict

from falsify import erase, lie
from judge import check


def people(h):
    """Each person whose purge was acknowledged, with the block before it, the purge, and any block after."""
    writes = defaultdict(list)
    for write in sorted((w for w in h.writes.values() if "person" in w.first), key=lambda w: w.start):
        writes[write.first["person"]].append(write)
    for person, (created, *rest) in writes.items():
        if rest and rest[0].acks:
            yield person, created, rest[0], rest[1:]


@check("G22")
def a_purge_deletes_old_links_and_spares_new_ones(h):
    for person, created, purge, later in people(h):
        changes = h.by_item.get((person, "owns"), ())
        left = {state[1] for state in {change.side: change.state for change in changes}.values() if state}
        added = {w["data"] for write in later for w in write.ws} & {c.state[1] for c in changes if c.state}
        result = purge.acks[0]["r"][0][0]
        if result != (1 if "purge" in purge.ws[0] else len(created.ws) - 1):
            yield purge.acks[0], "result", f"{purge.ws} returned {result}"
        yield (
            None
            if left == added
            else (purge.first, "links", f"{person} kept {left - added}, and lost {added - left}")
        )


@lie(a_purge_deletes_old_links_and_spares_new_ones)
def stop_a_purge(h):
    person, *_ = next(people(h))
    for change in [change for change in h.by_item[person, "owns"] if not change.state][-20:]:
        erase(h, change)
