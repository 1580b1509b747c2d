"""The things that a session can read, alone or in a batch. Each knows the type of its answer."""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, TypeVar

from .values import Count, Link, Links, Object, Recent

T_co = TypeVar("T_co", covariant=True)


# A frozen dataclass takes three times as long to make.
@dataclass(slots=True, unsafe_hash=True)
class Query(Generic[T_co]):
    id: int
    words: tuple[str | int, ...]
    decode: Callable[[Any], T_co]

    @property
    def item(self) -> Hashable:
        """Identifies the object or the list that the query reads."""
        return self.words[1:3]


def obj(id: int) -> Query[Object | None]:
    """The object, or None if there is none."""
    return Query(id, ("OBJ", id), partial(_object, id))


def count(id1: int, type: str) -> Query[Count]:
    """The length of a list."""
    return Query(id1, ("COUNT", id1, type), _count)


def newest(id1: int, type: str, limit: int, *, offset: int = 0) -> Query[Links]:
    """A list's newest links, after skipping `offset` of them."""
    return Query(id1, ("RANGE", id1, type, offset, limit), _links)


def between(id1: int, type: str, limit: int, *, high: int, low: int) -> Query[Links]:
    """The newest links with low <= time <= high."""
    return Query(id1, ("TIMERANGE", id1, type, high, low, limit), _links)


def page(id1: int, type: str, limit: int, *, after: Link | None) -> Query[Links]:
    """The links that follow `after`, which need not be in the list any more. None gives the first page."""
    if after is None:
        return newest(id1, type, limit)
    return Query(id1, ("PAGE", id1, type, after.time, after.id2, limit), _links)


def oldest(id1: int, type: str, limit: int, *, offset: int = 0) -> Query[Links]:
    """A list's oldest links, oldest first, after skipping `offset` of them."""
    return Query(id1, ("REVRANGE", id1, type, offset, limit), _links)


def reverse_page(id1: int, type: str, limit: int, *, after: Link | None) -> Query[Links]:
    """As `page`, but oldest first: the links that are next newer than `after`."""
    if after is None:
        return oldest(id1, type, limit)
    return Query(id1, ("REVPAGE", id1, type, after.time, after.id2, limit), _links)


def since(id1: int, type: str, time: int, max: int) -> Query[Recent]:
    """Counts the links with a later time, up to `max`."""
    return Query(id1, ("SINCE", id1, type, time, max), _recent)


def link(id1: int, type: str, id2: int) -> Query[Link | None]:
    """One link, or None if there is none."""
    return Query(id1, ("LINK", id1, type, id2), _first_link)


# This is `Link._make` without its frame of Python, which is most of the cost. It runs for every link.
_link: Callable[[Any], Link] = partial(tuple.__new__, Link)
# A frozen dataclass sets each field through `object.__setattr__`, which takes twice as long as its slot.
_new = object.__new__
_set_version, _set_count, _set_links = (vars(Links)[name].__set__ for name in ("version", "count", "links"))
# Most lists of a page, such as the reposts of most posts, were never written.
_NEVER_WRITTEN = Count(0, 0)


def _object(id: int, reply: Any) -> Object | None:
    if not (reply and reply[1]):
        return None
    return tuple.__new__(Object, (id, reply[0], reply[1].decode(), reply[2]))


def _count(reply: Any) -> Count:
    return Count(*reply) if reply != [0, 0] else _NEVER_WRITTEN


def _recent(reply: Any) -> Recent:
    return Recent(*reply)


def _first_link(reply: Any) -> Link | None:
    return _link(reply[2][0]) if reply[2] else None


def _links(reply: Any) -> Links:
    version, length, links = reply
    answer = _new(Links)
    _set_version(answer, version)
    _set_count(answer, length)
    _set_links(answer, list(map(_link, links)) if links else links)
    return answer
