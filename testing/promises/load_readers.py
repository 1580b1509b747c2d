"""The rows of the bulk loads in loads.py, and the clients that look for a part of one."""

import asyncio
import multiprocessing
from typing import Any

FIRST_ID = 10**14
# A load links each of this many ids to each of as many others.
SIDE = 300
# The number of the latest load, which the clients' process shares.
latest = multiprocessing.Value("i", 0)


def ends(number: int) -> tuple[range, range]:
    first = FIRST_ID + 2 * SIDE * number
    return range(first, first + SIDE), range(first + SIDE, first + 2 * SIDE)


def counts(number: int, most: int = SIDE) -> list[list[Any]]:
    likers, liked = ends(number)
    return [["COUNT", id, "likes"] for id in likers[:most]] + [
        ["COUNT", id, "liked_by"] for id in liked[:most]
    ]


class LoadReaders:
    """Roles for `Steady`."""

    async def load_reader(self, node: dict[str, Any]) -> None:
        async for connection in self.connections(node, "resp", "load reader"):
            while self.is_running and connection.is_open:
                number, options = latest.value, ["FRESH"] * (self.rng.random() < 0.2)
                # A few lists are always cached, and the rest may be misses.
                queries = self.rng.sample(
                    counts(number, self.rng.choice([12, SIDE])), self.rng.choice([2, 12])
                )
                await connection.read(queries, options, k="load read", load=number)
                await asyncio.sleep(0.02)

    async def load_piper(self, node: dict[str, Any]) -> None:
        async for connection in self.connections(node, "resp", "load piper"):
            while self.is_running and connection.is_open:
                number = latest.value
                queries = self.rng.sample(counts(number, self.rng.choice([12, SIDE])), 12)
                await asyncio.wait([connection.read([it], k="load read", load=number) for it in queries])
                await asyncio.sleep(0.1)
