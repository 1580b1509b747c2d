"""The client under gevent, uvloop, several event loops, and the time limits of task queues."""

import asyncio
import os
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import uvloop
from conftest import ADDRESS

import liana
import liana.asyncio
from liana import query

PATCH = "from gevent import monkey; monkey.patch_all()"
MAKE = "graph = liana.Client(sys.argv[1], retry_for=0)"
GEVENT_STARTS = {
    "patched first": f"{PATCH}\nimport liana\n{MAKE}",
    "imported first": f"import liana\n{PATCH}\n{MAKE}",
    "used first": f"import liana\n{MAKE}\ngraph.session().new_id()\n{PATCH}",
    "threads unpatched": f"from gevent import monkey; monkey.patch_all(thread=False)\nimport liana\n{MAKE}",
}
# Each patient caller checks that it gets its own replies. With no retries, any harm to it would be an error.
PATIENT = """
def patient(id):
    session = graph.session()
    for count in range(6):
        session.put_object(id, "post", f"{id} {count}")
        for _ in range(50):
            assert session.get(liana.query.obj(id)).data == f"{id} {count}".encode()
    return True
"""
GEVENT_LIMITS = """
import gevent, random
def hasty():
    global limits
    while True:
        try:
            with gevent.Timeout(random.uniform(0, 0.001)):
                graph.session().get(liana.query.obj(id))
                graph.session().put_object(id, "post", "hasty")
        except gevent.Timeout:
            limits += 1
        gevent.sleep(0.005)
limits, others = 0, [gevent.spawn(hasty) for _ in range(5)]
patients = [gevent.spawn(patient, id + n) for n in range(1, 20)]
patients.append(gevent.get_hub().threadpool.spawn(patient, id + 20))
assert all([it.get() for it in patients]) and limits and not any(it.dead for it in others)
gevent.killall(others)
"""
GEVENT_ORDER = """
import gevent
session = graph.session()
block, far, near = session.block(), session.new_id(home="frankfurt"), session.new_id()
block.put_object(far, "post", "first")
block.put_object(near, "post", "first")
with gevent.Timeout(0.02, False):
    block.commit()
session.put_object(near, "post", "second")
gevent.sleep(1)
assert session.get(liana.query.obj(near), fresh=True).data == b"second"
"""
GEVENT_FORK = """
import os
patient(id)
child = os.fork()
is_right = patient(id + 1 + bool(child))
if not child:
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0
"""
THREAD_LIMITS = """
import ctypes, random, threading, time
from concurrent.futures import ThreadPoolExecutor
class Limit(BaseException):
    pass
def hasty():
    while not done:
        try:
            armed.set()
            while not done:
                graph.session().read(*map(liana.query.obj, range(id + 100, id + 120)))
                if random.random() < 0.1:
                    graph.session().delete_object(id)
        except Limit:
            pass
graph.topology()
sys.setswitchinterval(1e-5)
done, armed, thread = False, threading.Event(), threading.Thread(target=hasty, daemon=True)
thread.start()
with ThreadPoolExecutor() as threads:
    patients = [threads.submit(patient, id + n) for n in range(1, 5)]
    while not all(it.done() for it in patients):
        # CPython may have given the last exception to a thread that this one was starting.
        armed.wait(1)
        armed.clear()
        time.sleep(random.uniform(0.001, 0.004))
        ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread.ident), ctypes.py_object(Limit))
        time.sleep(random.choice([0] * 9 + [0.3]))
assert all([it.result() for it in patients])
"""


def run(start, program, id):
    text = f"import sys\nid = int(sys.argv[2])\n{start}\n{PATIENT}\n{program}"
    done = subprocess.run([sys.executable, "-c", text, ADDRESS, str(id)], capture_output=True, timeout=120)
    assert (done.returncode, b"Traceback" in done.stderr) == (0, False), done.stderr.decode()


@pytest.mark.parametrize("start", GEVENT_STARTS)
def test_a_greenlets_time_limit_harms_no_other(start, id):
    run(GEVENT_STARTS[start], GEVENT_LIMITS, id)


def test_a_greenlets_interrupted_write_does_not_overwrite_its_sessions_next(id):
    run(GEVENT_STARTS["patched first"], GEVENT_ORDER, id)


def test_a_forked_hub_leaves_its_parents_connections_alone(id):
    run(GEVENT_STARTS["patched first"], GEVENT_FORK, id)


def test_a_context_that_gevent_has_broken_raises_at_once(id):
    start = f"import liana, pytest, ssl\ngraph = liana.Client(ssl=ssl.create_default_context())\n{PATCH}"
    run(start, "with pytest.raises(RuntimeError, match='after the patching'): graph.topology()", id)


def test_an_exception_that_is_raised_in_a_thread_harms_no_other(id):
    quiet = "sys.unraisablehook = lambda it: it.exc_type is Limit or sys.__unraisablehook__(it)"
    run(f"import liana\n{quiet}\n{MAKE.replace('retry_for=0', 'retry_for=60')}", THREAD_LIMITS, id)


def test_a_callers_mistake_closes_no_connection(id):
    with liana.Client(ADDRESS, retry_for=0) as graph, ThreadPoolExecutor() as threads:
        far = graph.session().new_id(home="frankfurt")
        write = threads.submit(graph.session().put_object, far, "post", "mine")
        while not write.done():
            with pytest.raises(AttributeError):
                graph.session().get("not a query")
        assert write.result().created


async def write_and_read(session, id, text):
    await session.put_object(id, "post", text)
    assert (await session.get(query.obj(id))).data == text.encode()


def run_and_leave_open(job):
    with asyncio.Runner() as runner:
        loop = runner.get_loop().__class__()
    loop.run_until_complete(job)
    loop.close()


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("run", [asyncio.run, uvloop.run, run_and_leave_open])
def test_one_event_loop_after_another_uses_a_client_and_a_session(run, id):
    session = liana.asyncio.Client(ADDRESS, retry_for=0).session()

    async def job(text):
        await write_and_read(session, id, text)
        # The next loop must not wait for this write, which is left under way.
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(session.new_id(home="frankfurt"), 0.01)

    for text in "first", "second", "third":
        run(asyncio.wait_for(job(text), 30))


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_loop_that_ends_closes_its_connections(run, id):
    graph, counts = liana.asyncio.Client(ADDRESS), []
    for _ in range(8):
        run(asyncio.wait_for(graph.session().read(*map(query.obj, range(id, id + 20))), 30))
        counts.append(len(os.listdir("/proc/self/fd")))
    assert counts[-1] <= counts[0]


def test_event_loops_in_several_threads_share_a_client_and_a_session(id):
    graph, ids = liana.asyncio.Client(ADDRESS), range(id, id + 4)
    session, together = graph.session(), threading.Barrier(len(ids))

    async def job(id):
        for count in range(3):
            together.wait(30)
            await write_and_read(session, id, str(count))

    with ThreadPoolExecutor(len(ids)) as threads:
        list(threads.map(lambda id: (uvloop if id % 2 else asyncio).run(asyncio.wait_for(job(id), 60)), ids))
    asyncio.run(graph.close())
    with pytest.raises(liana.InvalidCommand, match="closed"):
        asyncio.run(graph.topology())


def test_concurrent_writes_of_two_loops_are_both_in_the_token():
    session = liana.asyncio.Client().session("old")
    session._calls = type("Calls", (), {"write": lambda *_: (yield)})()
    write = liana._core.writes.Write(1, (), None, liana.Put)
    plans = [session._write(write), session._write(write)]
    for plan in plans:
        next(plan)
    for plan, token in zip(plans, (b"one", b"two"), strict=True):
        with pytest.raises(StopIteration):
            plan.send([1, 1, token])
    assert session.token == "one.two"


def test_the_token_stays_short_while_the_writes_of_two_loops_keep_overlapping():
    session = liana.asyncio.Client().session()
    session._calls = type("Calls", (), {"write": lambda *_: (yield)})()
    write = liana._core.writes.Write(1, (), None, liana.Put)
    next(earlier := session._write(write))
    for count in range(10):
        next(later := session._write(write))
        with pytest.raises(StopIteration):
            earlier.send([1, 1, b"t%d" % count])
        earlier = later
    assert session.token == "t8.t9"


def test_the_defaults_of_redis_py_are_accepted(connect, id):
    names = "username password client_name ssl_ca_certs socket_timeout socket_connect_timeout".split()
    assert connect(**dict.fromkeys(names), ssl=False).session().get(query.obj(id)) is None
    assert connect(client_name=b"web", password="", socket_timeout=5).session().get(query.obj(id)) is None
    liana.Client(ssl_ca_certs=Path("ca.pem"), ssl=ssl.create_default_context())


@pytest.mark.parametrize(
    "options",
    [{"socket_timeout": 0}, {"socket_timeout": "5"}, {"password": 1}, {"ssl": "no"}, {"db": None}],
    ids=str,
)
def test_a_setting_that_cannot_work_raises_at_once(options):
    for kind in liana.Client, liana.asyncio.Client:
        with pytest.raises((TypeError, ValueError), match=next(iter(options))):
            kind(**options)


def test_an_address_that_cannot_be_dialled_fails_without_waiting_for_the_socket_timeout(connect):
    with pytest.raises(liana.Unavailable, match="label"):
        connect("a..b:1", retry_for=0, socket_timeout=600).topology()
    with pytest.raises(ValueError):
        connect("localhost:70000")
