import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import liana
from liana import query

WRITERS = 16


def test_killing_each_follower_under_load_loses_no_write_and_repeats_none(connect, followers, fault, id):
    graph, counts, stop = connect(retry_for=30), [0] * WRITERS, threading.Event()

    def count_up(writer):
        """A write that took effect twice would meet its own version, and conflict."""
        session, version = graph.session(), 0
        while not stop.is_set():
            version = session.put_object(
                id + writer, "count", str(counts[writer] + 1), if_version=version
            ).version
            counts[writer] += 1
            assert int(session.get(query.obj(id + writer)).data) == counts[writer]

    def all_go_on():
        goals = [count + 2 for count in counts]
        while any(count < goal for count, goal in zip(counts, goals, strict=True)):
            for writer in writers:
                assert not writer.done(), writer.result()
            time.sleep(0.01)

    with ThreadPoolExecutor(WRITERS) as threads, contextlib.ExitStack() as finish:
        finish.callback(stop.set)
        writers = [threads.submit(count_up, writer) for writer in range(WRITERS)]
        for follower in followers:
            all_go_on()
            with fault("kill", follower.name):
                all_go_on()

    assert [writer.result() for writer in writers] == [None] * WRITERS
    saved = graph.session().read(*(query.obj(id + writer) for writer in range(WRITERS)), fresh=True)
    assert [int(count.data) for count in saved] == counts


def test_blocks_batches_and_the_feed_go_on_while_each_follower_is_killed(connect, followers, fault, id):
    graph, counts, stop = connect(retry_for=30), [0], threading.Event()
    feed, seen = graph.changes(), []

    def count_up():
        """A block or a batch that took effect twice would conflict, or would be in the feed twice."""
        session, version = graph.session(), 0
        while not stop.is_set():
            block, batch = session.block(), session.batch()
            block.put_object(id, "count", str(counts[0]), if_version=version)
            block.put_object(id + 1, "count", str(counts[0]))
            version = block.commit()[0].version
            for offset in range(2, 6):
                batch.put_object(id + offset, "count", str(counts[0]))
            assert all(isinstance(result, liana.Put) for result in batch.send())
            counts[0] += 1

    def follow(goal):
        while len(seen) < goal:
            assert stop.is_set() or not writer.done(), writer.result()
            seen.extend(change for change in feed.poll() if id <= change.id < id + 6)

    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as finish:
        finish.callback(stop.set)
        writer = threads.submit(count_up)
        for follower in followers:
            follow(len(seen) + 7)
            with fault("kill", follower.name):
                follow(len(seen) + 12)

    writer.result()
    follow(6 * counts[0])
    for offset in range(6):
        assert [int(change.data) for change in seen if change.id == id + offset] == list(range(counts[0]))


def test_a_frozen_follower_is_passed_over_from_the_start(connect, followers, fault, id):
    with fault("pause", followers[0].name):
        graph = connect([follower.address for follower in followers], socket_timeout=1)
        assert graph.session().read(*map(query.obj, range(id, id + 50))) == (None,) * 50


def test_a_write_that_reached_no_follower_is_known_to_have_failed(connect, followers, fault, id):
    graph = connect(retry_for=0.3)
    graph.topology()
    with fault("kill", *(follower.name for follower in followers)), pytest.raises(liana.Unavailable):
        graph.session().put_object(id, "post", "never")


def test_a_cut_off_region_still_reads_and_its_unknown_write_can_be_retried(connect, fault, id):
    graph = connect(retry_for=0)
    session = graph.session()
    connect().session().put_object(id, "post", "before")
    before = session.get(query.obj(id), fresh=True)

    with fault("isolate", "virginia"), ThreadPoolExecutor() as threads:
        write = threads.submit(session.update_object, id, "after", if_version=before.version)
        time.sleep(0.1)
        assert session.get(query.obj(id)) == before
        assert not write.done(), "the read waited for the write"
        with pytest.raises(liana.Unavailable):
            session.get(query.obj(id), fresh=True)
        unknown = write.exception()
    assert isinstance(unknown, liana.UnknownOutcome)

    session = connect(retry_for=30).session()
    assert session.update_object(id, "after", if_version=before.version, once=unknown.once).found
    assert session.get(query.obj(id)).data == b"after"
