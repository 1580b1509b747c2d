"""`OBJ.PURGE` and `LINK.CLEAR`. Each person is purged once, by the only client that writes to them."""

from collections import defaultdict

from .history import sides_of, value_of

PURGES = ("OBJ.PURGE", "LINK.CLEAR")


def people(history):
    """Yields each acknowledged purge with the writes to its person's list before and after it."""
    writes = defaultdict(list)
    for write in history.writes:
        for (id, type), _ in sides_of(write.commands[-1]):
            if type == "a_follows" or write.commands[-1][0] in PURGES:
                writes[id].append(write)
    for person, (created, *rest) in writes.items():
        if rest and rest[0].acknowledgments:
            yield person, created, rest[0], rest[1] if rest[1:] else None


def a_purge_deletes_old_links_and_spares_new_ones(history):
    model = history.model
    for person, created, purge, added in people(history):
        item = person, "a_follows"
        left = {data for _, _, data in model.reply_at(item, model.latest_version(item))[2]}
        expected = {
            value for value in map(value_of, added.commands if added else []) if model.by_value[value]
        }
        command, (result, _, _) = purge.results[0]
        if result != (1 if command[0] == "OBJ.PURGE" else len(created.commands) - 1):
            yield f"{command} returned {result}"
        yield None if left == expected else f"{person} kept {left - expected}, and lost {expected - left}"
