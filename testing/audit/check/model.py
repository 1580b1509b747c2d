"""Replays the whole feed, as it was read at the end, into every state that each item has had.

The feed is not trusted: `writes.py` compares it with what the clients sent and were told.
"""

from bisect import bisect_right
from collections import defaultdict, namedtuple


class Change(namedtuple("Change", "position item id2 state")):
    """`state` is `(type, data)` for an object, `(time, data)` for a link, and `None` for a delete."""

    @property
    def version(self):
        return self.position[0]


def position(text):
    version, _, count = text.partition("-")
    return int(version), int(count or 0)


def parse_entry(entry):
    fields = dict(zip(entry[1][::2], entry[1][1::2], strict=True))
    op, id, type = fields["op"], int(fields["id"]), fields["type"]
    if op in ("put", "del"):
        return Change(position(entry[0]), (id, None), None, (type, fields["data"]) if op == "put" else None)
    state = (int(fields["time"]), fields["data"]) if op == "link" else None
    return Change(position(entry[0]), (id, type), int(fields["id2"]), state)


class Model:
    def __init__(self, pages):
        self.streams = defaultdict(list)
        self.by_item, self.by_side, self.by_value = defaultdict(list), defaultdict(list), defaultdict(list)
        self.replies = {}
        for page in pages:
            self.streams[page.stream] += page.changes
            for change in page.changes:
                self.by_item[change.item].append(change)
                self.by_side[change.item, change.id2].append(change)
                if change.state:
                    self.by_value[change.state[1]].append(change)

    def latest_version(self, item):
        return self.by_item[item][-1].version if self.by_item[item] else 0

    def change_before(self, side, version):
        """The last change to an object or a link that is not after this version."""
        changes = self.by_side[side]
        index = bisect_right(changes, version, key=lambda change: change.version)
        return changes[index - 1] if index else None

    def reply_at(self, item, version):
        """What a read must return at this version, or "no such version"."""
        if (item, version) not in self.replies:
            self.replies[item, version] = self.replay(item, version)
        return self.replies[item, version]

    def replay(self, item, version):
        changes = [change for change in self.by_item[item] if change.version <= version]
        if version != (changes[-1].version if changes else 0):
            return "no such version"
        states = {change.id2: change.state for change in changes}
        if item[1] is None:
            return [version, *states[None]] if states.get(None) else None
        links = [[id2, *state] for id2, state in states.items() if state]
        return [version, len(links), sorted(links, key=lambda link: (-link[1], -link[0]))]

    def version_seen(self, read, floor):
        """The version that a read shows. A nil shows the first absence from `floor` on, or else -1."""
        if read.reply:
            return read.reply[0]
        absences = [0, *(change.version for change in self.by_item[read.item] if not change.state)]
        return next((version for version in absences if version >= floor), -1)
