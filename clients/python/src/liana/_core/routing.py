"""Which follower to ask. Any follower answers for any id, so a poor choice costs only time."""

import random
from collections.abc import Collection, Sequence


class Router:
    def __init__(self, addresses: Sequence[str]) -> None:
        self.addresses = random.sample(addresses, len(addresses))

    def choose(self, id: int, usable: Collection[str]) -> str:
        return next(address for address in self.addresses if address in usable)
