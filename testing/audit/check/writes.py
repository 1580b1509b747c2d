"""Compares the writes with the feed: promises 1 and 3, blocks, inverses, `ONCE` and `IFVERSION`."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from .history import item_of, option, sides_of, value_of

CLIENTS_ID_SPACE = 900


def versions_written(history, write):
    """The (item, version) pairs that an acknowledged write reached, on both sides of its links."""
    for command, (_, version, _) in write.results:
        yield item_of(command), version
        yield from ((change.item, change.version) for change in history.model.by_value[value_of(command)])


class Floors:
    """Tells the highest version of an item that had been acknowledged by some time."""

    def __init__(self, acknowledged):
        by_item = defaultdict(list)
        for time, item, version in acknowledged:
            by_item[item].append((time, version))
        self.times, self.highest = defaultdict(list), {}
        for item, pairs in by_item.items():
            self.times[item], versions = zip(*sorted(pairs), strict=True)
            self.highest[item] = list(accumulate(versions, max))

    @classmethod
    def of(cls, history):
        return cls(
            (write.acknowledged_at, *pair)
            for write in history.writes
            for pair in versions_written(history, write)
        )

    def at(self, item, time):
        index = bisect_left(self.times[item], time)
        return self.highest[item][index - 1] if index else 0


def acknowledged_writes_are_saved(history):
    for write in history.writes:
        for command, (result, version, _) in write.results:
            if command[0] == "LINK.CLEAR":
                continue
            side, value = sides_of(command)[0], value_of(command)
            if value is None and not result:
                found = history.model.change_before(side, version)
                # An absent object has version 0, so only a link's absence can be placed.
                yield f"{command} found nothing, but there was {found}" if found and found.state else None
                continue
            change = history.model.change_before(side, version)
            before = history.model.change_before(side, version - 1)
            existed = bool(before and before.state)
            state = (command[2] if side[1] is None else option(command, "TIME"), value) if value else None
            is_saved = change and (change.version, change.state) == (version, state)
            is_right = is_saved and result == (not existed if value else existed)
            yield (
                None if is_right else f"{command} got {result} at {version}; the feed has {before}, {change}"
            )


def refused_writes_never_appear(history):
    for write in history.writes:
        if write.is_refused:
            found = [
                change for command in write.commands for change in history.model.by_value[value_of(command)]
            ]
            yield f"{write.name} was refused, but the feed has {found}" if found else None


def every_change_was_asked_for_once(history):
    allowed = Counter()
    for write in history.writes:
        results = [result for _, (result, _, _) in write.results] or [not write.is_refused] * len(
            write.commands
        )
        for command, result in zip(write.commands, results, strict=True):
            if value_of(command) or result:
                allowed.update((side, value_of(command)) for side in sides_of(command))
    for side, changes in list(history.model.by_side.items()):
        for change in changes:
            # The deletes of purges are judged in `purges.py`.
            is_purged = side[0][1] in ("a_follows", "a_followed_by") and not change.state
            if side[0][0] // 10**12 == CLIENTS_ID_SPACE and not is_purged:
                key = side, change.state and change.state[1]
                allowed[key] -= 1
                yield None if allowed[key] >= 0 else f"no write, or only one, explains {change}"


def blocks_are_atomic(history):
    for write in history.writes:
        if len(write.commands) > 1:
            found = [
                (value, side in [(change.item, change.id2) for change in history.model.by_value[value]])
                for command in write.commands
                if (value := value_of(command))
                for side in sides_of(command)
            ]
            yield (
                None if len({is_there for _, is_there in found}) == 1 else f"{write.name} is partial: {found}"
            )


def a_block_keeps_the_order_of_its_writes(history):
    for write in history.writes:
        versions = defaultdict(list)
        for command in write.commands:
            for change in history.model.by_value[value_of(command)]:
                versions[change.item, change.id2].append(change.version)
        for side, found in versions.items():
            for earlier, later in pairwise(found):
                yield None if earlier < later else f"{write.name} wrote {side} in the order {found}"


def write_order_respects_real_time(history):
    floors = Floors.of(history)
    for write in history.writes:
        for command in write.commands:
            for change in history.model.by_value[value_of(command)]:
                floor = floors.at(change.item, write.start)
                yield None if change.version > floor else f"{change} was sent after {floor} was acknowledged"


def both_sides_of_a_link_have_one_order(history):
    model = history.model
    for ((id1, type), id2), changes in list(model.by_side.items()):
        if type in ("a_likes", "a_follows", "pg_pair"):
            inverse = model.by_side[sides_of(["LINK.ADD", id1, type, id2])[1]]
            is_same = [change.state for change in changes] == [change.state for change in inverse]
            yield None if is_same else f"the sides differ: {changes} and {inverse}"


def a_retry_gets_the_first_result(history):
    for write in history.writes:
        answers = [[reply[:2] for reply in write.replies_of(attempt)] for attempt in write.acknowledgments]
        for first, second in pairwise(answers):
            yield None if first == second else f"{write.name} got {first}, and then {second}"


def a_condition_held_when_its_write_took_effect(history):
    for write in history.writes:
        expected = option(write.commands[0], "IFVERSION")
        for change in history.model.by_value[value_of(write.commands[0])] if expected is not None else []:
            before = history.model.change_before((change.item, None), change.version - 1)
            found = before.version if before and before.state else 0
            yield None if found == expected else f"{write.commands[0]} took effect on version {found}"
