"""The tests run against the `liana dev` that scripts/test/clients.sh starts."""

import asyncio
import contextlib
import inspect
import os
import random
import subprocess
import threading
import time
import urllib.request

import pytest

import liana
import liana.asyncio

ADDRESS = os.environ["LIANA_ADDR"]


class Awaited:
    """Makes the asyncio client look like the blocking one, so that every test runs on both."""

    def __init__(self, inner, loop):
        self._inner, self._loop = inner, loop

    def __getattr__(self, name):
        member = getattr(self._inner, name)
        return (lambda *args, **named: self._settle(member(*args, **named))) if callable(member) else member

    def _settle(self, value):
        if inspect.iscoroutine(value):
            return self._settle(asyncio.run_coroutine_threadsafe(value, self._loop).result())
        if inspect.isasyncgen(value):
            return iter(lambda: self._settle(_next(value)), None)
        return Awaited(value, self._loop) if type(value).__module__ == "liana.asyncio" else value

    def __iter__(self):
        return self

    def __next__(self):
        return self._settle(_next(self._inner))


async def _next(values):
    return await anext(values, None)


@pytest.fixture(scope="session")
def loop():
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


@pytest.fixture(params=["blocking", "asyncio"])
def connect(request, loop):
    with contextlib.ExitStack() as clients:

        def connect(addresses=ADDRESS, **options):
            if request.param == "blocking":
                client = liana.Client(addresses, **options)
            else:
                client = Awaited(liana.asyncio.Client(addresses, **options), loop)
            clients.callback(client.close)
            return client

        yield connect


@pytest.fixture
def graph(connect):
    return connect()


@pytest.fixture
def id():
    """An id that nobody has used, with unused ones after it."""
    return random.getrandbits(62)


@pytest.fixture(scope="session", autouse=True)
def nodes():
    with liana.Client(ADDRESS) as graph:
        graph.define_link("likes", inverse="liked_by")
        graph.define_link("loves", inverse="loved_by")
        graph.define_link("saved")
        return graph.topology()


@pytest.fixture
def followers(nodes):
    return [node for node in nodes if node.region == "virginia" and node.role == "follower"]


@pytest.fixture
def fault(nodes):
    """`with fault("kill", target)` injects it, and later waits until the cluster is healthy."""
    undo = {"kill": "start", "pause": "resume"}

    @contextlib.contextmanager
    def fault(action, *targets):
        for target in targets:
            inject_fault(action, target)
        try:
            yield
        finally:
            for target in targets:
                inject_fault(*([undo[action], target] if action in undo else ["heal"]))
            _wait_until_ready(nodes)

    return fault


def inject_fault(*words):
    subprocess.run([os.environ["LIANA_BIN"], "fault", "--dir", os.environ["LIANA_DIR"], *words], check=True)


def _wait_until_ready(nodes):
    deadline = time.monotonic() + 60
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for node in nodes:
        while True:
            with contextlib.suppress(OSError), direct.open(f"http://{node.http}/ready", timeout=5):
                break
            assert time.monotonic() < deadline, f"{node.name} did not come back"
            time.sleep(0.05)
