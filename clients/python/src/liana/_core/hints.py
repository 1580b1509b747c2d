"""Names that let a batch of different queries keep the type of each answer."""

from typing import TypedDict, TypeVar

A = TypeVar("A")
B = TypeVar("B")
C = TypeVar("C")
D = TypeVar("D")


class Freshness(TypedDict, total=False):
    """What a read must see, beyond the session's own writes."""

    # Every write acknowledged to anyone so far. This may cross regions.
    fresh: bool
    # Every write acknowledged to anyone longer ago than this.
    max_age_ms: int | None
