"""A call is a *plan*: a generator that yields what to send, and is given what came of it."""

from collections.abc import Generator
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias, TypeVar

from ..errors import Unavailable

T = TypeVar("T")
Words = tuple[str | bytes | int, ...]
# Plain reads never queue for a connection behind what may wait on another region: writes, and the reads that
# carry a token or ask for freshness.
Lane = Literal["read", "wait", "write"]


@dataclass(frozen=True, slots=True)
class Request:
    address: str
    lane: Lane
    words: Words


@dataclass(frozen=True, slots=True)
class Pause:
    seconds: float


class NoAnswer(Unavailable):
    """The connection failed. `sent` says whether the follower may have got the request."""

    def __init__(self, message: str, sent: bool = True) -> None:
        super().__init__(message)
        self.sent = sent


# The requests of one step go out together, and each yields a reply or a LianaError.
Outcome: TypeAlias = Any
Plan = Generator[list[Request] | Pause, list[Outcome], T]
