"""A small event loop, which runs only while a caller's thread polls it. Every method needs the lock."""

import heapq
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from .._core.monitor import TICK_SECONDS
from .loop import NO_LINGER, Receiver
from .revocations import refuse_if_listed
from .settings import Settings

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# It is more than a TLS record holds, so no bytes stay behind where the selector cannot see them.
_READ_SIZE = 1 << 16
_READ_AND_WRITE = selectors.EVENT_READ | selectors.EVENT_WRITE


@dataclass(order=True, slots=True)
class _Timer:
    due: float
    callback: Callable[[], None] | None = field(compare=False)

    def cancel(self) -> None:
        self.callback = None


class SelectorLoop:
    def __init__(self, settings: Settings, lock: threading.Lock) -> None:
        self.is_polling = False
        self._settings, self._lock = settings, lock
        self._selector = selectors.DefaultSelector()
        self._ready: list[Callable[[], None]] = []
        self._timers: list[_Timer] = []
        self._polled_at = 0.0

    def call_soon(self, callback: Callable[[], None]) -> None:
        self._ready.append(callback)

    def call_later(self, seconds: float, callback: Callable[[], None]) -> _Timer:
        timer = _Timer(time.monotonic() + seconds, callback)
        heapq.heappush(self._timers, timer)
        return timer

    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        # Looking up a name blocks, so this has a thread of its own.
        threading.Thread(target=self._connect, args=(receiver, host, port), daemon=True).start()

    def run_ready(self) -> None:
        while self._ready:
            self._ready.pop()()

    def catch_up(self) -> None:
        """After a pause, finds the connections that were closed meanwhile, before a write is sent on one."""
        if not self.is_polling and time.monotonic() > self._polled_at + TICK_SECONDS:
            self.poll(0)

    def poll(self, longest: float = TICK_SECONDS) -> None:
        """The wait is short, so that other threads can add timers and sockets without waking this one."""
        timeout = min(longest, self._timers[0].due - time.monotonic()) if self._timers else longest
        self.is_polling = True
        self._lock.release()
        try:
            events = self._selector.select(timeout)
        finally:
            self._lock.acquire()
            self.is_polling = False
        for key, mask in events:
            key.data.handle(mask)
        self._polled_at = time.monotonic()
        while self._timers and self._timers[0].due <= self._polled_at:
            if callback := heapq.heappop(self._timers).callback:
                callback()
        self.run_ready()

    def _connect(self, receiver: Receiver, host: str, port: int) -> None:
        try:
            lists = self._settings.revocation_lists
            stream = socket.create_connection((host, port), self._settings.socket_connect_timeout)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            stream.setsockopt(*NO_LINGER)
            if context := self._settings.tls_context:
                stream = context.wrap_socket(stream, server_hostname=host)
                try:
                    refuse_if_listed(stream, lists)
                except OSError:
                    stream.close()
                    raise
            stream.setblocking(False)
        except OSError as error:
            with self._lock:
                return receiver.connection_lost(error)
        with self._lock:
            receiver.connection_made(_Transport(stream, receiver, self._selector))


class _Transport:
    def __init__(self, stream: socket.socket, receiver: Receiver, selector: selectors.BaseSelector) -> None:
        self._stream, self._receiver, self._selector = stream, receiver, selector
        self._unsent = bytearray()
        self._interest = selectors.EVENT_READ
        selector.register(stream, self._interest, self)

    def write(self, data: bytes) -> None:
        self._unsent += data
        self._send()

    def abort(self) -> None:
        self._selector.unregister(self._stream)
        self._stream.close()
        self._interest = 0

    def handle(self, events: int) -> None:
        if events & selectors.EVENT_WRITE:
            self._send()
        if events & selectors.EVENT_READ and self._interest:
            try:
                if data := self._stream.recv(_READ_SIZE):
                    self._receiver.data_received(data)
                else:
                    self._receiver.connection_lost(None)
            except _WOULD_BLOCK:
                pass
            except OSError as error:
                self._receiver.connection_lost(error)

    def _send(self) -> None:
        if not (self._interest and self._unsent):
            return
        try:
            del self._unsent[: self._stream.send(self._unsent)]
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            return self._receiver.connection_lost(error)
        interest = _READ_AND_WRITE if self._unsent else selectors.EVENT_READ
        if interest != self._interest:
            self._interest = interest
            self._selector.modify(self._stream, interest, self)
