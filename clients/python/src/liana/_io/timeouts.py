"""Passes a call's deadline on, as the option TIMEOUT, so that a follower drops what nobody awaits."""

import dataclasses
import math
import time

from .._core.steps import Outcome, Request
from ..errors import InvalidCommand

# A follower gives every command up by then.
LONGEST_SECONDS = 5
# A follower or a proxy of an earlier release refuses the option. It is then left out for this long.
LEAVE_OUT_SECONDS = 60


class Timeouts:
    def __init__(self) -> None:
        self._left_out_until = -math.inf

    def added_to(self, request: Request, deadline: float) -> Request:
        """Gives the request itself if it goes without the option."""
        now = time.monotonic()
        if not request.takes_timeout or now < self._left_out_until or deadline > now + LONGEST_SECONDS:
            return request
        option = ("TIMEOUT", max(math.ceil(1000 * (deadline - now)), 0))
        if not request.queued:
            return dataclasses.replace(request, words=request.words + option)
        multi, first, *others = request.queued
        return dataclasses.replace(request, queued=[multi, first + option, *others])

    def note_refusal(self, outcome: Outcome) -> bool:
        """Returns whether the outcome is a refusal of the option, after which nothing has changed."""
        is_refused = isinstance(outcome, InvalidCommand) and "'TIMEOUT'" in str(outcome)
        if is_refused:
            self._left_out_until = time.monotonic() + LEAVE_OUT_SECONDS
        return is_refused
