"""Which followers to stay away from."""

import time
from collections.abc import Collection

# Longer than a request waits for its answer, so that one request at a time tries a silent follower.
REST_SECONDS = 10


class Health:
    def __init__(self) -> None:
        self._rests_until: dict[str, float] = {}

    def usable(self, addresses: Collection[str], tried: Collection[str] = ()) -> set[str]:
        """Those that have not failed lately and that this call has not tried; failing that, the next best."""
        now = time.monotonic()
        untried = set(addresses).difference(tried) or set(addresses)
        return {address for address in untried if self._rests_until.get(address, 0) <= now} or untried

    def asking(self, address: str) -> None:
        if address in self._rests_until:
            self.failed(address)

    def failed(self, address: str) -> None:
        self._rests_until[address] = time.monotonic() + REST_SECONDS

    def answered(self, address: str) -> None:
        self._rests_until.pop(address, None)
