"""Keeps two connections to each follower, and hedges the reads that wait for a late follower."""

import itertools
from _thread import RLock
from collections import deque
from collections.abc import Sequence
from typing import Any, Protocol

from .._core.monitor import TICK_SECONDS, Monitor, Progress, Roster
from .._core.steps import ConnectionKind, Origin, Plan, Request
from ..errors import InvalidCommand
from .connection import Call, Connection, encode_request
from .job import Job
from .loop import Cancellable, Loop
from .settings import Settings
from .timeouts import Timeouts

_numbers = itertools.count(1)


class Pool:
    """The connections of one event loop, and the jobs that use them."""

    def __init__(self, loop: Loop, pools: "Pools") -> None:
        self.loop, self.settings, self.plan_lock = loop, pools.settings, pools.plan_lock
        self.timeouts = Timeouts()
        self.jobs: set[Job[Any]] = set()
        self.turns: dict[object, deque[Job[Any]]] = {}
        self._pools, self._roster = pools, pools.roster
        self._monitor = Monitor()
        self._watched: Sequence[str] = ()
        self._roster.avoided, self._roster.shedding = set(), set()
        self._connections: dict[tuple[str, ConnectionKind], Connection] = {}
        self._next_tick: Cancellable | None = None
        self._region: str | None = None

    def send(self, calls: Sequence[Call]) -> None:
        for call in calls:
            request = call.request
            try:
                if self._pools.is_closed:
                    raise InvalidCommand("the client is closed")
                deadline = call.job.deadline
                timed = request if deadline is None else self.timeouts.added_to(request, deadline)
                call.command, call.has_timeout = encode_request(timed), timed is not request
            except InvalidCommand as error:
                call.job.settle(call, error, request.origin)
            else:
                self._connection(request.address, request.kind, request.region).send(call)
        if not self._next_tick and calls[0].request.choose_second:
            self._next_tick = self.loop.call_later(TICK_SECONDS, self._tick)

    def note_unanswered(self, request: Request) -> None:
        """Callers that always leave early would never learn that a follower has stalled. A ping shows it."""
        progress = self._monitor.progress(request.address)
        if request.kind == "write" and progress.replied == progress.sent:
            self._ping(request.address)
            self._next_tick = self._next_tick or self.loop.call_later(TICK_SECONDS, self._tick)

    def replace(self, dead: Connection) -> None:
        """Moves the calls of a connection that died while it was idle to a new one."""
        for call in dead.give_up():
            self._connection(dead.origin.address, dead.kind).send(call)

    def recover(self) -> None:
        """Starts afresh with the same jobs, when an interrupt may have left anything half done."""
        for job in list(self.jobs):
            job.recover()
        self._hang_up("another caller was interrupted")
        self._monitor, self._watched = Monitor(), ()

    def wind_down(self) -> None:
        """The loop is about to end. Only the jobs that have a caller may still use it."""
        for job in [job for job in self.jobs if not job.has_caller]:
            job.drop()
        self.recover()

    def close(self) -> None:
        self._hang_up("the client was closed")

    def _hang_up(self, reason: str) -> None:
        if self._next_tick:
            self._next_tick.cancel()
            self._next_tick = None
        for connection in list(self._connections.values()):
            connection.close(reason)

    def _connection(self, address: str, kind: ConnectionKind, region: str | None = None) -> Connection:
        self._region = region or self._region
        connection = self._connections.get((address, kind))
        if connection is None or connection.is_closed:
            progress = self._monitor.progress(address) if kind == "read" else Progress()
            region = None if kind == "seed" else self._region
            connection = Connection(self, Origin(address, next(_numbers)), kind, progress, region)
            self._connections[address, kind] = connection
            connection.open()
        return connection

    def _tick(self) -> None:
        if self._watched is not self._roster.addresses:
            self._watched = self._roster.addresses
            self._monitor.watch(self._watched)
        self._monitor.tick()
        self._roster.avoided, self._roster.shedding = self._monitor.avoided, self._monitor.shedding
        self._next_tick = None if self._monitor.is_idle() else self.loop.call_later(TICK_SECONDS, self._tick)
        for address, follower in self._monitor.followers.items():
            if follower.hedge:
                self._hedge_reads_at(address)
            if follower.ping:
                self._ping(address)

    def _ping(self, address: str) -> None:
        def ping() -> Plan[None]:
            yield [Request(address, "read", ("PING",))]

        job = Job(ping())
        job.start(self)
        job.advance()
        job.leave_to_pool()

    def _hedge_reads_at(self, address: str) -> None:
        for attempt in list(self._connections[address, "read"].attempts()):
            choose_second = attempt.call.request.choose_second
            if attempt.is_hedged or attempt.call.request.answered_by or not choose_second:
                continue
            with self.plan_lock:
                second = choose_second(address)
            if second:
                attempt.is_hedged = True
                self._connection(second, "read").send(attempt.call)


class HostLoop(Loop, Protocol):
    """One of several loops that may use a client, each in its own thread or at its own time."""

    def has_ended(self) -> bool: ...
    def close_pool(self, pool: Pool) -> None:
        """Any thread may call this."""


class Pools:
    """A client's pools in one process. No socket is used by two event loops."""

    def __init__(self, settings: Settings, roster: Roster) -> None:
        self.settings, self.roster = settings, roster
        # The plans of all pools share what the client knows. This is never held while anything waits.
        self.plan_lock = RLock()
        self.is_closed = False
        self._pools: dict[object, Pool] = {}
        self._loops: dict[object, HostLoop] = {}
        self.get = self._pools.get

    def add(self, key: object, loop: HostLoop) -> Pool:
        with self.plan_lock:
            for ended in [key for key, it in self._loops.items() if it.has_ended()]:
                del self._loops[ended], self._pools[ended]
            self._loops[key] = loop
            self._pools[key] = pool = Pool(loop, self)
        return pool

    def close(self) -> None:
        with self.plan_lock:
            self.is_closed = True
            pools = [(loop, self._pools[key]) for key, loop in self._loops.items() if not loop.has_ended()]
        for loop, pool in pools:
            loop.close_pool(pool)
