"""Type hints that let a batch of different queries keep the type of each answer."""

from typing import TypedDict, TypeVar

A = TypeVar("A")
B = TypeVar("B")
C = TypeVar("C")
D = TypeVar("D")


class ReadOptions(TypedDict, total=False):
    # See every write acknowledged to anyone so far. This may cross regions.
    fresh: bool
    # See every write acknowledged to anyone longer ago than this.
    max_age_ms: int | None
    atomic: bool
    # From 0 to 99. Under overload the lowest are refused first, so give all of a page's reads the same.
    priority: int | None
    # Raise `TimedOut` after this many seconds. A walk of a list has that long for each page.
    timeout: float | None
