"""Reads the change feeds of all shards as one sequence.

The reader keeps a position for each shard, and names them all in one XREAD. The follower gives every shard a
share of the reply, so a busy shard cannot starve a quiet one. The reader hands out a reply's changes oldest
first, and moves a shard's position only as it hands out that shard's change. So the cursor is exact at any
moment. Positions mean the same at every follower, so failing over is only a matter of asking again.
"""

import math
import random
import time
from collections import deque
from typing import Any, Literal

from ..errors import InvalidCommand, LianaError, Trimmed
from ..values import Change
from .calls import Calls
from .commands import Command
from .cursor import Position, decode_cursor, encode_cursor, encode_position
from .region import decode_info
from .steps import Plan, Words

Start = Literal["now", "oldest", "beginning"]

# The follower would wait four seconds at most.
LONGEST_BLOCK_SECONDS = 3
# A follower silently leaves out the shards that it cannot reach, so the reader moves on after this long.
FOLLOWER_SECONDS = 30
# A poll leaves its request to the next poll, if that overruns the timeout by this much.
POLL_SLACK_SECONDS = 0.25
# How many XINFO commands are in flight. At 64, a follower would hold up the whole connection.
INFO_WINDOW = 32


class FeedReader:
    def __init__(self, calls: Calls, page_size: int, socket_timeout: float) -> None:
        if page_size < 1:
            raise InvalidCommand("page_size must be at least 1")
        self._calls, self._page_size = calls, page_size
        # A longer wait would look like a silent follower.
        self._longest_block = min(LONGEST_BLOCK_SECONDS, socket_timeout / 2)
        self._first_route = random.getrandbits(62)
        self._opened_at = time.monotonic()
        self._cluster_id = ""
        self._streams: list[str] = []
        self._positions: list[Position] = []
        # The positions as the cursor spells them, and the shards that have moved since they were spelled.
        self._spelled: list[str] = []
        self._moved: set[int] = set()
        self._fetched: deque[tuple[Position, int, Change]] = deque()
        self._failure: LianaError | None = None

    def open(self, cursor: str | bytes | None, start: Start) -> Plan[None]:
        if start not in ("now", "oldest", "beginning"):
            raise InvalidCommand(f"start must be 'now', 'oldest' or 'beginning', not {start!r}")
        # The cluster may have been replaced since the client found its followers.
        [reply] = yield from self._ask([("INFO",)])
        info = decode_info(reply)
        self._cluster_id, shards = info.get("cluster_id", ""), int(info["shards"])
        self._streams = [f"changes:{shard}" for shard in range(shards)]
        if isinstance(cursor, bytes):
            cursor = cursor.decode(errors="replace")
        if cursor is not None:
            self._positions = decode_cursor(cursor, self._cluster_id, shards)
        elif start == "beginning":
            self._positions = [(0, 0)] * shards
        else:
            self._positions = yield from self._find_ends(start)
        self._spelled = list(map(encode_position, self._positions))

    def cursor(self) -> str:
        for shard in self._moved:
            self._spelled[shard] = encode_position(self._positions[shard])
        self._moved.clear()
        return encode_cursor(self._spelled, self._cluster_id)

    def has_changes(self) -> bool:
        return bool(self._fetched)

    def take(self) -> Change:
        position, shard, change = self._fetched[0]
        self._moved.add(shard)
        # As in `take_all`, no call may follow.
        self._positions[shard] = position
        del self._fetched[0]
        return change

    def take_all(self) -> list[Change]:
        positions, moved, changes = list(self._positions), set(self._moved), []
        for position, shard, change in self._fetched:
            positions[shard] = position
            moved.add(shard)
            changes.append(change)
        # A signal handler may raise in any call or loop, so the state changes only after the last of them.
        self._positions, self._moved, self._fetched = positions, moved, deque()
        return changes

    def fetch_until(self, deadline: float) -> Plan[None]:
        """A fetch goes on when its caller has left, so it is short, and keeps its error for `check`."""
        try:
            if not self._failure:
                yield from self.fetch(min(max(deadline - time.monotonic(), 0), LONGEST_BLOCK_SECONDS))
        except LianaError as error:
            self._failure = error

    def check(self) -> None:
        failure, self._failure = self._failure, None
        if failure:
            raise failure

    def fetch(self, timeout: float | None) -> Plan[None]:
        """Ends when there is a change to take, or the time is over."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while not self._fetched:
            block_ms = int(1000 * min(deadline - time.monotonic(), self._longest_block))
            words: list[str | int] = ["COUNT", self._page_size]
            if block_ms > 0:
                words += ("BLOCK", block_ms)
            words += ("STREAMS", *self._streams)
            words += map(_entry_id, self._positions)
            try:
                [reply] = yield from self._ask([("XREAD", "STAMPED", *words)])
            except InvalidCommand:
                # An older follower has no stamps.
                [reply] = yield from self._ask([("XREAD", *words)])
            yield from self._check_cluster()
            changes = _decode_streams(reply or {})
            self._fetched.extend(changes)
            if changes or time.monotonic() >= deadline:
                return

    def _check_cluster(self) -> Plan[None]:
        """Another cluster at the same address refuses every position but 0, and may have more shards."""
        if all(position == (0, 0) for position in self._positions):
            [info] = yield from self._ask([("INFO",)])
            if decode_info(info).get("cluster_id", "") != self._cluster_id:
                raise Trimmed("the cluster has been replaced; start again from an export")

    def _find_ends(self, start: Start) -> Plan[list[Position]]:
        """XREAD's own `$` would not do, since it tells nothing of the shards that stay quiet."""
        positions: list[Position] = []
        for first in range(0, len(self._streams), INFO_WINDOW):
            streams = self._streams[first : first + INFO_WINDOW]
            ends = []
            for info in (yield from self._ask([("XINFO", "STREAM", stream) for stream in streams])):
                oldest = _decode_position(info[b"max-deleted-entry-id"])
                newest = max(oldest, _decode_position(info[b"last-generated-id"]))
                ends.append(newest if start == "now" else oldest)
            positions += yield from self._stamp(streams, ends)
        return positions

    def _stamp(self, streams: list[str], positions: list[Position]) -> Plan[list[Position]]:
        pairs = zip(streams, map(_entry_id, positions), strict=True)
        try:
            replies = yield from self._ask([("XINFO", "POSITION", *pair) for pair in pairs])
        except InvalidCommand:
            return positions
        return list(map(_decode_position, replies))

    def _ask(self, commands: list[Words]) -> Plan[list[Any]]:
        route = self._first_route + int((time.monotonic() - self._opened_at) / FOLLOWER_SECONDS)
        replies = yield from self._calls.ask_all([Command(route, "write", words) for words in commands])
        for reply in replies:
            if isinstance(reply, LianaError):
                raise reply
        return replies


def _decode_streams(reply: dict[bytes, Any]) -> list[tuple[Position, int, Change]]:
    """Versions are close to the time, and rise within a shard. So sorting keeps each shard's order."""
    changes = []
    for stream, entries in reply.items():
        shard = int(stream.partition(b":")[2])
        for entry_id, fields in entries:
            position = _decode_position(entry_id)
            changes.append((position, shard, _decode_change(position[0], fields)))
    return sorted(changes)


def _decode_position(entry_id: bytes) -> Position:
    return tuple(map(int, entry_id.split(b"-")))


def _entry_id(position: Position) -> str:
    return "-".join(map(str, position))


def _decode_change(version: int, words: list[Any]) -> Change:
    fields = dict(zip(words[::2], words[1::2], strict=True))
    id2, link_time = (int(fields[name]) if name in fields else None for name in (b"id2", b"time"))
    op, type = fields[b"op"].decode(), fields[b"type"].decode()
    return Change(op, int(fields[b"id"]), type, version, id2, link_time, fields.get(b"data"))
