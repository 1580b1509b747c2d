"""A call is a *plan*: a generator that yields what to send, and is given what came of it."""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeAlias, TypeVar

from ..errors import LianaError, Unavailable

T = TypeVar("T")
Words = tuple[str | bytes | int, ...]
# A flood of writes can make a follower stop reading a connection, so reads have their own. Reads that may
# cross regions go with the writes, and are not hedged.
Lane = Literal["read", "write"]


class Source(NamedTuple):
    """A follower, until one of its connections is replaced. Answers may go back on a new connection."""

    address: str
    number: int


@dataclass(slots=True)
class Request:
    address: str
    lane: Lane
    words: Words
    # Given a follower that is late with this read, names another to ask too, if one may be.
    choose_second: Callable[[str], str | None] | None = None
    # The commands that go just before `words`, and are only acknowledged: MULTI and a block's writes.
    queued: Sequence[Words] = ()
    # The runner sets this to where the outcome came from.
    answered_by: Source | None = None

    @property
    def source(self) -> Source:
        return self.answered_by or Source(self.address, 0)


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


def error_in(outcome: Outcome) -> LianaError | None:
    """READ puts the errors of single items among its replies."""
    for item in outcome if type(outcome) is list else (outcome,):
        if isinstance(item, LianaError):
            return item
    return None
