"""Carries out plans on asyncio's sockets, and hedges the reads that wait for a late follower."""

import asyncio
from typing import Any

from .._core.monitor import TICK_SECONDS, Monitor, Progress
from .._core.steps import Lane, Outcome, Pause, Plan, Request, T
from ..errors import InvalidCommand
from .connection import Call, Connection, encode
from .settings import Settings


class Runner:
    def __init__(self, settings: Settings, monitor: Monitor) -> None:
        self._settings, self._monitor = settings, monitor
        self._connections: dict[tuple[str, Lane], Connection] = {}
        self._next_tick: asyncio.TimerHandle | None = None

    async def run(self, plan: Plan[T]) -> T:
        outcomes: Any = None
        while True:
            try:
                step = plan.send(outcomes)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            if isinstance(step, Pause):
                await asyncio.sleep(step.seconds)
            else:
                outcomes = []
                for outcome in [self._send(request) for request in step]:
                    outcomes.append(await outcome)

    async def close(self) -> None:
        if self._next_tick:
            self._next_tick.cancel()
            self._next_tick = None
        for connection in self._connections.values():
            connection.close("the client was closed", InvalidCommand("the client was closed"))
        # A transport releases its socket in the loop's next turn.
        await asyncio.sleep(0)

    def _send(self, request: Request) -> asyncio.Future[Outcome]:
        loop = asyncio.get_running_loop()
        call = Call(request, encode(request.words), loop.create_future())
        self._connection(request.address, request.lane).send(call)
        if request.choose_second and not self._next_tick:
            self._next_tick = loop.call_later(TICK_SECONDS, self._tick)
        return call.outcome

    def _connection(self, address: str, lane: Lane) -> Connection:
        connection = self._connections.get((address, lane))
        if connection is None or connection.is_closed:
            progress = self._monitor.progress(address) if lane == "read" else Progress()
            connection = self._connections[address, lane] = Connection(address, self._settings, progress)
        return connection

    def _tick(self) -> None:
        self._monitor.tick()
        for address, follower in self._monitor.followers.items():
            if follower.hedge:
                self._hedge_reads_at(address)
            if follower.ping:
                self._send(Request(address, "read", ("PING",)))
        loop = asyncio.get_running_loop()
        self._next_tick = None if self._monitor.is_idle() else loop.call_later(TICK_SECONDS, self._tick)

    def _hedge_reads_at(self, address: str) -> None:
        for attempt in self._connections[address, "read"].attempts():
            choose_second = attempt.call.request.choose_second
            if attempt.is_hedged or attempt.call.outcome.done() or not choose_second:
                continue
            if second := choose_second(address):
                attempt.is_hedged = True
                self._connection(second, "read").send(attempt.call)
