"""Sockets for the loops that only say when one is ready."""

import selectors
import socket
import ssl
from collections.abc import Callable

from .loop import NO_LINGER, Receiver
from .revocations import refuse_if_listed
from .settings import Settings

_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# It is more than a TLS record holds, so no bytes stay behind where the loop cannot see them.
_READ_SIZE = 1 << 16
_READ_AND_WRITE = selectors.EVENT_READ | selectors.EVENT_WRITE


def dial(settings: Settings, host: str, port: int) -> socket.socket | Exception:
    """Blocks, and gives a socket that does not, or the reason why there is none."""
    stream = None
    try:
        lists = settings.revocation_lists
        stream = socket.create_connection((host, port), settings.socket_connect_timeout)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        stream.setsockopt(*NO_LINGER)
        if context := settings.tls_context:
            stream = context.wrap_socket(stream, server_hostname=host)
            refuse_if_listed(stream, lists)
        stream.setblocking(False)
    except Exception as error:
        if stream:
            stream.close()
        return error
    return stream


class Transport:
    """Tells `watch` which of the selectors' events to pass to `handle`. No event means the end."""

    def __init__(
        self, stream: socket.socket, receiver: Receiver, watch: Callable[["Transport", int], None]
    ) -> None:
        self.stream, self._receiver, self._watch = stream, receiver, watch
        self._unsent = bytearray()
        self._interest = selectors.EVENT_READ
        watch(self, self._interest)

    def write(self, data: bytes) -> None:
        self._unsent += data
        self._send()

    def abort(self) -> None:
        self._interest = 0
        if self.stream.fileno() >= 0:
            self._watch(self, 0)
            self.stream.close()

    def handle(self, events: int) -> None:
        if events & selectors.EVENT_WRITE:
            self._send()
        if events & selectors.EVENT_READ and self._interest:
            try:
                data = self.stream.recv(_READ_SIZE)
            except _WOULD_BLOCK:
                return
            except OSError as error:
                return self._receiver.connection_lost(error)
            if data:
                self._receiver.data_received(data)
            else:
                self._receiver.connection_lost(None)

    def _send(self) -> None:
        if not (self._interest and self._unsent):
            return
        try:
            del self._unsent[: self.stream.send(self._unsent)]
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            return self._receiver.connection_lost(error)
        interest = _READ_AND_WRITE if self._unsent else selectors.EVENT_READ
        if interest != self._interest:
            self._interest = interest
            self._watch(self, interest)
