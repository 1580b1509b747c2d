"""Carries out jobs for threads, which share the connections.

Handing a call to another thread is slow, so only the main thread does that, for fear of interrupts. Of the
threads that wait, one polls the sockets for all, and wakes another to take over when its own answer has come.
This is the leader/followers pattern. One lock guards everything, and no thread holds it while it waits.

Task queues enforce their time limits by raising an exception in a thread, at any instruction. If that finds
the thread waiting, only its job ends. If the thread holds the lock, the state stays marked as torn, and
whoever takes the lock next makes the pool start afresh, with every job that it had.
"""

import threading
from collections.abc import Callable
from functools import partial
from typing import Any

from .._core.steps import T
from .job import Job, do_nothing
from .pool import Pool, Pools
from .selector_loop import Events, SelectorLoop


class ThreadRunner:
    def __init__(self, pools: Pools) -> None:
        self._lock = threading.Lock()
        self._is_torn = False
        self._loop = SelectorLoop(pools.settings, self._run_locked)
        self._pool = Pool(self._loop, pools)
        # The job whose thread polls, and whether it has left the lock to do so.
        self._poller: Job[Any] | None = None
        self._is_selecting = False
        # Each of the others sleeps by waiting for a lock of its own.
        self._sleepers: dict[Job[Any], threading.Lock] = {}

    def run(self, job: Job[T]) -> T:
        try:
            self._wait_for(job)
        except BaseException:
            self._run_locked(lambda: self._abandon(job))
            raise
        return job.result()

    def close(self) -> None:
        self._run_locked(self._pool.close)

    def _wait_for(self, job: Job[Any]) -> None:
        events: Events | None = None
        sleep = None
        while True:
            with self._lock:
                if self._is_torn:
                    self._recover()
                self._is_torn = True
                if self._poller is job:
                    self._is_selecting = False
                    self._loop.handle(events or [])
                elif sleep is None:
                    self._start(job)
                if self._advance(job):
                    self._leave(job)
                    self._is_torn = False
                    return
                if self._poller in (None, job):
                    self._poller, self._is_selecting, sleep = job, True, None
                    self._sleepers.pop(job, None)
                    timeout = self._loop.longest_wait()
                elif sleep is None:
                    sleep = self._sleepers[job] = threading.Lock()
                    sleep.acquire()
                self._is_torn = False
            if sleep:
                sleep.acquire()
            else:
                events = self._loop.select(timeout)

    def _start(self, job: Job[Any]) -> None:
        if not self._poller:
            self._loop.catch_up()
        job.on_ready = partial(self._wake, job)
        job.start(self._pool)

    def _advance(self, job: Job[Any]) -> bool:
        while not job.advance():
            self._loop.run_ready()
            if not job.is_ready:
                return False
        return True

    def _wake(self, job: Job[Any]) -> None:
        if job is self._poller:
            if self._is_selecting:
                self._loop.end_select()
        elif (sleep := self._sleepers.get(job)) and sleep.locked():
            sleep.release()

    def _leave(self, job: Job[Any]) -> None:
        if self._poller is job:
            self._poller = None
        self._sleepers.pop(job, None)
        if job.has_caller:
            job.on_ready = do_nothing
        if self._sleepers and not self._poller:
            self._wake(next(iter(self._sleepers)))

    def _abandon(self, job: Job[Any]) -> None:
        job.abandon()
        self._leave(job)

    def _run_locked(self, change: Callable[[], None]) -> None:
        with self._lock:
            if self._is_torn:
                self._recover()
            self._is_torn = True
            change()
            self._is_torn = False

    def _recover(self) -> None:
        self._pool.recover()
        for job in self._sleepers:
            self._wake(job)
