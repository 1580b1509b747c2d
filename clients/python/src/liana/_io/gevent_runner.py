"""Carries out jobs for greenlets. The hub does all of the waiting for sockets, as asyncio's loop would.

gevent interrupts a greenlet only where it waits, and here that is never in the middle of anything shared.
"""

import importlib
import ssl
from collections.abc import Callable
from selectors import EVENT_READ, EVENT_WRITE
from typing import Any

from .._core.steps import T
from .forks import ForkGuard, this_process
from .job import Job
from .loop import Receiver
from .pool import Pool, Pools
from .settings import Settings
from .sockets import Transport, dial

# The client does not depend on gevent, and this module is loaded only in a program that has patched with it.
gevent: Any = importlib.import_module("gevent")
Event: Any = importlib.import_module("gevent.event").Event
_READ, _WRITE = 1, 2


def run(pools: Pools, job: Job[T]) -> T:
    hub, ready = gevent.get_hub(), Event()
    pool = pools.get(hub) or pools.add(hub, _Hub(hub, pools.settings))
    job.on_ready = ready.set
    try:
        job.start(pool)
        while not job.advance():
            ready.clear()
            ready.wait()
    except BaseException:
        job.abandon()
        raise
    return job.result()


class _Hub:
    """Each native thread has a hub of its own."""

    def __init__(self, hub: Any, settings: Settings) -> None:
        if not isinstance(settings.ssl, int | ssl.SSLContext):
            raise RuntimeError("an SSLContext works under gevent only if it is made after the patching")
        self._hub, self._loop, self._settings = hub, hub.loop, settings
        self._watchers: dict[Transport, tuple[Any, ForkGuard]] = {}

    def has_ended(self) -> bool:
        return bool(self._hub.dead or self._hub.loop is None)

    def close_pool(self, pool: Pool) -> None:
        if self._hub is gevent.get_hub():
            pool.close()
        else:
            self._loop.run_callback_threadsafe(pool.close)

    def call_soon(self, callback: Callable[[], None]) -> object:
        return self._loop.run_callback(callback)

    def call_later(self, seconds: float, callback: Callable[[], None]) -> "_Timer":
        return _Timer(self._loop.timer(max(seconds, 0)), callback)

    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        process = this_process()

        def connect() -> None:
            stream = dial(self._settings, host, port)
            if isinstance(stream, Exception):
                receiver.connection_lost(stream)
            elif process != this_process():
                stream.close()
                receiver.connection_lost(None)
            else:
                receiver.connection_made(Transport(stream, receiver, self._watch))

        gevent.spawn(connect)

    def _watch(self, transport: Transport, events: int) -> None:
        if old := self._watchers.pop(transport, None):
            old[0].stop()
            old[0].close()
        if events:
            wanted = _READ | _WRITE if events & EVENT_WRITE else _READ
            # An idle connection must not keep the hub running.
            watcher = self._loop.io(transport.stream.fileno(), wanted, ref=False)
            watcher.start(transport.handle, events | EVENT_READ)
            self._watchers[transport] = watcher, ForkGuard(lambda: transport.stream)


class _Timer:
    def __init__(self, watcher: Any, callback: Callable[[], None]) -> None:
        self._watcher = watcher
        watcher.start(self._fire, callback, update=True)

    def cancel(self) -> None:
        if self._watcher:
            self._watcher.stop()
            self._watcher.close()
            self._watcher = None

    def _fire(self, callback: Callable[[], None]) -> None:
        self.cancel()
        callback()
