"""The newest version that the client has returned of each item, so that it never returns an older one.

Followers differ only in items that were written a moment ago, so the lowest versions are forgotten first.
An absent object has no version, so only the connection that showed an object can say that it is gone, and
only the one that said so can say that it is back.
"""

from collections.abc import Hashable

from .steps import Source

KEPT = 16_384
# A discarded read goes again this many times to the follower that was ahead, and after that with FRESH.
RETRIES_BEFORE_FRESH = 2

# Twice the version, plus one if the object was absent after that; where that was first seen; and the same
# number for the last answer from elsewhere, which is all that an overtaken answer from there must reach.
Known = tuple[int, Source, int]
_UNKNOWN: Known = (0, Source("", 0), 0)


class Versions:
    def __init__(self) -> None:
        self._known: dict[Hashable, Known] = {}
        # The highest state that has been forgotten. No lower one is worth recording.
        self._forgotten = 0

    def known(self, item: Hashable) -> Known:
        return self._known.get(item, _UNKNOWN)

    def admit(self, item: Hashable, version: int | None, source: Source) -> Source | None:
        """Records an answer. If it may be older than one before, returns where that one came from."""
        known, first_source, inherited = self._known.get(item, _UNKNOWN)
        state = (known and known | 1) if version is None else 2 * version
        if state == known or (inherited <= state < known and source == first_source):
            return None
        if state < known or (known and state % 2 != known % 2 and source != first_source):
            return first_source
        self._record(item, state, source)
        return None

    def admit_fresh(
        self, item: Hashable, version: int | None, source: Source, before: Known
    ) -> Source | None:
        """The same for a FRESH read, which overrules what was known when it was sent."""
        now = known, first_source, _ = self.known(item)
        state = (known and known | 1) if version is None else 2 * version
        if now != before and version is None and state != known:
            return first_source
        if now == before or state > known:
            self._record(item, state, source)
        return None

    def _record(self, item: Hashable, state: int, source: Source) -> None:
        if state <= self._forgotten and item not in self._known:
            return
        known, first_source, inherited = self.known(item)
        self._known[item] = (state, source, inherited if source == first_source else min(known, state))
        if len(self._known) > 2 * KEPT:
            self._forgotten = sorted(state for state, _, _ in self._known.values())[KEPT]
            self._known = {item: known for item, known in self._known.items() if known[0] > self._forgotten}
