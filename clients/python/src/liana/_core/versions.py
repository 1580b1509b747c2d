"""The newest version that the client has returned of each item, so that it never returns an older one.

Followers differ only in items that were written a moment ago, so the lowest versions are forgotten first.
An absent object comes with a version of its shard at which it was absent. That is always recent, so absences
have a table of their own, where they cannot push out the written items. What is forgotten goes to
`Floors`.

A follower without CLIENT ABSENCES says only nil. One connection never goes back, though. So nil is accepted
after a version only from the connection that returned that version, and the same holds the other way round.
"""

from collections.abc import Callable, Hashable
from typing import Any

from .steps import Origin

KEPT = 16_384
# A discarded read is retried this many times at the follower that was ahead, and after that with FRESH.
RETRIES_BEFORE_FRESH = 2

# What is known of an item has three parts:
# 1. Its state, which is four times its version, plus _ABSENT_AFTER or _ABSENT_AT for an absent object.
# 2. The origin that first showed that state.
# 3. The last state from any other origin. An answer from the same origin need only reach this state, because
#    overlapping reads may finish out of order.
Known = tuple[int, Origin, int]
UNKNOWN: Known = (0, Origin("", 0), 0)
# The object was absent at some time after the version, or at that version itself. Both states are odd.
_ABSENT_AFTER, _ABSENT_AT = 1, 3
# Takes an item that is forgotten, with its version and its origin.
OnForget = Callable[[Any, int, Origin], None]


class _Table(dict[Hashable, Known]):
    def __init__(self, on_forget: OnForget) -> None:
        self._on_forget = on_forget
        # The highest state that has been forgotten. No lower one is worth recording.
        self._forgotten = 0

    def record(self, item: Hashable, known: Known) -> None:
        if known[0] > self._forgotten or item in self:
            self[item] = known
        elif known[0]:
            self._on_forget(item, known[0] // 4, known[1])
        if len(self) > 2 * KEPT:
            self._forgotten = sorted(state for state, _, _ in self.values())[KEPT]
            for old in [item for item, known in self.items() if known[0] <= self._forgotten]:
                state, origin, _ = self.pop(old)
                self._on_forget(old, state // 4, origin)


class Versions:
    def __init__(self, on_forget: OnForget = lambda *_: None) -> None:
        self._known = _Table(on_forget)
        self._absent = _Table(on_forget)

    def known(self, item: Hashable) -> Known:
        known = self._known.get(item, UNKNOWN)
        absent = self._absent.get(item, UNKNOWN) if self._absent else UNKNOWN
        return absent if absent[0] > known[0] else known

    def admit(
        self, item: Hashable, version: int | None, origin: Origin, is_absent: bool = False
    ) -> Origin | None:
        """Records an answer. If it may be older than an earlier answer, returns that answer's origin."""
        # This runs for every answer, and most items have never been seen absent.
        now = self.known(item) if item in self._absent else self._known.get(item, UNKNOWN)
        known, first_origin, inherited = now
        state = (known and known | _ABSENT_AFTER) if version is None else 4 * version + is_absent * _ABSENT_AT
        if state == known:
            return None
        if state < known:
            is_still_absent = state % 2 and known % 2
            return (
                None if is_still_absent or (inherited <= state and origin == first_origin) else first_origin
            )
        if (
            known
            and state % 2 != known % 2
            and _ABSENT_AFTER in (state % 4, known % 4)
            and origin != first_origin
        ):
            return first_origin
        self._record(item, now, state, origin)
        return None

    def admit_all(self, items: list[Any], replies: list[Any], origin: Origin) -> Origin | None:
        """Admits the reply for each item, until one may be older than an earlier answer."""
        known, absent = self._known.get, self._absent
        for at, item in enumerate(items):
            reply = replies[at]
            is_absent = reply is None or reply[1] is None
            # Most answers show the version that is known already, and a call would double their cost.
            if is_absent or known(item, UNKNOWN)[0] != 4 * reply[0] or (absent and item in absent):
                if newer := self.admit(item, reply and reply[0], origin, is_absent):
                    return newer
        return None

    def admit_fresh(
        self, item: Hashable, version: int | None, origin: Origin, before: Known, is_absent: bool = False
    ) -> Origin | None:
        """Like `admit`, but for a FRESH read, which overrules what was known when it was sent."""
        now = known, first_origin, _ = self.known(item)
        state = (known and known | _ABSENT_AFTER) if version is None else 4 * version + is_absent * _ABSENT_AT
        if now != before and version is None and state != known:
            return first_origin
        if now == before or state > known:
            self._record(item, now, state, origin)
        return None

    def _record(self, item: Hashable, now: Known, state: int, origin: Origin) -> None:
        known, first_origin, inherited = now
        if state < known:
            self._known.pop(item, None)
            self._absent.pop(item, None)
        table = self._known
        # The first absence of an object that was there shows a write.
        if state % 4 == _ABSENT_AT and (item not in table or table[item][0] % 2):
            table = self._absent
        table.record(item, (state, origin, min(inherited if origin == first_origin else known, state)))
