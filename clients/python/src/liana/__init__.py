"""The client for Liana. `liana.asyncio` has the same for asyncio."""

from . import query
from .client import Batch, Block, Changes, Client, Session
from .errors import (
    Conflict,
    InvalidCommand,
    InvalidToken,
    LianaError,
    NoAuth,
    NoPermission,
    Overloaded,
    Trimmed,
    Unavailable,
    UnknownOutcome,
    WrongPassword,
)
from .values import Added, Change, Changed, Cleared, Count, Link, Links, Location, Node, Object, Put

__all__ = [
    "Added",
    "Batch",
    "Block",
    "Change",
    "Changed",
    "Changes",
    "Cleared",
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
    "Trimmed",
    "Unavailable",
    "UnknownOutcome",
    "WrongPassword",
    "query",
]
