"""Which followers to stay away from."""

import time
from collections.abc import Collection

# Longer than a request waits for its answer, so that one request at a time tries a silent follower.
REST_SECONDS = 10
SUSPECT_SECONDS = 30


class Health:
    def __init__(self) -> None:
        self._rests_until: dict[str, float] = {}
        self._suspect = ("", 0.0)

    def usable(
        self, addresses: Collection[str], tried: Collection[str] = (), slow: Collection[str] = ()
    ) -> Collection[str]:
        """Those that are not slow, have not failed lately and were not tried; failing that, the next best."""
        now = time.monotonic()
        suspect, until = self._suspect
        if not (tried or slow or self._rests_until or now < until):
            return addresses
        untried = set(addresses).difference(tried) or set(addresses)
        alive = self.healthy(untried) or untried
        prompt = alive.difference(slow) or alive
        return (prompt - {suspect} or prompt) if now < until else prompt

    def healthy(self, addresses: Collection[str]) -> set[str]:
        now = time.monotonic()
        return {address for address in addresses if self._rests_until.get(address, 0) <= now}

    def suspect(self, address: str) -> None:
        """It could not reach the cluster where another follower could, so it may be cut off.

        The fault may have been the cluster's. With one suspect at most, a wrong guess moves little load.
        """
        self._suspect = (address, time.monotonic() + SUSPECT_SECONDS)

    def has_failures(self) -> bool:
        """Whether any follower has failed, and has not answered since."""
        return bool(self._rests_until)

    def asking(self, address: str) -> None:
        if address in self._rests_until:
            self.failed(address)

    def failed(self, address: str) -> None:
        self._rests_until[address] = time.monotonic() + REST_SECONDS

    def answered(self, address: str) -> None:
        self._rests_until.pop(address, None)
