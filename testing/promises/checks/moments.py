"""What a restored moment must lack. What it must hold is the same as for any backup."""

from falsify import lie
from judge import check, item_of, owner_of

from checks.backups import answers, remade_sides, restored


@check("C1")
def a_moment_has_no_write_that_was_sent_after_it(h):
    for backup, items, held in restored(h):
        sides = {side for side in h.by_side if side[:2] in items} | held.keys()
        for side in sides - set(remade_sides(h, backup, held)):
            purge = h.clears.get(owner_of(side))
            # The deletes of a purge have no write of their own.
            earlier = [c for c in h.by_side.get(side, ()) if (c.write or purge).start <= backup["t1"]]
            is_absent = not earlier or earlier[0].write.acked > backup["t0"]
            is_purged = purge and purge.start <= backup["t1"]
            possible = [change.state for change in earlier] + [None] * bool(is_absent or is_purged)
            text = f"{backup['name']} has {held.get(side)} for {side}"
            yield None if held.get(side) in possible else (backup, "later", text)


@lie(a_moment_has_no_write_that_was_sent_after_it)
def restore_the_last_states(h):
    for query, replies, index in answers(h):
        if query[0] == "OBJ" and (changes := h.by_item.get(item_of(query))) and changes[-1].state:
            replies[index] = [changes[-1].version, *changes[-1].state]
