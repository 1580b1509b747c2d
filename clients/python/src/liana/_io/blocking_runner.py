"""Carries out plans for blocking callers, in the way that suits the program at the time of each call."""

import importlib
import sys
from functools import cache
from types import ModuleType

from .._core.monitor import Roster
from .._core.steps import Plan, T
from .forks import PerProcess
from .interrupts import shielded
from .job import Job, Terms
from .pool import Pools
from .settings import Settings
from .thread_runner import ThreadRunner


class Runner:
    def __init__(self, settings: Settings, roster: Roster) -> None:
        self._pools = pools = PerProcess(lambda: Pools(settings, roster))
        self._threads = PerProcess(lambda: ThreadRunner(pools.get()))

    def run(self, plan: Plan[T], terms: Terms) -> T:
        job = Job(plan, terms)
        if "gevent.monkey" in sys.modules and sys.modules["gevent.monkey"].is_anything_patched():
            result: T = _gevent_runner().run(self._pools.get(), job)
            return result
        try:
            return shielded(lambda: self._threads.get().run(job))
        finally:
            job.is_wanted = False

    def close(self) -> None:
        self._pools.get().close()
        if threads := self._threads.made():
            threads.close()


@cache
def _gevent_runner() -> ModuleType:
    return importlib.import_module(".gevent_runner", __package__)
