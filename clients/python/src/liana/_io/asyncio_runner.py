"""Carries out plans on asyncio's event loops, each of which has connections of its own."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from functools import partial
from typing import Any, cast

from .._core.monitor import Roster
from .._core.steps import Plan, T
from .forks import ForkGuard, PerProcess, this_process
from .job import Job, Terms
from .loop import NO_LINGER, Cancellable, Receiver
from .pool import Pool, Pools
from .revocations import refuse_if_listed
from .settings import Settings


class Runner:
    def __init__(self, settings: Settings, roster: Roster) -> None:
        self._pools = PerProcess(lambda: Pools(settings, roster))

    async def run(self, plan: Plan[T], terms: Terms) -> T:
        loop, pools, job = asyncio.get_running_loop(), self._pools.get(), Job(plan, terms)
        if not (pool := pools.get(loop)):
            host = _Loop(loop, pools.settings)
            pool = pools.add(loop, host)
            await host.wind_down_at_end(pool)
        try:
            job.start(pool)
            while not job.advance():
                ready = loop.create_future()
                job.on_ready = partial(_complete, ready)
                await ready
        except BaseException:
            job.abandon()
            raise
        return job.result()

    async def close(self) -> None:
        self._pools.get().close()
        # The pool closes in the loop's next iteration, and a transport releases its socket in the one after.
        await asyncio.sleep(0)
        await asyncio.sleep(0)


class _Loop:
    def __init__(self, loop: asyncio.AbstractEventLoop, settings: Settings) -> None:
        self._loop, self._settings = loop, settings
        self._connecting: set[asyncio.Task[None]] = set()

    def has_ended(self) -> bool:
        return self._loop.is_closed()

    def close_pool(self, pool: Pool) -> None:
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._stop, pool.close)

    async def wind_down_at_end(self, pool: Pool) -> None:
        """A loop has no hook for its end, but `asyncio.run` then closes each generator that has begun."""

        async def until_end() -> AsyncIterator[None]:
            try:
                yield
            finally:
                self._stop(pool.wind_down)
                await asyncio.gather(*self._connecting, return_exceptions=True)
                await asyncio.sleep(0)

        self._until_end = until_end()
        await anext(self._until_end)

    def call_soon(self, callback: Callable[[], None]) -> object:
        # A caller that its loop has left waiting abandons its job when the garbage is collected.
        return None if self._loop.is_closed() else self._loop.call_soon(callback)

    def call_later(self, seconds: float, callback: Callable[[], None]) -> Cancellable:
        return _Never() if self._loop.is_closed() else self._loop.call_later(seconds, callback)

    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        def note_end(task: asyncio.Task[None]) -> None:
            self._connecting.discard(task)
            # A program may cancel every task that it finds, even before the task has begun.
            if task.cancelled():
                receiver.connection_lost(InterruptedError("the attempt to connect was cancelled"))

        if not self._loop.is_closed():
            task = self._loop.create_task(self._connect(_Protocol(receiver), host, port))
            self._connecting.add(task)
            task.add_done_callback(note_end)

    def _stop(self, stop_pool: Callable[[], None]) -> None:
        stop_pool()
        for task in self._connecting:
            task.cancel()

    async def _connect(self, protocol: "_Protocol", host: str, port: int) -> None:
        options: dict[str, Any] = {}
        # One of a name's addresses may drop packets. uvloop lacks this option.
        if isinstance(self._loop, asyncio.BaseEventLoop):
            options["happy_eyeballs_delay"] = 0.25
        try:
            options["ssl"] = self._settings.tls_context
            protocol.revocation_lists = self._settings.revocation_lists
            async with asyncio.timeout(self._settings.socket_connect_timeout):
                transport, _ = await self._loop.create_connection(lambda: protocol, host, port, **options)
            if not transport.is_closing():
                transport.get_extra_info("socket").setsockopt(*NO_LINGER)
        except (OSError, ValueError) as error:
            protocol.connection_lost(error)


class _Never:
    def cancel(self) -> None:
        pass


class _Protocol(asyncio.Protocol):
    """Gives the receiver its connection, but only in the process that asked for it."""

    def __init__(self, receiver: Receiver) -> None:
        self._receiver, self._process = receiver, this_process()
        self.revocation_lists = b""
        self._refusal: OSError | None = None
        self._guard: ForkGuard | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        stream = cast(asyncio.Transport, transport)
        if self._process != this_process():
            return stream.abort()
        try:
            refuse_if_listed(stream.get_extra_info("ssl_object"), self.revocation_lists)
        except OSError as error:
            self._refusal = error
            return stream.abort()
        self._guard = ForkGuard(lambda: None if stream.is_closing() else stream.get_extra_info("socket"))
        self._receiver.connection_made(stream)

    def data_received(self, data: bytes) -> None:
        if not self._refusal:
            self._receiver.data_received(data)

    def connection_lost(self, error: Exception | None) -> None:
        self._receiver.connection_lost(self._refusal or error)


def _complete(answered: asyncio.Future[None]) -> None:
    # Its caller may have been cancelled.
    if not answered.done():
        answered.set_result(None)
