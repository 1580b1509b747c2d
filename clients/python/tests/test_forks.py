"""A forked child never uses a connection of its parent."""

import asyncio
import os
import selectors
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import ADDRESS

import liana
import liana.asyncio
from liana import query
from liana._io import asyncio_runner, thread_runner


def succeeds_in_a_child(check):
    if (child := os.fork()) == 0:
        status = 1
        try:
            status = int(not check())
        finally:
            os._exit(status)
    return os.waitpid(child, 0)[1] == 0


def test_no_thread_of_a_child_sends_before_the_child_has_connections_of_its_own(id, monkeypatch):
    make_loop, send = thread_runner.SelectorLoop, thread_runner.Pool.send
    pools, is_resetting = [], threading.Event()

    def slow_loop(*args):
        is_resetting.set()
        time.sleep(0.2)
        return make_loop(*args)

    def read_in_two_threads():
        parents = pools[0]
        pools.clear()
        monkeypatch.setattr(thread_runner, "SelectorLoop", slow_loop)
        first = ThreadPoolExecutor().submit(graph.session().get, query.obj(id))
        is_resetting.wait()
        return graph.session().get(query.obj(id)) is first.result() is None and parents not in pools

    monkeypatch.setattr(
        thread_runner.Pool, "send", lambda pool, *rest: pools.append(pool) or send(pool, *rest)
    )
    with liana.Client(ADDRESS) as graph:
        graph.session().get(query.obj(id))
        assert succeeds_in_a_child(read_in_two_threads)


def test_the_asyncio_client_leaves_its_parents_connections_alone(id):
    graph = liana.asyncio.Client(ADDRESS)
    session = graph.session()

    def sockets():
        paths = [f"/proc/self/fd/{descriptor}" for descriptor in os.listdir("/proc/self/fd")]
        return {os.readlink(path) for path in paths if os.path.exists(path)}

    async def read_and_close():
        found = await asyncio.wait_for(session.get(query.obj(id)), 30)
        await graph.close()
        return found.data == b"before"

    with asyncio.Runner() as runner:
        runner.get_loop()
        before = sockets()
        runner.run(session.put_object(id, "post", "before"))
        connections = sockets() - before
        assert connections
        assert succeeds_in_a_child(lambda: not connections & sockets() and asyncio.run(read_and_close()))
        assert connections <= sockets()
        assert runner.run(read_and_close())


def test_a_child_writes_through_a_session_in_which_its_parent_was_writing(id):
    def write():
        signal.alarm(30)
        return session.put_object(id, "post", "of the child")

    def fork_during_a_write():
        return succeeds_in_a_child(write)
        yield

    with liana.Client(ADDRESS) as graph:
        session = graph.session()
        assert session._in_order(fork_during_a_write(), None)


@pytest.mark.parametrize("iterations", range(1, 7))
def test_a_child_that_runs_the_loop_sends_nothing_on_a_connection_that_was_being_opened(id, iterations):
    def fork_while_connecting(loop):
        read = loop.create_task(graph.session().get(query.obj(id), fresh=True))
        for _ in range(iterations):
            loop.stop()
            loop.run_forever()
        before = sent()

        def run_the_loop():
            loop.run_until_complete(asyncio.sleep(0.2))
            return True

        assert succeeds_in_a_child(run_the_loop)
        assert sent() == before, "the child has written to its parent's socket"
        assert loop.run_until_complete(read) is None

    def sent():
        """The field `tcpi_bytes_sent` of each of this process's TCP connections."""
        counts = {}
        for path in [path for path in Path("/proc/self/fd").iterdir() if path.is_socket()]:
            with suppress(OSError), socket.socket(fileno=os.dup(int(path.name))) as stream:
                counts[path.name] = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 208)[200:]
        return counts

    graph = liana.asyncio.Client(ADDRESS, retry_for=60)
    # A child would share the registrations of epoll with its parent.
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.PollSelector())) as runner:
        runner.run(graph.topology())
        fork_while_connecting(runner.get_loop())
        runner.run(graph.close())


def test_a_transport_need_not_allow_weak_references(id, monkeypatch):
    class LikeTlsUnderUvloop:
        __slots__ = ("inner",)

        def __init__(self, inner):
            self.inner = inner

        def __getattr__(self, name):
            return getattr(self.inner, name)

    async def read():
        async with liana.asyncio.Client(ADDRESS) as graph:
            return await asyncio.wait_for(graph.session().get(query.obj(id)), 30)

    made = asyncio_runner._Protocol.connection_made
    monkeypatch.setattr(
        asyncio_runner._Protocol, "connection_made", lambda self, it: made(self, LikeTlsUnderUvloop(it))
    )
    assert asyncio.run(read()) is None
