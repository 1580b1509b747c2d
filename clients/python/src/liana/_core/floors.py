"""What the table of versions has had to forget, summed up by slot, so that no item can go back.

A slot's items lie on one shard, whose versions rise in one order. So a read that demands the slot's highest
forgotten version, with UPTO, is safe on any connection. So is any read on a connection that has shown all of
those items itself, and such reads can share a command with those of other slots.
"""

from .steps import Origin


class Floors:
    def __init__(self) -> None:
        # Each slot's floor, and the one connection that has shown its items, until there is a second.
        self._slots: dict[int, tuple[int, Origin | None]] = {}
        # The same for all slots together.
        self._highest = 0
        self._only: Origin | None = None

    def note(self, slot: int, version: int, origin: Origin) -> None:
        self._only = origin if not self._slots or self._only == origin else None
        self._highest = max(self._highest, version)
        floor, only = self._slots.get(slot, (0, origin))
        self._slots[slot] = max(floor, version), only if only == origin else None

    def demand(self, slot: int) -> int:
        """The version that a read of the slot must give as UPTO, or 0."""
        floor, only = self._slots.get(slot, (0, None))
        return 0 if only else floor

    def demand_of_all(self) -> int:
        """The same for a read that may touch any slot."""
        return 0 if self._only else self._highest

    def are_all_met(self, up_to: int, origin: Origin) -> bool:
        return up_to >= self._highest or self._only == origin

    def admit(self, slot: int, reached: int, origin: Origin) -> bool:
        """`reached` is the answer's version, or its UPTO if that is higher. A refusal raises the demand."""
        floor, only = self._slots.get(slot, (0, None))
        if reached >= floor or only == origin:
            return True
        self._slots[slot], self._only = (floor, None), None
        return False
