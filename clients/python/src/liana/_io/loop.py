"""What connections need of an event loop. asyncio's is one, and the blocking client has its own."""

import socket
import struct
from collections.abc import Callable
from typing import Protocol

# With this option, the kernel drops what a closed connection has not delivered. It could otherwise deliver
# a write after a long partition, when the write's ONCE key has expired.
NO_LINGER = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)


class Cancellable(Protocol):
    def cancel(self) -> object: ...


class Transport(Protocol):
    def write(self, data: bytes) -> None: ...
    def abort(self) -> None: ...


class Receiver(Protocol):
    """These are the methods of an `asyncio.Protocol`."""

    def connection_made(self, transport: Transport) -> None: ...
    def data_received(self, data: bytes) -> None: ...
    def connection_lost(self, error: Exception | None) -> None: ...


class Loop(Protocol):
    def call_soon(self, callback: Callable[[], None]) -> object: ...
    def call_later(self, seconds: float, callback: Callable[[], None]) -> Cancellable: ...
    def connect(self, receiver: Receiver, host: str, port: int) -> None:
        """Leads to `connection_made`, or to `connection_lost` if it fails."""
