"""Carries out plans on blocking sockets."""

import time
from contextlib import ExitStack
from typing import Any

import redis

from ._core.driver import from_error, from_reply, open_pool
from ._core.steps import Lane, Outcome, Pause, Plan, Request, T


class Runner:
    def __init__(self, options: dict[str, Any]) -> None:
        self._options = options
        self._pools: dict[tuple[str, Lane], Any] = {}

    def run(self, plan: Plan[T]) -> T:
        outcomes: Any = None
        while True:
            try:
                step = plan.send(outcomes)
            except StopIteration as end:
                return end.value  # type: ignore[no-any-return]
            if isinstance(step, Pause):
                time.sleep(step.seconds)
            else:
                outcomes = self._exchange(step)

    def close(self) -> None:
        for pool in list(self._pools.values()):
            pool.disconnect()

    def _exchange(self, requests: list[Request]) -> list[Outcome]:
        """Sends them all before it reads any, so a batch over several followers is still one round trip."""
        outcomes: dict[str, Outcome] = {}
        waiting: dict[str, Any] = {}
        with ExitStack() as borrowed:
            # Threads borrow in one order, so two cannot each hold what the other waits for.
            for request in sorted(requests, key=lambda request: request.address):
                pool = self._pool(request)
                try:
                    connection = waiting[request.address] = pool.get_connection()
                    borrowed.callback(_give_back, pool, connection, waiting)
                    connection.send_command(*request.words)
                except redis.RedisError as error:
                    sent = waiting.pop(request.address, None) is not None
                    outcomes[request.address] = from_error(error, request.address, sent)
            for address in list(waiting):
                try:
                    outcomes[address] = from_reply(waiting[address].read_response())
                except redis.RedisError as error:
                    outcomes[address] = from_error(error, address, sent=True)
                del waiting[address]
        return [outcomes[request.address] for request in requests]

    def _pool(self, request: Request) -> Any:
        key = (request.address, request.lane)
        return self._pools.get(key) or self._pools.setdefault(key, open_pool(redis, key[0], self._options))


def _give_back(pool: Any, connection: Any, waiting: dict[str, Any]) -> None:
    # After an interrupt, the next borrower would be given this request's answer.
    if connection in waiting.values():
        connection.disconnect()
    pool.release(connection)
