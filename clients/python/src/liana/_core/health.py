"""Tracks which followers have failed, so that requests avoid them."""

import time
from collections.abc import Collection

# The backoff outlasts a request's timeout, so only one request at a time tries a silent follower.
BACKOFF_SECONDS = 10
SUSPECT_SECONDS = 30


class Health:
    def __init__(self) -> None:
        self._backoff_until: dict[str, float] = {}
        self._suspect = ("", 0.0)

    def usable(
        self, addresses: Collection[str], tried: Collection[str] = (), slow: Collection[str] = ()
    ) -> Collection[str]:
        """Leaves out followers that were tried, have failed or are slow, unless that would leave none."""
        now = time.monotonic()
        suspect, until = self._suspect
        if not (tried or slow or self._backoff_until or now < until):
            return addresses
        untried = set(addresses).difference(tried) or set(addresses)
        alive = self.healthy(untried) or untried
        responsive = alive.difference(slow) or alive
        return (responsive - {suspect} or responsive) if now < until else responsive

    def healthy(self, addresses: Collection[str]) -> set[str]:
        now = time.monotonic()
        return {address for address in addresses if self._backoff_until.get(address, 0) <= now}

    def suspect(self, address: str) -> None:
        """Avoids a follower that could not reach the cluster when another could, as it may be cut off.

        The fault may have been the cluster's. Only one follower is suspected, so a mistake moves little load.
        """
        self._suspect = (address, time.monotonic() + SUSPECT_SECONDS)

    def has_failures(self) -> bool:
        """Whether any follower has failed, and has not answered since."""
        return bool(self._backoff_until)

    def asking(self, address: str) -> None:
        if address in self._backoff_until:
            self.failed(address)

    def failed(self, address: str) -> None:
        self._backoff_until[address] = time.monotonic() + BACKOFF_SECONDS

    def answered(self, address: str) -> None:
        self._backoff_until.pop(address, None)
