"""The blocking client."""

import math
import time
from collections.abc import Iterator, Sequence
from typing import Any, Self, Unpack, overload

from ._core import scans
from ._core.calls import Calls
from ._core.feed import POLL_SLACK_SECONDS, FeedReader, Start
from ._core.sessions import BaseBatch, BaseBlock, BaseSession, WriteResult
from ._core.steps import Plan
from ._core.type_hints import A, B, C, D, ReadOptions
from ._io.blocking_runner import Runner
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


class Client:
    """The followers of one region. Make one for the program; threads, greenlets and forks may share it.

    The first call finds them through any of `addresses`. The region is that of the first to answer, unless
    `region` names another. A call stops trying again after `retry_for` seconds. The other options are
    `username`, `password`, `ssl`, `ssl_ca_certs`, `ssl_crl`, `socket_timeout`, `socket_connect_timeout` and
    `client_name`, which appears in `SLOWLOG` and `CLIENT LIST`. Every call takes a `timeout`, in seconds.
    """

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
        """A new session, or the one that `token` came from. It costs no round trip."""
        return Session(self._calls, self._runner, token)

    def changes(
        self,
        cursor: str | bytes | None = None,
        *,
        start: Start = "now",
        page_size: int = 1000,
        timeout: float | None = None,
    ) -> "Changes":
        """Follows the change feed from a saved `cursor`, or from `start` if there is none.

        `start` is "now", "oldest" (whatever is still kept) or "beginning" (everything, or else `Trimmed`).
        One request fetches at most `page_size` changes of each shard.
        """
        reader = FeedReader(self._calls, page_size, self._settings.socket_timeout)
        self._runner.run(reader.open(cursor, start), within(timeout))
        return Changes(reader, self._runner)

    def define_link(self, type: str, inverse: str | None = None, *, timeout: float | None = None) -> None:
        """Makes a link type usable in every region. To repeat a definition is harmless."""
        self._runner.run(self._calls.define_link(type, inverse), within(timeout))

    def link_types(self, *, timeout: float | None = None) -> dict[str, str | None]:
        """Every link type, with its inverse."""
        return self._runner.run(self._calls.link_types(), within(timeout))

    def scan_objects(
        self, type: str, *, timeout: float | None = None, **options: Unpack[scans.ScanOptions]
    ) -> Iterator[ScanPage[ScannedObject]]:
        """Visits every object of a type, a page at a time. `timeout` applies to each page.

        `cursor` resumes after a page, and `page_size` is 1,000 by default. The scans with `part` from 0 to
        `parts` - 1 divide the objects among them.
        """
        return self._pages(scans.of_objects(self._calls, type, options), timeout)

    def scan_links(
        self, type: str, *, timeout: float | None = None, **options: Unpack[scans.ScanOptions]
    ) -> Iterator[ScanPage[ScannedLink]]:
        """The same for the links of a type."""
        return self._pages(scans.of_links(self._calls, type, options), timeout)

    def _pages(self, scan: scans.Scan[A], timeout: float | None) -> Iterator[ScanPage[A]]:
        while not scan.has_ended():
            yield self._runner.run(scan.next_page(), within(timeout))

    def topology(self, *, timeout: float | None = None) -> list[Node]:
        return self._runner.run(self._calls.topology(), within(timeout))

    def locate(self, id: int, *, timeout: float | None = None) -> Location:
        return self._runner.run(self._calls.locate(id), within(timeout))

    def close(self) -> None:
        self._runner.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Session(BaseSession[Added, int, Put, Changed, Cleared, Incremented]):
    """One user's view of the graph, in which they always see their own writes."""

    def __init__(self, calls: Calls, runner: Runner, token: str | None) -> None:
        super().__init__(calls, token)
        self._runner = runner

    def get(self, query: Query[A], **options: Unpack[ReadOptions]) -> A:
        return self.read(query, **options)[0]

    @overload
    def read(self, a: Query[A], b: Query[B], /, **options: Unpack[ReadOptions]) -> tuple[A, B]: ...
    @overload
    def read(
        self, a: Query[A], b: Query[B], c: Query[C], /, **options: Unpack[ReadOptions]
    ) -> tuple[A, B, C]: ...
    @overload
    def read(
        self, a: Query[A], b: Query[B], c: Query[C], d: Query[D], /, **options: Unpack[ReadOptions]
    ) -> tuple[A, B, C, D]: ...
    @overload
    def read(self, *queries: Query[A], **options: Unpack[ReadOptions]) -> tuple[A, ...]: ...
    def read(self, *queries: Query[Any], **options: Unpack[ReadOptions]) -> tuple[Any, ...]:
        """Answers any number of queries in one round trip. Those about one list see one version of it."""
        return self._runner.run(
            self._calls.read(queries, self._token, **options), within(options.get("timeout"))
        )

    def plan(self, *steps: Query[Any] | Step[Any], **options: Unpack[ReadOptions]) -> Answers:
        """Answers queries, and steps that take their ids from others with `each`, in one round trip."""
        return self._runner.run(
            self._calls.plan(steps, self._token, **options), within(options.get("timeout"))
        )

    def links(
        self, id1: int, type: str, *, page_size: int = 1000, **options: Unpack[ReadOptions]
    ) -> Iterator[Link]:
        """Walks a whole list, newest first. Each link that does not change meanwhile comes exactly once."""
        last = None
        while links := self.get(page(id1, type, page_size, after=last), **options).links:
            yield from links
            if len(links) < page_size:
                return
            last = links[-1]

    def transaction(self) -> "Block":
        """Collects writes that take effect all together or not at all, isolated from all other writes."""
        return Block(self, is_isolated=True)

    def block(self) -> "Block":
        """Is faster than `transaction`, but two that race may leave a mixture of their writes."""
        return Block(self)

    def batch(self) -> "Batch":
        """Collects independent writes, to be sent together."""
        return Batch(self)

    def _in_order(self, plan: Plan[Any], timeout: float | None) -> Any:
        return self._runner.run(plan, within(timeout, turn=self))


class Block(BaseBlock):
    """Up to 1,000 writes, on any shards, of which all take effect or none. Nothing is sent until `commit`."""

    def commit(self, *, once: str | None = None, timeout: float | None = None) -> list[WriteResult]:
        """Gives each write's result, in order. An error speaks of the whole block."""
        results: list[WriteResult] = self._commit(once, timeout)
        return results


class Batch(BaseBatch):
    """Writes that succeed or fail each by itself, in any order. Nothing is sent until `send`."""

    def send(self, *, timeout: float | None = None) -> list[WriteResult | LianaError]:
        """Gives each write's result or error, in order. Look at them: a failed write raises nothing."""
        results: list[WriteResult | LianaError] = self._send(timeout)
        return results


class Changes:
    """An endless iterator over the changes of all shards, for one thread. It can go on after an error."""

    def __init__(self, reader: FeedReader, runner: Runner) -> None:
        self._reader, self._runner = reader, runner

    @property
    def cursor(self) -> str:
        """The position after the last change that was returned. Save it once that change is dealt with."""
        return self._reader.cursor()

    def poll(self, timeout: float | None = 1) -> list[Change]:
        """Gives the next changes, or an empty list if none comes within about `timeout` seconds."""
        return self._reader.take_all() if self._fetch(timeout) else []

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change:
        if not self._reader.has_changes():
            self._fetch(None)
        return self._reader.take()

    def _fetch(self, timeout: float | None) -> bool:
        """Fetches take turns, since one whose caller has left may still be under way."""
        seconds = math.inf if timeout is None else max(timeout, 0)
        deadline = time.monotonic() + seconds
        terms = within(seconds + POLL_SLACK_SECONDS, turn=self, outlives_deadline=True)
        while True:
            try:
                self._runner.run(self._reader.fetch_until(deadline), terms)
            except TimedOut:
                return False
            self._reader.check()
            if self._reader.has_changes() or time.monotonic() >= deadline:
                return self._reader.has_changes()
