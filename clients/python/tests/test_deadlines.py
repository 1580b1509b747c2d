"""Calls with a timeout. The cases that every client shares are in clients/cases."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import liana
from liana import query


def test_every_call_takes_a_timeout_and_sends_nothing_once_it_has_run_out(graph, id):
    session = graph.session()
    block = session.block()
    block.put_object(id, "post", "never")
    calls = [
        (graph.changes,),
        (graph.define_link, "saved"),
        (graph.link_types,),
        (graph.topology,),
        (graph.locate, id),
        (session.get, query.obj(id)),
        (session.read, query.obj(id), query.count(id, "saved")),
        (lambda **options: list(session.links(id, "saved", **options)),),
        (session.add_object, "post", "never"),
        (session.new_id,),
        (session.put_object, id, "post", "never"),
        (session.update_object, id, "never"),
        (session.merge_object, id, "{}"),
        (session.delete_object, id),
        (session.add_link, id, "saved", 1),
        (session.increment_link, id, "saved", 1),
        (session.delete_link, id, "saved", 1),
        (session.retype_link, id, "likes", 1, "loves"),
        (session.clear_links, id, "saved"),
        (session.purge_object, id),
        (block.commit,),
    ]
    for call, *arguments in calls:
        for timeout in 0, -1:
            with pytest.raises(liana.TimedOut):
                call(*arguments, timeout=timeout)
    assert session.read(query.obj(id), query.count(id, "saved"), fresh=True) == (None, liana.Count(0, 0))
    assert session.get(query.obj(id), timeout=math.inf) is None
    with pytest.raises(ValueError):
        session.get(query.obj(id), timeout=math.nan)
    with pytest.raises(liana.InvalidCommand):
        block.put_object(id, "post", "never", timeout=1)


def test_a_block_that_is_cut_short_does_not_overwrite_its_sessions_next_write(graph):
    session = graph.session()
    block, far, near = session.block(), session.new_id(home="frankfurt"), session.new_id()
    block.put_object(far, "post", "first")
    block.put_object(near, "post", "first")
    with pytest.raises((liana.UnknownOutcome, liana.TimedOut)):
        block.commit(timeout=0.03)
    session.put_object(near, "post", "second")
    time.sleep(1)
    assert session.get(query.obj(near), fresh=True).data == b"second"


def test_a_write_that_runs_out_of_time_waiting_for_its_turn_is_never_sent(connect, fault, id):
    session = connect(retry_for=0).session()
    session.put_object(id, "post", "before")
    with fault("isolate", "virginia"), ThreadPoolExecutor() as threads:
        first = threads.submit(session.put_object, id + 1, "post", "stuck")
        time.sleep(0.3)
        with pytest.raises(liana.TimedOut):
            session.put_object(id, "post", "never", timeout=0.1)
        assert not first.done()
    assert connect(retry_for=30).session().get(query.obj(id), fresh=True).data == b"before"


def test_a_batch_that_is_cut_short_gives_each_writes_outcome_and_leaves_a_usable_session(graph, id):
    session, ids = graph.session(), range(id, id + 30_000)
    session.new_id()
    batch = session.batch()
    for each in ids:
        batch.put_object(each, "post", "x")
    results = batch.send(timeout=0.6)
    assert isinstance(results[-1], liana.TimedOut)
    assert all(it.once for it in results if isinstance(it, liana.UnknownOutcome))
    assert len(session.token) <= 1024
    for result, found in zip(results, session.read(*map(query.obj, ids)), strict=True):
        if not isinstance(result, liana.UnknownOutcome):
            assert bool(found) == isinstance(result, liana.Put)


def test_callers_that_always_leave_early_come_to_avoid_a_paused_follower(connect, followers, fault, id):
    graph = connect(socket_timeout=600)
    for each in range(id, id + 10):
        graph.session().delete_object(each)
    with fault("pause", followers[0].name):
        saved, began = 0, time.monotonic()
        while saved < 20:
            assert time.monotonic() < began + 60, "writes still go to the paused follower"
            try:
                graph.session().new_id(timeout=1)
                saved += 1
            except (liana.UnknownOutcome, liana.TimedOut):
                saved = 0


def test_a_new_client_whose_calls_all_leave_early_gets_past_a_paused_seed(connect, followers, fault, id):
    with fault("pause", followers[0].name):
        graph, began = (
            connect([follower.address for follower in followers], socket_timeout=1),
            time.monotonic(),
        )
        while True:
            assert time.monotonic() < began + 60, "it never found the followers"
            try:
                assert graph.session().get(query.obj(id), timeout=0.2) is None
                break
            except liana.TimedOut:
                pass


def test_a_poll_keeps_its_timeout_while_no_follower_answers(connect, followers, fault, id):
    graph = connect(socket_timeout=60)
    feed = graph.changes()
    while feed.poll(0.3):
        pass
    with fault("pause", *(follower.name for follower in followers)):
        began = time.monotonic()
        assert feed.poll(0.1) == feed.poll(0.1) == []
        assert time.monotonic() - began < 30, "it waited for the paused follower"
    graph.session().put_object(id, "post", "new")
    while id not in [change.id for change in feed.poll(None)]:
        pass


def test_hasty_callers_harm_no_other(connect, id):
    graph, stop = connect(retry_for=0), threading.Event()
    graph.topology()

    def hasty():
        while not stop.wait(0.001):
            for call in (
                lambda: graph.session().get(query.obj(id + 1), timeout=0.0003),
                lambda: graph.session().put_object(id + 1, "post", "hasty", timeout=0.0003),
            ):
                try:
                    call()
                except (liana.TimedOut, liana.UnknownOutcome):
                    pass

    with ThreadPoolExecutor() as threads:
        others, session = [threads.submit(hasty) for _ in range(3)], graph.session()
        try:
            for count in range(8):
                session.put_object(id, "post", str(count))
                assert {session.get(query.obj(id)).data for _ in range(50)} == {b"%d" % count}
        finally:
            stop.set()
    assert [other.result() for other in others] == [None] * 3
