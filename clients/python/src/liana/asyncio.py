"""The client for asyncio. Its methods are those of `liana.Client` and `liana.Session`, awaited."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Sequence
from typing import Any, Self, Unpack, overload

from ._core.calls import Calls
from ._core.steps import Plan
from ._core.type_hints import A, B, C, D, ReadOptions
from ._core.writes import Writes
from ._io.asyncio_runner import Runner
from ._io.settings import Settings, seeds_of
from .query import Query, page
from .values import Added, Changed, Link, Location, Node, Put


class Client:
    """The followers of one region. Make one for each event loop."""

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7379",
        *,
        region: str | None = None,
        retry_for: float = 10,
        **options: Any,
    ) -> None:
        self._calls = Calls(seeds_of(addresses), region, retry_for)
        self._runner = Runner(Settings(**options), self._calls.monitor)

    def session(self, token: str | None = None) -> "Session":
        return Session(self._calls, self._runner, token)

    async def define_link(self, type: str, inverse: str | None = None) -> None:
        await self._runner.run(self._calls.define_link(type, inverse))

    async def link_types(self) -> dict[str, str | None]:
        return await self._runner.run(self._calls.link_types())

    async def topology(self) -> list[Node]:
        return await self._runner.run(self._calls.topology())

    async def locate(self, id: int) -> Location:
        return await self._runner.run(self._calls.locate(id))

    async def close(self) -> None:
        await self._runner.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Session(Writes[Coroutine[Any, Any, Added], Coroutine[Any, Any, Put], Coroutine[Any, Any, Changed]]):
    """One user's view of the graph, in which they always see their own writes."""

    def __init__(self, calls: Calls, runner: Runner, token: str | None) -> None:
        super().__init__(calls, token)
        self._runner = runner
        self._write_lock = asyncio.Lock()

    async def get(self, query: Query[A], **options: Unpack[ReadOptions]) -> A:
        return (await self.read(query, **options))[0]

    @overload
    async def read(self, a: Query[A], b: Query[B], /, **options: Unpack[ReadOptions]) -> tuple[A, B]: ...
    @overload
    async def read(
        self, a: Query[A], b: Query[B], c: Query[C], /, **options: Unpack[ReadOptions]
    ) -> tuple[A, B, C]: ...
    @overload
    async def read(
        self, a: Query[A], b: Query[B], c: Query[C], d: Query[D], /, **options: Unpack[ReadOptions]
    ) -> tuple[A, B, C, D]: ...
    @overload
    async def read(self, *queries: Query[A], **options: Unpack[ReadOptions]) -> tuple[A, ...]: ...
    async def read(self, *queries: Query[Any], **options: Unpack[ReadOptions]) -> tuple[Any, ...]:
        return await self._runner.run(self._calls.read(queries, self.token, **options))

    async def links(
        self, id1: int, type: str, *, page_size: int = 1000, **options: Unpack[ReadOptions]
    ) -> AsyncIterator[Link]:
        last = None
        while links := (await self.get(page(id1, type, page_size, after=last), **options)).links:
            for link in links:
                yield link
            if len(links) < page_size:
                return
            last = links[-1]

    async def _in_order(self, plan: Plan[Any]) -> Any:
        async with self._write_lock:
            return await self._runner.run(plan)
