"""Hedged reads: the policy alone, and then both clients against followers that stall and fall behind."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import ADDRESS, inject_fault

import liana
from liana import query
from liana._core.monitor import Budget, Monitor
from liana._core.steps import Origin
from liana._core.versions import KEPT, Versions

A, B = Origin("a", 1), Origin("b", 2)


def run(monitor, ticks, stalled):
    """Reads from every follower that is not avoided, in each tick. Says in which ticks `a` was avoided."""
    avoided = []
    for _ in range(ticks):
        for address, follower in monitor.followers.items():
            progress = follower.progress
            progress.sent += (address not in monitor.avoided) + follower.ping
            if address not in stalled:
                progress.replied = progress.finished = progress.sent
        monitor.tick()
        avoided.append("a" in monitor.avoided)
    return avoided


@pytest.fixture
def monitor():
    monitor = Monitor()
    monitor.watch("abcd")
    return monitor


def test_a_stalled_follower_is_avoided_after_20_ms_until_just_after_it_answers(monitor):
    assert run(monitor, 40, "a") == [False] * 4 + [True] * 36
    assert sum(run(monitor, 100, "")) == 9
    assert monitor.is_idle()


def test_a_follower_that_stays_slow_is_avoided_nearly_always(monitor):
    minute = [avoided for _ in range(600) for avoided in run(monitor, 14, "a") + run(monitor, 6, "")]
    assert sum(minute) > 0.98 * len(minute)


def test_nothing_moves_while_most_are_late(monitor):
    assert not any(run(monitor, 40, "abc"))


@pytest.mark.parametrize(
    ("followers", "shedding", "moves_at"), [("ab", "b", 200), ("abcd", "b", 4), ("abcd", "bc", 200)]
)
def test_nothing_moves_for_a_second_after_many_others_shed_load(monitor, followers, shedding, moves_at):
    monitor.watch(followers)
    for address in shedding:
        monitor.progress(address).overloaded += 1
    first = run(monitor, 1, "a")
    assert monitor.shedding == set(shedding)
    assert (first + run(monitor, 400, "a")).index(True) == moves_at


def test_up_to_half_are_penalized_while_the_rest_have_room_and_a_quarter_once_those_are_busy(monitor):
    monitor.watch("abcdefghijkl")
    for _ in range(50):
        run(monitor, 14, "abcde"), run(monitor, 6, "")
    assert monitor.avoided == set("abcde")
    for _ in range(5):
        run(monitor, 3, "fghijkl"), run(monitor, 1, "")
    assert len(monitor.avoided) == 3


def test_one_read_in_twenty_may_be_hedged():
    budget = Budget()
    assert sum(budget.note_reads(3) or budget.try_hedge(3) for _ in range(1000)) == 50


def test_an_answer_that_may_be_older_names_the_follower_that_was_ahead():
    versions = Versions()
    assert versions.admit(1, 5, A) is None
    assert [versions.admit(1, 4, B), versions.admit(1, None, B)] == [A, A]
    assert [versions.admit(1, None, A), versions.admit(1, None, B)] == [None, None]
    assert [versions.admit(1, 5, B), versions.admit(1, 6, B)] == [A, A]


def test_one_followers_answers_may_overtake_each_other_but_not_fall_below_another_followers():
    versions = Versions()
    assert [versions.admit(1, version, A) for version in (5, 7, 4)] == [None] * 3
    assert [versions.admit(1, version, B) for version in (9, 8, 7, 6)] == [None, None, None, B]


def test_a_dated_absence_is_compared_with_any_followers_answer():
    versions = Versions()
    assert [versions.admit(1, 8, A, True), versions.admit(1, 2, B, True)] == [None, None]
    assert [versions.admit(1, 5, B), versions.admit(1, 9, B), versions.admit(1, 8, A, True)] == [A, None, B]
    assert [versions.admit(1, at, A, True) for at in (10, 20)] == [None, None]
    assert versions.admit(1, 15, B) == A
    assert [versions.admit_fresh(1, 5, A, versions.known(1)), versions.admit(1, 5, B)] == [None, None]


def test_absences_and_written_items_do_not_push_each_other_out():
    versions = Versions()
    versions.admit("gone", 9, A, True)
    for item in range(10, 5 * KEPT):
        versions.admit(item, item, A)
    assert versions.admit("gone", 5, B) == A
    for item in range(5 * KEPT, 10 * KEPT):
        versions.admit(item, item, A, True)
    assert versions.admit(5 * KEPT - 1, 5, B) == A
    assert len(versions._absent) <= 2 * KEPT


def test_many_old_items_do_not_push_out_a_recent_one():
    versions = Versions()
    versions.admit("recent", 10**9, A)
    for item in range(1, 5 * KEPT):
        versions.admit(item, item, A)
    assert versions.admit("recent", 1, B) == A
    assert len(versions._known) <= 2 * KEPT


def warm_up(graph, id):
    """Connects to both followers, and earns a budget."""
    for _ in range(20):
        graph.session().read(*map(query.obj, range(id, id + 1000)))


def test_a_read_that_waits_for_a_paused_follower_is_answered_by_another(connect, followers, fault, id):
    graph = connect(socket_timeout=60, retry_for=0)
    session = graph.session()
    session.put_object(id, "post", "mine")
    for follower in followers:
        warm_up(graph, id)
        with fault("pause", follower.name):
            began = time.monotonic()
            mine, *others = session.read(*map(query.obj, range(id, id + 50)))
            assert time.monotonic() - began < 30, "it waited for the paused follower"
            assert mine.data == b"mine"
            assert others == [None] * 49


def test_a_paused_follower_does_not_stall_the_read_on_which_a_rediscovery_falls(
    connect, followers, fault, id, monkeypatch
):
    monkeypatch.setattr("liana._core.region.REDISCOVER_SECONDS", 1)
    for follower in followers:
        graph = connect(socket_timeout=60, retry_for=0)
        warm_up(graph, id)
        with fault("pause", follower.name):
            time.sleep(1)
            began = time.monotonic()
            assert graph.session().get(query.obj(id)) is None
            assert time.monotonic() - began < 30, "it waited for the paused follower"


def test_a_hedge_to_a_stale_follower_never_goes_back(connect, followers, fault, id):
    graph, far_away = connect(socket_timeout=60, retry_for=60), connect(region="oregon")
    (current, stale), ids = followers, range(id, id + 20)
    read_all = partial(graph.session().read, *map(query.obj, ids))
    with ThreadPoolExecutor(len(ids)) as threads:
        list(threads.map(lambda id: far_away.session().put_object(id, "post", "old"), ids))
        read_all(fresh=True)
        warm_up(graph, id + 100)
        with fault("pause", current.name):
            assert {post.data for post in read_all()} == {b"old"}
        with fault("isolate", stale.name):
            list(threads.map(lambda id: far_away.session().put_object(id, "post", "new"), ids))
            while not (new := [post.id for post in read_all() if post.data == b"new"]):
                time.sleep(0.1)
            inject_fault("pause", current.name)
            try:
                again = threads.submit(graph.session().get, query.obj(new[0]))
                time.sleep(0.5)
            finally:
                inject_fault("resume", current.name)
        assert again.result().data == b"new"


def test_an_object_that_was_only_seen_absent_does_not_come_back_from_a_stale_follower(
    connect, followers, fault, id
):
    graph, writer = connect(socket_timeout=60, retry_for=60), connect(region="oregon").session()
    (current, stale), other = followers, connect()
    writer.put_object(id, "post", "old")
    warm_up(other, id + 100)
    warm_up(graph, id + 100)
    with fault("pause", current.name):
        assert other.session(writer.token).get(query.obj(id)).data == b"old"
    with fault("isolate", stale.name), ThreadPoolExecutor() as threads:
        writer.delete_object(id)
        assert graph.session().get(query.obj(id), fresh=True) is None
        inject_fault("pause", current.name)
        try:
            again = threads.submit(graph.session().get, query.obj(id))
            time.sleep(0.5)
        finally:
            inject_fault("resume", current.name)
        assert again.result() is None


def test_an_item_that_a_full_table_has_forgotten_does_not_go_back(connect, followers, fault, id):
    graph, writer = connect(socket_timeout=60, retry_for=60), connect(region="oregon").session()
    (current, stale), other = followers, connect()
    writer.put_object(id, "post", "old")
    warm_up(other, id + 100)
    with fault("pause", current.name):
        assert other.session(writer.token).get(query.obj(id)).data == b"old"
    with fault("isolate", stale.name), ThreadPoolExecutor() as threads:
        writer.delete_object(id)
        assert graph.session().get(query.obj(id), fresh=True) is None
        for first in range(id + 1, id + 5 * KEPT, 8000):
            graph.session().read(*map(query.obj, range(first, first + 8000)), fresh=True)
        inject_fault("kill", current.name)
        try:
            again = threads.submit(graph.session().get, query.obj(id))
            time.sleep(0.5)
        finally:
            inject_fault("start", current.name)
            inject_fault("heal")
        assert again.result() is None


def test_a_read_does_not_wait_behind_one_that_has_a_ticket(connect, fault, id):
    graph, far_away = connect(retry_for=0), connect(region="oregon", retry_for=60).session()
    graph.session().get(query.obj(id))
    with fault("isolate", "virginia"), ThreadPoolExecutor() as threads:
        far_away.put_object(id, "post", "unseen")
        waiting = threads.submit(graph.session(far_away.token).get, query.obj(id))
        time.sleep(0.1)
        assert graph.session().get(query.obj(id)) is None
        assert not waiting.done()
        assert isinstance(waiting.exception(), liana.Unavailable)


def test_the_blocking_client_works_on_both_sides_of_a_fork(id):
    with liana.Client(ADDRESS) as graph:
        session = graph.session()
        session.put_object(id, "post", "before")
        if (child := os.fork()) == 0:
            status = 1
            try:
                status = int(session.get(query.obj(id)).data != b"before")
            finally:
                os._exit(status)
        assert os.waitpid(child, 0)[1] == 0
        assert session.get(query.obj(id)).data == b"before"
