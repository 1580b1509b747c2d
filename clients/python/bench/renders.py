"""Compares this client with raw READ commands through redis-py. `make measure-clients` runs it.

A render is ten reads in three rounds. The raw commands all go to one follower, and their replies are not
decoded. Both sides parse with hiredis.
"""

import asyncio
import random
import statistics
import sys
import time

import redis
import redis.asyncio

import liana
import liana.asyncio
from liana import query

USERS, FRIENDS, TASKS, RUNS = 2000, 10, 32, 3
# The two sides alternate in short slices, because a machine's speed drifts from second to second.
SLICES, SLICE_SECONDS = 30, 0.1


def user():
    return random.randrange(1, USERS + 1)


def queries():
    me, a, b, c = user(), user(), user(), user()
    yield [query.obj(me), query.newest(me, "knows", FRIENDS), query.count(me, "knows")]
    yield [query.obj(a), query.obj(b), query.newest(a, "knows", FRIENDS), query.link(me, "knows", a)]
    yield [query.newest(b, "knows", FRIENDS), query.newest(c, "knows", FRIENDS), query.link(me, "knows", c)]


def commands():
    me, a, b, c = user(), user(), user(), user()
    yield ("READ", "OBJ", me, "RANGE", me, "knows", 0, FRIENDS, "COUNT", me, "knows")
    yield ("READ", "OBJ", a, "OBJ", b, "RANGE", a, "knows", 0, FRIENDS, "LINK", me, "knows", a)
    yield ("READ", "RANGE", b, "knows", 0, FRIENDS, "RANGE", c, "knows", 0, FRIENDS, "LINK", me, "knows", c)


def load(raw):
    raw.execute_command("LINK.DEFINE", "knows")
    for id in range(1, USERS + 1):
        with raw.pipeline(transaction=False) as writes:
            writes.execute_command("OBJ.PUT", id, "user", "x" * 200)
            for friend in range(1, FRIENDS + 1):
                writes.execute_command("LINK.ADD", id, "knows", friend)
            writes.execute()


async def rate(render, tasks):
    began, renders = time.monotonic(), 0

    async def keep_rendering():
        nonlocal renders
        while time.monotonic() < began + SLICE_SECONDS:
            await render()
            renders += 1

    await asyncio.gather(*(keep_rendering() for _ in range(tasks)))
    return renders / (time.monotonic() - began)


async def mean_rates(ours, raw, tasks):
    slices = [(await rate(ours, tasks), await rate(raw, tasks)) for _ in range(SLICES)]
    return [statistics.mean(side) for side in zip(*slices, strict=True)]


async def compare(name, ours, raw, tasks):
    # The first pair warms the caches.
    pairs = [await mean_rates(ours, raw, tasks) for _ in range(1 + RUNS)][1:]
    print(f"{name}:", ", ".join(f"{a:.0f} against {b:.0f} renders/s ({a / b:.0%})" for a, b in pairs))


async def main(address):
    blocking, blocking_raw = liana.Client(address), redis.Redis.from_url(f"redis://{address}")
    client, raw = liana.asyncio.Client(address), redis.asyncio.Redis.from_url(f"redis://{address}")
    load(blocking_raw)

    async def render_blocking():
        session = blocking.session()
        for batch in queries():
            session.read(*batch)

    async def render_blocking_raw():
        for command in commands():
            blocking_raw.execute_command(*command)

    async def render():
        session = client.session()
        for batch in queries():
            await session.read(*batch)

    async def render_raw():
        for command in commands():
            await raw.execute_command(*command)

    await compare("Python, blocking", render_blocking, render_blocking_raw, 1)
    await compare("Python, asyncio, 1 task", render, render_raw, 1)
    await compare(f"Python, asyncio, {TASKS} tasks", render, render_raw, TASKS)
    await client.close()
    await raw.aclose()


asyncio.run(main(sys.argv[1]))
