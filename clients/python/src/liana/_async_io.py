"""Carries out plans on asyncio's sockets."""

import asyncio
from typing import Any

import redis.asyncio

from ._core.driver import from_error, from_reply, open_pool
from ._core.steps import Lane, Outcome, Pause, Plan, Request, T


class Runner:
    def __init__(self, options: dict[str, Any]) -> None:
        self._options = options
        self._pools: dict[tuple[str, Lane], Any] = {}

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
                outcomes = await asyncio.gather(*map(self._exchange, step))

    async def close(self) -> None:
        await asyncio.gather(*(pool.disconnect() for pool in self._pools.values()))

    async def _exchange(self, request: Request) -> Outcome:
        key = (request.address, request.lane)
        if key not in self._pools:
            self._pools[key] = open_pool(redis.asyncio, request.address, self._options)
        pool, connection = self._pools[key], None
        try:
            connection = await pool.get_connection()
            # If the task is cancelled in either, redis-py closes the connection, so no answer goes astray.
            await connection.send_command(*request.words)
            return from_reply(await connection.read_response())
        except redis.RedisError as error:
            return from_error(error, request.address, sent=connection is not None)
        finally:
            if connection is not None:
                await pool.release(connection)
