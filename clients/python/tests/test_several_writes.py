import re
import time

import pytest

import liana
from liana import query


def test_a_block_creates_a_post_and_its_links_and_the_token_shows_them_abroad(connect, id):
    session = connect().session()
    session.put_object(id, "person", "before the block")
    post, fans = session.new_id(home="oregon"), range(id, id + 500)
    block = session.block()
    block.put_object(post, "post", "hello")
    for fan in fans:
        block.add_link(fan, "likes", post)
    assert session.get(query.obj(post)) is None
    assert [result.created for result in block.commit()] == [True] * 501

    abroad = connect(region="frankfurt").session(session.token)
    assert abroad.get(query.obj(post)).data == b"hello"
    assert abroad.get(query.count(post, "liked_by")).count == 500
    assert abroad.get(query.obj(id)).data == b"before the block"


def test_a_block_repeated_with_its_key_happens_once(graph, id):
    block = graph.session().block()
    block.add_object("post", "hi")
    block.add_link(id, "saved", 1)
    assert block.commit(once=str(id)) == block.commit(once=str(id))


@pytest.mark.parametrize(
    ("spoil", "error", "text"),
    [
        (lambda block, id: block.put_object(id + 1, "post", "", if_version=5), liana.Conflict, None),
        (lambda block, id: block.add_link(id, "no_such_type", 1), liana.InvalidCommand, "no_such_type"),
        (lambda block, id: block.put_object(id, "post", {}), liana.InvalidCommand, "must be bytes"),
        (lambda block, id: [block.delete_object(n) for n in range(1000)], liana.InvalidCommand, "discarded"),
    ],
)
def test_a_refused_block_changes_nothing_and_the_session_goes_on(graph, id, spoil, error, text):
    session = graph.session()
    block = session.block()
    block.put_object(id, "post", "never")
    with pytest.raises(error, match=text):
        spoil(block, id)
        block.commit()
    assert session.get(query.obj(id), fresh=True) is None
    assert session.block().commit() == []


def test_a_batch_gives_each_write_its_result_or_error(graph, id):
    batch = graph.session().batch()
    batch.put_object(id, "post", "saved")
    batch.update_object(id + 1, "late", if_version=5)
    batch.add_link(id, "no_such_type", 1)
    batch.delete_link(id, "saved", 1)
    batch.new_id()
    kinds = [liana.Put, liana.Conflict, liana.InvalidCommand, liana.Changed, int]
    assert list(map(type, batch.send())) == kinds
    assert batch.send() == []


def test_the_token_of_a_large_batch_fits_a_cookie_and_shows_it_abroad(connect, id):
    session, ids = connect().session(), range(id, id + 1200)
    batch = session.batch()
    for each in ids:
        batch.put_object(each, "note", str(each))
    assert all(result.created for result in batch.send())
    assert re.fullmatch(r"[\w-]{1,1024}", session.token)

    abroad = connect(region="frankfurt").session(session.token)
    assert [int(note.data) for note in abroad.read(*map(query.obj, ids))] == list(ids)


def test_a_batch_of_several_rounds_counts_each_increment_and_its_token_shows_them(connect, id):
    session = connect().session()
    batch = session.batch()
    for number in range(6000):
        batch.increment_link(id + number // 1000, "saved", 1, 2)
    assert sorted(result.time for result in batch.send()) == sorted([*range(2, 2001, 2)] * 6)
    abroad = connect(region="frankfurt").session(session.token)
    assert [link.time for link in abroad.read(*(query.link(id + n, "saved", 1) for n in range(6)))] == [
        2000
    ] * 6


def test_a_link_can_be_added_once_capped_and_checked(graph, id):
    session = graph.session()
    assert [session.add_link(id, "saved", 1, time=n, if_absent=True).created for n in (1, 9)] == [True, False]
    block = session.block()
    block.check_link(id, "saved", 1, exists=True)
    block.add_link(id, "saved", 2, time=5, keep=1)
    assert block.commit()[0] == liana.Changed(found=True, version=0)
    with pytest.raises(liana.Conflict, match="command 1"):
        block.commit()


def test_the_objects_of_a_block_expire(graph, id):
    session = graph.session()
    block = session.block()
    block.add_object("story", "", ttl_ms=1)
    block.put_object(id, "story", "", ttl_ms=1)
    ids, deadline = [block.commit()[0].id, id], time.monotonic() + 30
    while any(session.read(*map(query.obj, ids))):
        assert time.monotonic() < deadline
        time.sleep(0.05)
