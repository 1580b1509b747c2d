"""Decides when a call is retried, with exponential backoff, and when it fails."""

import math
import random
import time

from ..errors import LianaError, Overloaded, TimedOut, Unavailable, UnknownOutcome
from .steps import HungUp, NoAnswer, Pause

FIRST_PAUSE = 0.02
LONGEST_PAUSE = 1.0
# A ONCE key lasts five minutes, so no retry begins later than this, even after a freeze of the process.
LAST_RETRY_SECONDS = 270


class Stopwatch:
    """The monotonic clock may stop in a suspend, and the wall clock may be set back, so this uses both."""

    def __init__(self) -> None:
        self._started = time.monotonic(), time.time()

    def elapsed(self) -> float:
        return max(time.monotonic() - self._started[0], time.time() - self._started[1])


def is_transient(error: LianaError) -> bool:
    """Whether the same command may succeed later."""
    return isinstance(error, Unavailable | Overloaded | UnknownOutcome) and not isinstance(error, TimedOut)


class Attempts:
    def __init__(self, seconds: float, refusals: float = math.inf) -> None:
        self.tried: set[str] = set()
        # The first follower to say that it could not reach the cluster.
        self.first_cut_off: str | None = None
        self._deadline = time.monotonic() + seconds
        self._refusals_left = refusals
        self._pause = FIRST_PAUSE
        self._last_error: LianaError | None = None

    def failed_at(self, address: str, error: LianaError) -> None:
        if isinstance(error, TimedOut):
            error.__cause__ = self._last_error
        if isinstance(error, TimedOut | HungUp):
            return
        self._last_error = error
        self.tried.add(address)
        if isinstance(error, Unavailable | UnknownOutcome) and not isinstance(error, NoAnswer):
            self.first_cut_off = self.first_cut_off or address

    def after(self, error: LianaError) -> Pause | None:
        """How long to wait before the next attempt, or None if there is to be none."""
        if not is_transient(error):
            return None
        # Another caller's interrupt costs this one no attempt.
        if isinstance(error, HungUp) and time.monotonic() < self._deadline + LONGEST_PAUSE:
            return Pause(0)
        if not isinstance(error, NoAnswer):
            self._refusals_left -= 1
        pause = self._pause * random.uniform(0.5, 1)
        self._pause = min(self._pause * 2, LONGEST_PAUSE)
        if self._refusals_left <= 0 or time.monotonic() + pause > self._deadline:
            return None
        return Pause(pause)
