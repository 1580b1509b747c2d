"""The steps of a plan: reads that take their ids from the links that another read returns."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, NamedTuple, TypeAlias, TypeVar

from . import query
from .query import Query
from .values import Count, Link, Links, Object, Recent

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

_LARGEST = 2**63 - 1


class MergedLink(NamedTuple):
    """A link of a merge, with the list that it is from."""

    id1: int
    version: int
    id2: int
    time: int
    data: bytes


@dataclass(slots=True, eq=False)
class Step(Generic[T_co]):
    """An item of `PLAN`, one of whose words is `ids`."""

    ids: "Ids"
    words: tuple[Any, ...]
    decode: Callable[[Any], T_co]


Source: TypeAlias = (
    Query[Links]
    | Query[Link | None]
    | Step[dict[int, Links]]
    | Step[dict[int, Link | None]]
    | Step[dict[int, Link]]
    | Step[list[MergedLink]]
)


@dataclass(slots=True, eq=False)
class Ids:
    """The id2s that a step will return. Most methods read one thing for each, and give a dict by id."""

    source: Source
    offset: int
    limit: int | None

    def obj(self) -> Step[dict[int, Object | None]]:
        return Step(self, ("OBJ", self), _objects)

    def count(self, type: str) -> Step[dict[int, Count]]:
        return self._each(query.count(0, type))

    def newest(self, type: str, limit: int, *, offset: int = 0) -> Step[dict[int, Links]]:
        return self._each(query.newest(0, type, limit, offset=offset))

    def between(self, type: str, limit: int, *, high: int, low: int) -> Step[dict[int, Links]]:
        return self._each(query.between(0, type, limit, high=high, low=low))

    def page(self, type: str, limit: int, *, after: Link | None) -> Step[dict[int, Links]]:
        return self._each(query.page(0, type, limit, after=after))

    def oldest(self, type: str, limit: int, *, offset: int = 0) -> Step[dict[int, Links]]:
        return self._each(query.oldest(0, type, limit, offset=offset))

    def reverse_page(self, type: str, limit: int, *, after: Link | None) -> Step[dict[int, Links]]:
        return self._each(query.reverse_page(0, type, limit, after=after))

    def since(self, type: str, time: int, max: int) -> Step[dict[int, Recent]]:
        return self._each(query.since(0, type, time, max))

    def link(self, type: str, id2: int) -> Step[dict[int, Link | None]]:
        return self._each(query.link(0, type, id2))

    def linked_from(self, id1: int, type: str) -> Step[dict[int, Link]]:
        """The links from `id1` to these ids, by id2, as in "which of these posts have I liked?"."""
        return Step(self, ("LINK", id1, type, self), _links_by_id2)

    def merge(
        self, type: str, limit: int, *, after: Link | MergedLink | None = None
    ) -> Step[list[MergedLink]]:
        """The newest links of all these ids' lists together, or those that follow `after`."""
        position = (after.time, after.id2) if after else (_LARGEST, _LARGEST)
        return Step(self, ("MERGE", self, type, *position, limit), _merged)

    def _each(self, pattern: Query[T]) -> Step[dict[int, T]]:
        return Step(self, (pattern.words[0], self, *pattern.words[2:]), partial(_by_id, pattern.decode))


def each(source: Source, limit: int | None = None, *, offset: int = 0) -> Ids:
    """The id2s of the links that `source` returns, in order and once each. They may be up to 1,000."""
    return Ids(source, offset, limit)


class Answers:
    """A plan's answers. Look one up by its step, which keeps its type, or unpack them all in order."""

    def __init__(self, steps: tuple[Query[Any] | Step[Any], ...], answers: list[Any]) -> None:
        self._steps, self._answers = steps, answers

    def __getitem__(self, step: Query[T] | Step[T]) -> T:
        if step not in self._steps:
            raise KeyError("that step was not given to plan()")
        answer: T = self._answers[self._steps.index(step)]
        return answer

    def __iter__(self) -> Iterator[Any]:
        return iter(self._answers)

    def __repr__(self) -> str:
        return f"Answers{tuple(self._answers)!r}"


def _by_id(decode: Callable[[Any], T], reply: Any) -> dict[int, T]:
    return {id: decode(answer) for id, answer in reply}


def _objects(reply: Any) -> dict[int, Object | None]:
    return {id: query._object(id, answer) for id, answer in reply}


def _links_by_id2(reply: Any) -> dict[int, Link]:
    return {link[0]: query._link(link) for link in reply[2]}


def _merged(reply: Any) -> list[MergedLink]:
    return list(map(MergedLink._make, reply))
