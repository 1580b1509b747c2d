"""What the scripted cases cannot show of plans: bad steps, and followers that stall and fall behind."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import inject_fault
from test_hedging import warm_up

import liana
from liana import each, query
from liana._core.versions import KEPT


def test_answers_are_found_by_step_or_unpacked(graph, id):
    session = graph.session()
    session.add_link(id, "saved", id + 1)
    saved = query.newest(id, "saved", 5)
    counts = each(saved).count("saved")
    page = session.plan(counts, saved)
    assert list(page) == [page[counts], page[saved]] and page[counts] == {id + 1: liana.Count(0, 0)}
    with pytest.raises(KeyError, match="not given"):
        page[each(saved).obj()]


def test_a_bad_step_is_refused(graph, id):
    deep = query.newest(id, "saved", 1)
    for _ in range(5000):
        deep = each(deep).newest("saved", 1)
    unfinished = each(query.newest(id, "saved", 1))
    for step in deep, unfinished, query.obj("@1"), each(query.obj(id)).obj(), each(unfinished).obj():
        with pytest.raises(liana.InvalidCommand):
            graph.session().plan(query.newest(id, "saved", 1), step)


def test_a_plan_that_waits_for_a_paused_follower_is_answered_by_another(connect, followers, fault, id):
    graph = connect(socket_timeout=60, retry_for=0)
    session = graph.session()
    session.add_link(id, "saved", id + 1)
    for follower in followers:
        warm_up(graph, id)
        with fault("pause", follower.name):
            began = time.monotonic()
            assert list(session.plan(each(query.newest(id, "saved", 1)).obj())) == [{id + 1: None}]
            assert time.monotonic() - began < 30, "it waited for the paused follower"


@pytest.mark.parametrize("hidden", ["source", "merged list", "forgotten list"])
def test_a_list_that_a_plan_does_not_return_does_not_go_back(connect, followers, fault, id, hidden):
    graph, writer = connect(socket_timeout=60, retry_for=60), connect(region="oregon").session()
    (current, stale), other = followers, connect()
    friends = each(query.newest(id, "saved", 5))
    step, id1 = (friends.merge("saved", 5), id + 1) if hidden == "merged list" else (friends.obj(), id)
    writer.add_link(id, "saved", id + 1)
    writer.add_link(id + 1, "saved", id + 2)
    warm_up(other, id + 100)
    warm_up(graph, id + 100)
    with fault("pause", current.name):
        assert all(other.session(writer.token).plan(step))
    with fault("isolate", stale.name), ThreadPoolExecutor() as threads:
        writer.delete_link(id1, "saved", id1 + 1)
        assert not any(graph.session().plan(step, fresh=True))
        if hidden == "forgotten list":
            # Later versions push the list out of the table, which leaves only its slot's floor.
            versions = graph._calls._reads._versions
            state, origin, _ = versions.known((id, "saved"))
            for newer in range(2 * KEPT + 1):
                versions.admit((newer, "unread"), state // 4 + 1, origin)
            assert versions.known((id, "saved"))[0] == 0
        inject_fault("kill", current.name)
        try:
            again = threads.submit(graph.session().plan, step)
            time.sleep(0.5)
        finally:
            inject_fault("start", current.name)
            inject_fault("heal")
        assert not any(again.result())
