"""The client for asyncio. Its methods are those of the blocking client, awaited."""

import math
import time
from collections.abc import AsyncIterator, Coroutine, Sequence
from typing import Any, Self, Unpack, overload

from ._core import scans
from ._core.calls import Calls
from ._core.feed import POLL_SLACK_SECONDS, FeedReader, Start
from ._core.sessions import BaseBatch, BaseBlock, BaseSession, WriteResult
from ._core.steps import Plan
from ._core.type_hints import A, B, C, D, ReadOptions
from ._io.asyncio_runner import Runner
from ._io.job import within
from ._io.settings import Settings, seeds_of
from .errors import LianaError, TimedOut
from .plans import Answers, Step
from .query import Query, page
from .values import (
    Added,
    Change,
    Changed,
    Cleared,
    Incremented,
    Link,
    Location,
    Node,
    Put,
    ScannedLink,
    ScannedObject,
    ScanPage,
)

Later = Coroutine[Any, Any, A]


class Client:
    """The followers of one region. Any number of event loops may share it, and each connects anew."""

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7379",
        *,
        region: str | None = None,
        retry_for: float = 10,
        **options: Any,
    ) -> None:
        self._calls = Calls(seeds_of(addresses), region, retry_for)
        self._settings = Settings.of(**options)
        self._runner = Runner(self._settings, self._calls.roster)

    def session(self, token: str | None = None) -> "Session":
        return Session(self._calls, self._runner, token)

    async def changes(
        self,
        cursor: str | bytes | None = None,
        *,
        start: Start = "now",
        page_size: int = 1000,
        timeout: float | None = None,
    ) -> "Changes":
        reader = FeedReader(self._calls, page_size, self._settings.socket_timeout)
        await self._runner.run(reader.open(cursor, start), within(timeout))
        return Changes(reader, self._runner)

    async def define_link(
        self, type: str, inverse: str | None = None, *, timeout: float | None = None
    ) -> None:
        await self._runner.run(self._calls.define_link(type, inverse), within(timeout))

    async def link_types(self, *, timeout: float | None = None) -> dict[str, str | None]:
        return await self._runner.run(self._calls.link_types(), within(timeout))

    def scan_objects(
        self, type: str, *, timeout: float | None = None, **options: Unpack[scans.ScanOptions]
    ) -> AsyncIterator[ScanPage[ScannedObject]]:
        return self._pages(scans.of_objects(self._calls, type, options), timeout)

    def scan_links(
        self, type: str, *, timeout: float | None = None, **options: Unpack[scans.ScanOptions]
    ) -> AsyncIterator[ScanPage[ScannedLink]]:
        return self._pages(scans.of_links(self._calls, type, options), timeout)

    async def _pages(self, scan: scans.Scan[A], timeout: float | None) -> AsyncIterator[ScanPage[A]]:
        while not scan.has_ended():
            yield await self._runner.run(scan.next_page(), within(timeout))

    async def topology(self, *, timeout: float | None = None) -> list[Node]:
        return await self._runner.run(self._calls.topology(), within(timeout))

    async def locate(self, id: int, *, timeout: float | None = None) -> Location:
        return await self._runner.run(self._calls.locate(id), within(timeout))

    async def close(self) -> None:
        await self._runner.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Session(
    BaseSession[Later[Added], Later[int], Later[Put], Later[Changed], Later[Cleared], Later[Incremented]]
):
    """One user's view of the graph, in which they always see their own writes."""

    def __init__(self, calls: Calls, runner: Runner, token: str | None) -> None:
        super().__init__(calls, token)
        self._runner = runner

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
        return await self._runner.run(
            self._calls.read(queries, self._token, **options), within(options.get("timeout"))
        )

    async def plan(self, *steps: Query[Any] | Step[Any], **options: Unpack[ReadOptions]) -> Answers:
        return await self._runner.run(
            self._calls.plan(steps, self._token, **options), within(options.get("timeout"))
        )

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

    def transaction(self) -> "Block":
        return Block(self, is_isolated=True)

    def block(self) -> "Block":
        return Block(self)

    def batch(self) -> "Batch":
        return Batch(self)

    async def _in_order(self, plan: Plan[Any], timeout: float | None) -> Any:
        return await self._runner.run(plan, within(timeout, turn=self))


class Block(BaseBlock):
    """Up to 1,000 writes, on any shards, of which all take effect or none. Nothing is sent until `commit`."""

    async def commit(self, *, once: str | None = None, timeout: float | None = None) -> list[WriteResult]:
        results: list[WriteResult] = await self._commit(once, timeout)
        return results


class Batch(BaseBatch):
    """Writes that succeed or fail each by itself, in any order. Nothing is sent until `send`."""

    async def send(self, *, timeout: float | None = None) -> list[WriteResult | LianaError]:
        results: list[WriteResult | LianaError] = await self._send(timeout)
        return results


class Changes:
    """An endless iterator over the changes of all shards, for one task. It can go on after an error."""

    def __init__(self, reader: FeedReader, runner: Runner) -> None:
        self._reader, self._runner = reader, runner

    @property
    def cursor(self) -> str:
        """The position after the last change that was returned. Save it once that change is dealt with."""
        return self._reader.cursor()

    async def poll(self, timeout: float | None = 1) -> list[Change]:
        return self._reader.take_all() if await self._fetch(timeout) else []

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Change:
        if not self._reader.has_changes():
            await self._fetch(None)
        return self._reader.take()

    async def _fetch(self, timeout: float | None) -> bool:
        """Fetches take turns, since one whose caller has left may still be under way."""
        seconds = math.inf if timeout is None else max(timeout, 0)
        deadline = time.monotonic() + seconds
        terms = within(seconds + POLL_SLACK_SECONDS, turn=self, outlives_deadline=True)
        while True:
            try:
                await self._runner.run(self._reader.fetch_until(deadline), terms)
            except TimedOut:
                return False
            self._reader.check()
            if self._reader.has_changes() or time.monotonic() >= deadline:
                return self._reader.has_changes()
