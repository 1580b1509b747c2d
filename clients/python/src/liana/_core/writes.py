"""The write commands, spelled once for the sessions, blocks and batches of both clients."""

import random
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from typing import Any, Generic, NamedTuple, TypeVar, cast

from ..values import Added, Changed, Cleared, Incremented, Put
from .steps import Words

# What the methods return: the results for a blocking session, coroutines that give them for an asyncio
# session, and None for a block or a batch, which only collects the writes.
AddedT = TypeVar("AddedT")
IdT = TypeVar("IdT")
PutT = TypeVar("PutT")
ChangedT = TypeVar("ChangedT")
ClearedT = TypeVar("ClearedT")
IncrementedT = TypeVar("IncrementedT")
Data = bytes | str


class Write(NamedTuple):
    """A write that has not been sent. `id` only chooses the follower."""

    id: int
    words: Words
    once: str | None
    # Makes the caller's result from the reply's result and version.
    decode: Callable[[int, int], Any]


class Writes(ABC, Generic[AddedT, IdT, PutT, ChangedT, ClearedT, IncrementedT]):
    """Each write makes up its own ONCE key. Pass `once` to make a retry of your own safe too.

    After `timeout` seconds, a write that has been sent raises `UnknownOutcome`, and any other `TimedOut`.
    """

    def add_object(
        self,
        type: str,
        data: Data,
        *,
        home: str | None = None,
        near: int | None = None,
        ttl_ms: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> AddedT:
        """Creates an object with a new id, homed in this region or in `home`, or on the shard of `near`."""
        words = ("OBJ.ADD", type, data, *present(HOME=home, NEAR=near, TTL=ttl_ms))
        return cast(AddedT, self._submit(Write(_route(near), words, once, Added), timeout))

    def new_id(
        self,
        *,
        home: str | None = None,
        near: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> IdT:
        """Gives an id as `add_object` would, but with no object yet, so that a block can name it."""
        words = ("OBJ.NEWID", *present(HOME=home, NEAR=near))
        return cast(IdT, self._submit(Write(_route(near), words, once, lambda id, _: id), timeout))

    def put_object(
        self,
        id: int,
        type: str,
        data: Data,
        *,
        if_version: int | None = None,
        ttl_ms: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> PutT:
        """Creates or replaces the object with your id. With `ttl_ms`, it is purged after that time."""
        return self._put(
            id, ("OBJ.PUT", id, type, data, *present(IFVERSION=if_version, TTL=ttl_ms)), once, timeout
        )

    def update_object(
        self,
        id: int,
        data: Data,
        *,
        if_version: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> ChangedT:
        """Replaces an existing object's data."""
        return self._change(id, ("OBJ.UPDATE", id, data, *present(IFVERSION=if_version)), once, timeout)

    def merge_object(
        self,
        id: int,
        patch: Data,
        *,
        if_version: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> ChangedT:
        """Applies a JSON merge patch (RFC 7396) to an existing object's JSON."""
        return self._change(id, ("OBJ.MERGE", id, patch, *present(IFVERSION=if_version)), once, timeout)

    def delete_object(
        self, id: int, *, if_version: int | None = None, once: str | None = None, timeout: float | None = None
    ) -> ChangedT:
        """Deletes an object, and leaves its links."""
        return self._change(id, ("OBJ.DEL", id, *present(IFVERSION=if_version)), once, timeout)

    def add_link(
        self,
        id1: int,
        type: str,
        id2: int,
        *,
        time: int | None = None,
        data: Data | None = None,
        if_absent: bool = False,
        keep: int | None = None,
        limit: int | None = None,
        once: str | None = None,
        timeout: float | None = None,
    ) -> PutT:
        """Adds a link, or replaces its time and data. The time defaults to now, in Unix milliseconds.

        With `if_absent`, a link that exists stays as it is. With `keep`, the list then loses up to 16 of its
        last links, until it has that many; the type must have no inverse. With `limit`, a new link raises
        Conflict if the list has that many already.
        """
        options = present(TIME=time, DATA=data, KEEP=keep, LIMIT=limit) + (("NX",) if if_absent else ())
        return self._put(id1, ("LINK.ADD", id1, type, id2, *options), once, timeout)

    def increment_link(
        self,
        id1: int,
        type: str,
        id2: int,
        delta: int = 1,
        *,
        once: str | None = None,
        timeout: float | None = None,
    ) -> IncrementedT:
        """Adds to a link's time, which starts at 0 and never goes below it. The type must have no inverse."""
        words = ("LINK.INCR", id1, type, id2, delta)
        return cast(IncrementedT, self._submit(Write(id1, words, once, Incremented), timeout))

    def delete_link(
        self, id1: int, type: str, id2: int, *, once: str | None = None, timeout: float | None = None
    ) -> ChangedT:
        return self._change(id1, ("LINK.DEL", id1, type, id2), once, timeout)

    def retype_link(
        self,
        id1: int,
        type: str,
        id2: int,
        new_type: str,
        *,
        once: str | None = None,
        timeout: float | None = None,
    ) -> ChangedT:
        """Moves a link to another of id1's lists, in one step."""
        return self._change(id1, ("LINK.RETYPE", id1, type, id2, new_type), once, timeout)

    def clear_links(
        self, id1: int, type: str, *, once: str | None = None, timeout: float | None = None
    ) -> ClearedT:
        """Deletes all of a list's links, and their inverses, in the background. Not for blocks."""
        return cast(ClearedT, self._submit(Write(id1, ("LINK.CLEAR", id1, type), once, Cleared), timeout))

    def replace_links(
        self,
        id1: int,
        type: str,
        links: Iterable[tuple[int, int, Data]],
        *,
        once: str | None = None,
        timeout: float | None = None,
    ) -> ClearedT:
        """Makes these `(id2, time, data)` the whole list, in one step. Not for inverses or blocks."""
        fields = [field for id2, time, data in links for field in (id2, time, data)]
        words = ("LINK.REPLACE", id1, type, len(fields) // 3, *fields)
        return cast(ClearedT, self._submit(Write(id1, words, once, Cleared), timeout))

    def purge_object(self, id: int, *, once: str | None = None, timeout: float | None = None) -> ChangedT:
        """Deletes an object at once, and clears all of its lists in the background. Not for blocks."""
        return self._change(id, ("OBJ.PURGE", id), once, timeout)

    def _put(self, id: int, words: Words, once: str | None, timeout: float | None) -> PutT:
        write = Write(id, words, once, lambda result, version: Put(bool(result), version))
        return cast(PutT, self._submit(write, timeout))

    def _change(self, id: int, words: Words, once: str | None, timeout: float | None) -> ChangedT:
        write = Write(id, words, once, lambda result, version: Changed(bool(result), version))
        return cast(ChangedT, self._submit(write, timeout))

    @abstractmethod
    def _submit(self, write: Write, timeout: float | None) -> Any:
        """Sends the write, or collects it."""


def present(**options: str | bytes | int | None) -> Words:
    """The options that have a value, as words."""
    return tuple([word for name, value in options.items() if value is not None for word in (name, value)])


def _route(near: int | None) -> int:
    return random.getrandbits(63) if near is None else near
