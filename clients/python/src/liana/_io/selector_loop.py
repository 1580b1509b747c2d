"""A small event loop, which runs only while a caller's thread polls it. Only `select` needs no lock."""

import _thread
import heapq
import selectors
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from .._core.monitor import TICK_SECONDS
from .loop import Receiver
from .settings import Settings
from .sockets import Transport, dial

Events = list[tuple[selectors.SelectorKey, int]]
_FEW_TIMERS = 256


@dataclass(order=True, slots=True)
class _Timer:
    due: float
    callback: Callable[[], None] | None = field(compare=False)

    def cancel(self) -> None:
        self.callback = None


class SelectorLoop:
    def __init__(self, settings: Settings, run_locked: Callable[[Callable[[], None]], None]) -> None:
        self._settings, self._run_locked = settings, run_locked
        self._selector = selectors.DefaultSelector()
        self._ready: list[Callable[[], None]] = []
        self._timers: list[_Timer] = []
        self._sweep_at = _FEW_TIMERS
        self._polled_at = 0.0
        self._bell = _Bell()
        self._selector.register(self._bell.heard, selectors.EVENT_READ, self._bell)

    def call_soon(self, callback: Callable[[], None]) -> None:
        self._ready.append(callback)

    def call_later(self, seconds: float, callback: Callable[[], None]) -> _Timer:
        # Nearly every deadline is cancelled, long before it is due.
        if len(self._timers) >= self._sweep_at:
            self._timers = sorted(timer for timer in self._timers if timer.callback)
            self._sweep_at = _FEW_TIMERS + 2 * len(self._timers)
        timer = _Timer(time.monotonic() + seconds, callback)
        heapq.heappush(self._timers, timer)
        return timer

    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        # Looking up a name blocks, so this has a thread of its own.
        self._start_dialling([(receiver, host, port)])

    def run_ready(self) -> None:
        while self._ready:
            self._ready.pop()()

    def catch_up(self) -> None:
        """After a pause, finds the connections that were closed meanwhile, before a write is sent on one."""
        if time.monotonic() > self._polled_at + TICK_SECONDS:
            self.handle(self.select(0))

    def longest_wait(self) -> float:
        """It is short, so that other threads can add timers and sockets without waking the one that polls."""
        return min(TICK_SECONDS, self._timers[0].due - time.monotonic()) if self._timers else TICK_SECONDS

    def select(self, timeout: float) -> Events:
        """Changes nothing, so its caller may be interrupted."""
        return self._selector.select(timeout)

    def end_select(self) -> None:
        self._bell.ring()

    def handle(self, events: Events) -> None:
        for key, mask in events:
            key.data.handle(mask)
        self._polled_at = time.monotonic()
        while self._timers and self._timers[0].due <= self._polled_at:
            if callback := heapq.heappop(self._timers).callback:
                callback()
        self.run_ready()

    def _start_dialling(self, wanted: list[tuple[Receiver, str, int]]) -> None:
        """An exception that is raised in a thread can strike the thread that it has just started instead.

        `Thread.start` would then wait for ever. So this waits for nothing, and looks again later.
        """
        if not wanted:
            return
        try:
            _thread.start_new_thread(self._dial, (wanted, self._run_locked))
            self.call_later(10 * TICK_SECONDS, lambda: self._start_dialling(wanted))
        except RuntimeError:
            # Python 3.12 starts no thread once the program has begun to exit.
            self._dial(wanted, self.call_soon)

    def _dial(
        self, wanted: list[tuple[Receiver, str, int]], run: Callable[[Callable[[], None]], None]
    ) -> None:
        try:
            receiver, host, port = wanted.pop()
        except IndexError:
            return
        stream = dial(self._settings, host, port)
        run(lambda: self._hand_over(stream, receiver))

    def _hand_over(self, stream: socket.socket | Exception, receiver: Receiver) -> None:
        if isinstance(stream, Exception):
            receiver.connection_lost(stream)
        else:
            receiver.connection_made(Transport(stream, receiver, self._watch))

    def _watch(self, transport: Transport, events: int) -> None:
        with suppress(KeyError):
            self._selector.unregister(transport.stream)
        if events:
            self._selector.register(transport.stream, events, transport)


class _Bell:
    """Wakes the thread that polls."""

    def __init__(self) -> None:
        self.heard, self._rung = socket.socketpair()
        self.heard.setblocking(False)
        self._rung.setblocking(False)

    def ring(self) -> None:
        with suppress(BlockingIOError):
            self._rung.send(b"!")

    def handle(self, _: int) -> None:
        with suppress(BlockingIOError):
            self.heard.recv(4096)

    def __del__(self) -> None:
        self.heard.close()
        self._rung.close()
