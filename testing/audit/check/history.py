"""Turns recorded events into writes, reads and feed pages.

An *item* is `(id, None)` for an object, or `(id1, type)` for a list.
"""

import json
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from functools import cached_property

from .model import Model, parse_entry, position

INVERSES = {"a_likes": "a_liked_by", "a_follows": "a_followed_by", "pg_pair": "pg_paired_by"}
INVERSES |= {inverse: type for type, inverse in INVERSES.items()}
REFUSALS = {"ERR", "CONFLICT", "UNAVAILABLE", "OVERLOADED", "EXECABORT"}

Read = namedtuple("Read", "item options reply event")
Page = namedtuple("Page", "stream after changes event")


def load(folder):
    return [json.loads(line) for path in sorted(folder.glob("*.jsonl")) for line in path.open()]


def error_of(reply):
    return reply["error"].split()[0] if isinstance(reply, dict) else None


def option(command, name):
    return command[command.index(name) + 1] if name in command else None


def item_of(command):
    return command[1], command[2] if command[0].startswith("LINK") else None


def sides_of(command):
    """The (item, id2) pairs that a write changes: an object, or a link from both of its ends."""
    if command[0] in ("LINK.ADD", "LINK.DEL"):
        id1, type, id2 = command[1:4]
        return [((id1, type), id2), ((id2, INVERSES[type]), id1)]
    return [(item_of(command), None)]


def value_of(command):
    return command[3] if command[0] == "OBJ.PUT" else option(command, "DATA")


@dataclass
class Write:
    """One write or block, with all of the attempts that shared its `ONCE` key."""

    name: str
    commands: list
    attempts: list = field(default_factory=list)

    def replies_of(self, attempt):
        return attempt["replies"][-1] if len(self.commands) > 1 else attempt["replies"]

    @cached_property
    def acknowledgments(self):
        return [attempt for attempt in self.attempts if not error_of(attempt["replies"][-1])]

    @property
    def start(self):
        return self.attempts[0]["start"]

    @property
    def acknowledged_at(self):
        return self.acknowledgments[0]["end"] if self.acknowledgments else float("inf")

    @property
    def results(self):
        """Each command with its `[result, version, token]`, if the write was acknowledged."""
        if not self.acknowledgments:
            return []
        return list(zip(self.commands, self.replies_of(self.acknowledgments[0]), strict=True))

    @property
    def is_refused(self):
        return all(error_of(attempt["replies"][-1]) in REFUSALS for attempt in self.attempts)


class History:
    def __init__(self, events):
        self.events = events
        self.by_kind = defaultdict(list)
        for event in events:
            self.by_kind[event["event"]].append(event)

    def of(self, *kinds):
        return [event for kind in kinds for event in self.by_kind[kind]]

    def faults_during(self, start, end):
        return [fault for fault in self.by_kind["fault"] if fault["start"] <= end and start <= fault["end"]]

    @cached_property
    def writes(self):
        writes = {}
        for event in self.of("write"):
            commands = [command for command in event["commands"] if len(command) > 1]
            writes.setdefault(event["name"], Write(event["name"], commands)).attempts.append(event)
        return list(writes.values())

    def reads(self, *kinds):
        return [
            Read(item_of(command), command[2 if command[0] == "OBJ.GET" else 5 :], reply, event)
            for event in self.of(*kinds)
            for command, reply in zip(event["commands"], event["replies"], strict=True)
        ]

    def answered_reads(self, *kinds):
        return [read for read in self.reads(*kinds) if not error_of(read.reply)]

    def pages_of(self, kind):
        for event in self.of(kind):
            command, reply = event["commands"][0], event["replies"][0]
            words = command[command.index("STREAMS") + 1 :]
            positions = dict(zip(words[: len(words) // 2], words[len(words) // 2 :], strict=True))
            for stream, entries in [] if error_of(reply) else reply or []:
                yield Page(stream, position(positions[stream]), [*map(parse_entry, entries)], event)

    @cached_property
    def pages(self):
        return list(self.pages_of("feed"))

    @cached_property
    def model(self):
        return Model(self.pages_of("whole feed"))
