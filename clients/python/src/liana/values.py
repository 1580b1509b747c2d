"""What the cluster answers."""

from dataclasses import dataclass
from typing import Generic, Literal, NamedTuple, TypeVar

Item = TypeVar("Item")

# The last page's cursor. A scan that is resumed from it has no pages.
SCAN_END = "end"


# Objects and links are named tuples because a page has many, and a frozen dataclass is far slower to make.
class Object(NamedTuple):
    id: int
    version: int
    type: str
    data: bytes


class Link(NamedTuple):
    id2: int
    time: int
    data: bytes


@dataclass(frozen=True, slots=True)
class Count:
    version: int
    count: int


@dataclass(frozen=True, slots=True)
class Recent:
    """`newer` of the list's `count` links have a later time. It stops at the query's maximum."""

    version: int
    count: int
    newer: int


@dataclass(frozen=True, slots=True)
class Links:
    """Part of a list, in the order of its query. `count` is the whole list's, at the same version."""

    version: int
    count: int
    links: list[Link]


@dataclass(frozen=True, slots=True)
class Added:
    id: int
    version: int


@dataclass(frozen=True, slots=True)
class Put:
    """`created` is false if the object or the link was there already."""

    created: bool
    version: int


@dataclass(frozen=True, slots=True)
class Changed:
    """`found` is false if there was nothing to change."""

    found: bool
    version: int


@dataclass(frozen=True, slots=True)
class Cleared:
    """`count` is how many links the list had. A clear deletes them in the background."""

    count: int
    version: int


@dataclass(frozen=True, slots=True)
class Incremented:
    """`time` is the link's new time, which is the counter's value."""

    time: int
    version: int


class ScannedObject(NamedTuple):
    id: int
    version: int
    data: bytes


class ScannedLink(NamedTuple):
    id1: int
    id2: int
    time: int
    data: bytes


@dataclass(frozen=True, slots=True)
class ScanPage(Generic[Item]):
    """It may be empty. `cursor` resumes the scan after it, and is `SCAN_END` on the last page."""

    items: list[Item]
    cursor: str


class Change(NamedTuple):
    """One entry of the change feed. `version` is the version that it gave to the object or the list.

    A `put` has `data`, an `unlink` has `id2`, and a `link` has `id2`, `time` and `data`.
    """

    op: Literal["put", "del", "link", "unlink"]
    id: int
    type: str
    version: int
    id2: int | None = None
    time: int | None = None
    data: bytes | None = None


@dataclass(frozen=True, slots=True)
class Node:
    name: str
    role: str
    region: str
    address: str | None
    http: str


@dataclass(frozen=True, slots=True)
class Location:
    shard: int
    home: str
    leader: str | None
