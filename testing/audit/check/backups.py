"""Backups, judged by what a server holds once one is restored into it."""

from collections import defaultdict

from .history import sides_of, value_of
from .purges import people
from .writes import Floors


def restored(history):
    """Yields each backup that was restored, with the value of each object and link that it held."""
    values = defaultdict(dict)
    for read in history.reads("restored"):
        held = values[read.event["name"]]
        if read.item[1]:
            held |= {(read.item, id2): data for id2, _, data in read.reply[2]}
        elif read.reply:
            held[read.item, None] = read.reply[2]
    return [(backup, values[backup["name"]]) for backup in history.of("backup") if backup["name"] in values]


def a_backup_holds_what_was_acknowledged_before_it(history):
    floors = Floors.of(history)
    sides = {side for write in history.writes for command in write.commands for side in sides_of(command)}
    for backup, held in restored(history):
        # A backup lacks the links that a purge has yet to delete, even if they are then added again first.
        purged = {
            value_of(command)
            for _, created, purge, _ in people(history)
            for command in created.commands[1:]
            if purge.start < backup["end"]
        }
        for side in sides | set(held):
            before = history.model.change_before(side, floors.at(side[0], backup["start"]))
            since = [c for c in history.model.by_side[side] if not before or c.version >= before.version]
            possible = [change.state and change.state[1] for change in since]
            if not before or purged.intersection(possible):
                possible.append(None)
            yield None if held.get(side) in possible else f"{backup['name']} has {held.get(side)} for {side}"


def a_backup_holds_all_of_a_block_or_none(history):
    for backup, held in restored(history):
        for write in history.writes:
            if "Writer" in write.name and len(write.commands) > 1:
                found = [holds(history, held, command) for command in write.commands if value_of(command)]
                is_partial = True in found and False in found
                yield f"{backup['name']} has part of {write.name}: {found}" if is_partial else None


def holds(history, held, command):
    """Whether the backup has this write, or is from before it. `None` if a later write hides the answer."""
    side = sides_of(command)[0]
    if held.get(side) == value_of(command):
        return True
    states = [None, *(change.state and change.state[1] for change in history.model.by_side[side])]
    if value_of(command) not in states:
        return False
    return None if held.get(side) in states[states.index(value_of(command)) :] else False


def a_backup_holds_no_part_of_a_purge(history):
    for backup, held in restored(history):
        for person, created, purge, _ in people(history):
            count = sum(
                held.get(sides_of(command)[0]) == value_of(command) for command in created.commands[1:]
            )
            is_purged = purge.acknowledged_at < backup["start"] or ((person, None), None) not in held
            allowed = [0] if is_purged else [len(created.commands) - 1]
            if purge.commands[0][0] == "LINK.CLEAR" and purge.start < backup["end"]:
                allowed.append(0)
            yield None if count in allowed else f"{backup['name']} has {count} of the old links of {person}"


def restored_links_agree_with_their_inverses(history):
    for backup, held in restored(history):
        for (item, id2), value in held.items():
            if id2:
                inverse = held.get(sides_of(["LINK.ADD", *item, id2])[1])
                yield (
                    None
                    if inverse == value
                    else f"{backup['name']}: {item, id2} is {value}, its inverse {inverse}"
                )
