"""Each call is a *plan*: a generator that yields requests, and is sent their outcomes. It does no I/O."""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypeAlias, TypeVar

from ..errors import LianaError, TimedOut, Unavailable

T = TypeVar("T")
# A command's name and arguments.
Words = tuple[str | bytes | int, ...]
# A flood of writes can make a follower stop reading a connection, so reads have their own connection.
# Reads that may cross regions use the connection for writes, and are not hedged.
# A seed may be in any region, so the connection that asks it for the followers carries nothing else.
ConnectionKind = Literal["read", "write", "seed"]


class Origin(NamedTuple):
    """The connection that an answer came from. Any other, even to that follower, may give older ones."""

    address: str
    number: int


@dataclass(slots=True)
class Request:
    address: str
    kind: ConnectionKind
    words: Words
    # Takes the follower that is late with this read, and returns the follower to hedge at, if any.
    choose_second: Callable[[str], str | None] | None = None
    # The commands that go just before `words`, and are only acknowledged: MULTI and a block's writes.
    queued: Sequence[Words] = ()
    # The region that the follower must be in. An address can move, and a ONCE key is good in one region only.
    region: str | None = None
    # Whether the command, or else the first write of its block, takes the option TIMEOUT.
    takes_timeout: bool = False
    # If the call's deadline passes, the request is still sent, and gets this many seconds more.
    grace: float = 0
    # The runner sets this to where the outcome came from.
    answered_by: Origin | None = None

    @property
    def origin(self) -> Origin:
        return self.answered_by or Origin(self.address, 0)


@dataclass(frozen=True, slots=True)
class Pause:
    seconds: float


@dataclass(frozen=True, slots=True)
class Background:
    """Starts another plan, and waits for at most `seconds`. That plan goes on, and must raise nothing.

    If the call's deadline ends the wait, the outcome is a `CutShort`.
    """

    plan: "Plan[None]"
    seconds: float


class NoAnswer(Unavailable):
    """The connection failed. `sent` says whether the follower may have got the request."""

    def __init__(self, message: str, sent: bool = True) -> None:
        super().__init__(message)
        self.sent = sent


class HungUp(NoAnswer):
    """The client closed the connection for a reason of its own, so the follower is not to blame."""

    def __init__(self, sent: bool) -> None:
        super().__init__("the connection was closed, since one of its callers was interrupted", sent)


class CutShort(TimedOut):
    """The call's deadline has passed. `sent` says whether the follower may have got the request."""

    def __init__(self, sent: bool = False) -> None:
        super().__init__("the call's timeout ran out")
        self.sent = sent


# The requests of one step go out together, and each yields a reply or a LianaError.
Outcome: TypeAlias = Any
PlanStep: TypeAlias = list[Request] | Pause | Background
Plan = Generator[PlanStep, list[Outcome], T]


def error_in(outcome: Outcome) -> LianaError | None:
    """Finds an error in a reply. READ puts the error of a single item among the other items' answers."""
    for item in outcome if type(outcome) is list else (outcome,):
        # Nearly every item is a list, and this test is faster.
        if type(item) is not list and isinstance(item, LianaError):
            return item
    return None
