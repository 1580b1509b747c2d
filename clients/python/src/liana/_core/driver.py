"""How redis-py is set up, and how its replies and errors are understood."""

from collections.abc import Sequence
from typing import Any

import redis

from ..errors import InvalidCommand, LianaError, error_for
from .steps import NoAnswer

DEFAULTS = {
    # A follower answers within five seconds, whatever has failed behind it.
    "socket_timeout": 6,
    "socket_connect_timeout": 2,
    "max_connections": 64,
    # For a free connection. If none comes, the follower is stuck or busy, and another is tried.
    "timeout": 2,
}
# Trying again is the plans' business, and data is bytes.
FIXED = {"retry": None, "decode_responses": False, "protocol": 2}


def seeds_of(addresses: str | Sequence[str]) -> list[str]:
    seeds = [addresses] if isinstance(addresses, str) else list(addresses)
    if not seeds or not all(":" in seed and seed.rpartition(":")[2].isdigit() for seed in seeds):
        raise ValueError(f"expected one or more addresses such as 'localhost:7379', not {addresses!r}")
    return seeds


def open_pool(library: Any, address: str, options: dict[str, Any]) -> Any:
    """`library` is `redis` or `redis.asyncio`."""
    host, _, port = address.rpartition(":")
    settings = DEFAULTS | options | FIXED
    kind = library.SSLConnection if settings.pop("ssl", False) else library.Connection
    return library.BlockingConnectionPool(
        connection_class=kind, host=host.strip("[]"), port=int(port), **settings
    )


def from_reply(reply: Any) -> Any:
    """READ puts the errors of single items among its replies."""
    if not isinstance(reply, list):
        return reply
    return [_refusal(item) if isinstance(item, redis.RedisError) else item for item in reply]


def from_error(error: redis.RedisError, address: str, sent: bool) -> LianaError:
    if isinstance(error, redis.DataError):
        return InvalidCommand(str(error))
    if isinstance(error, redis.ResponseError | redis.AuthenticationError):
        return _refusal(error)
    return NoAnswer(f"no answer from {address}: {error}", sent)


def _refusal(error: redis.RedisError) -> LianaError:
    code = error.status_code or ""
    return error_for(code, str(error).removeprefix(f"{code} "))
