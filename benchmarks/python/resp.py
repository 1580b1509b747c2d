"""A blocking connection to a follower, with no dependencies. No word of a command may hold a space."""

import binascii
import random
import socket
from collections.abc import Sequence
from typing import Any

SLOTS = 16_384


class Refusal(str):
    """An error reply."""

    @property
    def code(self) -> str:
        return self.partition(" ")[0]


class Connection:
    def __init__(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        connection = socket.create_connection((host, int(port)))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = connection.makefile("rwb")

    def attempt(self, requests: Sequence[Sequence[str]]) -> list[Any]:
        """Pipelines the requests. Returns the last reply to each, which may be a `Refusal`."""
        self.stream.write("".join(f"{command}\r\n" for request in requests for command in request).encode())
        self.stream.flush()
        return [[self._reply() for _ in request][-1] for request in requests]

    def pipeline(self, commands: Sequence[str]) -> list[Any]:
        """Returns each command's reply. An error is raised."""
        replies = self.attempt([[command] for command in commands])
        for reply in replies:
            if isinstance(reply, Refusal):
                raise RuntimeError(reply)
        return replies

    def _reply(self) -> Any:
        line = self.stream.readline().decode().rstrip()
        kind, rest = line[0], line[1:]
        if kind in "+-":
            return rest if kind == "+" else Refusal(rest)
        if kind == ":":
            return int(rest)
        if rest == "-1":
            return None
        if kind == "*":
            return [self._reply() for _ in range(int(rest))]
        return self.stream.read(int(rest) + 2)[:-2].decode()


def block(*writes: str) -> list[str]:
    return ["MULTI", *writes, "EXEC"]


def new_id() -> int:
    return random.randrange(1 << 40)


def shard_of(id: int, shards: int) -> int:
    return binascii.crc_hqx(b"%d" % id, 0) % SLOTS * shards // SLOTS


def new_id_on(shard: int, shards: int) -> int:
    return next(id for id in iter(new_id, None) if shard_of(id, shards) == shard)
