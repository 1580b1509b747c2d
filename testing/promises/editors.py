"""Clients that each have items of their own, and decide one write before they send the next.

So the state of an editor's items at any time is known without the feed, but for the one write under way.
"""

from typing import Any

EDITORS, ITEMS, PEOPLE, FANS = 30, 40, 6, 20
FIRST_ID = 10**15


def first_id(phase: int, editor: int) -> int:
    return FIRST_ID + 10**6 * phase + 1000 * editor


def edited(first: int) -> list[list[Any]]:
    """An editor's objects, links with inverses, links without, and counters, each as its query."""
    ids = range(first, first + ITEMS)
    links = [["LINK", id, type, id + ITEMS] for id in ids for type in ("loves", "hid", "saw")]
    return [["OBJ", id] for id in ids] + links


def people(first: int) -> list[list[list[Any]]]:
    """The objects that it purges, each with its links."""
    fans = range(first + 200, first + 200 + FANS)
    ids = range(first + 100, first + 100 + PEOPLE)
    return [[["OBJ", id], *(["LINK", id, "loves", fan] for fan in fans)] for id in ids]


def all_items(first: int) -> list[list[Any]]:
    return edited(first) + [item for person in people(first) for item in person]


class Editors:
    """A role for `Steady`."""

    def setting(self, item: list[Any]) -> list[Any]:
        if item[0] == "OBJ":
            return ["OBJ.PUT", item[1], "draft", self.tag(), *self.rng.choice([[], ["TTL", 10**8]])]
        if item[2] == "saw":
            return ["LINK.INCR", *item[1:], self.rng.randrange(1, 100)]
        return ["LINK.ADD", *self.either_side(item), "TIME", self.rng.randrange(9), "DATA", self.tag()]

    def either_side(self, item: list[Any]) -> list[Any]:
        _, id, type, id2 = item
        return [id2, "loved_by", id] if type == "loves" and self.rng.random() < 0.5 else item[1:]

    def edit(self, item: list[Any]) -> list[Any]:
        if self.rng.random() < 0.7:
            return self.setting(item)
        return ["OBJ.DEL", item[1]] if item[0] == "OBJ" else ["LINK.DEL", *self.either_side(item)]

    async def editor(self, node: dict[str, Any]) -> None:
        first = first_id(self.phase, next(self.editors))
        unpurged = people(first)
        items = self.rng.sample(edited(first), 2 * ITEMS) + [item for person in unpurged for item in person]
        commands = [*map(self.setting, items)]
        while self.is_running:
            await self.decide(node, "edit", *commands, editor=first, items=items, words=commands)
            await self.pause(0.05)
            if unpurged and self.rng.random() < 0.05:
                items = unpurged.pop()
                commands = [["OBJ.PURGE", items[0][1]]]
            else:
                items = self.rng.sample(edited(first), self.rng.choice([1, 1, 4]))
                commands = [*map(self.edit, items)]
