"""Carries out plans on asyncio's event loop."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from .._core.monitor import Monitor
from .._core.steps import Plan, T
from .forks import ForkGuard, PerProcess, this_process
from .loop import NO_LINGER, Cancellable, Receiver
from .pool import Pool
from .revocations import refuse_if_listed
from .settings import Settings


class Runner:
    def __init__(self, settings: Settings, monitor: Monitor) -> None:
        self._settings = settings
        self._pool = PerProcess(lambda: Pool(self, settings, monitor))
        self._connecting = PerProcess(set[asyncio.Task[None]])
        self._started = PerProcess(set[asyncio.Task[Any]])

    def start(self, plan: Plan[T]) -> asyncio.Task[T]:
        """Runs the plan in a task of its own, for whose result or error nobody need wait."""
        task = asyncio.create_task(self.run(plan))
        self._started.get().add(task)
        task.add_done_callback(self._started.get().discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task

    async def run(self, plan: Plan[T]) -> T:
        outcomes: Any = None
        while True:
            try:
                step = plan.send(outcomes)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            done = asyncio.get_running_loop().create_future()
            outcomes = self._pool.get().take_step(step, partial(_complete, done))
            await done

    async def close(self) -> None:
        for task in self._connecting.get():
            task.cancel()
        self._pool.get().close()
        # A transport releases its socket in the loop's next iteration.
        await asyncio.sleep(0)

    def call_soon(self, callback: Callable[[], None]) -> object:
        return asyncio.get_running_loop().call_soon(callback)

    def call_later(self, seconds: float, callback: Callable[[], None]) -> Cancellable:
        return asyncio.get_running_loop().call_later(seconds, callback)

    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        task = asyncio.create_task(self._connect(_Protocol(receiver), host, port))
        self._connecting.get().add(task)
        task.add_done_callback(self._connecting.get().discard)

    async def _connect(self, protocol: "_Protocol", host: str, port: int) -> None:
        loop = asyncio.get_running_loop()
        options: dict[str, Any] = {}
        # One of a name's addresses may drop packets. uvloop lacks this option.
        if isinstance(loop, asyncio.BaseEventLoop):
            options["happy_eyeballs_delay"] = 0.25
        try:
            options["ssl"] = self._settings.tls_context
            protocol.revocation_lists = self._settings.revocation_lists
            async with asyncio.timeout(self._settings.socket_connect_timeout):
                transport, _ = await loop.create_connection(lambda: protocol, host, port, **options)
            if not transport.is_closing():
                transport.get_extra_info("socket").setsockopt(*NO_LINGER)
        except OSError as error:
            protocol.connection_lost(error)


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
        self._guard = ForkGuard(stream)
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
