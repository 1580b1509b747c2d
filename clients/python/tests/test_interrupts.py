"""Calls that their callers give up on: by a signal handler that raises, or by cancelling a task."""

import asyncio
import contextlib
import itertools
import signal
import subprocess
import sys
import threading

from conftest import ADDRESS

import liana.asyncio
from liana import query
from liana._core.calls import Calls
from liana._io import interrupts
from liana._io.forks import PerProcess

PROGRAM = """
import random, signal, sys, threading, liana
graph, id = liana.Client(sys.argv[1]), int(sys.argv[2])
signal.signal(signal.SIGALRM, signal.default_int_handler)

def interrupt(seconds, call):
    try:
        signal.setitimer(signal.ITIMER_REAL, seconds)
        while True:
            call()
    except KeyboardInterrupt:
        pass

def read():
    assert graph.session().read(*map(liana.query.obj, range(id, id + 100))) == (None,) * 100

def keep_reading():
    while not done.is_set():
        read()
    ended.set()

done, ended = threading.Event(), threading.Event()
threading.Thread(target=keep_reading, daemon=True).start()
for _ in range(500):
    read()
    interrupt(random.uniform(0.001, 0.004), read)
done.set()
assert ended.wait(30)

session = graph.session()
block, far, near = session.block(), session.new_id(home="frankfurt"), session.new_id()
block.put_object(far, "post", "first")
block.put_object(near, "post", "first")
interrupt(0.02, block.commit)
session.put_object(near, "post", "second")
for _ in range(3):
    session.new_id(home="frankfurt")
assert session.get(liana.query.obj(near), fresh=True).data == b"second"
"""


def test_interrupts_break_neither_the_client_nor_the_order_of_a_sessions_writes(id):
    subprocess.run([sys.executable, "-c", PROGRAM, ADDRESS, str(id)], check=True, timeout=180)


def test_a_cancelled_write_does_not_overwrite_its_sessions_next():
    async def main():
        async with liana.asyncio.Client(ADDRESS) as graph:
            session = graph.session()
            block, far, near = session.block(), await session.new_id(home="frankfurt"), await session.new_id()
            block.put_object(far, "post", "first")
            block.put_object(near, "post", "first")
            commit = asyncio.create_task(block.commit())
            await asyncio.sleep(0.02)
            commit.cancel()
            await session.put_object(near, "post", "second")
            await asyncio.sleep(1)
            assert (await session.get(query.obj(near), fresh=True)).data == b"second"

    asyncio.run(main())


def test_cancelled_waits_for_the_feed_share_one_read(id, monkeypatch):
    sent, ask_all = [], Calls.ask_all
    monkeypatch.setattr(Calls, "ask_all", lambda *args: sent.append(args[1][0].words[0]) or ask_all(*args))

    async def main():
        async with liana.asyncio.Client(ADDRESS) as graph:
            feed = await graph.changes()
            for _ in range(100):
                wait = asyncio.ensure_future(anext(feed))
                await asyncio.sleep(0.001)
                wait.cancel()
                await asyncio.wait([wait])
            assert sent.count("XREAD") < 50
            await graph.session().put_object(id, "post", "seen")
            while (await anext(feed)).id != id:
                pass

    asyncio.run(asyncio.wait_for(main(), 60))


def test_a_poll_that_is_interrupted_in_any_call_skips_no_change(graph, id):
    feed, ids = graph.changes(), [id, id + 1, id + 2]
    for each in ids:
        graph.session().put_object(each, "post", "new")
    seen = []
    for calls_allowed in range(1000):
        calls = itertools.count()

        def interrupt(frame, event, _, calls=calls, calls_allowed=calls_allowed):
            is_taking = frame.f_code.co_name in ("take", "take_all")
            if is_taking and event == "c_return" and next(calls) == calls_allowed:
                raise KeyboardInterrupt

        with contextlib.suppress(KeyboardInterrupt):
            sys.setprofile(interrupt)
            seen += [change.id for change in feed.poll(0.02) if change.id in ids]
        sys.setprofile(None)
        if len(seen) >= len(ids):
            break
    assert sorted(seen) == ids


def test_a_call_is_made_although_no_thread_can_be_started(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    monkeypatch.setattr(interrupts, "_idle", PerProcess(list))
    monkeypatch.setattr(threading.Thread, "start", refuse)
    assert interrupts.shielded(lambda: "made") == "made"


def test_a_poll_keeps_its_timeout_after_an_endless_one_was_interrupted(id, request):
    graph = liana.Client(ADDRESS)
    request.addfinalizer(graph.close)
    feed = graph.changes()
    while feed.poll(0.5):
        pass

    def poll(timeout, interrupt_after):
        signal.setitimer(signal.ITIMER_REAL, interrupt_after)
        try:
            return feed.poll(timeout)
        except KeyboardInterrupt:
            return None
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)

    handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        poll(None, 0.2)
        assert poll(0.1, 2) is not None
    finally:
        signal.signal(signal.SIGALRM, handler)
    graph.session().put_object(id, "post", "new")
    while id not in [change.id for change in feed.poll(None)]:
        pass
