"""A session's writes, which the blocking and asyncio clients share."""

import random
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

from ..values import Added, Changed, Put
from .calls import Calls, present
from .steps import Plan, Words

# Added, Put and Changed for the blocking client; coroutines that give them for the asyncio one.
AddedT = TypeVar("AddedT")
PutT = TypeVar("PutT")
ChangedT = TypeVar("ChangedT")
Data = bytes | str


class Writes(ABC, Generic[AddedT, PutT, ChangedT]):
    """Each write makes up its own ONCE key. Pass `once` to make a retry of your own safe too."""

    def __init__(self, calls: Calls, token: str | None) -> None:
        self._calls = calls
        self._token = token or ""

    @property
    def token(self) -> str:
        """The token that covers the session's writes so far. It needs no escaping in a cookie."""
        return self._token

    def add_object(
        self,
        type: str,
        data: Data,
        *,
        home: str | None = None,
        near: int | None = None,
        once: str | None = None,
    ) -> AddedT:
        """Creates an object with a new id, homed in this region or in `home`, or on the shard of `near`."""
        words = ("OBJ.ADD", type, data, *present(HOME=home, NEAR=near))
        route = random.getrandbits(63) if near is None else near
        return cast(AddedT, self._in_order(self._write(route, words, once, Added)))

    def put_object(
        self, id: int, type: str, data: Data, *, if_version: int | None = None, once: str | None = None
    ) -> PutT:
        """Creates or replaces the object with your id."""
        return self._put(id, ("OBJ.PUT", id, type, data, *present(IFVERSION=if_version)), once)

    def update_object(
        self, id: int, data: Data, *, if_version: int | None = None, once: str | None = None
    ) -> ChangedT:
        """Replaces an existing object's data."""
        return self._change(id, ("OBJ.UPDATE", id, data, *present(IFVERSION=if_version)), once)

    def merge_object(
        self, id: int, patch: Data, *, if_version: int | None = None, once: str | None = None
    ) -> ChangedT:
        """Applies a JSON merge patch (RFC 7396) to an existing object's JSON."""
        return self._change(id, ("OBJ.MERGE", id, patch, *present(IFVERSION=if_version)), once)

    def delete_object(self, id: int, *, if_version: int | None = None, once: str | None = None) -> ChangedT:
        """Deletes an object, and leaves its links."""
        return self._change(id, ("OBJ.DEL", id, *present(IFVERSION=if_version)), once)

    def add_link(
        self,
        id1: int,
        type: str,
        id2: int,
        *,
        time: int | None = None,
        data: Data | None = None,
        once: str | None = None,
    ) -> PutT:
        """Adds a link, or replaces its time and data. The time defaults to now, in Unix milliseconds."""
        return self._put(id1, ("LINK.ADD", id1, type, id2, *present(TIME=time, DATA=data)), once)

    def delete_link(self, id1: int, type: str, id2: int, *, once: str | None = None) -> ChangedT:
        return self._change(id1, ("LINK.DEL", id1, type, id2), once)

    def retype_link(
        self, id1: int, type: str, id2: int, new_type: str, *, once: str | None = None
    ) -> ChangedT:
        """Moves a link to another of id1's lists, in one step."""
        return self._change(id1, ("LINK.RETYPE", id1, type, id2, new_type), once)

    def _put(self, id: int, words: Words, once: str | None) -> PutT:
        plan = self._write(id, words, once, lambda result, version: Put(bool(result), version))
        return cast(PutT, self._in_order(plan))

    def _change(self, id: int, words: Words, once: str | None) -> ChangedT:
        plan = self._write(id, words, once, lambda result, version: Changed(bool(result), version))
        return cast(ChangedT, self._in_order(plan))

    def _write(self, id: int, words: Words, once: str | None, answer: Callable[[int, int], Any]) -> Plan[Any]:
        result, version, token = yield from self._calls.write(id, words, self._token, once)
        self._token = token.decode()
        return answer(result, version)

    @abstractmethod
    def _in_order(self, plan: Plan[Any]) -> Any:
        """Runs the write after the session's earlier ones, so that its token covers them and stays short."""
