"""The client for Liana. `liana.asyncio` has the same for asyncio."""

from . import query
from .client import Client, Session
from .errors import (
    Conflict,
    InvalidCommand,
    InvalidToken,
    LianaError,
    NoAuth,
    NoPermission,
    Overloaded,
    Unavailable,
    UnknownOutcome,
    WrongPassword,
)
from .values import Added, Changed, Count, Link, Links, Location, Node, Object, Put

__all__ = [
    "Added",
    "Changed",
    "Client",
    "Conflict",
    "Count",
    "InvalidCommand",
    "InvalidToken",
    "LianaError",
    "Link",
    "Links",
    "Location",
    "NoAuth",
    "NoPermission",
    "Node",
    "Object",
    "Overloaded",
    "Put",
    "Session",
    "Unavailable",
    "UnknownOutcome",
    "WrongPassword",
    "query",
]
