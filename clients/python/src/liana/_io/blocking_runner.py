"""Carries out plans for blocking callers, whose threads share the connections.

Handing a call to another thread is slow, so only the main thread does that, for fear of interrupts. Of the
threads that wait, one polls the sockets for all, and wakes another to take over when its own answer has come.
This is the leader/followers pattern. One lock guards everything, and is released only to wait.
"""

import threading
from contextlib import AbstractContextManager, nullcontext
from typing import Any

from .._core.monitor import Monitor
from .._core.steps import Plan, T
from ..errors import LianaError
from .forks import PerProcess
from .interrupts import shielded
from .pool import Pool
from .selector_loop import SelectorLoop
from .settings import Settings


class _Waiter:
    def __init__(self) -> None:
        self.is_done = False
        # Only a thread that has to sleep makes one.
        self.woken: threading.Condition | None = None

    def finish(self) -> None:
        self.is_done = True
        if self.woken:
            self.woken.notify()


class Runner:
    def __init__(self, settings: Settings, monitor: Monitor) -> None:
        self._runners = PerProcess(lambda: _ProcessRunner(settings, monitor))

    def run(self, plan: Plan[T], turn: AbstractContextManager[Any] | None = None) -> T:
        """Holds `turn` until the plan has ended, even if the caller is interrupted."""
        return shielded(lambda: self._runners.get().run(plan), turn or nullcontext())

    def close(self) -> None:
        self._runners.get().close()


class _ProcessRunner:
    def __init__(self, settings: Settings, monitor: Monitor) -> None:
        self._lock = threading.Lock()
        self._loop = SelectorLoop(settings, self._lock)
        self._pool = Pool(self._loop, settings, monitor)
        self._sleepers: dict[_Waiter, threading.Condition] = {}

    def run(self, plan: Plan[T]) -> T:
        with self._lock:
            try:
                self._loop.catch_up()
                return self._follow(plan)
            except LianaError:
                raise
            except BaseException:
                # An interrupt may have come between reading a reply and matching it with its command.
                self._pool.hang_up("a thread that shared the connection was interrupted")
                raise
            finally:
                self._wake_next_poller()

    def close(self) -> None:
        with self._lock:
            self._pool.close()

    def _follow(self, plan: Plan[T]) -> T:
        outcomes: Any = None
        while True:
            try:
                step = plan.send(outcomes)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            waiter = _Waiter()
            outcomes = self._pool.take_step(step, waiter.finish)
            self._wait(waiter)

    def _wait(self, waiter: _Waiter) -> None:
        self._loop.run_ready()
        while not waiter.is_done:
            if not self._loop.is_polling:
                self._loop.poll()
                continue
            woken = self._sleepers[waiter] = waiter.woken = waiter.woken or threading.Condition(self._lock)
            try:
                woken.wait()
            finally:
                del self._sleepers[waiter]

    def _wake_next_poller(self) -> None:
        if self._sleepers and not self._loop.is_polling:
            next(iter(self._sleepers.values())).notify()
