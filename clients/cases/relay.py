"""Passes connections on to a server, and injects the faults that the cases ask for."""

import asyncio
import socket
import struct
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

import hiredis

# A refused command is replaced by an echo of this, so that the refusal takes its place among the replies.
MARK = b"refused by the relay"
MARK_REPLY = b"$%d\r\n%s\r\n" % (len(MARK), MARK)
# Each option that an earlier release lacks, and a word that this one refuses in the same way.
NEW_OPTIONS = {
    b"TIMEOUT": b"NO-SUCH-OPTION-1",
    b"ISOLATED": b"NO-SUCH-OPTION-2",
    b"ATOMIC": b"NO-SUCH-OPTION-3",
}
# The answer to a write, or to the first of a block, begins so.
WRITE_ANSWER = b"*3\r\n:"
EMPTY_COUNT = b"*2\r\n:0\r\n:0\r\n"


class _Connection:
    def __init__(self, near: asyncio.StreamWriter, far: asyncio.StreamWriter) -> None:
        self.near, self.far = near, far
        # The fault that has struck it.
        self.fault = ""
        self.held = b""
        self.refusals: list[str] = []
        self.count_refusal = ""

    def reset(self) -> None:
        with suppress(OSError):
            linger = struct.pack("ii", 1, 0)
            self.near.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        self.near.transport.abort()
        self.far.transport.abort()


class Relay:
    def __init__(self, server: str) -> None:
        # How often each command, and each new option, has arrived, even on a connection that is dead.
        self.seen = Counter[str]()
        self._server, self._is_older = server, False
        self._connections: set[_Connection] = set()
        # The faults that wait for a command, in order.
        self._armed: list[dict[str, Any]] = []
        self._loop = asyncio.new_event_loop()
        listener = self._loop.run_until_complete(asyncio.start_server(self._serve, "127.0.0.1", 0))
        self.address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def inject(self, step: dict[str, Any]) -> None:
        self._in_loop(lambda: self._inject(step))

    def _inject(self, step: dict[str, Any]) -> None:
        match step["fault"]:
            case "refuse" | "refuse_empty_count" | "lose_answer" | "stall":
                self._armed += [step] * step.get("times", 1)
            case "forget" | "reset":
                for connection in self._connections:
                    connection.fault = step["fault"]
            case "older_server":
                self._is_older = True
            case "heal":
                self._is_older = False
                self._armed.clear()
                for connection in [it for it in self._connections if it.fault == "stall"]:
                    connection.near.write(connection.held)
                    connection.fault, connection.held = "", b""
            case other:
                raise ValueError(f"there is no fault called {other}")

    def _in_loop(self, change: Callable[[], None]) -> None:
        async def run() -> None:
            change()

        asyncio.run_coroutine_threadsafe(run(), self._loop).result()

    async def _serve(self, commands: asyncio.StreamReader, near: asyncio.StreamWriter) -> None:
        host, port = self._server.split(":")
        replies, far = await asyncio.open_connection(host, int(port))
        self._connections.add(connection := _Connection(near, far))
        await asyncio.gather(
            self._pass_commands(commands, connection), self._pass_replies(replies, connection)
        )
        self._connections.discard(connection)

    async def _pass_commands(self, source: asyncio.StreamReader, connection: _Connection) -> None:
        parser = hiredis.Reader()
        with suppress(OSError):
            while data := await source.read(1 << 16):
                parser.feed(data)
                while words := parser.gets():
                    self._pass_command(words, connection)
        connection.reset()

    def _pass_command(self, words: list[bytes], connection: _Connection) -> None:
        name = words[0].decode().upper()
        self.seen.update([name, *(option.decode() for option in NEW_OPTIONS if option in words)])
        if connection.fault == "reset":
            connection.reset()
        if connection.fault in ("forget", "reset"):
            return
        if self._is_older:
            words = [NEW_OPTIONS.get(word, word) for word in words]
        if self._armed and self._armed[0]["on"] == name:
            step = self._armed.pop(0)
            if step["fault"] == "refuse":
                connection.refusals.append(step["code"])
                words = [b"ECHO", MARK]
            elif step["fault"] == "refuse_empty_count":
                connection.count_refusal = step["code"]
            else:
                connection.fault = step["fault"]
        connection.far.write(hiredis.pack_command(cast(Any, tuple(words))))

    async def _pass_replies(self, source: asyncio.StreamReader, connection: _Connection) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                for option, unknown in NEW_OPTIONS.items():
                    data = data.replace(unknown, option)
                while MARK_REPLY in data:
                    data = data.replace(
                        MARK_REPLY, b"-%s %s\r\n" % (connection.refusals.pop(0).encode(), MARK), 1
                    )
                if connection.count_refusal and EMPTY_COUNT in data:
                    data = data.replace(
                        EMPTY_COUNT, b"-%s by the relay\r\n" % connection.count_refusal.encode(), 1
                    )
                    connection.count_refusal = ""
                if connection.fault == "stall":
                    connection.held += data
                elif connection.fault == "lose_answer" and WRITE_ANSWER in data:
                    break
                elif connection.fault not in ("forget", "reset"):
                    connection.near.write(data)
        connection.reset()
