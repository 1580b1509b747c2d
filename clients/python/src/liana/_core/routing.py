"""Chooses an id's follower, by the rule in docs/reference/protocol.md. A poor choice costs only time."""

import random
from binascii import crc_hqx
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache

_WORD = 2**64 - 1
_SLOTS = 16384
# Neighbouring slots have the same owner, so a hot id is spread over slots that are this far apart.
_STRIDE = 6257
# A follower lends its slots in this many parts, which take turns in runs of this many slots.
_LENT_PARTS, _LENT_RUN = 4, 16
# An id needs one more follower for each _HOT reads of it, among _WINDOW for each follower.
_HOT = 32
_WINDOW = 64


class Router:
    def __init__(
        self,
        names: Mapping[str, str],
        owners: Mapping[int, str],
        cells: Sequence[Sequence[str]] = (),
        lent: Mapping[str, int] | None = None,
    ) -> None:
        """`names` has each follower's name by its address, `owners` by its slots, and `cells` by its cell.

        `lent` has the number of parts of its slots that a follower has lent, by its name.
        """
        addresses = {name: address for address, name in names.items()}
        # The addresses in each follower's cell, beginning with its own.
        self._cells: dict[str | None, list[str]] = {}
        for cell in cells:
            known = [addresses[name] for name in cell if name in addresses]
            self._cells.update({names[it]: known[at:] + known[:at] for at, it in enumerate(known)})
        self._names, self._owners, self._lent = names, owners, lent or {}
        self.addresses = random.sample(list(names), len(names))
        self._hashes = {address: _fnv(name) for address, name in names.items()}
        self._rankings: dict[int, list[str]] = {}
        self._asked: list[int] = []
        self._window = _WINDOW * len(names)
        # How many followers each hot id needs.
        self._hot: dict[int, int] = {}
        self._spread_seed = random.getrandbits(32)

    def choose(self, id: int, usable: Collection[str]) -> str:
        self._asked.append(id)
        if len(self._asked) >= self._window:
            self._find_hot_ids()
        slot = slot_of(id)
        # Each client has its own seed and order of addresses, so many clients spread a hot id among them.
        if needed := self._hot.get(id):
            if needed >= len(self.addresses):
                return _first_usable(self.addresses, usable)
            step = self._spread_seed % needed
            cell = self._cell(slot)
            if step >= len(cell):
                slot += step * _STRIDE
            elif cell[step] in usable:
                return cell[step]
        slot %= _SLOTS
        ranking = self._rankings.get(slot) or self._rank(slot)
        return ranking[0] if ranking[0] in usable else _first_usable(ranking, usable)

    def _rank(self, slot: int) -> list[str]:
        self._rankings[slot] = sorted(self.addresses, key=lambda it: self._weight(it, slot), reverse=True)
        return self._rankings[slot]

    def _weight(self, address: str, slot: int) -> tuple[bool, bool, int]:
        name, owner = self._names[address], self._owners.get(slot, "")
        is_lent = slot // _LENT_RUN % _LENT_PARTS < self._lent.get(owner, 0)
        return (
            name not in self._lent if is_lent else name == owner,
            address in self._cell(slot),
            _mix(self._hashes[address] ^ slot),
        )

    def _cell(self, slot: int) -> Sequence[str]:
        return self._cells.get(self._owners.get(slot), ())

    def _find_hot_ids(self) -> None:
        asked, self._asked = self._asked, []
        self._hot = {id: 1 + count // _HOT for id, count in Counter(asked).items() if count >= _HOT}


# Popular ids are most of the reads, and a hit costs less than the call.
@lru_cache(4096)
def slot_of(id: int) -> int:
    return crc_hqx(b"%d" % id, 0) % _SLOTS


def _first_usable(ranking: list[str], usable: Collection[str]) -> str:
    return next(address for address in ranking if address in usable)


def _mix(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & _WORD
    value = (value ^ value >> 27) * 0x94D049BB133111EB & _WORD
    return value ^ value >> 31


def _fnv(name: str) -> int:
    value = 0xCBF29CE484222325
    for byte in name.encode():
        value = (value ^ byte) * 0x100000001B3 & _WORD
    return value
