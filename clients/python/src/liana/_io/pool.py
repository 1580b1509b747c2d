"""Keeps two connections to each follower, and hedges the reads that wait for a late follower."""

import itertools
from collections.abc import Callable
from typing import Any

from .._core.monitor import TICK_SECONDS, Monitor, Progress
from .._core.steps import Background, ConnectionKind, Origin, Outcome, Plan, PlanStep, Request
from ..errors import InvalidCommand
from .connection import Call, Connection, Step, encode_request
from .loop import Cancellable, Loop
from .settings import Settings

_numbers = itertools.count(1)


class Pool:
    def __init__(self, loop: Loop, settings: Settings, monitor: Monitor) -> None:
        self._loop, self._settings, self._monitor = loop, settings, monitor
        # After a fork, the monitor still counts the commands of the parent's pool.
        monitor.reset()
        self._connections: dict[tuple[str, ConnectionKind], Connection] = {}
        self._next_tick: Cancellable | None = None
        self._is_closed = False
        self._region: str | None = None

    def take_step(self, step: PlanStep, on_done: Callable[[], None]) -> list[Outcome]:
        """Like `send`, for any step of a plan. `on_done` may be called twice."""
        if isinstance(step, list):
            return self.send(step, on_done)
        self._loop.call_later(step.seconds, on_done)
        if isinstance(step, Background):
            self._advance(step.plan, None, on_done)
        return []

    def send(self, requests: list[Request], on_answered: Callable[[], None]) -> list[Outcome]:
        """The list that it returns is filled in by the time of `on_answered`."""
        if self._is_closed:
            on_answered()
            return [InvalidCommand("the client is closed")] * len(requests)
        step = Step(len(requests), on_answered)
        for place, request in enumerate(requests):
            try:
                call = Call(request, encode_request(request), step, place)
            except InvalidCommand as error:
                step.settle(place, error)
            else:
                self._connection(request.address, request.kind, request.region).send(call)
        if not self._next_tick and requests[0].choose_second:
            self._next_tick = self._loop.call_later(TICK_SECONDS, self._tick)
        return step.outcomes

    def hang_up(self, reason: str) -> None:
        if self._next_tick:
            self._next_tick.cancel()
            self._next_tick = None
        for connection in self._connections.values():
            connection.close(reason)

    def close(self) -> None:
        self._is_closed = True
        self.hang_up("the client was closed")

    def _advance(self, plan: Plan[None], outcomes: Any, on_end: Callable[[], None]) -> None:
        def resume() -> None:
            # A connection is in the middle of taking replies, or of closing.
            self._loop.call_soon(lambda: self._advance(plan, outcomes, on_end))

        try:
            outcomes = self.take_step(plan.send(outcomes), resume)
        except StopIteration:
            on_end()

    def _connection(self, address: str, kind: ConnectionKind, region: str | None = None) -> Connection:
        self._region = region or self._region
        connection = self._connections.get((address, kind))
        if connection is None or connection.is_closed:
            progress = self._monitor.progress(address) if kind == "read" else Progress()
            origin = Origin(address, next(_numbers))
            region = None if kind == "seed" else self._region
            connection = Connection(origin, self._loop, self._settings, progress, region, kind == "write")
            self._connections[address, kind] = connection
        return connection

    def _tick(self) -> None:
        self._monitor.tick()
        for address, follower in self._monitor.followers.items():
            if follower.hedge:
                self._hedge_reads_at(address)
            if follower.ping:
                self.send([Request(address, "read", ("PING",))], lambda: None)
        self._next_tick = None if self._monitor.is_idle() else self._loop.call_later(TICK_SECONDS, self._tick)

    def _hedge_reads_at(self, address: str) -> None:
        for attempt in self._connections[address, "read"].attempts():
            choose_second = attempt.call.request.choose_second
            if attempt.is_hedged or attempt.call.request.answered_by or not choose_second:
                continue
            if second := choose_second(address):
                attempt.is_hedged = True
                self._connection(second, "read").send(attempt.call)
