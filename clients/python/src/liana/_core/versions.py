"""The newest version that the client has returned of each item, so that it never returns an older one.

Followers differ only in items that were written a moment ago, so the lowest versions are forgotten first.
An absent object has no version to compare. One connection never goes back, though. So "absent" is accepted
after a version only from the connection that returned that version, and the same holds the other way round.
"""

from collections.abc import Hashable

from .steps import Origin

KEPT = 16_384
# A discarded read is retried this many times at the follower that was ahead, and after that with FRESH.
RETRIES_BEFORE_FRESH = 2

# What is known of an item has three parts:
# 1. Its state, which is twice its version, plus one if the object was absent after that version.
# 2. The origin that first showed that state.
# 3. The last state from any other origin. An answer from the same origin need only reach this state, because
#    overlapping reads may finish out of order.
Known = tuple[int, Origin, int]
_UNKNOWN: Known = (0, Origin("", 0), 0)


class Versions:
    def __init__(self) -> None:
        self._known: dict[Hashable, Known] = {}
        # The highest state that has been forgotten. No lower one is worth recording.
        self._forgotten = 0

    def known(self, item: Hashable) -> Known:
        return self._known.get(item, _UNKNOWN)

    def admit(self, item: Hashable, version: int | None, origin: Origin) -> Origin | None:
        """Records an answer. If it may be older than an earlier answer, returns that answer's origin."""
        known, first_origin, inherited = self._known.get(item, _UNKNOWN)
        state = (known and known | 1) if version is None else 2 * version
        if state == known or (inherited <= state < known and origin == first_origin):
            return None
        if state < known or (known and state % 2 != known % 2 and origin != first_origin):
            return first_origin
        self._record(item, state, origin)
        return None

    def admit_fresh(
        self, item: Hashable, version: int | None, origin: Origin, before: Known
    ) -> Origin | None:
        """Like `admit`, but for a FRESH read, which overrules what was known when it was sent."""
        now = known, first_origin, _ = self.known(item)
        state = (known and known | 1) if version is None else 2 * version
        if now != before and version is None and state != known:
            return first_origin
        if now == before or state > known:
            self._record(item, state, origin)
        return None

    def _record(self, item: Hashable, state: int, origin: Origin) -> None:
        if state <= self._forgotten and item not in self._known:
            return
        known, first_origin, inherited = self.known(item)
        self._known[item] = (state, origin, inherited if origin == first_origin else min(known, state))
        if len(self._known) > 2 * KEPT:
            self._forgotten = sorted(state for state, _, _ in self._known.values())[KEPT]
            self._known = {item: known for item, known in self._known.items() if known[0] > self._forgotten}
