"""Runs plans for blocking callers, on one thread with an event loop.

The callers' threads then share connections, and a late follower is watched even while no call is waiting.
"""

import asyncio
import os
import threading

from .._core.monitor import Monitor
from .._core.steps import Plan, T
from .runner import Runner
from .settings import Settings


class Background:
    def __init__(self, settings: Settings, monitor: Monitor) -> None:
        self._settings, self._monitor = settings, monitor
        self._starting = threading.Lock()
        # By process, since a forked child inherits neither the thread nor the right to use its sockets.
        self._loops: dict[int, tuple[asyncio.AbstractEventLoop, Runner, threading.Thread]] = {}

    def run(self, plan: Plan[T]) -> T:
        loop, runner, _ = self._loops.get(os.getpid()) or self._start()
        return asyncio.run_coroutine_threadsafe(runner.run(plan), loop).result()

    def close(self) -> None:
        if running := self._loops.pop(os.getpid(), None):
            loop, runner, thread = running
            asyncio.run_coroutine_threadsafe(_wind_up(runner), loop).result()
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            loop.close()

    def _start(self) -> tuple[asyncio.AbstractEventLoop, Runner, threading.Thread]:
        with self._starting:
            if os.getpid() not in self._loops:
                self._monitor.reset()
                loop = asyncio.new_event_loop()
                thread = threading.Thread(target=loop.run_forever, name="liana", daemon=True)
                thread.start()
                self._loops[os.getpid()] = loop, Runner(self._settings, self._monitor), thread
            return self._loops[os.getpid()]


async def _wind_up(runner: Runner) -> None:
    """Ends the calls that other threads still wait for."""
    calls = asyncio.all_tasks() - {asyncio.current_task()}
    for call in calls:
        call.cancel()
    await asyncio.gather(*calls, return_exceptions=True)
    await runner.close()
